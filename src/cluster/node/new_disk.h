// Whether this node began on an empty disk, and has not heard from the source since. The disk that
// it replaced may have been the only one to know of a promotion. What its partner has lent it
// meanwhile hides that, so the file DATA_DIR/new-disk keeps it. Loop thread only.
#pragma once

#include <functional>

#include "env/env.h"

namespace tidemark::node {

class NewDisk {
 public:
  // Blocks.
  NewDisk(env::Env env, const std::string& data_dir, bool is_empty,
          std::function<bool()> has_heard_the_source);

  bool is_new() const { return is_new_; }

 private:
  void look();

  env::Env env_;
  std::string path_;
  std::function<bool()> has_heard_the_source_;
  bool is_new_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::node
