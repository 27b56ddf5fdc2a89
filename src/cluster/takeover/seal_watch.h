// Takes part in cuts for a sealed shard.
//
// Invariant: a cut is passed on only if a read of the key that ended before this joined the cuts,
// and one that began after the cut was complete, show the same seal. The shard's node unseals
// before it answers, so no write beyond the seal was answered before that cut. Since etcd itself
// may have gone back, the seal must be evidence by site/continuity.h. If the shard's peers know of
// such a write, it is made void, whatever the operator says.
#pragma once

#include "cut/cuts.h"
#include "mirror/shard_key.h"
#include "notes/note_client.h"
#include "wire/register.h"

namespace tidemark::takeover {

class SealWatch {
 public:
  struct Options {
    std::string shard;
    mirror::KeyState seal;  // As read from etcd.
    std::vector<std::string> peers;
  };
  struct Events {
    Callback<std::vector<cut::CompleteCut>> on_cuts;
    Callback<> on_end;  // The seal has gone, or etcd has. May destroy this object.
  };

  SealWatch(env::Env env, cut::Cuts& cuts, Options options, Events events);

  void raise_number(std::uint64_t number) { gate_->raise_number(number); }
  void set_peers(const std::vector<std::string>& peers) { peers_.aim_at(peers); }
  // Why it passes on no cuts. Empty if it does.
  std::string obstacle() const;
  bool is_trusted() const { return verdict() == notes::Verdict::kServe; }
  const notes::NoteClient& peers() const { return peers_; }  // They are asked again at each cut.

 private:
  void on_complete(const cut::CompleteCut& cut);
  void check();
  void on_checked(std::vector<cut::CompleteCut> cuts);
  notes::Verdict verdict() const;

  env::Env env_;
  Options options_;
  Events events_;
  Nanos began_at_;
  wire::Register<mirror::ShardKey> key_;
  std::optional<bool> is_doubted_;  // At the last read.
  notes::NoteClient peers_;
  std::vector<cut::CompleteCut> unchecked_;  // A read ends in two seconds, which bounds them.
  std::unique_ptr<env::Timer> timer_;        // Not set while a read is under way.
  std::unique_ptr<cut::Gate> gate_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
