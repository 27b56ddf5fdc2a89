// Tells whether a keeper's disk could save its tails now. A takeover must fence every tail, so one
// that cannot be saved is worse than none. Loop thread only.
#pragma once

#include <functional>

#include "env/env.h"

namespace tidemark::mirror {

class FenceRoom {
 public:
  // `worker` saves the tails, and outlives this. `probe` is a file that it may make and remove.
  FenceRoom(env::Env env, env::Worker& worker, std::string probe,
            std::function<std::uint64_t()> needed_bytes);

  void watch();                 // From now on.
  std::string problem() const;  // Empty if it could, as far as is known.

 private:
  void look();

  env::Disk& disk_;
  env::Worker& worker_;
  std::string probe_;
  std::function<std::uint64_t()> needed_bytes_;
  bool is_full_ = false;
  bool is_looking_ = false;
  int looks_since_write_ = 0;  // Counted, so that a node that was paused blames no disk.
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
