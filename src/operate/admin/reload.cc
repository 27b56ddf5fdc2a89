#include "admin/reload.h"

#include <algorithm>
#include <ranges>

#include "admin/consent.h"
#include "admin/joined_databases.h"
#include "admin/reload_turns.h"
#include "admin/signed_epoch.h"
#include "admin/snapshot_losses.h"
#include "base/rules.h"
#include "group/cut_off.h"
#include "group/lines.h"
#include "group/placement.h"
#include "group/rosters.h"
#include "group/stays.h"
#include "site/patience.h"
#include "status/best_copies.h"
#include "status/orders.h"
#include "wire/etcd_stall.h"
#include "wire/members.h"

namespace tidemark::admin {
namespace {

using group::Edition;
using group::Replies;

constexpr Nanos kPatience = 60s;
constexpr Nanos kLevellingPatience = 1s;
constexpr Nanos kPollInterval = 20ms;
constexpr Nanos kTimeToMissANode = site::kLongestStall + 2s;
// A lease of 3 s, or two polls in which a node that reaches only etcd finds the config there.
constexpr Nanos kTimeToStopAnswering = 4s;
constexpr Nanos kRehearsalInterval = 500ms;
constexpr Nanos kReminderInterval = 3s;
constexpr group::Lines::Patience kAnswerPatience{.in_all = 5s};

std::vector<std::string> names_in(const Replies& replies) {
  const auto names = std::views::keys(replies);
  return {names.begin(), names.end()};
}

std::set<std::string> starting_shards(const status::Answers& answers, bool only_if_held_up) {
  std::set<std::string> shards;
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& shard : answer.shards()) {
      if (shard.phase() != proto::ShardStatus::STARTING) continue;
      if (!only_if_held_up || !shard.problem().empty()) shards.insert(shard.name());
    }
  }
  return shards;
}

class Reload {
 public:
  Reload(Desk& desk, const config::Document& file, ReadLaggingFiles read_lagging_files,
         FindLostPast find_lost_past, ReloadOptions options)
      : config_(desk.config()),
        desk_(desk.env(), config_, desk.waiter(), std::bind_front(&Desk::say, &desk)),
        file_(file),
        read_lagging_files_(read_lagging_files),
        find_lost_past_(find_lost_past),
        options_(std::move(options)),
        lines_(desk.env()) {}

  Status run(const std::function<env::Etcd&(const std::string&)>& etcd_of) {
    TRY(unchanged(find_source()));
    env::Etcd& etcd = etcd_of(source_);
    TRY(unchanged(read_present(etcd)));
    TRY(unchanged(keep_copies()));
    TRY(unchanged(rehearse_patiently()));
    TRY(unchanged(check_adopters()));
    TRY(unchanged(check_joined_copies_answer(rehearsed_)));
    TRY(unchanged(sign_the_epoch()));
    TRY(unchanged(group::check_fits_etcd(next_edition())));
    TRY(unchanged(check_idle_shards_files(etcd)));
    note_lost_past();
    may_a_silent_node_serve_ |= gives_a_removed_name_away();
    describe();
    if (options_.is_dry_run) return {};
    if (!removals_.empty() && !options_.may_remove) {
      return needs_yes("nothing was changed: add --yes to remove");
    }
    if (must_commit_first()) TRY(unchanged(await_commit()));
    if (is_a_fresh_removal()) TRY(unchanged(await_current_files()));
    const auto edition = is_present() ? Result<Edition>(*latest()) : accept(etcd);
    TRY(edition);
    // The standby takes only volumes that its config has.
    for (const std::string& site :
         removes_from_a_shard() ? std::array{source_, standby_} : std::array{standby_, source_}) {
      TRY(hand_out(site, *edition));
    }
    if (may_a_silent_node_serve_) desk_.sleep(kTimeToStopAnswering);
    TRY(conclude(*edition));
    await_following_copies();
    return {};
  }

  // The group took its first config meanwhile, as it does by itself. Nothing was changed.
  bool has_lost_to_the_first() const { return has_lost_to_the_first_; }

 private:
  static Status overtaken() { return fail("a site has been promoted meanwhile: run this again"); }

  static Status unchanged(const Status& step) {
    return step ? step : fail("nothing was changed: {}", step.error().message);
  }

  Replies ask(const std::vector<std::string>& nodes, const group::proto::Request& request) {
    return desk_.await<Replies>(
        [&](auto done) { lines_.ask(nodes, request, kAnswerPatience, std::move(done)); });
  }

  // The source's nodes await their turn only while they hear from the reload that rehearsed.
  void pause() {
    desk_.sleep(kPollInterval);
    if (desk_.now() < next_reminder_) return;
    next_reminder_ = desk_.now() + kReminderInterval;
    group::proto::Request reminder;
    reminder.mutable_known()->set_epoch(UINT64_MAX);
    rehearsal_lines_.ask(nodes_, reminder, kAnswerPatience, [](const Replies&) {});
  }

  const std::string& site_of(const std::string& node) const { return config_.nodes.at(node).site; }

  Status find_source() {
    wire::SiteRecord highest;
    for (const auto& [site, unused] : config_.sites) {
      const status::Answers& answers = before_[site] = desk_.ask(site);
      wire::raise(highest, answers.highest);
      for (const auto& [node, answer] : answers.nodes) nodes_.push_back(node);
    }
    epoch_ = highest.epoch().number();
    source_ = highest.epoch().source_site();
    standby_ = config_.other_site(source_);
    for (const auto& [site, answers] : before_) note_commit(summarize(config_, site, answers));
    if (!before_[source_].nodes.empty()) return {};
    return fail("only the source accepts a config, and no node of site {} answers{}", source_,
                causes_of(summarize(config_, source_, before_[source_])));
  }

  // Only nodes speak for an unsigned epoch, and the signature fences whoever has not entered it.
  Status sign_the_epoch() {
    const Bytes last = latest().value_or(Edition{}).signed_epoch();
    const auto signed_epoch = sign_epoch_again(desk_, source_, before_[source_], last);
    TRY(signed_epoch);
    signed_epoch_ = *signed_epoch;
    if (signed_epoch_.empty() || signed_epoch_ == last) return {};
    const status::Answers& other = before_[standby_];
    if (!other.nodes.empty() && other.highest.epoch().number() < epoch_) {
      removals_.insert(fmt::format(
          "take your word that site {} was promoted to epoch {}, which nobody has signed, and "
          "fence site {}",
          source_, epoch_, standby_));
    }
    return {};
  }

  void note_commit(const status::SiteStatus& status) {
    if (status.epoch.number() != epoch_) return;
    cut_ = std::max({cut_, status.committed_cut, status.newest ? status.newest->cut : 0});
  }

  Result<group::Accepted> read_accepted(env::Etcd& etcd) {
    return desk_.await<Result<group::Accepted>>([&](auto done) {
      wire::read_through_stall<group::Accepted>(
          std::bind_front(group::read_accepted, std::ref(etcd)), std::move(done));
    });
  }

  // False if another came first. A try that failed may have landed all the same.
  Result<bool> swap_in(env::Etcd& etcd, const Edition& edition) {
    for (int tries = 1;; ++tries) {
      const auto swapped = desk_.await<Result<std::optional<env::Revision>>>([&](auto done) {
        etcd.compare_and_swap(group::kKey, accepted_.revision, edition.SerializeAsString(),
                              std::move(done));
      });
      if (swapped && (*swapped || tries == 1)) return swapped->has_value();
      if (swapped) break;
      if (tries == wire::kEtcdTries) return std::unexpected(swapped.error());
    }
    const auto accepted = read_accepted(etcd);
    TRY(accepted);
    if (accepted->edition &&
        accepted->edition->SerializeAsString() == edition.SerializeAsString()) {
      return true;
    }
    return fail("it holds another by now");
  }

  // The file is to be checked against the last config, which some nodes may not have yet.
  Status read_present(env::Etcd& etcd) {
    const auto accepted = read_accepted(etcd);
    if (!accepted) {
      return fail("only the etcd of site {} accepts a config: {}", source_,
                  accepted.error().message);
    }
    accepted_ = *accepted;
    held_ = ask(nodes_, {});
    for (const std::string& node : nodes_) {
      if (held_.contains(node)) continue;
      return fail(
          "{} takes no config: it has just stopped, runs an older version, or has "
          "replication off",
          node);
    }
    if (!accepted_.edition || !is_genuine(*accepted_.edition) || options_.is_dry_run) return {};
    std::ignore = hand(nodes_, *accepted_.edition);  // This file may be the cure for an objection.
    held_ = ask(nodes_, {});
    return {};
  }

  // If the group has no config and its files differ, this file says where the copies lie.
  Status keep_copies() {
    group::Rosters known;
    group::raise_by_replies(desk_.env().network, known, held_);
    const std::optional<Edition> present = latest_genuine();
    if (!present) return {};
    auto as_a_file = [](const std::string& text) {
      return config::parse_document(text, "the group's config");
    };
    auto running = group::open_edition(*present, options_.read ? options_.read : as_a_file);
    TRY(running);
    group::seat(running->config, known);
    const group::DatabaseOf staying = group::databases_in(config_);
    for (const auto& [name, shard] : running->config.shards) {
      for (const config::Volume& volume : shard.volumes) {
        if (!staying.contains(volume.name)) losing_a_volume_.insert(name);
      }
    }
    kept_ =
        group::keep_copies(running->config, known, before_.at(source_).highest.epoch(), config_);
    group::reseat(config_, kept_.SerializeAsString(), known);
    for (const auto& [site, answers] : before_) {
      for (const auto& [node, answer] : answers.nodes) {
        if (kept_.all().empty() || answer.follows_rosters()) continue;
        return fail(
            "{} runs an earlier release, which would move copies for this: upgrade it first", node);
      }
    }
    note_joined_databases(running->config);
    return {};
  }

  std::optional<Edition> latest_genuine() const {
    std::optional<Edition> best;
    auto consider = [&](const Edition& edition) {
      if (group::is_accepted(edition.version()) && (!best || group::is_later(edition, *best)) &&
          is_genuine(edition)) {
        best = edition;
      }
    };
    if (accepted_.edition) consider(*accepted_.edition);
    // A deposed site may have accepted one that the source never took.
    for (const auto& [node, reply] : held_) {
      if (site_of(node) == source_) consider(reply.edition());
    }
    if (best || held_.empty()) return best;
    const group::proto::Reply& first = held_.begin()->second;
    auto is_alike = [&](const auto& one) {
      return one.second.fingerprint() == first.fingerprint();
    };
    return std::ranges::all_of(held_, is_alike) && !first.edition().text().empty()
               ? std::optional(first.edition())
               : std::nullopt;
  }

  // Any node's key could have put it in etcd, and one node can claim anything.
  bool is_genuine(const Edition& edition) const {
    const auto holders = std::ranges::count_if(held_, [&](const auto& entry) {
      return entry.second.edition().SerializeAsString() == edition.SerializeAsString();
    });
    return holders >= std::min<std::ptrdiff_t>(2, std::ssize(held_)) ||
           group::check_warrant(desk_.env().network, edition).has_value();
  }

  // A host that has only just lost power still passes for running, and its replacement cuts nobody
  // off.
  Status rehearse_patiently() {
    for (const Nanos deadline = desk_.now() + kTimeToMissANode;; desk_.sleep(kRehearsalInterval)) {
      const bool is_last = options_.may_remove || desk_.now() >= deadline;
      TRY(rehearse());
      if (is_last) return {};
      std::size_t doubts = 0;
      for (const auto& [node, unused] : config_.nodes)
        doubts += removals_.erase(group::cutting_off(node));
      if (doubts == 0) return {};
    }
  }

  Status rehearse() {
    group::proto::Request order;
    order.set_rehearse(file_.text);
    next_reminder_ = desk_.now() + kReminderInterval;
    *order.mutable_known() = latest() ? latest()->version() : group::proto::Version{};
    rehearsed_ = desk_.await<Replies>(
        [&](auto done) { rehearsal_lines_.ask(nodes_, order, kAnswerPatience, std::move(done)); });
    for (const std::string& node : nodes_) {
      if (!rehearsed_.contains(node)) return fail("{} has stopped answering", node);
      const group::proto::Reply& reply = rehearsed_.at(node);
      if (!reply.objection().empty()) return fail("{} refuses: {}", node, reply.objection());
      // It would start on its stored config, and serve a volume whose file or name has another use.
      for (const std::string& adopter : reply.changes().adopters()) {
        if (rehearsed_.contains(adopter)) continue;
        if (reply.changes().removed_volumes().empty()) {
          return fail(
              "{} does not answer, and may still serve a removed volume under a new one's name: "
              "start it, or choose another name",
              adopter);
        }
        return fail("{} must run to let go of the adopted volume that is removed: start it",
                    adopter);
      }
      for (const auto& [other, volume] : reply.changes().may_have_data()) {
        if (rehearsed_.contains(other)) continue;
        return fail(
            "{} does not answer, and may have the data of volume {}, which another node would "
            "serve: start it, or take its path out of the volume's `paths`",
            other, volume);
      }
      changes_.insert(reply.changes().changes().begin(), reply.changes().changes().end());
      removals_.insert(reply.changes().removals().begin(), reply.changes().removals().end());
      removed_.volumes.insert(reply.changes().removed_volumes().begin(),
                              reply.changes().removed_volumes().end());
      database_of_.insert(reply.changes().database_of().begin(),
                          reply.changes().database_of().end());
      for (const std::string& shard : reply.changes().removed_shards()) {
        removed_.shards.insert(std::to_underlying(wire::shard_id(shard)));
      }
    }
    for (const auto& [site, answers] : before_) {
      for (const std::uint64_t id : summarize(config_, site, answers).coverage.unknown_members) {
        if (latest() && std::ranges::count(latest()->retired(), id) > 0) continue;
        if (!removed_.shards.insert(id).second) continue;
        removals_.insert("take the shards that this config lacks out of the cuts");
      }
    }
    return check_copies();
  }

  void note_lost_past() {
    for (const auto& [site, answers] : before_) {
      removals_.merge(snapshots_ended_by(config_, site, answers, removed_.volumes));
    }
    ShardsAndNodes given_up;
    for (const auto& [node, reply] : rehearsed_) {
      for (const auto& copy : reply.changes().moved_copies())
        given_up.emplace(copy.shard(), copy.node());
    }
    removals_.merge(find_lost_past_(desk_, given_up, nodes_));
  }

  // The copies of a node that is removed get successors, which start empty.
  Status check_copies() {
    std::map<std::string, bool> keeps_good_copy;
    const status::Answers answers = desk_.ask(standby_);
    for (const auto& [shard, nodes] : best_copies(answers)) {
      if (!config_.shards.contains(shard)) continue;
      for (const std::string& node : nodes) {
        keeps_good_copy[shard] |= config_.has_copy_on(shard, config_.nodes.at(node));
      }
    }
    for (const auto& [node, reply] : rehearsed_) {
      for (const auto& moved : reply.changes().moved_copies()) {
        // It may be the only good one.
        if (answers.silent.contains(moved.node())) keeps_good_copy.emplace(moved.shard(), false);
      }
    }
    for (const auto& [shard, keeps] : keeps_good_copy) {
      if (keeps) continue;
      return fail(
          "the new config leaves shard {} on no standby node that is known to have its image. Keep "
          "one of its good copies where it is, or wait until another has caught up",
          shard);
    }
    return {};
  }

  void describe() {
    for (const std::string& line : changes_) desk_.say("Will " + line + ".");
    for (const std::string& line : removals_) desk_.say("Will " + line + ".");
    if (!removed_.volumes.empty() || !removed_.shards.empty()) {
      desk_.say("What is removed is no longer served or protected. No volume's file is deleted.");
      desk_.say("But no snapshot or point of the history can bring it back.");
    }
    if (changes_.empty() && removals_.empty()) desk_.say("The file changes nothing.");
    ReloadPlan plan{changes_, removals_};
    for (const auto& [name, node] : config_.nodes) {
      if (!rehearsed_.contains(name)) plan.silent_nodes.insert(name);
    }
    if (options_.plan != nullptr) *options_.plan = std::move(plan);
  }

  std::optional<Edition> latest() const {
    const Edition* held = group::latest_in(held_);
    if (held == nullptr) return accepted_.edition;
    return accepted_.edition && group::is_later(*accepted_.edition, *held) ? accepted_.edition
                                                                           : *held;
  }

  bool is_present() const {
    return accepted_.edition && !group::is_later(*latest(), *accepted_.edition) &&
           (group::is_first_of(file_, *accepted_.edition) ||
            group::check_warrant(desk_.env().network, *accepted_.edition)) &&
           accepted_.edition->version().epoch() == epoch_ &&
           accepted_.edition->signed_epoch() == signed_epoch_ &&
           accepted_.edition->text() == file_.text && changes_.empty() && removals_.empty();
  }

  bool removes_from_a_shard() const {
    return std::ranges::any_of(rehearsed_, [](const auto& entry) {
      return entry.second.changes().removes_from_a_shard();
    });
  }

  // An older cut may need what is about to be removed. A node that is without it already may hold
  // up every commit until the others are too.
  bool must_commit_first() const {
    return is_a_fresh_removal() && (removes_from_a_shard() || removes_from_a_database());
  }

  bool is_a_fresh_removal() const {
    return std::ranges::none_of(rehearsed_, [](const auto& entry) {
      return entry.second.changes().removed_volumes().empty();
    });
  }

  bool removes_from_a_database() const {
    // There is no image to tear, and the first may be waiting for this very shard.
    if (cut_ == 0 && !before_.at(standby_).nodes.empty()) return false;
    const auto shards = std::views::keys(config_.shards);
    const auto staying = status::databases_with(
        config_, status::volumes_of(config_, {shards.begin(), shards.end()}));
    return std::ranges::find_first_of(staying, std::views::values(database_of_)) != staying.end();
  }

  // The shards that serve, of those that are removed or lose a volume.
  std::map<std::string, proto::ShardStatus> running_of_removed(
      const status::Answers& source) const {
    std::map<std::string, proto::ShardStatus> running;
    for (const auto& [node, answer] : source.nodes) {
      for (const proto::ShardStatus& shard : answer.shards()) {
        if (shard.is_absent() || shard.phase() != proto::ShardStatus::SERVING) continue;
        if (!config_.shards.contains(shard.name()) || losing_a_volume_.contains(shard.name())) {
          running[shard.name()] = shard;
        }
      }
    }
    return running;
  }

  Status check_idle_shards_files(env::Etcd& etcd) {
    if (!is_a_fresh_removal()) return {};
    const auto running = running_of_removed(before_.at(source_));
    std::set<std::string> idle;
    for (const auto& [node, reply] : rehearsed_) {
      for (const std::string& shard : reply.changes().removed_shards()) {
        if (!running.contains(shard)) idle.insert(shard);
      }
    }
    if (idle.empty()) return {};
    const auto lagging = desk_.await<Result<NodeOfShard>>([&](auto done) {
      wire::read_through_stall<NodeOfShard>(
          std::bind_front(read_lagging_files_, std::ref(etcd), epoch_, idle), std::move(done));
    });
    TRY(lagging);
    for (const auto& [shard, node] : *lagging) {
      if (!options_.leaves_stale_files) {
        const bool must_rejoin = wire::feeds_second_copies(before_.at(source_).highest, source_);
        return fail(
            "the last writes of shard {} may be only in its journal on {}, and would never reach "
            "its files. Start that node on this release, and {}. To give them up, add "
            "--without-last-writes",
            shard, node,
            must_rejoin ? "remove the shard once the other site has rejoined"
                        : "stop it again once the shard serves");
      }
      removals_.insert(
          fmt::format("leave the files of shard {} on {} without its last writes", shard, node));
      may_a_silent_node_serve_ |= !rehearsed_.contains(node);
    }
    return {};
  }

  // A node serves a removed volume to its last client, until it hears that the name is another's.
  bool gives_a_removed_name_away() const {
    auto has_rehearsed = [this](const std::string& node) { return rehearsed_.contains(node); };
    if (std::ranges::all_of(config_.nodes_of(source_), has_rehearsed)) return false;
    const group::DatabaseOf volumes = group::databases_in(config_);
    const Edition present = latest().value_or(Edition{});
    return std::ranges::any_of(present.births(), [&](const Edition::Birth& birth) {
      return birth.is_removed() && volumes.contains(birth.volume());
    });
  }

  // Nothing opens the journal of a shard that is removed. With no link, it applies that by itself
  // once it is some cuts behind. And a removed volume's file may be taken away as soon as this
  // ends.
  Status await_current_files() {
    if (running_of_removed(before_.at(source_)).empty()) return {};
    auto closed = running_of_removed(desk_.ask(source_));
    closed.merge(running_of_removed(before_.at(source_)));
    return await(source_, "bring the files of what is removed up to date",
                 [&](const status::Answers& answers) {
                   auto now = running_of_removed(answers);
                   return std::ranges::all_of(closed, [&](const auto& entry) {
                     const proto::ShardStatus& shard = now[entry.first];
                     return shard.staged_bytes() == 0 &&
                            shard.journaled_bytes() - shard.journal_used_bytes() >=
                                entry.second.journaled_bytes();
                   });
                 });
  }

  Status await_commit() {
    const Nanos closed_at = desk_.now();
    return await(
        source_, "commit the last writes to what is removed", [&](const status::Answers& answers) {
          const status::SiteStatus source = summarize(config_, source_, answers);
          note_commit(source);
          // The whole image may be waiting for nothing but a shard that is to go.
          const bool is_all_in_newest = source.newest && source.newest->shards_left_behind.empty();
          const auto& lag = is_all_in_newest ? source.newest->lag : source.lag;
          return lag && *lag < desk_.now() - closed_at - (answers.answered_at - answers.asked_at);
        });
  }

  // Of each volume that is added with a path: the owner of its shard.
  std::map<std::string, std::string> adopters_in(const wire::Epoch& epoch) const {
    std::map<std::string, std::string> adopters;
    const std::optional<Edition> present = latest();
    if (!present) return adopters;
    for (const auto& [name, shard] : config_.shards) {
      for (const config::Volume& volume : shard.volumes) {
        if (!volume.paths.empty())
          adopters[volume.name] = group::Placement(config_, epoch, shard).owner();
      }
    }
    for (const Edition::Birth& birth : present->births()) {
      if (!birth.is_removed()) adopters.erase(birth.volume());
    }
    return adopters;
  }

  // Each node has judged its files by the owners that it knew.
  Status check_adopters() {
    const status::Answers& before = before_.at(source_);
    const auto adopters = adopters_in(before.highest.epoch());
    if (adopters.empty()) return {};
    auto agrees = [&](const auto& node) {
      return adopters_in(node.second.record().epoch()) == adopters;
    };
    if (std::ranges::all_of(before.nodes, agrees) &&
        std::ranges::all_of(desk_.ask(source_).nodes, agrees)) {
      return {};
    }
    return fail("a shard that adopts a volume is being handed over: run this again");
  }

  group::DatabaseOf leaving_their_databases() const {
    const group::DatabaseOf next = group::databases_in(config_);
    group::DatabaseOf leaving = database_of_;
    // There is none before the group's first.
    const auto before =
        config::parse_document(latest().value_or(Edition{}).text(), "the group's config");
    if (!before) return leaving;
    for (const auto& [volume, database] : group::databases_in(before->config)) {
      if (!next.contains(volume) || next.at(volume) != database) leaving[volume] = database;
    }
    return leaving;
  }

  // Only its config tells the standby that it must not promote one part without the other.
  void note_joined_databases(const config::Config& before) {
    if (wire::awaits_rejoin(before_.at(source_).highest, source_) ||
        !rule_holds("join-databases-only-with-the-standby")) {
      return;
    }
    for (const std::string& shard : shards_of_joined_databases(before, config_)) {
      for (const std::string& node : config_.copies_of(config_.shards.at(shard), standby_)) {
        // One that this reload adds starts with the config.
        if (before.nodes.contains(node)) copies_of_joined_.insert(node);
      }
    }
  }

  Status check_joined_copies_answer(const Replies& replies) const {
    for (const std::string& node : copies_of_joined_) {
      if (replies.contains(node)) continue;
      return fail(
          "the file joins databases of several shards, and {} does not answer. Until it has the "
          "config, a promotion could serve one part alone. Bring it back, or drain it, and run "
          "this again",
          node);
    }
    return {};
  }

  std::uint64_t newest_cut() const {
    std::uint64_t newest = 0;
    for (const auto& [node, answer] : before_.at(source_).nodes) {
      if (answer.record().epoch().number() != epoch_) continue;
      newest = std::max(newest, answer.cuts().highest_number());
    }
    return newest;
  }

  Edition next_edition() const {
    std::vector<Edition> earlier;
    std::uint64_t serial = 1;  // The leader's first, which only silent nodes may hold.
    if (accepted_.edition) {
      serial = accepted_.edition->version().serial();
      if (accepted_.edition->version().epoch() == epoch_ && is_genuine(*accepted_.edition)) {
        earlier.push_back(*accepted_.edition);
      }
    }
    std::set<Bytes> seen;
    for (const auto& [node, reply] : held_) {
      serial = std::max(serial, reply.version().serial());
      if (site_of(node) == source_ && seen.insert(reply.edition().SerializeAsString()).second) {
        earlier.push_back(reply.edition());
      }
    }
    Edition edition = group::make_edition(file_, epoch_, serial + 1, earlier, removed_);
    group::note_stays(latest().value_or(Edition{}), leaving_their_databases(), {cut_, newest_cut()},
                      edition);
    edition.set_rosters(kept_.SerializeAsString());
    const auto adopters = adopters_in(before_.at(source_).highest.epoch());
    for (Edition::Birth& birth : *edition.mutable_births()) {
      if (birth.is_removed()) birth.clear_adopter();
      if (adopters.contains(birth.volume())) birth.set_adopter(adopters.at(birth.volume()));
    }
    return edition;
  }

  Result<Edition> accept(env::Etcd& etcd) {
    Edition edition = next_edition();
    edition.set_signed_epoch(signed_epoch_);
    TRY(unchanged(group::add_warrant(desk_.env().network, edition)));
    const auto swapped = swap_in(etcd, edition);
    if (!swapped) {
      return fail("etcd did not confirm the config ({}): run this again", swapped.error().message);
    }
    has_lost_to_the_first_ = !*swapped && !accepted_.edition;
    if (!*swapped) return fail("nothing was changed: another reload came first. Run this again");
    return edition;
  }

  // Until each of them that goes on answering has followed it, or a later one.
  Status hand(std::vector<std::string> nodes, const Edition& edition) {
    group::proto::Request order;
    *order.mutable_take() = edition;
    *order.mutable_known() = edition.version();
    Status outcome;
    for (const Nanos deadline = desk_.now() + kPatience; !nodes.empty();) {
      Replies replies = ask(nodes, order);
      std::erase_if(replies, [&](const auto& entry) {
        const auto& [node, reply] = entry;
        if (!reply.objection().empty()) outcome = fail("{} {}", node, reply.objection());
        return !reply.objection().empty() ||
               std::is_gteq(group::compare(reply.version(), edition.version()));
      });
      nodes = names_in(replies);
      if (desk_.now() >= deadline && !nodes.empty()) {
        return fail("{} has not stored it{}", status::name_a_few(nodes),
                    causes_of(desk_.look(site_of(nodes.front()))));
      }
      pause();
    }
    return outcome;
  }

  Status hand_out(const std::string& site, const Edition& edition) {
    if (before_[site].nodes.empty()) return {};
    desk_.say(fmt::format("Handing config {} to site {}.", edition.version().serial(), site));
    const auto all = std::views::keys(before_[site].nodes);
    const auto turns = site == standby_
                           ? reload_turns(config_, before_[site])
                           : std::vector(1, std::vector<std::string>(all.begin(), all.end()));
    for (const std::vector<std::string>& nodes : turns) {
      if (const Status handed = hand(nodes, edition); !handed) {
        if (desk_.ask(site).highest.epoch().number() > epoch_) return overtaken();
        return fail("the group has accepted the config, but {}. It tries again by itself",
                    handed.error().message);
      }
      TRY(await_recovery(site));
      if (site == standby_) await_level_copies();
    }
    return await(site, "stop waiting for what is removed", [&](const status::Answers& answers) {
      return summarize(config_, site, answers).coverage.unknown_members.empty();
    });
  }

  // A commit past all that any copy has now shows that each feeds its partner again.
  void await_level_copies() {
    std::uint64_t next_cut = 0;
    const status::Answers answers = desk_.ask(standby_);
    if (summarize(config_, standby_, before_[standby_]).state != status::State::kStreaming) return;
    for (const auto& [node, answer] : answers.nodes) {
      for (const auto& copy : answer.shards()) next_cut = std::max(next_cut, copy.next_cut());
    }
    const Nanos deadline = desk_.now() + kLevellingPatience;
    while (desk_.look(standby_).committed_cut < next_cut && desk_.now() < deadline) {
      pause();
    }
  }

  // Each is opened once more when the source calls with its new volumes, and meanwhile takes no
  // order. That is over once it holds a cut from after this call.
  void await_following_copies() {
    if (changes_.empty() && removals_.empty()) return;
    if (summarize(config_, standby_, before_[standby_]).state != status::State::kStreaming) return;
    for (const Nanos began = desk_.now(); desk_.now() < began + options_.standby_patience;
         desk_.sleep(kPollInterval)) {
      const Nanos waited = desk_.now() - began;
      const status::Answers answers = desk_.ask(standby_);
      auto has_followed = [&](const proto::ShardStatus& copy) {
        return !wire::is_member(answers.highest, copy.name()) ||
               copy.phase() == proto::ShardStatus::STOPPED ||
               (copy.phase() == proto::ShardStatus::RECEIVING && copy.is_in_step() &&
                copy.has_lag_ns() && Nanos{copy.lag_ns()} < waited);
      };
      auto is_done = [&](const auto& node) {
        return std::ranges::all_of(node.second.shards(), has_followed);
      };
      if (std::ranges::all_of(answers.nodes, is_done)) return;
    }
  }

  Status await_recovery(const std::string& site) {
    // Those may wait for a node that is started only after the reload.
    const std::set<std::string> held_up = starting_shards(before_[site], true);
    const status::SiteStatus before = summarize(config_, site, before_[site]);
    // Its shards may wait for the very signature that this reload brings.
    const bool is_of_an_old_epoch = std::ranges::all_of(before_[site].nodes, [&](const auto& node) {
      return node.second.record().epoch().number() < epoch_;
    });
    bool has_new_epoch = false;
    TRY(await(site, "recover from the reload", [&](const status::Answers& answers) {
      has_new_epoch = answers.highest.epoch().number() > epoch_;
      const status::SiteStatus status = summarize(config_, site, answers);
      auto is_about_to_open = [&](const proto::ShardStatus& shard) {
        return std::ranges::any_of(shard.awaited_shards(), [&](const std::string& kin) {
          return status.serving_shards.contains(kin);
        });
      };
      auto is_reloading = [&](const auto& entry) {
        return entry.second.is_reloading() ||
               std::ranges::any_of(entry.second.shards(), is_about_to_open);
      };
      // A switchover may have stopped the writes meanwhile, and only it can start them.
      const bool is_up = status.is_serving || status.quiesced_shards > 0;
      return has_new_epoch ||
             (std::ranges::none_of(answers.nodes, is_reloading) &&
              (is_of_an_old_epoch ||
               std::ranges::includes(held_up, starting_shards(answers, false))) &&
              status.is_promotable >= before.is_promotable && is_up >= before.is_serving);
    }));
    return has_new_epoch ? overtaken() : Status{};
  }

  Status conclude(const Edition& edition) {
    group::proto::Request request;
    *request.mutable_known() = edition.version();
    const Replies replies = ask(nodes_, request);
    for (const auto& [node, reply] : replies) {
      if (std::is_eq(group::compare(reply.version(), edition.version()))) continue;
      return fail("{} runs on config {} by now: run this again", node, reply.version().serial());
    }
    if (std::ranges::none_of(replies,
                             [&](const auto& one) { return site_of(one.first) == source_; })) {
      return fail("no node of site {} answers any more: run this again", source_);
    }
    TRY(check_joined_copies_answer(replies));
    std::vector<std::string> silent;
    for (const auto& [name, node] : config_.nodes) {
      if (!replies.contains(name)) silent.push_back(name);
    }
    if (!silent.empty()) {
      desk_.say(fmt::format("{} did not answer, and will get it from the others.",
                            status::name_a_few(silent)));
    }
    desk_.say("Every running node has the new config.");
    return {};
  }

  Status await(const std::string& site, const std::string& what,
               const std::function<bool(const status::Answers&)>& is_done) {
    for (const Nanos deadline = desk_.now() + kPatience;; pause()) {
      const status::Answers answers = desk_.ask(site);
      if (is_done(answers)) return {};
      if (desk_.now() < deadline) continue;
      return fail("site {} does not {}. Mend what follows and run this again:{}", site, what,
                  causes_of(summarize(config_, site, answers)));
    }
  }

  config::Config config_;  // The file's, with the seats that it is to have.
  Desk desk_;
  const config::Document& file_;
  ReadLaggingFiles read_lagging_files_;
  FindLostPast find_lost_past_;
  ReloadOptions options_;
  group::Lines lines_;
  group::Lines rehearsal_lines_{desk_.env()};  // They stay open, which shows that this still runs.
  Nanos next_reminder_ = Nanos::max();
  std::uint64_t epoch_ = 0;
  std::string source_;
  std::string standby_;
  std::map<std::string, status::Answers> before_;  // By site.
  std::vector<std::string> nodes_;                 // That answered then.
  group::Accepted accepted_;
  Replies held_;
  Replies rehearsed_;
  std::set<std::string> changes_;
  std::set<std::string> removals_;
  std::set<std::string> copies_of_joined_;  // The standby's nodes that must get the config.
  std::set<std::string> losing_a_volume_;   // Shards.
  group::Removals removed_;
  group::Rosters kept_;
  Bytes signed_epoch_;
  group::DatabaseOf database_of_;  // Of those.
  std::uint64_t cut_ = 0;          // The last that is known to be committed.
  bool has_lost_to_the_first_ = false;
  bool may_a_silent_node_serve_ = false;  // What is removed.
};

}  // namespace

Status reload(Desk& desk, const config::Document& file,
              const std::function<env::Etcd&(const std::string&)>& etcd_of,
              ReadLaggingFiles read_lagging_files, FindLostPast find_lost_past,
              const ReloadOptions& options) {
  Reload attempt(desk, file, read_lagging_files, find_lost_past, options);
  const Status outcome = attempt.run(etcd_of);
  return attempt.has_lost_to_the_first()
             ? Reload(desk, file, read_lagging_files, find_lost_past, options).run(etcd_of)
             : outcome;
}

}  // namespace tidemark::admin
