// Tells a source shard whether its disk is the one that last served, by keeping a recent position
// of its journal in etcd. An old or empty disk does not have that position in its history.
#pragma once

#include <string>

#include "env/env.h"
#include "store/store.h"

namespace tidemark::node {

class Witness {
 public:
  // Neither may destroy the witness before it returns.
  struct Events {
    Callback<> on_confirmed;  // Once: etcd now knows this run of the store.
    Callback<> on_lost;
  };

  // `interval` bounds how long ago a copy of the disk from this same run can pass as current.
  Witness(env::Env env, store::Store& store, const std::string& shard, std::uint64_t epoch,
          Nanos interval, Events events);

  const std::string& problem() const { return problem_; }

 private:
  void step();
  void read();
  void write();
  void retry(const Error& error);

  env::Env env_;
  store::Store& store_;
  std::string key_;
  std::uint64_t epoch_;
  Nanos interval_;
  Events events_;
  std::optional<env::Revision> revision_;
  std::optional<Lsn> run_begin_;  // The end of this run's first record.
  std::optional<Lsn> witnessed_;
  std::string problem_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
