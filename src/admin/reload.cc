#include "admin/reload.h"

#include <algorithm>
#include <ranges>

#include "admin/detachment.h"
#include "admin/orders.h"
#include "config/change.h"
#include "wire/members.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPatience = 60s;
constexpr Nanos kPollInterval = 20ms;

// An interrupted run may have left a node in mid-reload.
bool is_settled(const Answers& answers) {
  return std::ranges::all_of(answers.nodes, [](const auto& entry) {
    return entry.second.problem().empty() && !entry.second.is_reloading();
  });
}

// They may wait for a node that is started only after the reload.
std::set<std::string> waiting_to_start(const Answers& answers, const std::string& node) {
  std::set<std::string> shards;
  if (!answers.nodes.contains(node)) return shards;
  for (const proto::ShardStatus& shard : answers.nodes.at(node).shards()) {
    if (shard.phase() == proto::ShardStatus::STARTING && !shard.problem().empty()) {
      shards.insert(shard.name());
    }
  }
  return shards;
}

class Reload {
 public:
  Reload(Desk& desk, bool may_remove)
      : desk_(desk),
        config_(desk.config()),
        source_(desk.find_source()),
        target_(config_.other_site(source_)) {
    order_.mutable_reload()->set_config_digest(config::shape_digest(config_));
    order_.mutable_reload()->set_may_remove(may_remove);
  }

  Status run(bool is_dry_run) {
    for (const std::string& site : {source_, target_}) TRY(inspect(site));
    for (const std::string& line : additions_) desk_.say("Will " + line + ".");
    for (const std::string& line : removals_) desk_.say("Will " + line + ".");
    if (!removals_.empty())
      desk_.say("What is removed is no longer served or protected. No file is deleted.");
    if (is_dry_run) return {};
    if (!removals_.empty() && !order_.reload().may_remove()) {
      return fail("nothing was changed: add --yes to remove");
    }
    if (removes_volumes_) TRY(await_commit());
    // The standby takes only volumes that its config has.
    for (const std::string& site : removes_volumes_ || moves_stream_
                                       ? std::array{source_, target_}
                                       : std::array{target_, source_}) {
      if (site == target_ && moves_stream_) {
        TRY(await(site, "have a good copy that stays, of every shard",
                  [this](const Answers& answers) { return left_without_copy(answers).empty(); }));
      }
      for (const std::string& node : behind_[site]) {
        TRY(dismiss_removed_shards());
        TRY(reload_node(site, node));
      }
    }
    TRY(dismiss_removed_shards());
    if (!silent_.empty()) {
      desk_.say(fmt::format("{} did not answer, and will read the file when started.",
                            name_a_few(silent_)));
    }
    desk_.say("Every running node has the new config.");
    return {};
  }

 private:
  proto::Request rehearsal() const {
    proto::Request order = order_;
    order.mutable_reload()->set_is_dry_run(true);
    return order;
  }

  Status inspect(const std::string& site) {
    TRY(await(site, "have a leader and its etcd, and end its reloads", is_settled));
    const auto answers = desk_.order(site, rehearsal());
    if (!answers) return fail("nothing was changed: {}", answers.error().message);
    if (answers->nodes.empty()) {
      desk_.say(fmt::format("No node of site {} answers. Run this again when they do.", site));
    }
    for (const auto& [node, reason] : answers->silent) silent_.push_back(node);
    for (const auto& [node, answer] : answers->nodes) {
      if (!answer.changes().is_needed()) continue;
      behind_[site].push_back(node);
      additions_.insert(answer.changes().additions().begin(), answer.changes().additions().end());
      removals_.insert(answer.changes().removals().begin(), answer.changes().removals().end());
      removes_volumes_ |= answer.changes().removes_volumes();
    }
    if (!summarize(config_, site, *answers).coverage.unknown_members.empty()) {
      removals_.insert("take the shards that this config lacks out of the cuts");
      dismissing_.insert(site);
    }
    return site == target_ ? check_copies(desk_.ask(site)) : Status{};
  }

  // Adding or removing a standby node moves second copies, which then start empty.
  std::set<std::string> left_without_copy(const Answers& answers) const {
    std::map<std::string, bool> keeps_good_copy;
    for (const auto& [node, answer] : answers.nodes) {
      for (const proto::ShardStatus& shard : answer.shards()) {
        if (!shard.is_in_step() || !config_.shards.contains(shard.name())) continue;
        keeps_good_copy[shard.name()] |= will_hold(node, shard.name());
      }
    }
    std::set<std::string> shards;
    for (const auto& [shard, keeps] : keeps_good_copy) {
      if (!keeps) shards.insert(shard);
    }
    return shards;
  }

  bool will_hold(const std::string& node, const std::string& shard) const {
    return std::ranges::count(config_.copies_of(config_.shards.at(shard), target_), node) > 0;
  }

  Status check_copies(const Answers& answers) {
    for (const std::string& shard : left_without_copy(answers)) {
      // A node on the new file refuses the copy that is moving away, so only the source can feed
      // it.
      if (std::ranges::any_of(std::views::keys(answers.nodes), [&](const std::string& node) {
            return will_hold(node, shard) && std::ranges::count(behind_[target_], node) == 0;
          })) {
        moves_stream_ = true;
        continue;
      }
      return fail(
          "nothing was changed: the new config leaves shard {} on no standby node that has "
          "its image. Keep one of its copies where it is",
          shard);
    }
    return {};
  }

  // An older cut may need what is about to be removed. A standby node that has restarted on the
  // new file has removed it already, and commits nothing until the source does too.
  Status await_commit() {
    const Nanos closed_at = desk_.now();
    return await(source_, "commit the last writes to what is removed", [&](const Answers& answers) {
      const SiteStatus status = summarize(config_, source_, answers);
      const auto& lag = status.lag;
      return !config_.replicate || causes_of(status).contains(kConfigsDiffer) ||
             (lag && *lag < desk_.now() - closed_at - (answers.answered_at - answers.asked_at));
    });
  }

  Status dismiss_removed_shards() {
    for (const std::string& site : dismissing_) {
      const std::vector<std::uint64_t> ids = desk_.look(site).coverage.unknown_members;
      if (!ids.empty()) TRY(dismiss(desk_, site, ids));
    }
    return {};
  }

  Status reload_node(const std::string& site, const std::string& node) {
    const Answers earlier = desk_.ask(site);
    const SiteStatus before = summarize(config_, site, earlier);
    const std::set<std::string> waiting = waiting_to_start(earlier, node);
    TRY(desk_.order_node(node, order_));
    desk_.say(fmt::format("Reloading {}.", node));
    bool has_new_epoch = false;
    TRY(await(site, "recover from the reload of " + node, [&](const Answers& answers) {
      has_new_epoch = answers.highest.epoch().number() > before.epoch.number();
      if (has_new_epoch) return true;
      const auto answer = answers.nodes.find(node);
      if (answer == answers.nodes.end() || answer->second.is_reloading()) return false;
      const SiteStatus status = summarize(config_, site, answers);
      auto is_starting = [&](const proto::ShardStatus& shard) {
        return shard.phase() == proto::ShardStatus::STARTING && !waiting.contains(shard.name());
      };
      return std::ranges::none_of(answer->second.shards(), is_starting) && is_settled(answers) &&
             status.is_promotable >= before.is_promotable && status.is_serving >= before.is_serving;
    }));
    if (has_new_epoch) return fail("a site has been promoted meanwhile: run this again");
    const auto after = desk_.order_node(node, rehearsal());
    TRY(after);
    if (after->nodes.empty() || after->nodes.at(node).changes().is_needed()) {
      return fail("{} has not taken the file: see its log, and run this again", node);
    }
    return {};
  }

  Status await(const std::string& site, const std::string& what,
               const std::function<bool(const Answers&)>& is_done) {
    for (const Nanos deadline = desk_.now() + kPatience;; desk_.sleep(kPollInterval)) {
      const Answers answers = desk_.ask(site);
      if (is_done(answers)) return {};
      if (desk_.now() < deadline) continue;
      return fail("site {} does not {}. Mend what follows and run this again:{}", site, what,
                  causes_of(summarize(config_, site, answers)));
    }
  }

  Desk& desk_;
  const config::Config& config_;
  std::string source_;
  std::string target_;
  proto::Request order_;
  std::map<std::string, std::vector<std::string>> behind_;  // The nodes to reload, by site.
  std::vector<std::string> silent_;
  std::set<std::string> additions_;
  std::set<std::string> removals_;
  std::set<std::string> dismissing_;  // Sites.
  bool removes_volumes_ = false;
  bool moves_stream_ = false;  // The source must turn to a copy that stays, before the other goes.
};

}  // namespace

Status reload(Desk& desk, bool may_remove, bool is_dry_run) {
  return Reload(desk, may_remove).run(is_dry_run);
}

}  // namespace tidemark::admin
