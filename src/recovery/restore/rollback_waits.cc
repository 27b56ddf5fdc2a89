#include "restore/rollback_waits.h"

#include <deque>

#include "base/rules.h"
#include "history/line.h"
#include "mirror/shard_key.h"

namespace tidemark::restore {
namespace {

constexpr Nanos kPollInterval = 50ms;
constexpr Nanos kAnswerPatience = 2s;
constexpr Nanos kPatience = 30s;  // Without progress.

}  // namespace

std::string standby_of(const config::Config& config, const RollbackPlan& plan) {
  return plan.awaits_rejoin ? plan.site : config.other_site(plan.site);
}

Status await_commit_of(admin::Desk& desk, const RollbackPlan& plan, const RollbackPart& part,
                       std::uint64_t journal_end, std::optional<bool> is_whole) {
  const config::Config& config = desk.config();
  const std::string standby = standby_of(config, plan);
  std::deque<history::Line> copies;
  history::Lines lines;
  for (const std::string& node : config.copies_of(config.shards.at(part.shard), standby)) {
    lines.push_back(&copies.emplace_back(desk.env(), part.shard, node));
  }
  auto has_it = [&](const history::proto::State& state) {
    auto is_as_wanted = [&](const config::Volume& volume) {
      return !is_whole || plan.withheld.contains(volume.database) ||
             state.whole_sizes().contains(volume.name) == *is_whole;
    };
    return state.image_source().lsn() >= journal_end &&
           std::ranges::all_of(part.volumes, is_as_wanted);
  };
  std::uint64_t reached = 0;
  for (Nanos deadline = desk.now() + kPatience; desk.now() < deadline; desk.sleep(kPollInterval)) {
    std::vector<history::proto::State> states;
    const history::Answers answers = desk.await<history::Answers>(
        [&](const auto& done) { history::ask_all(lines, {}, kAnswerPatience, done); });
    for (const auto& answer : plan.awaits_rejoin ? inspect::of_second_copies(answers) : answers) {
      if (!answer) continue;
      const history::proto::State& state = answer->reply.state();
      if (!state.is_in_step() || state.epoch() != plan.epoch) continue;
      const std::uint64_t lsn = std::min(state.image_source().lsn(), journal_end);
      if (lsn > reached) std::tie(reached, deadline) = std::pair(lsn, desk.now() + kPatience);
      states.push_back(state);
    }
    if (!states.empty() && std::ranges::all_of(states, has_it)) return {};
  }
  return fail("site {} does not commit the last writes of {}: see `tidemark status`", standby,
              part.shard);
}

Status await_bar_to_handover(admin::Desk& desk, const RollbackPlan& plan,
                             const std::string& shard) {
  if (desk.config().source_copies < 2 || !rule_holds("hand-over-no-half-rollback")) return {};
  for (const Nanos deadline = desk.now() + kPatience; desk.now() < deadline;
       desk.sleep(kPollInterval)) {
    const auto key = mirror::parse_key(shard, desk.await<Result<env::Entry>>([&](const auto& done) {
      desk.env().etcd.get(mirror::key_of(shard), done);
    }));
    if (!key) continue;
    // Nobody acts on a key of an earlier epoch, and an owner with no mirrors never replaces it.
    const mirror::ShardKey& shard_key = key->shard_key;
    if (shard_key.epoch() < plan.epoch || !shard_key.has_heir_terms() ||
        (!shard_key.heir_terms().bar().empty() && !shard_key.heir_terms().bar_is_inherited())) {
      return {};
    }
  }
  return fail("the source's etcd has not recorded that {} must stay where it is", shard);
}

}  // namespace tidemark::restore
