// Asks etcd for the standby's committed cut, since it may know of one that no node has heard of
// yet.
#pragma once

#include "env/env.h"
#include "wire/common.pb.h"

namespace tidemark::inspect {

class CommittedCut {
 public:
  // `done` gets no cut unless etcd answers within a moment: its callers can do without.
  CommittedCut(env::Env env, Callback<wire::CutName> done);

 private:
  wire::CutName cut_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime read_;
};

}  // namespace tidemark::inspect
