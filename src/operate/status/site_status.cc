#include "status/site_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <ranges>
#include <set>

#include "config/quantity.h"
#include "group/companions.h"
#include "group/placement.h"
#include "status/added_since.h"
#include "status/ballot.h"
#include "status/best_copies.h"
#include "status/block_health.h"
#include "status/grouped.h"
#include "status/history_health.h"
#include "status/lag.h"
#include "status/older_image.h"
#include "status/problem_code.h"
#include "status/whereabouts.h"
#include "wire/images.h"
#include "wire/pack.h"

namespace tidemark::status {
namespace {

using enum Code;
using Shard = admin::proto::ShardStatus;
using Shards = std::map<std::string, const Shard*>;

constexpr Nanos kStreamingLag = 1s;
constexpr const char* kOnlyGoodCopy = "holds the only good copy of a shard";

// A node that is still in an older epoch says nothing about this one.
bool is_in_old_epoch(const admin::proto::NodeStatus& node, const Answers& answers) {
  return node.record().epoch().number() != answers.highest.epoch().number();
}

// A site that lost its etcd and disks numbers its cuts afresh, so an old disk may know another cut
// by the committed number. The two make no image.
bool holds_a_rival_cut(const Shard& copy, const Answers& answers) {
  const wire::CutName& committed = answers.highest.committed();
  return receives(copy) && copy.is_in_step() && committed.number() != 0 &&
         copy.image().number() == committed.number() && copy.image().term() != committed.term();
}

bool awaits_word(const Shard& shard) { return code_named(shard.problem_code()) == kNeedsConfirm; }

// As its own node describes it. One that waits to hear who owns it has not started either.
const Shard* find_starting(const Answers& answers, const std::string& name) {
  for (const auto& [node, status] : answers.nodes) {
    for (const Shard& shard : status.shards()) {
      if (shard.name() != name || shard.is_absent()) continue;
      if (shard.phase() == Shard::STARTING || (shard.holds_writes() && awaits_word(shard)))
        return &shard;
    }
  }
  return nullptr;
}

// Only the source knows how much is still to come.
bool hears_its_source(const std::string& name, const Answers& answers) {
  return std::ranges::any_of(answers.nodes, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.shards(), [&](const Shard& shard) {
      return shard.name() == name && shard.is_connected();
    });
  });
}

// A node of an earlier release names no code.
Code code_of(const Shard& shard) {
  if (const auto code = code_named(shard.problem_code())) return *code;
  if (shard.phase() == Shard::STOPPED) return shard.is_absent() ? kHostAway : kShardStopped;
  return shard.phase() == Shard::STARTING ? kShardStarting : kNotShipping;
}

void note_problems(const std::string& site, const Answers& answers, Problems& all) {
  Grouped problems;
  for (const auto& [node, reason] : answers.silent) problems.add(node, {kNodeSilent, reason});
  for (const auto& [node, status] : answers.nodes) {
    problems.add(node, {code_named(status.problem_code()).value_or(kNoLeader), status.problem()});
    for (const std::string& why : status.stopped_second_copies()) {
      problems.add(node, {kCopyStopped, why});
    }
    if (is_in_old_epoch(status, answers)) {
      const bool was_source = wire::role_of(status.record(), site) == wire::Role::kSource;
      problems.add(node, {kOldEpoch, fmt::format("has not heard of epoch {} yet{}",
                                                 answers.highest.epoch().number(),
                                                 was_source ? ", and may still take writes" : "")});
    }
    for (const std::string& shard : status.cuts().blocking_shards()) {
      problems.add(shard, {kMachineSick, "misses every cut, so none completes"});
    }
    if (status.cuts().has_held_long_lately()) {
      problems.add(node,
                   {kLongHolds, "has held writes for over 2 ms, as its clock bound was too wide"});
    }
    std::uint64_t wanted = 0;
    bool is_all = true;
    std::vector<std::string> waiting;
    for (const Shard& shard : every_copy_on(status)) {
      if (shard.is_absent() && !wire::is_member(answers.highest, shard.name())) continue;
      const Shard* own = shard.is_absent() ? find_starting(answers, shard.name()) : nullptr;
      // The leader would say that its node is away.
      if (own != nullptr &&
          (!shard.is_stand_in() ||
           (shard.phase() == Shard::STOPPED && (own->problem().empty() || awaits_word(*own))))) {
        if (own->problem().empty())
          problems.add(shard.name(), {kShardStarting, "is still starting"});
        continue;
      }
      problems.add(shard.name(), {code_of(shard), shard.problem()});
      problems.add(shard.name(), {kDiskFull, shard.backlog_problem()});
      problems.add(node,
                   {shard.space_wanted_bytes() != 0 ? kDiskFull : kMachineSick, shard.sickness()});
      for (const std::string& partner : shard.awaited_shards()) {
        problems.add(
            shard.name(),
            {kHandover, "has new volumes or has moved, and the databases that it shares with " +
                            partner + " wait for that shard to serve"});
      }
      for (const Problem& problem : block_problems(shard)) problems.add(node, problem);
      if (shard.phase() == Shard::QUIESCED) {
        problems.add(shard.name(), {kSwitchoverUnfinished,
                                    "takes no writes: finish the switchover, or --cancel it"});
      }
      if (shard.space_wanted_bytes() == 0) continue;
      wanted += shard.space_wanted_bytes();
      is_all &= shard.phase() != Shard::RECEIVING || hears_its_source(shard.name(), answers);
      waiting.push_back(shard.name());
    }
    if (wanted == 0) continue;
    problems.add(node,
                 {kDiskFull,
                  fmt::format("the disk is full: free {}{} for shard {}", is_all ? "" : "at least ",
                              config::format_size(wanted), fmt::join(waiting, ", "))});
  }
  problems.append_to(all);
}

struct Copy {
  std::string node;
  const Shard* shard = nullptr;
};
using Copies = std::map<std::string, std::vector<Copy>>;

// At most this long passed between a node's look at its shards and the end of the survey.
Nanos age_of(const admin::proto::NodeStatus& answer, const Answers& answers) {
  const Nanos survey = answers.answered_at - answers.asked_at;
  const Nanos waited{answer.waited_ns() - answer.waited_ns() / 1000};  // Clocks drift.
  return waited <= survey ? survey - waited : survey;
}

std::optional<Nanos> lag_of(const config::Config& config, const SiteStatus& status,
                            const Copies& copies, const Answers& answers) {
  const bool is_standby = status.role == wire::Role::kStandby;
  std::vector<LagFigure> figures;
  for (const auto& [name, all] : copies) {
    const group::Placement placement(config, status.epoch, config.shards.at(name));
    for (const auto& [node, shard] : all) {
      if (!shard->has_lag_ns() || !shard->is_in_step()) continue;
      const admin::proto::NodeStatus& teller = answers.nodes.at(node);
      figures.push_back(
          {is_standby ? placement.owner() : node, node, shard->committed_cut(),
           Nanos{shard->lag_ns()} + age_of(teller, answers), shard->dated_on(),
           teller.has_since_clock_jump_ns() && shard->lag_ns() >= teller.since_clock_jump_ns()});
    }
  }
  return site_lag(figures);
}

// One shard's figures, from the copy (or the stand-in) that is doing its work.
Shard merge(const std::vector<Copy>& copies) {
  auto rank = [](const Copy& copy) {
    const Shard::Phase phase = copy.shard->phase();
    return std::tuple(copy.shard->is_connected(), phase != Shard::STOPPED, phase != Shard::STARTING,
                      copy.shard->next_cut());
  };
  Shard merged = *std::ranges::max(copies, {}, rank).shard;
  for (const auto& [node, shard] : copies) {
    if (!receives(*shard) || !shard->is_in_step()) continue;
    merged.set_is_in_step(true);
    if (shard->has_lag_ns() && (!merged.has_lag_ns() || shard->lag_ns() < merged.lag_ns())) {
      merged.set_lag_ns(shard->lag_ns());
    }
  }
  return merged;
}

// Of copies with the same image, the greatest is to own the shard.
auto aptness(const Copy& copy, const std::string& home, const SiteStatus& status) {
  const bool hangs = status.role == wire::Role::kStandby && copy.shard->disk_hangs();
  // Two may take themselves for its last owner, if the promotion knew nothing of a handover. The
  // heir's journal goes on from the other's.
  const bool has_writes =
      status.role == wire::Role::kDeposed && code_of(*copy.shard) != kSalvageUnready;
  const bool was_trusted =
      status.role == wire::Role::kStandby && copy.shard->blocks().follows_a_trust();
  return std::tuple(!hangs, !was_trusted, has_writes ? copy.shard->journaled_bytes() : 0,
                    copy.node == home);
}

// What becomes of a shard that takes no writes.
std::string prospect_of(const admin::proto::LocalCopy& copy) {
  if (copy.is_handing_over()) {
    return "is being handed over" + (copy.obstacle().empty() ? "" : ", but " + copy.obstacle());
  }
  if (!copy.obstacle().empty()) return "cannot be handed over now, as " + copy.obstacle();
  if (!copy.why_not_unasked().empty()) {
    return "is handed over only by `tidemark move`, as " + copy.why_not_unasked();
  }
  if (!copy.has_due_in_ns()) return "";
  const auto wait = std::chrono::ceil<std::chrono::seconds>(Nanos{copy.due_in_ns()});
  return fmt::format("is handed to {} in {} s, unless its node returns", copy.node(), wait.count());
}

// The shards of a database are handed over together, or not at all.
void note_companions(const config::Config& config, SiteStatus& status) {
  const auto alone = status.local_copies;
  for (const auto& [name, copy] : alone) {
    if (copy.obstacle().empty() && copy.obstacle_after_a_loss().empty()) continue;
    for (const auto& other : group::companions_of(config, status.epoch, config.shards.at(name))) {
      const auto theirs = status.local_copies.find(other);
      if (other == name || theirs == status.local_copies.end() ||
          !theirs->second.obstacle_after_a_loss().empty()) {
        continue;
      }
      theirs->second.set_obstacle_after_a_loss("it shares a database with " + name +
                                               ", which would stay");
    }
  }
}

void note_local_copies(const config::Config& config, const Copies& copies, SiteStatus& status,
                       Grouped& exposures) {
  Grouped problems;
  for (const auto& [name, shard] : config.shards) {
    const std::string node = group::Placement(config, status.epoch, shard).lasting_copy();
    if (node.empty()) continue;
    std::vector<const Shard*> voices;
    for (const Copy& copy : copies.contains(name) ? copies.at(name) : std::vector<Copy>{}) {
      voices.push_back(copy.shard);
    }
    const admin::proto::LocalCopy& local = status.local_copies[name] =
        merge_local_copy(node, voices);
    if (std::ranges::any_of(voices, &Shard::is_absent))
      problems.add(name, {kHandover, prospect_of(local)});
    if (!local.problem().empty()) {
      exposures.add(name, {kAtRisk, "has no current local copy: " + local.problem()});
    } else if (!local.obstacle().empty()) {
      exposures.add(name, {kAtRisk, "could not be handed over now, as " + local.obstacle()});
    } else if (!local.obstacle_after_a_loss().empty()) {
      exposures.add(name, {kAtRisk, "could be handed over only by `tidemark move`, as " +
                                        local.obstacle_after_a_loss()});
    }
  }
  note_companions(config, status);
  problems.append_to(status.problems);
}

// A database that one host of the first source serves must stay on one, or no host would start it.
void keep_databases_together(const config::Config& config,
                             const std::map<std::string, std::set<std::string>>& apt_nodes,
                             SiteStatus& status) {
  std::map<std::string, std::set<std::string>> shards_of;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) shards_of[volume.database].insert(name);
  }
  std::map<std::string, std::set<std::string>> mates_of;
  for (const std::set<std::string>& shards : std::views::values(shards_of)) {
    auto home_of = [&](const std::string& name) {
      return config.shards.at(name).home.at(config.first_source);
    };
    auto is_beside_the_first = [&](const std::string& name) {
      return apt_nodes.contains(name) && home_of(name) == home_of(*shards.begin());
    };
    if (shards.size() == 1 || !std::ranges::all_of(shards, is_beside_the_first)) continue;
    std::set<std::string> mates = shards;
    for (const std::string& name : shards) mates.merge(mates_of[name]);
    for (const std::string& name : mates) mates_of[name] = mates;
  }
  for (const auto& [name, mates] : mates_of) {
    const std::string& node = status.node_of_shard.at(name);
    auto suits = [&](const std::string& mate) { return apt_nodes.at(mate).contains(node); };
    if (!std::ranges::all_of(mates, suits)) continue;
    for (const std::string& mate : mates) status.node_of_shard[mate] = node;
  }
}

void locate_shards(const config::Config& config, const Copies& copies, const Answers& answers,
                   SiteStatus& status) {
  Grouped exposures;
  std::map<std::string, std::set<std::string>> apt_nodes;  // As good as the best, but for its home.
  for (const auto& [name, all] : copies) {
    std::vector<Copy> good;
    for (const auto& [node, shard] : all) {
      exposures.add(node, {kAtRisk, shard->exposure()});
      const bool counts = status.role == wire::Role::kStandby   ? shard->is_in_step()
                          : status.role == wire::Role::kDeposed ? shard->phase() == Shard::FENCED
                                                                : !shard->is_absent();
      if (counts) good.push_back({node, shard});
      if (shard->has_parent_position()) status.parent_positions[name] = shard->parent_position();
    }
    if (good.empty()) continue;
    const std::string& home = config::home_of(config.shards.at(name), status.site);
    status.node_of_shard[name] = std::ranges::max(good, {}, [&](const Copy& copy) {
                                   return aptness(copy, home, status);
                                 }).node;
    if (status.role != wire::Role::kStandby) continue;
    if (good.size() == 1) exposures.add(good.front().node, {kAtRisk, kOnlyGoodCopy});
    auto merit = [&](const Copy& copy) { return aptness(copy, "", status); };
    const auto best = merit(std::ranges::max(good, {}, merit));
    for (const Copy& copy : good) {
      if (merit(copy) == best) apt_nodes[name].insert(copy.node);
    }
  }
  keep_databases_together(config, apt_nodes, status);
  // Also of a detached shard, and of the cuts that are kept.
  for (const auto& [name, nodes] : best_copies(answers)) {
    if (status.role == wire::Role::kStandby && config.shards.contains(name) && nodes.size() == 1) {
      exposures.add(*nodes.begin(), {kAtRisk, kOnlyGoodCopy});
    }
  }
  if (status.role == wire::Role::kSource) note_local_copies(config, copies, status, exposures);
  Problems risks;
  exposures.append_to(risks);
  for (Problem& risk : risks) status.exposures.push_back(std::move(risk.text));
}

// For a moment both answer, and the shard does not count as serving.
void note_returns(const config::Config& config, const Copies& copies, const Shards& shards,
                  SiteStatus& status) {
  Grouped returning;
  for (const auto& [name, shard] : shards) {
    auto is_coming_back = [](const Copy& copy) {
      return !copy.shard->is_absent() && copy.shard->phase() != Shard::STOPPED;
    };
    const auto starting = std::ranges::find_if(copies.at(name), is_coming_back);
    if (!shard->is_stand_in() || starting == copies.at(name).end()) continue;
    const bool is_home = starting->node == config::home_of(config.shards.at(name), status.site);
    returning.add(
        name, {kShardStarting, (is_home ? "its node is back" : starting->node + " is starting it") +
                                   ", but the leader still stands in for it"});
  }
  returning.append_to(status.problems);
}

void note_fencing(const config::Config& config, const Answers& answers, SiteStatus& status) {
  const std::set<std::string> added = shards_added_since(config, status.site, answers);
  std::vector<std::string> unready;
  for (const auto& [name, shard] : config.shards) {
    if (!status.node_of_shard.contains(name) && !added.contains(name)) unready.push_back(name);
  }
  if (!unready.empty()) {
    status.problems.push_back(
        {kSalvageUnready, name_a_few(unready) + ": no fenced node has its last writes ready"});
  }
  if (answers.nodes.empty()) return;
  auto is_under_way = [&](const auto& entry) {
    return is_in_old_epoch(entry.second, answers) ||
           std::ranges::count(entry.second.shards(), Shard::STARTING, &Shard::phase) > 0;
  };
  status.state =
      std::ranges::any_of(answers.nodes, is_under_way) ? State::kFencing : State::kFenced;
  status.is_wholly_fenced = status.state == State::kFenced && unready.empty();
}

void doubt_unconfirmed_disks(const Answers& answers, SiteStatus& status) {
  auto has_only_its_disk = [](const auto& entry) { return entry.second.has_only_its_disk(); };
  if (!std::ranges::all_of(answers.nodes, has_only_its_disk)) return;
  status.is_promotable = false;
  status.problems.push_back(
      {kEtcdDown, "no node has heard from etcd since it started, so the image may be an old one"});
}

void doubt_refilled_etcd(const config::Config& config, const Answers& answers, SiteStatus& status) {
  if (!wire::is_refilled(answers.highest) || !status.fitness.obstacle.empty()) return;
  const std::set<std::string> lacking = lacking_voters(config, status.site, answers);
  if (lacking.empty()) return;
  status.fitness.obstacle = fmt::format(
      "its etcd was emptied or put back, or restarted as a whole, and only {} can rule out an "
      "earlier promotion",
      name_a_few({lacking.begin(), lacking.end()}));
  status.fitness.obstacle_code = kEtcdDegraded;
  status.problems.push_back({kEtcdDegraded, status.fitness.obstacle});
}

bool takes_writes(const Shard& shard) {
  return shard.phase() == Shard::SERVING && !shard.holds_writes();
}

void doubt_verdict(const Copies& copies, const Answers& answers, SiteStatus& status) {
  auto is_reopening = [&](const std::string& name) {
    return copies.contains(name) && std::ranges::any_of(copies.at(name), [](const Copy& copy) {
             return copy.shard->is_slow_to_reopen();
           });
  };
  const std::vector<std::string>& lacking = status.shards_without_image;
  if (status.is_promotable && answers.may_miss_commits) {
    status.is_promotable = false;
    status.promotion_doubt =
        "its leader is silent, and may have committed what no other node holds";
  } else if (!lacking.empty() && status.fitness.obstacle.empty() &&
             std::ranges::all_of(lacking, is_reopening)) {
    status.promotion_doubt =
        "the disks of " + name_a_few(lacking) + " are still being opened again";
  }
}

void note_serving(const Copies& copies, SiteStatus& status) {
  for (const auto& [name, all] : copies) {
    for (const auto& [node, shard] : all) {
      if (takes_writes(*shard) && !shard->is_absent()) status.serving_shards.insert(name);
    }
  }
}

void note_parted_databases(const config::Config& config, SiteStatus& status) {
  if (status.serving_shards.empty()) return;
  const auto parted = databases_with(config, parted_volumes(config, status.epoch));
  if (parted.empty()) return;
  status.problems.push_back(
      {kNotServed, name_a_few(parted) + ": its shards are now on different hosts, so none starts "
                                        "it: bring them together with `tidemark move`, or start "
                                        "its engine by hand over TCP"});
}

bool keeps_cuts_going(const Copy& copy) {
  return copy.shard->phase() != Shard::STOPPED && copy.shard->phase() != Shard::STARTING;
}

void set_outsiders_aside(const config::Config& config, const wire::SiteRecord& record,
                         Copies& copies, SiteStatus& status) {
  if (status.role == wire::Role::kDeposed) return;
  std::vector<const Shard*> all;
  for (const auto& [name, shard] : config.shards) {
    const auto found = copies.find(name);
    if (status.role == wire::Role::kSource &&
        (found == copies.end() || std::ranges::none_of(found->second, keeps_cuts_going))) {
      status.absent_shards.push_back(name);
    }
    if (found == copies.end()) continue;
    for (const Copy& copy : found->second) all.push_back(copy.shard);
  }
  status.coverage = coverage_of(config, record, all);
  std::ranges::move(status.coverage.problems(status.role == wire::Role::kSource),
                    std::back_inserter(status.problems));
  for (const std::string& name : status.coverage.outside_shards) {
    const auto outsider = copies.extract(name);
    if (!outsider) continue;
    if (status.role == wire::Role::kSource) {  // It serves all the same.
      for (const auto& [node, shard] : outsider.mapped()) {
        if (takes_writes(*shard) && !shard->is_absent()) status.node_of_shard[name] = node;
      }
      continue;
    }
    auto rank = [&](const Copy& copy) {
      const std::uint64_t image = copy.shard->image_cut();
      return std::tuple(
          image, image == 0 ? copy.shard->journaled_bytes() : 0,
          aptness(copy, config::home_of(config.shards.at(name), status.site), status));
    };
    status.node_of_shard[name] = std::ranges::max(outsider.mapped(), {}, rank).node;
  }
}

std::optional<wire::CutName> newest_complete_cut(std::size_t members, const Copies& copies,
                                                 const wire::SiteRecord& record) {
  std::map<std::pair<std::uint64_t, CutId>, std::set<std::string_view>> holders;
  for (const auto& [name, all] : copies) {
    for (const Copy& copy : all) {
      for (const wire::CutName& cut : copy.shard->live_cuts()) {
        holders[{cut.number(), wire::cut_of(cut).id}].insert(name);
      }
    }
  }
  for (const auto& [cut, shards] : holders | std::views::reverse) {
    if (cut.first < wire::lowest_live_number(record)) break;
    if (shards.size() == members) return wire::name_of({cut.second, cut.first});
  }
  return std::nullopt;
}

void note_quiescence(std::size_t members, const Shards& shards, SiteStatus& status) {
  std::size_t drained = 0;
  std::uint64_t from_cut = 0;
  for (const auto& [name, shard] : shards) {
    if (shard->wrote_until_fenced()) status.wrote_until_fenced = true;
    if (shard->phase() != Shard::QUIESCED) continue;
    ++status.quiesced_shards;
    if (shard->is_connected() && shard->backlog_bytes() == 0 && shard->next_cut() > 0 &&
        !shard->is_by_reference() && !shard->has_compared()) {
      ++drained;
    }
    from_cut = std::max(from_cut, shard->next_cut());
  }
  status.is_quiesced = status.quiesced_shards == members;
  if (drained == members) status.drained_from_cut = from_cut;
}

std::optional<Nanos> second_copy_lag_of(const Shards& shards, std::size_t members,
                                        const Answers& answers) {
  if (shards.empty() || shards.size() < members) return std::nullopt;
  Nanos greatest{};
  for (const auto& [name, shard] : shards) {
    if (!shard->has_second_copy_lag_ns()) return std::nullopt;
    greatest = std::max(greatest, Nanos{shard->second_copy_lag_ns()});
  }
  return greatest + (answers.answered_at - answers.asked_at);
}

State state_of(const SiteStatus& status, const Shards& shards, std::size_t members,
               const config::Config& config) {
  auto count = [&](auto test) {
    return static_cast<std::size_t>(
        std::ranges::count_if(shards, [&](const auto& entry) { return test(*entry.second); }));
  };
  if (!config.replicate) return State::kUnreplicated;
  const std::size_t connected = count([](const Shard& shard) { return shard.is_connected(); });
  if (count([](const Shard& shard) { return shard.phase() == Shard::STARTING; }) > 0) {
    return State::kStarting;
  }
  if (count([](const Shard& shard) { return shard.phase() == Shard::STOPPED; }) > 0) {
    return State::kStalled;
  }
  if (connected == 0) return State::kDisconnected;
  if (connected < members) return State::kStalled;
  if (!status.shards_without_image.empty()) return State::kCopying;
  if (status.lag && *status.lag < kStreamingLag) return State::kStreaming;
  const bool is_blocked =
      count([](const Shard& shard) { return shard.space_wanted_bytes() > 0; }) > 0;
  const bool has_work =
      count([](const Shard& shard) {
        return !shard.is_standby_full() &&
               (shard.backlog_bytes() > kSmallBacklogBytes || shard.has_compared());
      }) > 0;
  return has_work && !is_blocked ? State::kCatchingUp : State::kStalled;
}

}  // namespace

std::string_view to_string(State state) {
  static constexpr std::array kNames{"streaming",    "catching-up", "copying",      "stalled",
                                     "disconnected", "starting",    "unreplicated", "fencing",
                                     "fenced",       "unreachable"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string name_a_few(const std::vector<std::string>& names) {
  constexpr std::size_t kShown = 4;
  if (names.size() <= kShown) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kShown - 1, ", "),
                     names.size() - kShown + 1);
}

namespace {

SiteStatus summarize_one_image(const config::Config& config, const std::string& site,
                               const Answers& answers) {
  SiteStatus status{.site = site,
                    .role = wire::role_of(answers.highest, site),
                    .epoch = answers.highest.epoch(),
                    .committed_cut = answers.highest.committed().number(),
                    .fitness = fitness_of(site, answers)};
  status.problems = status.fitness.problems;
  note_problems(site, answers, status.problems);
  // That would be a commit among its own second copies.
  if (status.role == wire::Role::kSource) status.committed_cut = 0;
  Copies copies;
  std::deque<Shard> doubted;
  for (const auto& [node, answer] : answers.nodes) {
    if (status.leader.empty() || answer.leader() == node) status.leader = answer.leader();
    if (is_in_old_epoch(answer, answers)) continue;
    for (const Shard& shard : answer.shards()) {
      if (!config.shards.contains(shard.name())) continue;
      const Shard* judged = &shard;
      if (is_in_doubt(answer, shard, answers) || holds_a_rival_cut(shard, answers)) {
        judged = &doubted.emplace_back(shard);
        doubted.back().set_is_in_step(false);
      }
      copies[shard.name()].push_back({node, judged});
    }
  }
  note_serving(copies, status);
  note_parted_databases(config, status);
  set_outsiders_aside(config, answers.highest, copies, status);
  const std::vector<std::string>& outside = status.coverage.outside_shards;
  const std::size_t members = config.shards.size() - outside.size();
  Shards shards;
  std::deque<Shard> merged;
  for (const auto& [name, all] : copies) shards[name] = &merged.emplace_back(merge(all));
  locate_shards(config, copies, answers, status);
  note_returns(config, copies, shards, status);
  note_quiescence(members, shards, status);
  status.complete_cut = newest_complete_cut(members, copies, answers.highest);

  const bool is_standby = status.role == wire::Role::kStandby;
  status.is_serving = status.role == wire::Role::kSource;
  std::pair<std::uint64_t, std::uint64_t> slowest{UINT64_MAX, 0};
  for (const auto& [name, configured] : config.shards) {
    if (std::ranges::binary_search(outside, name)) continue;
    const Shard* shard = shards.contains(name) ? shards.at(name) : nullptr;
    if (shard == nullptr || !takes_writes(*shard)) status.is_serving = false;
    if (shard == nullptr ? is_standby : !shard->is_in_step()) {
      status.shards_without_image.push_back(name);
    }
    const std::uint64_t next_cut =
        shard != nullptr && shard->is_connected() ? shard->next_cut() : 0;
    // Pacing keeps the shards level, so the backlog usually decides.
    const std::pair rank(next_cut, UINT64_MAX - (shard == nullptr ? 0 : shard->backlog_bytes()));
    if (rank < slowest) std::tie(slowest, status.slowest_shard) = std::pair(rank, name);
    if (shard == nullptr) continue;
    status.backlog_bytes += shard->backlog_bytes();
    // The lag may come from a stand-in while the shard's own node starts, or the reverse.
    for (const Copy& copy : copies.at(name)) {
      status.committed_cut = std::max(status.committed_cut, copy.shard->committed_cut());
    }
  }

  status.serves_every_shard = status.is_serving &&
                              status.serving_shards.size() == config.shards.size() &&
                              std::ranges::none_of(merged, &Shard::awaited_shards_size);
  status.has_image = is_standby && members > 0 && status.shards_without_image.empty();
  if (is_standby && !status.has_image) status.older_image = older_image(config, answers);
  if (status.older_image) {
    status.problems.push_back(
        {kNoImage,
         fmt::format("only an older image can be promoted: see `tidemark promote --image {}`",
                     option_for(*status.older_image))});
  }
  if (status.has_image) doubt_refilled_etcd(config, answers, status);
  status.is_promotable = status.has_image && status.fitness.obstacle.empty();
  if (status.has_image) doubt_unconfirmed_disks(answers, status);
  if (is_standby) doubt_verdict(copies, answers, status);
  if (status.shards_without_image.empty()) status.lag = lag_of(config, status, copies, answers);
  status.second_copy_lag = second_copy_lag_of(shards, members, answers);
  if (status.role == wire::Role::kDeposed) {
    note_fencing(config, answers, status);
  } else if (!answers.nodes.empty()) {
    status.state = state_of(status, shards, members, config);
    status.is_connected = std::ranges::any_of(std::views::values(shards), &Shard::is_connected);
  }
  const bool is_behind = status.state == State::kCatchingUp || status.state == State::kCopying ||
                         status.state == State::kStalled;
  if (!is_behind) status.slowest_shard.clear();
  return status;
}

}  // namespace

SiteStatus summarize(const config::Config& config, const std::string& site,
                     const Answers& answers) {
  SiteStatus status = wire::has_two_images(answers.highest)
                          ? summarize_one_image(config, site, as_whole(answers))
                          : summarize_one_image(config, site, answers);
  status.newest = newest_image_of(config, status, answers);
  status.keeping = keeping_of(answers);
  std::ranges::move(history_health_of(config, answers).problems,
                    std::back_inserter(status.problems));
  return status;
}

}  // namespace tidemark::status
