// Ships for a sealed shard whose node is away: what the standby lacks up to the seal, from the
// neighbours' tails, and from then on the cuts alone. It keeps nothing, so any node can replace it.
//
// Invariant: a batch names a cut only if the standby's content after it is exactly the seal.
#pragma once

#include "mirror/collector.h"
#include "mirror/seal_watch.h"
#include "mirror/trail.h"
#include "ship/cut_list.h"
#include "ship/sender.h"

namespace tidemark::mirror {

class StandIn {
 public:
  struct Shard {
    ship::Terms terms;
    std::vector<std::string> standby_nodes;
    std::vector<std::string> peers;  // That keep its notes.
  };

  // `seal` has been read from etcd. The last two are SealWatch's.
  StandIn(env::Env env, cut::Cuts& cuts, const Shard& shard, const KeyState& seal, bool saw_it_made,
          Callback<> on_end);

  ship::SenderStatus status() const;
  // Why the recovery point cannot advance until the shard's node is back. Empty if it can.
  std::string obstacle() const { return obstacle_.empty() ? watch_.obstacle() : obstacle_; }

 private:
  void on_message(const ship::proto::ToSource& message);
  Status check_standby(const ship::proto::Progress& held) const;
  void pump();
  void fetch();
  void send_records(const std::vector<Record>& records);
  void send(ship::proto::ToStandby& message, Bytes data);
  Lsn position() const { return Lsn{sent_->exact().lsn()}; }
  Lsn end() const { return Lsn{seal_.end()}; }

  env::Env env_;
  ship::Terms terms_;
  Custody seal_;
  ship::CutList cuts_;
  SealWatch watch_;
  std::unique_ptr<Collector> collector_;
  std::unique_ptr<Trail> trail_;
  ship::PeerClock standby_clock_;
  std::optional<ship::proto::Ack> last_ack_;
  std::optional<ship::proto::Progress> sent_;  // On this channel, once the standby can follow on.
  std::string obstacle_;
  std::string link_problem_;
  ship::StandbyLine standby_;
};

}  // namespace tidemark::mirror
