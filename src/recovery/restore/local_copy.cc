#include "restore/local_copy.h"

#include "base/life.h"
#include "base/rules.h"

namespace tidemark::restore {
namespace {

// One that was away may be behind the image. The shard's key cannot judge it, since an interrupted
// restore has moved that on.
bool follows_on(const history::proto::State& copy, const ShardPlan& plan) {
  return copy.has_image_source() && !copy.has_image_cut() &&
         copy.image_source().lsn() >= plan.cut_position.lsn();
}

bool is_half_compared(const history::proto::State& copy) {
  return !copy.has_image_source() && !copy.has_image_cut();
}

bool would_be_blank_for_good(const ShardPlan& plan, const std::string& volume) {
  return !plan.is_from_before_rejoin && !plan.described.lives().contains(volume) &&
         !plan.blank.contains(volume);
}

bool is_at_the_seal(const wire::Position& held, const ShardPlan& plan) {
  const mirror::ShardKey& shard_key = plan.key.shard_key;
  return shard_key.epoch() == plan.epoch && mirror::is_sealed(shard_key) && !shard_key.is_void() &&
         !wire::is_later(plan.owner, shard_key.owner()) &&
         held.incarnation() == shard_key.durable().incarnation() && held.lsn() == shard_key.end();
}

}  // namespace

void take_from_local_copy(const ShardFacts& facts, ShardPlan& plan) {
  if (facts.standing.phase() != Standing::LOST || facts.local_copies.empty()) return;
  const auto& [node, copy] = *facts.local_copies.begin();
  if (!copy || !rule_holds("restore-from-the-local-copy")) return;
  const bool is_a_mix = is_half_compared(*copy);
  if (!is_a_mix && !follows_on(*copy, plan)) return;
  const bool has_all = !is_a_mix && is_at_the_seal(copy->image_source(), plan);
  for (config::Volume& volume : plan.volumes) {
    const std::string& name = volume.name;
    const bool is_whole = copy->whole_sizes().contains(name);
    // The owner's own file may be later than a copy that was away.
    const bool has_own_data = std::ranges::count(facts.standing.occupied(), name) > 0;
    if (!plan.unsound.contains(name) || !copy->lives().contains(name) ||
        (has_own_data && !(is_whole && has_all)) ||
        (is_a_mix && !would_be_blank_for_good(plan, name))) {
      continue;
    }
    plan.from_local_copy.insert(name);
    if (!is_whole) plan.half_copied.insert(name);
    plan.kept.erase(name);
    plan.blank.erase(name);
    if (std::ranges::count(copy->withheld(), name) == 0 ||
        bars_carry_back(copy->lives().at(name), plan.epoch)) {
      plan.unserved.erase(name);
    }
    if (is_whole) volume.size = std::min(volume.size, copy->whole_sizes().at(name));
    if (copy->sector_bytes().contains(name))
      plan.sector_bytes[name] = copy->sector_bytes().at(name);
    const std::string_view mark = carry_mark_of(copy->lives().at(name));
    if (!mark.empty()) plan.carried[name] = mark == kCarriedLife;
    plan.mixed_by.erase(name);
    if (is_a_mix) plan.mixed_by[name].Clear();
    if (copy->mixed_by().contains(name)) plan.mixed_by[name] = copy->mixed_by().at(name);
  }
  if (plan.from_local_copy.empty()) return;
  plan.local_copy = node;
  plan.received = std::max(plan.received, Lsn{copy->image_source().lsn()});
  plan.local_copy_has_all = has_all;
}

}  // namespace tidemark::restore
