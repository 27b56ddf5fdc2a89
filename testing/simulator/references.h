// Watching and damaging the references on the link.
#pragma once

#include "simulator/cluster.h"

namespace tidemark::simulator {

// Makes the first reference of a batch name the bytes one cell on. False if it has none.
bool bend_a_reference(const fake::Network::Route& route, env::Message& message);

// Sees later channels, while it lives.
class ReferenceWatch {
 public:
  explicit ReferenceWatch(Cluster& cluster);
  ReferenceWatch(const ReferenceWatch&) = delete;
  ~ReferenceWatch() { cluster_.network().tap({}); }

  bool bends_next = false;
  std::uint64_t referred_bytes = 0;
  int failures = 0;  // That a standby reported.
  int acks_of_slow_reads = 0;

 private:
  Cluster& cluster_;
};

}  // namespace tidemark::simulator
