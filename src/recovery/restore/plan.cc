#include "restore/plan.h"

#include <algorithm>
#include <cerrno>

#include "base/life.h"
#include "base/rules.h"
#include "restore/local_copy.h"
#include "ship/protocol.h"
#include "takeover/advice.h"

namespace tidemark::restore {
namespace {

using mirror::ShardKey;

// A standby's other images are from before its rejoin.
bool holds_a_cut(const Copies::value_type& copy) {
  return copy.second && copy.second->image_cut().number() != 0;
}

// As in node/last_image.h.
bool is_of_a_handover(const wire::CutName& image, std::uint64_t epoch) {
  return image.number() == 0 && image.term() == epoch;
}

// One that has stopped, or is starting, says nothing of the image on its disk. Nor does one that is
// still storing its first commit.
bool is_silent(const Copies::value_type& copy) {
  if (!copy.second || !copy.second->is_standby()) return true;
  const history::proto::State& state = *copy.second;
  return state.is_in_step() && state.newest().number() != 0 && !state.has_image_cut();
}

// Why the first of them that is silent is so. Empty if none is.
std::string silence_of(const std::string& shard, const Copies& copies) {
  const auto silent = std::ranges::find_if(copies, is_silent);
  if (silent == copies.end()) return "";
  if (!silent->second) return silent->second.error().message;
  return fmt::format("the copy of {} on {} is stopped or starting, or is no standby", shard,
                     silent->first);
}

std::unexpected<Error> wait_for_silent_copy(const std::string& shard, const std::string& what,
                                            const std::string& silence) {
  return std::unexpected(Error{fmt::format("a silent copy of {} may have {}. Start or restart its "
                                           "node, on an empty disk only if its "
                                           "own is gone, and its site's etcd if that is down: {}",
                                           shard, what, silence),
                               EAGAIN});
}

std::uint64_t furthest_cut_of(const Copies& copies) {
  std::uint64_t lsn = 0;
  for (const auto& copy : copies) {
    if (holds_a_cut(copy) ||
        (copy.second && is_of_a_handover(copy.second->image_cut(), copy.second->epoch()))) {
      lsn = std::max(lsn, copy.second->image_source().lsn());
    }
  }
  return lsn;
}

// Second copies are fed until the source hears of the other site's first commit, and that cut may
// be far older.
bool may_have_a_later_second_copy(const ShardFacts& facts) {
  if (facts.standing.phase() != Standing::LOST || !rule_holds("take-the-later-of-the-two-sites"))
    return false;
  return furthest_cut_of(facts.second_copies) > furthest_cut_of(facts.copies) ||
         (facts.standing.feeds_second_copies() &&
          std::ranges::any_of(facts.second_copies, is_silent));
}

// `goes_by_second_copies`: a lost shard does so, whose databases this one may share.
Result<bool> takes_second_copy(const std::string& shard, const ShardFacts& facts,
                               bool without_standby, bool goes_by_second_copies) {
  auto may_have_an_image = [](const auto& copy) {
    return is_silent(copy) ? rule_holds("a-silent-second-copy-may-hold-an-image")
                           : copy.second->has_image_cut();
  };
  if (std::ranges::any_of(facts.copies, holds_a_cut) &&
      rule_holds("a-standby-comes-before-a-second-copy")) {
    if (facts.standing.phase() != Standing::LOST) {
      return goes_by_second_copies && std::ranges::any_of(facts.second_copies, holds_a_cut);
    }
    if (!may_have_a_later_second_copy(facts)) return false;
    auto has_the_last_commit = [&](const auto& copy) {
      return holds_a_cut(copy) &&
             copy.second->image_cut().number() >= facts.last_cut.value_or(UINT64_MAX);
    };
    const std::string silence = silence_of(shard, facts.copies);
    if (silence.empty() || without_standby ||
        std::ranges::any_of(facts.copies, has_the_last_commit))
      return true;
    return wait_for_silent_copy(shard, "a later image than its second copy", silence);
  }
  if (facts.standing.awaits_rejoin() && !facts.second_copies.empty()) return true;
  if (std::ranges::none_of(facts.second_copies, may_have_an_image)) {
    // A shard that serves then has no image, and its databases cannot go back.
    return without_standby && facts.standing.phase() == Standing::SERVING &&
           std::ranges::any_of(facts.copies, is_silent);
  }
  auto may_be_later = [&](const auto& copy) {
    const auto fenced = facts.fenced_by.find(copy.first);
    return is_silent(copy) &&
           (fenced == facts.fenced_by.end() || fenced->second != facts.standing.epoch());
  };
  if (without_standby || std::ranges::none_of(facts.copies, may_be_later) ||
      !rule_holds("a-silent-standby-may-hold-a-later-image")) {
    return true;
  }
  return fail(
      "the other site's copies of {} do not all answer as standbys, and may have a later image "
      "than its second "
      "copy here. Bring that site back, or if it is gone for good add --without-standby",
      shard);
}

// The last disk of the epoch before has the promoted cut, and what followed it there in order. Once
// its copy has received anything, its list of volumes is this epoch's, and no longer that image's.
void vouch_for_the_deposed_image(const ShardFacts& facts, ShardPlan& plan) {
  const history::proto::State& image = *facts.copies.at(plan.copy);
  if (image.image_cut().term() + 1 != plan.epoch || image.received_lsns().contains(plan.epoch) ||
      !facts.was_promoted_as_it_stood || facts.standing.may_be_carried_back()) {
    return;
  }
  for (config::Volume& volume : plan.volumes) {
    const std::string& name = volume.name;
    if (!image.whole_sizes().contains(name) || std::ranges::count(image.withheld(), name) > 0 ||
        plan.kept.contains(name)) {
      continue;
    }
    volume.size = std::min(volume.size, image.whole_sizes().at(name));
    plan.unsound.erase(name);
    plan.unserved.erase(name);
  }
  plan.sector_bytes.insert(image.sector_bytes().begin(), image.sector_bytes().end());
}

// No copy has a cut of the shard, but the site that was deposed may still have its last writes.
void fall_back_on_the_deposed_site(const ShardFacts& facts, ShardPlan& plan) {
  const Standing& standing = facts.standing;
  if (standing.phase() != Standing::LOST || !standing.has_nothing_of_the_epoch()) return;
  for (const auto& [node, state] : facts.copies) {
    if (!state || !state->has_image_cut()) continue;
    // Any other is of a disk that was judged old.
    if (plan.has_image() && state->image_cut().term() + 1 != standing.epoch()) continue;
    plan.copy = node;
    plan.is_second_copy = false;
    plan.is_from_before_rejoin = true;
  }
  for (const config::Volume& volume : plan.volumes) {
    if (std::ranges::count(standing.occupied(), volume.name) > 0) {
      if (plan.has_image()) plan.kept.insert(volume.name);
    } else if (!plan.has_image() && standing.awaits_rejoin()) {
      plan.blank.insert(volume.name);
    }
  }
  // No disk is older than nothing.
  if (!plan.promoted && plan.blank.size() == plan.volumes.size()) {
    plan.promoted.emplace().set_epoch(plan.epoch);
  }
  if (plan.has_image()) vouch_for_the_deposed_image(facts, plan);
}

// A copy that holds neither the committed cut nor the whole image will do only if no other can be
// better.
Result<ShardPlan> plan_pull(const config::Shard& configured, const ShardFacts& facts,
                            bool without_standby, bool with_partings,
                            bool goes_by_second_copies = false) {
  const std::string& shard = configured.name;
  ShardPlan plan{.shard = shard, .node = facts.node, .epoch = facts.standing.epoch()};
  plan.key = facts.key;
  if (facts.promoted && facts.promoted->epoch() == plan.epoch) plan.promoted = facts.promoted;
  plan.owner = facts.standing.owner();
  const auto is_second_copy =
      takes_second_copy(shard, facts, without_standby, goes_by_second_copies);
  TRY(is_second_copy);
  plan.is_second_copy = *is_second_copy;
  for (const Copies* copies : {&facts.copies, &facts.second_copies}) {
    for (const auto& [node, state] : *copies) {
      if (!state || !state->received_lsns().contains(plan.epoch)) continue;
      plan.received = std::max(plan.received, Lsn{state->received_lsns().at(plan.epoch)});
    }
  }
  const history::proto::State* best = nullptr;
  auto rank = [](const auto& state) {
    const auto kept =
        std::ranges::count_if(state.parted_at(), [](const auto& one) { return one.second != 0; });
    return std::tuple(state.is_in_step(), kept, state.image_cut().number());
  };
  // Cuts beyond the last that was known only show which copy answered later.
  auto merit = [&](const auto& state) {
    const auto [is_in_step, kept, cut] = rank(state);
    const auto known = plan.is_second_copy ? cut : std::min(cut, facts.last_cut.value_or(cut));
    return std::tuple(is_in_step, kept, known, !state.follows_a_trust(), cut);
  };
  for (const auto& copy : plan.is_second_copy ? facts.second_copies : facts.copies) {
    const auto& [node, state] = copy;
    const bool has_image =
        holds_a_cut(copy) || (plan.is_second_copy && state && state->has_image_cut());
    if (!has_image || (best != nullptr && merit(*state) <= merit(*best))) {
      continue;
    }
    best = &*state;
    plan.copy = node;
  }
  const std::string silence =
      silence_of(shard, plan.is_second_copy ? facts.second_copies : facts.copies);
  if (!silence.empty() && best == nullptr && plan.is_second_copy) {
    return wait_for_silent_copy(shard, "the only image of it", silence);
  }
  if (!silence.empty() && best != nullptr) {
    if (!best->is_in_step() && !best->has_whole())
      return wait_for_silent_copy(shard, "a later image", silence);
    plan.silence = silence;
    plan.may_be_older =
        !plan.is_second_copy && best->image_cut().number() < facts.last_cut.value_or(UINT64_MAX);
  }
  for (const auto& [node, state] : plan.is_second_copy ? facts.second_copies : facts.copies) {
    if (best == nullptr || !state || node == plan.copy) continue;
    const bool is_alike = best->is_in_step() ? state->is_in_step() && std::get<1>(rank(*state)) ==
                                                                          std::get<1>(rank(*best))
                                             : rank(*state) == rank(*best);
    if (is_alike && node != plan.node && plan.copy != plan.node) plan.other_copy = node;
  }
  plan.volumes = configured.volumes;
  if (best == nullptr) {
    // A deposed site's disks may have all that is left of the shard.
    const bool is_needed = !plan.is_second_copy || facts.standing.phase() == Standing::LOST;
    // But a rejoin waits until the shard serves, if it may have to carry a volume back to it.
    const bool is_awaited = facts.standing.awaits_rejoin() && facts.standing.may_be_carried_back();
    if (const std::string why = silence_of(shard, facts.copies);
        is_needed && !is_awaited && !why.empty()) {
      return fail("the other site holds no standby's image of {}{}, as far as it answers: {}",
                  shard, plan.is_second_copy ? ", nor does its second copy hold one" : "", why);
    }
    for (const config::Volume& volume : plan.volumes) plan.unsound.insert(volume.name);
    plan.unserved = plan.unsound;
    fall_back_on_the_deposed_site(facts, plan);
    if (const std::string why = silence_of(shard, facts.local_copies);
        facts.standing.phase() == Standing::LOST && !why.empty()) {
      return wait_for_silent_copy(shard, "the only data of it", why);
    }
    take_from_local_copy(facts, plan);
    return plan;
  }
  plan.is_from_before_promotion = plan.is_second_copy && facts.standing.was_not_promoted() &&
                                  best->image_cut().number() == 0 &&
                                  !is_of_a_handover(best->image_cut(), plan.epoch);
  for (config::Volume& volume : plan.volumes) {
    const auto parted = best->parted_at().find(volume.name);
    const bool has_parted = with_partings && parted != best->parted_at().end();
    if (has_parted) plan.parted_at.insert(*parted);
    const history::proto::State& image = has_parted ? best->parted() : *best;
    const auto size = image.whole_sizes().find(volume.name);
    const bool is_withheld = std::ranges::count(image.withheld(), volume.name) > 0;
    const auto sector = image.sector_bytes().find(volume.name);
    if (sector != image.sector_bytes().end()) plan.sector_bytes.insert(*sector);
    const auto life = image.lives().find(volume.name);
    const std::string_view mark = life != image.lives().end() ? carry_mark_of(life->second) : "";
    if (!mark.empty()) plan.carried[volume.name] = mark == kCarriedLife;
    const bool is_kept = life != image.lives().end() && bars_carry_back(life->second, plan.epoch);
    if (is_withheld && !is_kept) plan.unserved.insert(volume.name);
    const auto mix = image.mixed_by().find(volume.name);
    if (mix != image.mixed_by().end()) plan.mixed_by.insert(*mix);
    if (size == image.whole_sizes().end() || is_withheld || mark == kMixedLife) {
      plan.unsound.insert(volume.name);
      if (std::ranges::count(facts.standing.occupied(), volume.name) > 0) {
        plan.kept.insert(volume.name);
      }
    } else {
      volume.size = std::min(volume.size, size->second);
      // Up to the seal, an image may have the names of the owner before.
      const wire::Owner& owner = facts.standing.owner();
      const bool is_own = owner.number() == 0 || best->image_source().lsn() > owner.began().lsn();
      if (life != image.lives().end() && is_own) plan.lives.insert(*life);
      // The copy may have heard that the owner's volume was attached.
      if (plan.is_from_before_promotion) plan.unsound.insert(volume.name);
    }
  }
  plan.described = *best;
  plan.is_in_step = best->is_in_step();
  *plan.point.mutable_cut() = plan.is_in_step ? best->newest() : best->image_cut();
  plan.cut_position = best->image_source();
  if (best->has_last_lag_ns()) plan.last_lag = Nanos{best->last_lag_ns()};
  auto is_nowhere_else = [&](const std::string& volume) {
    return !best->whole_sizes().contains(volume) && !plan.kept.contains(volume);
  };
  if (const std::string why = silence_of(shard, facts.local_copies);
      facts.standing.phase() == Standing::LOST && !why.empty() &&
      std::ranges::any_of(plan.unsound, is_nowhere_else)) {
    return wait_for_silent_copy(shard, "the only data of a volume that the standby lacks", why);
  }
  take_from_local_copy(facts, plan);
  return plan;
}

void judge_loss(ShardPlan& plan, const ShardFacts& facts) {
  const ShardKey& shard_key = plan.key.shard_key;
  const wire::Position& held = plan.cut_position;
  if (facts.standing.has_lost_only_history() && plan.has_image()) {
    plan.goes_on_at = ship::beyond_lost_writes(plan.received);
    return;
  }
  const bool ends_at_the_seal = plan.has_image() &&
                                held.incarnation() == shard_key.durable().incarnation() &&
                                held.lsn() == shard_key.end();
  if (shard_key.epoch() != plan.epoch || shard_key.is_void() ||
      shard_key.state() == ShardKey::ALONE || wire::is_later(plan.owner, shard_key.owner())) {
    plan.loses_because = "no takeover saved its last writes";
    // A stand-in may go on completing cuts at a seal that has proved worthless.
    plan.is_final = shard_key.is_void() && mirror::is_sealed(shard_key) && ends_at_the_seal;
  } else if (!mirror::is_sealed(shard_key)) {
    plan.loses_because = "its neighbours have not handed over its last writes";
    plan.may_get_better = true;
  } else if (!ends_at_the_seal) {
    plan.loses_because = "its last writes were saved, but no committed cut holds them so far";
    if (facts.awaits_confirm) {
      plan.loses_because += fmt::format(". They can be kept: {} first", takeover::kAdviceToConfirm);
    }
    plan.may_get_better = true;
  } else if (facts.awaits_confirm) {
    plan.loses_because = fmt::format(
        "only etcd says where its writes end, and most of etcd's members have restarted since ({})",
        takeover::kAdviceToConfirm);
    plan.is_final = plan.may_get_better = true;
  } else {
    plan.is_final = true;
    if (plan.received > Lsn{shard_key.end()} && rule_holds("go-on-past-what-was-shipped")) {
      plan.loses_because = "the standby has unanswered writes of it, which must be taken back";
    }
  }
  if (plan.loses_because.empty()) {
    plan.goes_on_at = Lsn{shard_key.end()};
    return;
  }
  const Lsn known{std::max(
      {held.lsn(), shard_key.durable().lsn(), shard_key.end(), std::to_underlying(plan.received)})};
  plan.goes_on_at = ship::beyond_lost_writes(known);
}

using Pulls = std::map<std::string, Result<ShardPlan>>;  // By shard.

// Whether the standby holds all of the database at one cut.
Result<bool> has_matching_images(const config::Config& config, const Pulls& pulls,
                                 const std::string& database) {
  std::set<std::pair<bool, std::uint64_t>> cuts;
  std::set<std::string> shards;
  bool has_a_lone_image = false;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (volume.database != database) continue;
      const Result<ShardPlan>& pull = pulls.at(name);
      TRY(pull);
      if (pull->unsound.contains(volume.name)) return false;
      shards.insert(name);
      has_a_lone_image |= is_of_a_handover(pull->point.cut(), pull->epoch) &&
                          rule_holds("a-last-image-matches-no-other");
      const auto parted = pull->parted_at.find(volume.name);
      cuts.emplace(pull->is_second_copy, parted != pull->parted_at.end() ? parted->second
                                         : pull->is_in_step              ? UINT64_MAX
                                                            : pull->point.cut().number());
    }
  }
  return cuts.size() == 1 && (shards.size() == 1 || !has_a_lone_image);
}

// The standby's nodes hear that it has parted one after the other.
bool is_parting(const config::Config& config, const Pulls& pulls, const std::string& database) {
  std::set<bool> has_parted;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      const Result<ShardPlan>& pull = pulls.at(name);
      if (volume.database == database && pull && pull->has_image()) {
        has_parted.insert(pull->parted_at.contains(volume.name));
      }
    }
  }
  return has_parted.size() > 1;
}

// The other copy may have kept the cut that this one lacks.
Status check_heard_all_of(const config::Config& config, const Pulls& pulls,
                          const std::string& database) {
  for (const auto& [name, shard] : config.shards) {
    const Result<ShardPlan>& pull = pulls.at(name);
    for (const config::Volume& volume : shard.volumes) {
      if (volume.database != database || !pull || pull->has_heard_every_copy()) continue;
      const auto parted = pull->parted_at.find(volume.name);
      if (parted != pull->parted_at.end() ? parted->second != 0 : pull->is_in_step) continue;
      return wait_for_silent_copy(name, "the only image that matches the rest of " + database,
                                  pull->silence);
    }
  }
  return {};
}

// A volume that has parted holds later writes than the rest of its database. Empty if none of the
// shard's is among those that go back.
std::string parted_database(const ShardPlan& pull, const std::set<std::string>& going_back) {
  for (const config::Volume& volume : pull.volumes) {
    if (pull.parted_at.contains(volume.name) && going_back.contains(volume.database)) {
      return volume.database;
    }
  }
  return "";
}

void note_drills_at_risk(const config::Shard& shard, const ShardFacts& facts, ShardPlan& lost) {
  for (const auto& [node, state] : facts.copies) {
    if (!state || !state->has_drill()) continue;
    auto is_known = [&sizes = state->whole_sizes()](const config::Volume& volume) {
      return sizes.contains(volume.name) && sizes.at(volume.name) == volume.size;
    };
    if (std::ranges::all_of(shard.volumes, is_known)) continue;
    lost.drills_at_risk[node] = state->drill().written_bytes();
  }
}

// `lost` is planned for its last image, which will do unless its databases must go back.
Status add_lost(const config::Config& config, const Pulls& pulls, ShardPlan lost,
                const ShardFacts& facts, Plan& plan) {
  const std::string parted = parted_database(*pulls.at(lost.shard), plan.databases);
  const std::string cause = parted.empty() ? "" : "its database " + parted + " goes back";
  lost.loses_because = cause;
  judge_loss(lost, facts);
  if (!lost.loses_because.empty()) {
    lost = *pulls.at(lost.shard);
    lost.loses_because = cause;
    judge_loss(lost, facts);
    if (lost.may_be_older) {
      return wait_for_silent_copy(lost.shard, "a later image than " + lost.copy, lost.silence);
    }
  }
  lost.is_lost = true;
  note_drills_at_risk(config.shards.at(lost.shard), facts, lost);
  lost.withheld = lost.unsound;
  for (const config::Volume& volume : lost.volumes) {
    if (lost.loses_because.empty()) break;
    const auto matches = has_matching_images(config, pulls, volume.database);
    TRY(matches);
    if (!*matches) TRY(check_heard_all_of(config, pulls, volume.database));
    lost.may_get_better |= is_parting(config, pulls, volume.database);
    *matches ? plan.databases.insert(volume.database) : lost.withheld.insert(volume.name);
  }
  plan.shards.push_back(std::move(lost));
  return {};
}

// A copy that was away has not heard of a carry-back, which other shards may have taken in.
void mark_missed_carry_backs(const config::Config& config, const Facts& facts, const Pulls& pulls,
                             Plan& plan) {
  std::set<std::string> databases;
  for (const auto& [name, shard] : facts) {
    const Result<ShardPlan>& pull = pulls.at(name);
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (std::ranges::count(shard.standing.carried(), volume.name) > 0 ||
          (pull && pull->carried.contains(volume.name))) {
        databases.insert(volume.database);
      }
    }
  }
  for (ShardPlan& lost : plan.shards) {
    if (!lost.has_image() || !facts.at(lost.shard).standing.may_be_carried_back()) continue;
    for (const config::Volume& volume : lost.volumes) {
      if (databases.contains(volume.database) && lost.withheld.contains(volume.name)) {
        lost.carried.try_emplace(volume.name, false);
      }
    }
  }
}

// Otherwise a later run may yet take the database back whole, or finish its carry-back.
bool may_be_abandoned(const config::Config& config, const Facts& facts,
                      const std::string& database) {
  return std::ranges::all_of(facts, [&](const auto& entry) {
    const Standing& standing = entry.second.standing;
    const bool is_heard =
        standing.phase() == Standing::SERVING || standing.phase() == Standing::LOST;
    return std::ranges::all_of(config.shards.at(entry.first).volumes, [&](const auto& volume) {
      return volume.database != database ||
             (is_heard && !standing.committed().contains(volume.name));
    });
  });
}

// A rollback is left alone, and so is its shard while it runs: that abandons nothing meanwhile.
void add_abandoned(const config::Config& config, const Facts& facts, Plan& plan) {
  for (const auto& [name, shard] : facts) {
    if (!shard.standing.halted().empty()) continue;
    Abandoned abandoned{.shard = name, .node = shard.node, .epoch = shard.standing.epoch()};
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (std::ranges::count(shard.standing.half_restored(), volume.name) > 0 &&
          !is_held_by_a_rollback(shard.standing, volume.name) &&
          !plan.databases.contains(volume.database) &&
          may_be_abandoned(config, facts, volume.database)) {
        abandoned.volumes.insert(volume.name);
      }
    }
    if (!abandoned.volumes.empty()) plan.abandoned.push_back(std::move(abandoned));
  }
}

// It may not even have a file for such a volume, as for one that is too large for it.
bool is_unknown_to_the_standby(const ShardPlan& plan, const std::string& volume) {
  return !plan.is_second_copy && !plan.is_from_before_rejoin && plan.unsound.contains(volume) &&
         !plan.described.lives().contains(volume) && !plan.described.whole_sizes().contains(volume);
}

}  // namespace

std::vector<config::Volume> ShardPlan::volumes_to_pull() const {
  std::vector<config::Volume> pulled = volumes;
  std::erase_if(pulled, [&](const auto& one) {
    return !has_image() || kept.contains(one.name) || from_local_copy.contains(one.name) ||
           is_unknown_to_the_standby(*this, one.name);
  });
  return pulled;
}

std::vector<config::Volume> ShardPlan::volumes_from_local_copy() const {
  std::vector<config::Volume> taken = volumes;
  std::erase_if(taken, [&](const auto& one) { return !from_local_copy.contains(one.name); });
  return taken;
}

bool Plan::withholds() const {
  return !abandoned.empty() ||
         std::ranges::any_of(shards, [](const auto& one) { return !one.withheld.empty(); });
}

bool Plan::may_end_a_written_drill() const {
  return std::ranges::any_of(shards, [](const ShardPlan& shard) {
    return std::ranges::any_of(shard.drills_at_risk,
                               [](const auto& one) { return one.second != 0; });
  });
}

bool Plan::loses_writes() const {
  return withholds() ||
         std::ranges::any_of(shards, [](const auto& one) { return !one.loses_because.empty(); });
}

Result<Plan> make_plan(const config::Config& config, const Facts& facts, bool without_standby) {
  const bool goes_by_second_copies = std::ranges::any_of(facts, [](const auto& one) {
    return std::ranges::any_of(one.second.copies, holds_a_cut) &&
           may_have_a_later_second_copy(one.second);
  });
  Pulls pulls;
  for (const auto& [name, shard] : facts) {
    pulls[name] =
        plan_pull(config.shards.at(name), shard, without_standby, true, goes_by_second_copies);
  }
  Plan plan;
  // A database that goes back may take another lost shard with it, and that one further databases.
  for (std::size_t known = SIZE_MAX;
       std::exchange(known, plan.databases.size()) != plan.databases.size();) {
    plan.shards.clear();
    for (const auto& [name, shard] : facts) {
      if (shard.standing.phase() != Standing::LOST) continue;
      TRY(pulls.at(name));
      const auto last = plan_pull(config.shards.at(name), shard, without_standby, false);
      TRY(last);
      TRY(add_lost(config, pulls, *last, shard, plan));
    }
  }
  mark_missed_carry_backs(config, facts, pulls, plan);
  add_abandoned(config, facts, plan);
  if (!rule_holds("restore-whole-databases")) return plan;

  for (const auto& [name, shard] : facts) {
    if (!pulls.at(name)) continue;  // Then it has no part of those databases.
    std::vector<config::Volume> volumes = pulls.at(name)->volumes;
    std::erase_if(volumes, [&](const auto& one) { return !plan.databases.contains(one.database); });
    if (volumes.empty() || shard.standing.phase() == Standing::LOST) continue;
    if (shard.standing.phase() != Standing::SERVING) {
      return fail("{} must go back with the rest of database {}, but its shard does not serve: {}",
                  volumes.front().name, volumes.front().database, shard.standing.problem());
    }
    plan.shards.emplace_back(*pulls.at(name)).volumes = std::move(volumes);
  }
  return plan;
}

}  // namespace tidemark::restore
