#include "status/stall.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/quantity.h"
#include "group/placement.h"
#include "status/problem_code.h"
#include "status/versions.h"

namespace tidemark::status {
namespace {

using enum Code;
using Shard = admin::proto::ShardStatus;
using Found = std::optional<Stall>;

Stall blame(Code code, const std::string& node, std::string_view what, bool stops_commits = true) {
  return {code, node, fmt::format("machine {}: {}", node, what), stops_commits};
}

Found blame_etcd(const SiteView& site) {
  if (!site.status.fitness.is_etcd_the_only_obstacle) return {};
  return Stall{kEtcdDown, "etcd", site.status.fitness.obstacle};
}

const Shard* copy_at(const SiteView& site, const std::string& node, const std::string& shard) {
  const auto answer = site.answers.nodes.find(node);
  if (answer == site.answers.nodes.end()) return nullptr;
  const auto copy = std::ranges::find(answer->second.shards(), shard, &Shard::name);
  return copy == answer->second.shards().end() ? nullptr : &*copy;
}

// What keeps this node from doing its part for the shard, as far as it can tell.
Found examine(const SiteView& site, const std::string& node, const std::string& shard) {
  if (site.answers.silent.contains(node)) return blame(kNodeSilent, node, "it does not answer");
  const Shard* copy = copy_at(site, node, shard);
  if (copy == nullptr) return {};
  if (copy->space_wanted_bytes() > 0) return blame(kDiskFull, node, "its disk is full");
  if (copy->phase() == Shard::STOPPED)
    return blame(code_named(copy->problem_code()).value_or(kShardStopped), node,
                 shard + " has stopped");
  if (!copy->sickness().empty()) return blame(kMachineSick, node, copy->sickness(), false);
  return {};
}

bool has_stand_in(const SiteView& site, const std::string& shard) {
  return std::ranges::any_of(site.answers.nodes, [&](const auto& entry) {
    const Shard* copy = copy_at(site, entry.first, shard);
    return copy != nullptr && copy->is_absent() && copy->phase() != Shard::STOPPED;
  });
}

// A shard holds the group back only if none of the nodes that could do its work is well.
Found blame_machine(const config::Config& config, const SiteView& site) {
  const SiteStatus& status = site.status;
  for (const auto& [name, shard] : config.shards) {
    if (std::ranges::binary_search(status.coverage.outside_shards, name)) continue;
    if (status.role == wire::Role::kSource) {
      if (has_stand_in(site, name)) continue;
      const std::string& owner = group::Placement(config, status.epoch, shard).owner();
      if (Found found = examine(site, owner, name)) return found;
      continue;
    }
    const auto nodes = config.copies_of(shard, status.site);
    auto is_unwell = [&](const std::string& node) { return examine(site, node, name).has_value(); };
    if (std::ranges::all_of(nodes, is_unwell)) return examine(site, nodes.front(), name);
  }
  return {};
}

Found blame_laggard(const config::Config& config, const SiteView& site) {
  for (const auto& [node, answer] : site.answers.nodes) {
    for (const std::string& name : answer.cuts().blocking_shards()) {
      if (!config.shards.contains(name)) continue;
      return blame(kMachineSick,
                   group::Placement(config, site.status.epoch, config.shards.at(name)).owner(),
                   "it misses every cut, so its network or its processor is slow");
    }
  }
  return {};
}

// If that does not reach the other site either, no machine here is the reason.
bool has_well_machine(const SiteView& source) {
  return source.status.role == wire::Role::kSource &&
         std::ranges::any_of(source.answers.nodes, [&](const auto& node) {
           return std::ranges::any_of(node.second.shards(), [&](const Shard& shard) {
             return shard.phase() == Shard::SERVING && !shard.is_absent() &&
                    !examine(source, node.first, shard.name());
           });
         });
}

// Some shards get through, so the link itself works.
Found blame_network(const SiteView& source) {
  if (source.status.role != wire::Role::kSource) return {};
  for (const auto& [node, answer] : source.answers.nodes) {
    for (const Shard& shard : answer.shards()) {
      if (shard.phase() != Shard::SERVING || shard.is_connected() || shard.is_outsider()) continue;
      return blame(kNotShipping, node,
                   fmt::format("{} does not reach the other site", shard.name()));
    }
  }
  return {};
}

// Pacing may starve some shards, but never all that have something to send.
Found blame_path(const SiteView& source) {
  if (source.status.role != wire::Role::kSource) return {};
  std::optional<Nanos> least;
  for (const auto& [node, answer] : source.answers.nodes) {
    for (const Shard& shard : answer.shards()) {
      if (!shard.is_connected() || shard.backlog_bytes() <= kSmallBacklogBytes) continue;
      const Nanos waited{shard.is_standby_full() ? 0 : shard.unacknowledged_ns()};
      least = std::min(least.value_or(waited), waited);
    }
  }
  if (least.value_or(0ns) < kStallAfter) return {};
  return Stall{kLinkDown, "link",
               fmt::format("the link connects, but has delivered no data for {}: see "
                           "whether it drops large packets (its MTU)",
                           config::format_duration(*least))};
}

Found blame_wait_for_word(const SiteView& site) {
  for (const auto& [node, answer] : site.answers.nodes) {
    for (const Shard& shard : answer.shards()) {
      if (shard.is_absent() || code_named(shard.problem_code()) != kNeedsConfirm) continue;
      if (shard.phase() == Shard::SERVING && !shard.holds_writes()) continue;
      return blame(kNeedsConfirm, node, shard.name() + " waits to be confirmed");
    }
  }
  return {};
}

bool is_stalled(const SiteStatus& status) {
  using enum State;
  const bool is_replicating = status.state == kCatchingUp || status.state == kStalled ||
                              status.state == kDisconnected || status.state == kCopying;
  // A source that has been promoted has no standby to commit to.
  return is_replicating && (status.lag ? *status.lag >= kStallAfter
                                       : status.committed_cut > 0 && status.state == kStalled);
}

}  // namespace

Found find_stall(const config::Config& config, const SiteView& here, const SiteView* there) {
  if (!is_stalled(here.status)) return {};
  std::vector<const SiteView*> sites{&here};
  if (there != nullptr && !there->answers.nodes.empty()) sites.push_back(there);
  for (const SiteView* site : sites) {
    if (site->status.role != wire::Role::kStandby) continue;
    if (Found found = blame_etcd(*site)) return found;
  }
  // Between unlike versions, silence tells nothing of a network or a processor.
  const std::string versions =
      describe_unlike_versions(here.answers, there != nullptr ? &there->answers : nullptr);
  auto unless_versions_differ = [&](Stall guess) {
    return versions.empty() ? std::move(guess) : Stall{kVersionsDiffer, "version", versions};
  };
  for (const SiteView* site : sites) {
    if (here.status.state == State::kDisconnected && has_well_machine(*site)) continue;
    if (Found found = blame_machine(config, *site)) return found;
    if (Found found = blame_laggard(config, *site)) return unless_versions_differ(*found);
  }
  if (here.status.state == State::kDisconnected) {
    if (!versions.empty() && (there == nullptr || sites.size() == 2))
      return Stall{kVersionsDiffer, "version", versions};
    const std::string& other = config.other_site(here.status.site);
    return Stall{kLinkDown, "link",
                 fmt::format("the link to {} is down{}", other,
                             sites.size() == 1 ? ", or that site is" : "")};
  }
  for (const SiteView* site : sites) {
    if (Found found = blame_path(*site)) return found;
    if (Found found = blame_network(*site)) return unless_versions_differ(*found);
  }
  for (const SiteView* site : sites) {
    const SiteStatus& status = site->status;
    if (status.state != State::kCatchingUp && status.state != State::kCopying) continue;
    return Stall{.code = kLagHigh,
                 .cause = "backlog",
                 .text = "the link has " + config::format_size(status.backlog_bytes) + " to carry",
                 .stops_commits = false,
                 .is_fault = false};
  }
  for (const SiteView* site : sites) {
    if (Found found = blame_etcd(*site)) return found;
    if (Found found = blame_wait_for_word(*site)) return found;
  }
  return unless_versions_differ(
      {kLagHigh, "unknown",
       sites.size() == 1 ? "the cause is not in this site" : "no node knows of a cause"});
}

}  // namespace tidemark::status
