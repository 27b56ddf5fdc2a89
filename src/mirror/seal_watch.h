// Takes part in cuts for a sealed shard.
//
// Invariant: a cut is passed on only if a read of the key that ended before this joined the cuts,
// and one that began after the cut was complete, show the same seal. The shard's node unseals
// before it answers, so no write beyond the seal was answered before that cut.
#pragma once

#include "cut/cuts.h"
#include "mirror/custody.h"

namespace tidemark::mirror {

class SealWatch {
 public:
  struct Events {
    Callback<std::vector<cut::CompleteCut>> on_cuts;
    Callback<> on_end;  // The seal has gone, or etcd has. May destroy this object.
  };

  // `seal` has been read from etcd.
  SealWatch(env::Env env, cut::Cuts& cuts, std::string shard, KeyState seal, Events events);

  void raise_number(std::uint64_t number) { gate_->raise_number(number); }

 private:
  void on_complete(const cut::CompleteCut& cut);
  void read();

  env::Env env_;
  std::string shard_;
  KeyState seal_;
  Events events_;
  std::vector<cut::CompleteCut> unchecked_;  // A read ends in two seconds, which bounds them.
  std::unique_ptr<env::Timer> timer_;        // Not set while a read is under way.
  std::unique_ptr<cut::Gate> gate_;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
