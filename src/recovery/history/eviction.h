// Which points a history that is too large gives up, and for which databases.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace tidemark::history {

// What the history takes from one point to the next.
struct StepCost {
  std::map<std::string, std::uint64_t> by_database;  // Of those that can go back to the point.
  std::uint64_t common = 0;
};

struct Eviction {
  std::size_t of_all = 0;                          // So many of the oldest points go.
  std::map<std::string, std::size_t> by_database;  // And so many for these alone.
};

// `steps` are oldest first. Of the databases that take more than an even share, the one with the
// costliest step pays first: that is the one that was flooded, even if another has more in all.
Eviction evict_to(std::uint64_t limit, const std::vector<StepCost>& steps);

using BytesByDatabase = std::map<std::string, std::uint64_t>;

// The databases whose points, all together, take little beside what snapshots hold of just one.
// Ending those would make no room.
std::set<std::string> not_worth_evicting(const BytesByDatabase& in_points,
                                         const BytesByDatabase& in_snapshots);

}  // namespace tidemark::history
