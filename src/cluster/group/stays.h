// Gives each volume's coming and going a place among the cuts. A point of the history from between
// the two lacks that volume for good, and so is no whole image of its database. A change of
// its database ends a stay too, and the next then has no `from`. No I/O.
#pragma once

#include <map>
#include <set>

#include "group/edition.h"

namespace tidemark::group {

using DatabaseOf = std::map<std::string, std::string>;  // By volume.
// A removed volume, and a present database with volumes that it was together with.
using Removal = std::pair<std::string, std::string>;

DatabaseOf databases_in(const config::Config& config);
// Where a reload lies among the cuts of its epoch. A backlog is between the two.
struct Cuts {
  std::uint64_t committed = 0;
  std::uint64_t newest = 0;  // At the source.
};
// Notes in `next` what it adds to `before`, and what leaves its database. Call it before the
// edition is signed.
void note_stays(const Edition& before, const DatabaseOf& leaving, Cuts cuts, Edition& next);
// The volumes that the group had at that cut, and has lost since. 0.2.0 noted neither the time
// of a removal nor the database. So those count if they are among the `missed`, which the cut may
// have had, and then for every database.
std::set<Removal> removed_since(const Edition& edition, const DatabaseOf& present,
                                std::uint64_t epoch, std::uint64_t cut,
                                const std::set<std::string>& missed);
// By the epoch and cut after which they came: the present volumes that a reload has added.
std::map<std::pair<std::uint64_t, std::uint64_t>, std::set<std::string>> arrivals_in(
    const Edition& edition);

}  // namespace tidemark::group
