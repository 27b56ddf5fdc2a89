// Ships for a sealed shard whose node is away: what the standby and the local copy lack up to the
// seal, and from then on the cuts alone. It keeps nothing, so any node can replace it.
#pragma once

#include "takeover/handover.h"
#include "takeover/seal_watch.h"
#include "takeover/tail_shipper.h"

namespace tidemark::takeover {

class StandIn {
 public:
  struct Shard {
    ship::Terms terms;
    std::vector<std::string> standby_nodes;
    std::vector<std::string> peers;  // That keep its notes.
    std::string local_copy;          // Empty if it has none. It may be the standby too.
    std::string owner;
    std::set<std::string> companions;  // As in group/companions.h, if it has a local copy.
    std::string third_voter;           // Likewise.
    std::string extra_copy;            // While a copy moves. A seal may name it as the heir.
  };

  // `seal` has been read from etcd. `on_end` is SealWatch's.
  StandIn(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing, const Shard& shard,
          const mirror::KeyState& seal, Callback<> on_end);

  // Turns to the shard's present copies and peers. False if more has changed, and it must go.
  bool follow(const Shard& shard);

  ship::SenderStatus status() const { return to_standby_.status(); }
  // Why the recovery point cannot advance until the shard's node is back. Empty if it can.
  std::string obstacle() const;
  bool awaits_confirm() const;  // That obstacle is one that `tidemark confirm` clears.
  // Empty if the local copy durably holds exactly the seal, and nothing speaks against that seal.
  std::string why_local_copy_is_not_current() const;
  Estate estate() const;

 private:
  std::string why_standby_lacks_the_seal() const;

  const env::Clock& clock_;
  Nanos began_at_ = clock_.steady();
  Shard shard_;
  bool has_rejoined_ = true;  // Or else the local copy is the standby.
  Lsn end_;
  SealWatch watch_;
  TailShipper to_standby_;
  std::optional<TailShipper> to_local_copy_;
};

}  // namespace tidemark::takeover
