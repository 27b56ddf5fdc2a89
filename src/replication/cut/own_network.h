// Of two nodes that are far from each other, tells which has the slow network: the one that is far
// from etcd too. Loop thread only. It costs nothing until it is told of a far peer.
#pragma once

#include "env/env.h"

namespace tidemark::cut {

class OwnNetwork {
 public:
  explicit OwnNetwork(env::Env env) : env_(env) {}

  void note_far_peer(Nanos round_trip);  // Again and again.
  bool is_slow() const;

 private:
  env::Env env_;
  int slow_reads_ = 0;  // In a row.
  Nanos read_at_ = Nanos::min();
  bool is_reading_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::cut
