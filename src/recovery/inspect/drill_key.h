// The key "drill": the nodes that run a drill which was started while some copy was silent. That
// copy has no note of the drill, and may be all that answers later. One call at a time.
#pragma once

#include <set>

#include "env/env.h"

namespace tidemark::inspect {

class DrillKey {
 public:
  using Nodes = std::set<std::string>;

  explicit DrillKey(env::Env env) : env_(env) {}

  // Fails if etcd is silent, or may have forgotten a drill.
  void read(Callback<Result<Nodes>> done);
  void write(const Nodes& nodes, Callback<Status> done);

 private:
  template <typename T>
  void finish(Callback<T>& done, T outcome);

  env::Env env_;
  Callback<Result<Nodes>> on_read_;
  Callback<Status> on_written_;
  std::unique_ptr<env::Timer> patience_;
  Lifetime call_;
};

}  // namespace tidemark::inspect
