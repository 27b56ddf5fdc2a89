// What differs between the config that a node runs on and a newer one.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::config {

struct Change {
  // Each line is for an operator to read.
  std::vector<std::string> additions;
  std::vector<std::string> removals;
  std::vector<std::string> removed_volumes;
  bool removes_from_a_shard = false;  // That stays. The source must then go first.
};

// Refuses what a running `node` cannot follow, or what would put data at risk.
Result<Change> find_change(const Config& before, const Config& after, const std::string& node);

// References to the nodes and shards that stay remain valid.
void overwrite(Config& running, Config next);

bool has_same_volumes(const Shard& a, const Shard& b);

// Of the nodes, shards and volumes, which all files of a group must have in common.
std::uint64_t shape_digest(const Config& config);

}  // namespace tidemark::config
