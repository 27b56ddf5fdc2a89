// A source disk is lost for good, and an operator restores it. Only what a plan with --yes names
// may lose anything, and it must then be exactly as at the plan's cut.
#include "restore/restoration.h"
#include "simulation/commands.h"

namespace tidemark::simulation {
namespace {

constexpr std::uint64_t kRate = 100'000'000;

class Restorer {
 public:
  Restorer(Mayhem& m, Chore& chore) : m_(m), chore_(chore), oracle_(m.cluster.oracle()) {}

  void run() {
    chore_.insist("restore", [this](admin::Desk& desk) { return run_once(desk.config()); });
    if (m_.has_lost_source()) return;
    for (const std::string& part : going_back_) oracle_.note_gone_back(part);
    for (const std::string& part : stopped_) {
      if (m_.cluster.hosts().parts().contains(part)) chore_.start_clients(part);
    }
  }

 private:
  // Succeeds once there is nothing left to restore.
  Status run_once(const config::Config& config) {
    for (const std::string& part : stopped_) chore_.stop_clients(part);
    if (m_.has_lost_source()) return {};
    bool had_work = false;
    auto confirm = [&](const restore::Plan& plan) -> Status {
      had_work = true;
      TRY(check_has_images(plan));
      const Parts parts = parts_of(config);
      if (plan.loses_writes()) return consent_to(plan, parts);
      supersede_earlier_plan(plan, parts);
      return Status{};
    };
    std::optional<restore::Restoration> restoration;
    const std::string site = m_.cluster.source();
    const auto outcome = chore_.await<Status>([&](const auto& done) {
      restoration.emplace(m_.cluster.console(site).env(), config, site, kRate,
                          restore::Restoration::Events{confirm, done});
    });
    if (!outcome && has_lost_both_copies(outcome.error())) m_.give_up_source();
    TRY(outcome);
    return had_work ? fail("another shard of that disk may be left") : Status{};
  }

  // A plan may go without an image only if there has never been one.
  Status check_has_images(const restore::Plan& plan) const {
    for (const restore::ShardPlan& shard : plan.shards) {
      if (shard.has_image() || !oracle_.has_committed(shard.shard)) continue;
      return fail("the other site holds no standby's image of {}", shard.shard);
    }
    return {};
  }

  // Until a later plan is agreed to, the last order of an earlier one may still take effect.
  void supersede_earlier_plan(const restore::Plan& plan, const Parts& parts) {
    if (first_agreed_.empty()) first_agreed_ = parts;
    for (const auto& [name, part] : parts) {
      const auto shard = std::ranges::find(plan.shards, part.shard, &restore::ShardPlan::shard);
      if (shard == plan.shards.end()) continue;
      if (!shard->is_lost && !plan.databases.contains(part.database())) continue;
      if (withholding_.erase(name) > 0) oracle_.expect_any_content(part, false);
    }
  }

  bool has_lost_both_copies(const Error& error) const {
    return error.message.contains("holds no standby's image") &&
           m_.has_harmed_disk(m_.cluster.target());
  }

  // The first time that a plan names a database, its engine is still to be stopped.
  Status consent_to(const restore::Plan& plan, const Parts& parts) {
    std::map<std::string, const restore::ShardPlan*> by_shard;
    for (const restore::ShardPlan& shard : plan.shards) by_shard[shard.shard] = &shard;
    std::set<std::string> withheld_volumes;
    for (const auto& shard : plan.shards) withheld_volumes.merge(std::set(shard.withheld));
    for (const auto& left : plan.abandoned) withheld_volumes.merge(std::set(left.volumes));
    std::vector<const Part*> named;
    std::vector<const Part*> withheld;
    bool are_all_stopped = true;
    for (const auto& [name, part] : parts) {
      if (plan.databases.contains(part.database())) {
        named.push_back(&part);
      } else if (part.is_among(withheld_volumes)) {
        withheld.push_back(&part);
      } else {
        continue;
      }
      are_all_stopped &= !stopped_.insert(name).second;
    }
    if (!are_all_stopped) return fail("nothing was changed: add --yes");

    supersede_earlier_plan(plan, parts);
    going_back_.clear();
    std::map<std::string, std::uint64_t> cut_of_database;
    for (const Part* part : named) {
      const restore::ShardPlan* shard = by_shard[part->shard];
      const std::uint64_t cut = shard == nullptr ? 0 : shard->point.cut().number();
      if (cut == 0 || cut_of_database.try_emplace(part->database(), cut).first->second != cut) {
        oracle_.report(fmt::format("a restore would part database {}", part->database()));
        return oracle_.verdict();
      }
      if (!oracle_.expect_going_back(*part, shard->copy, shard->point.cut())) {
        if (m_.cluster.hosts().is_damaged(shard->copy)) m_.give_up_source();
        return fail("{} no longer holds the planned cut", shard->copy);
      }
      going_back_.insert(part->name);
    }
    for (const Part* part : withheld) {
      if (!first_agreed_.contains(part->name)) oracle_.note_added_during_restore(*part);
      oracle_.expect_any_content(*part, true);
      withholding_.insert(part->name);
    }
    return {};
  }

  Mayhem& m_;
  Chore& chore_;
  Oracle& oracle_;
  std::set<std::string> stopped_;  // Parts whose clients are away.
  std::set<std::string> withholding_;
  Parts first_agreed_;                // As the file had them when a plan was first agreed to.
  std::set<std::string> going_back_;  // By the last plan that was agreed to.
};

void lose_disk(Mayhem& m, const std::string& node, const sim::Disk::Snapshot& wrong) {
  const admin::SiteStatus& standby = m.cluster.console(m.cluster.target()).status();
  if (!m.has_served || !m.may_hand_over() || !standby.coverage.outside_shards.empty()) return;
  m.is_rebuilding = true;
  m.chores.begin([&m, node, wrong](Chore& chore) {
    Hosts& hosts = m.cluster.hosts();
    if (m.random.chance(0.3)) {
      hosts.stop(node);
      chore.sleep(m.random.between(0ms, 500ms));
    }
    m.say(node + (wrong ? " is left with an old disk" : " is left with an empty disk"));
    wrong ? hosts.restore(node, wrong) : hosts.wipe(node);
    chore.sleep(m.any_duration());
    hosts.start(node);
    restore_source(m, chore);
    m.is_rebuilding = false;
  });
}

}  // namespace

void restore_source(Mayhem& m, Chore& chore) {
  chore.wait_until([&] { return !m.is_restoring; });
  m.is_restoring = true;
  Restorer(m, chore).run();
  m.loans.note_restored();
  m.is_restoring = false;
}

void lose_source_disk(Mayhem& m) { find_wrong_source_disk(m, lose_disk); }

}  // namespace tidemark::simulation
