// What differs between the config that a node runs on and a newer one.
#pragma once

#include <string>
#include <vector>

#include "config/document.h"

namespace tidemark::config {

struct Change {
  // Each line is for an operator to read.
  std::vector<std::string> changes;
  std::vector<std::string> removals;
  std::vector<std::string> removed_shards;
  std::vector<std::string> removed_volumes;
  bool removes_from_a_shard = false;  // That stays.
};

// Refuses what no group can follow, or what would put data at risk.
Result<Change> find_change(const Document& before, const Document& after);

// Gives `config` what a host takes from its own file alone: `own` has that, for `node` if any.
void keep_own_part(Config& config, const Config& own, const std::string& node = "");
// Whether a process that has started on `a` listens, stores and replicates as `b` says.
bool has_same_own_part(const Config& a, const Config& b, const std::string& node);

// References to the nodes and shards that stay remain valid.
void overwrite(Config& running, Config next);

bool has_same_volumes(const Shard& a, const Shard& b);

}  // namespace tidemark::config
