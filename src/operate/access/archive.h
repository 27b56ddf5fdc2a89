// A node's files of decrees and of the log. Loop thread only.
//
// Other nodes have the same, so a file that is damaged or lost is only reported.
#pragma once

#include "access/decrees.h"
#include "access/order_log.h"
#include "env/env.h"

namespace tidemark::access {

class Archive {
 public:
  // Blocks, and fills those two. They must outlive it.
  Archive(env::Env env, const std::string& data_dir, Decrees& decrees, OrderLog& log);

  // Writes what has changed. What fails is tried again later. `done` speaks of the decrees.
  void store(Callback<Status> done = {});

 private:
  proto::Stored read(const std::string& path);
  void write();

  env::Env env_;
  std::string decrees_path_;
  std::string log_folder_;
  Decrees& decrees_;
  OrderLog& log_;
  std::uint64_t stored_hash_ = 0;
  std::set<std::int64_t> unstored_days_;
  std::vector<Callback<Status>> waiting_;
  bool is_writing_ = false;
  bool is_due_ = false;
  std::unique_ptr<env::Timer> retry_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::access
