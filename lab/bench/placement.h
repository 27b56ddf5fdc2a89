// Gives one measured host the conditions of a machine of its own: its own cores, and the disk.
#pragma once

#include <vector>

#include "lab/lab.h"

namespace tidemark::bench {

using Cores = std::vector<int>;

Cores allowed_cores();  // Those of the calling thread.

// While it lives, the calling thread runs on `cores`. What that thread starts stays on them.
class OnCores {
 public:
  explicit OnCores(const Cores& cores);
  OnCores(const OnCores&) = delete;
  OnCores& operator=(const OnCores&) = delete;
  ~OnCores();

 private:
  Cores before_ = allowed_cores();
};

// The measured host has twice the share of each other node. With too few, everyone has them all.
struct CorePlan {
  CorePlan(const Cores& all, const lab::Options& lab);

  std::vector<Cores> nodes;  // The east's, of which the first is measured, and then the west's.
  Cores services;            // etcd and the link.
  Cores load;
  std::size_t needed;
  bool is_shared;
};

// The lab lives in `memory`, and only the files of the first node of `site` in `disk`.
Result<lab::Lab> start_apart(const lab::Path& memory, const lab::Path& disk, lab::Site site,
                             const lab::Options& options, const CorePlan& plan);

}  // namespace tidemark::bench
