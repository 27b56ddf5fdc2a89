// Disk space that a standby's node sets aside, so that a promotion needs no other, whoever has
// filled the disk. Loop thread only.
#pragma once

#include <optional>

#include "env/env.h"
#include "status/admin.pb.h"

namespace tidemark::setup {

class Reserve {
 public:
  Reserve(env::Env env, const std::string& data_dir);

  // Takes the space as soon as the disk has it, unless it is lent. `status` is the node's own.
  void keep(const admin::proto::NodeStatus& status);
  // The space is free when `done` runs, perhaps at once, and stays so for as long as a promotion
  // takes.
  void lend(Callback<> done);
  // The last try found no room even for the least that a promotion needs.
  bool is_missing() const { return is_missing_; }
  // What must be freed before a promotion can go back to the kept cuts.
  std::uint64_t lacks_to_go_back() const { return lacks_to_go_back_; }
  // What is freed on a full disk goes first to the floor, which another program may have taken, and
  // to this reserve. In either site, the first shard that waits asks for both too.
  void add_to_space_wanted(admin::proto::NodeStatus& status) const;

 private:
  void take();
  void release() const;  // Blocks.

  env::Env env_;
  std::string folder_;
  std::string path_;
  std::uint64_t floor_;
  bool is_kept_ = false;
  bool is_fitting_ = false;
  std::optional<std::uint64_t> fitted_bytes_;
  std::uint64_t lacks_to_go_back_ = 0;
  Nanos lent_until_ = Nanos::min();
  bool may_exist_ = true;
  int lendings_ = 0;  // Under way.
  bool is_missing_ = false;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime keeping_;
};

}  // namespace tidemark::setup
