// A site's named snapshots, from what its copies say.
#pragma once

#include <map>
#include <set>

#include "history/line.h"

namespace tidemark::history {

struct SnapshotStatus {
  proto::NamedSnapshot about;                                // But for what is of one copy.
  std::map<std::string, std::vector<std::string>> nodes_of;  // By shard: that have it, best first.
  std::map<std::string, std::uint64_t> sizes;                // Of the volumes that those have.
  std::set<std::string> removed_volumes;                     // From the group, since.
  std::map<std::string, std::string> lacking_shards;         // With the reason.
  // It was never complete: all copies answer, none has it confirmed, and some shard's never had it.
  bool is_unfinished = false;
  std::map<std::pair<std::string, std::string>, std::uint64_t> repairs;  // By shard and node.
  std::vector<std::string> shards_on_one_copy;                           // Of two.
  std::uint64_t bytes = 0;  // On all copies, up to the next.

  // What names the exports of that copy.
  proto::NamedSnapshot about_on(const std::string& shard, const std::string& node) const;
  // Of these databases, or of all that it was made of.
  Status check_readable(const config::Config& config,
                        const std::set<std::string>& databases = {}) const;
};

struct SnapshotList {
  std::vector<SnapshotStatus> snapshots;     // Oldest first. Some may be lost on every copy.
  std::vector<std::string> problems;         // Copies that are silent.
  std::set<std::string> silent_shards;       // Of which every copy is.
  std::map<std::string, std::string> ended;  // By name: how the last one came to its due end.
  // The ids of those that were deleted, but that a copy which was away still has.
  std::vector<std::uint64_t> leftovers;
  // By the name of one that has ended: why a copy that may still keep it cannot be asked.
  std::map<std::string, std::string> names_in_doubt;

  // The newest of that name. Code ENOENT if there is none.
  Result<SnapshotStatus> find(const std::string& name) const;
};

// Each with its databases and shards.
std::vector<proto::NamedSnapshot> snapshots_in(const proto::State& state);
// `answers` are to a request that `lists_snapshots`.
SnapshotList list_snapshots(const Lines& lines, const Answers& answers);

}  // namespace tidemark::history
