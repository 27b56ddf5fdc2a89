// Keeps the volumes' remembered digests close behind their trees, so that a comparison finds little
// to work out. It also gives them to trees that an earlier release stored. Regions with a head wait
// until their tree has stood still for a round. Loop thread only.
#pragma once

#include "store/volumes.h"

namespace tidemark::store {

class DigestRefresher {
 public:
  // `worker` must outlive it.
  DigestRefresher(env::Env env, env::Worker& worker, std::string folder,
                  std::shared_ptr<Volumes> volumes);

 private:
  using Roots = std::map<std::uint64_t, Sum>;  // By serial.

  void step();

  env::Env env_;
  env::Worker& worker_;
  std::string folder_;
  std::shared_ptr<Volumes> volumes_;
  Roots refreshed_;
  Roots refreshed_but_heads_;
  VolumeId next_{};  // The volumes before it have had their turn in this round.
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::store
