#include "admin/placer.h"

#include <algorithm>

#include "admin/copy_move.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "group/racks.h"

namespace tidemark::admin {
namespace {

// A copy has one, and stops filling with less than two to spare.
constexpr std::uint64_t kJournalsOfRoom = 3;

std::uint64_t value_in(const std::map<std::string, std::uint64_t>& values, const std::string& key) {
  return values.contains(key) ? values.at(key) : 0;
}

std::uint64_t bytes_taken_by(const std::string& shard, const group::Replies& stocks) {
  std::uint64_t most = 0;
  for (const auto& [node, reply] : stocks) {
    const auto& bytes_of = reply.stock().bytes_of();
    if (bytes_of.contains(shard)) most = std::max(most, bytes_of.at(shard));
  }
  return most;
}

}  // namespace

Placer::Placer(const config::Config& config, const std::string& site, const wire::Epoch& epoch,
               const group::Replies& stocks)
    : config_(config) {
  auto owner_of = [&](const std::string& shard) {
    return group::Placement(config, epoch, config.shards.at(shard)).owner();
  };
  std::set<std::string> seen;
  for (const auto& [name, shard] : config.shards) {
    if (seen.contains(name)) continue;
    Party& party = parties_.emplace_back(neighbouring_kin(config, shard, site));
    party.under_way = group::move_under_way(shard, site);
    party.members = config.copies_of(shard, site);
    if (party.under_way) {
      party.members.assign(party.under_way->members().begin(), party.under_way->members().end());
    }
    if (epoch.source_site() == site) {
      const std::string owner = owner_of(name);
      std::erase_if(party.shards, [&](const auto& other) { return owner_of(other) != owner; });
      std::ranges::stable_partition(party.members, [&](auto& node) { return node == owner; });
    }
    for (const std::string& one : party.shards) {
      seen.insert(one);
      for (const config::Volume& volume : config.shards.at(one).volumes) party.bytes += volume.size;
      party.room += bytes_taken_by(one, stocks) + kJournalsOfRoom * config.journal_size;
    }
    for (const std::string& node : party.members) held_[node] += party.bytes;
    served_[party.members.front()] += party.bytes;
  }
  std::ranges::stable_sort(parties_, std::greater{}, &Party::bytes);
  for (const auto& [node, reply] : stocks) {
    if (reply.stock().has_free_bytes()) free_[node] = reply.stock().free_bytes();
  }
}

std::uint64_t Placer::served_by(const std::string& node) const { return value_in(served_, node); }

Result<std::string> Placer::choose(const Party& party, const std::set<std::string>& nodes,
                                   const std::string& stayer, const Rank& rank) const {
  std::set<std::string> fit = nodes;
  for (const std::string& member : party.members) fit.erase(member);
  if (fit.empty()) {
    return fail("no other node that answers could take a copy of shard {}: add one",
                *party.shards.begin());
  }
  std::erase_if(fit,
                [&](auto& node) { return free_.contains(node) && free_.at(node) < party.room; });
  if (fit.empty()) {
    return fail("no other node has room for a copy of shard {}, which needs {}: add space",
                *party.shards.begin(), config::format_size(party.room));
  }
  return std::ranges::min(fit, {}, [&](const std::string& node) {
    return std::tuple(group::share_a_rack(config_, node, stayer), rank(node),
                      value_in(held_, node));
  });
}

// The old copy frees its disk only later.
void Placer::note_copy(const Party& party, const std::string& from, const std::string& to) {
  held_[from] -= party.bytes;
  held_[to] += party.bytes;
  if (free_.contains(to)) free_[to] -= std::min(free_[to], party.room);
}

}  // namespace tidemark::admin
