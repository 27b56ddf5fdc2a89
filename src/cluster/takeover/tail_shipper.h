// Brings one complete copy of a sealed shard up to the seal, from the neighbours' tails, and from
// then on sends it the cuts that it is given. On the way it names the owner's cuts that the tails
// have, so that a backlog is still committed cycle by cycle.
//
// Invariant: a batch names a cut only if the copy's content after it is exactly that cut: the seal,
// or the position that the owner gave it.
#pragma once

#include "bandwidth/client.h"
#include "mirror/collector.h"
#include "mirror/trail.h"
#include "ship/cut_list.h"
#include "ship/sender.h"

namespace tidemark::takeover {

class TailShipper {
 public:
  struct Route {
    std::string name;                // Of the copy, for people.
    std::vector<std::string> nodes;  // It takes the best of these.
    std::vector<std::string> carriers;
    bandwidth::Client* pacing = nullptr;  // If it crosses the link. It outlives the tail shipper.
    bool takes_cuts = false;
  };

  // `on_number` gets a number that later cuts must exceed.
  TailShipper(env::Env env, const ship::Terms& terms, mirror::ShardKey seal, Route route,
              Callback<std::uint64_t> on_number);

  void aim_at(std::vector<std::string> nodes);  // These two replace those of its route.
  void set_carriers(std::vector<std::string> nodes) { line_.set_carriers(std::move(nodes)); }
  void add_cuts(const std::vector<cut::CompleteCut>& cuts);
  ship::SenderStatus status() const;
  // Why the copy cannot reach the seal until the shard's node is back. Empty if it can.
  const std::string& obstacle() const { return obstacle_; }
  // The copy is connected, and durably holds exactly the seal.
  bool has_delivered() const { return sent_ && Lsn{last_ack_->durable().exact().lsn()} == end(); }
  bool is_past_the_seal() const;  // As the copy last said.

 private:
  void on_message(const ship::proto::ToSource& message);
  Status check_copy(const ship::proto::Progress& held) const;
  void collect();
  bool awaits_owners_cuts() const;
  const cut::CompleteCut* next_cut() const;
  void pump();
  bandwidth::Demand demand() const;
  bool is_capped() const { return pacing_ != nullptr && pacing_->cap() != 0; }
  std::uint64_t bytes_in_flight() const {
    return position() - Lsn{last_ack_->durable().exact().lsn()};
  }
  void fetch();
  void on_records(const std::vector<mirror::Record>& records);
  void send_records(const std::vector<mirror::Record>& records);
  void send(ship::proto::ToStandby& message, Bytes data);
  Lsn position() const { return Lsn{sent_->exact().lsn()}; }
  Lsn end() const { return Lsn{seal_.end()}; }

  env::Env env_;
  mirror::ShardKey seal_;
  ship::Terms terms_;
  std::string name_;
  Callback<std::uint64_t> on_number_;
  bool takes_cuts_;
  ship::CutList owners_cuts_;
  ship::CutList cuts_;                      // At the seal, and later than those.
  std::unique_ptr<env::Timer> cuts_timer_;  // Set while it waits for all tails to tell theirs.
  std::unique_ptr<mirror::Collector> collector_;
  std::unique_ptr<mirror::Trail> trail_;
  ship::PeerClock copy_clock_;
  std::optional<ship::proto::Ack> last_ack_;
  std::optional<ship::proto::Progress> sent_;  // On this channel, once the copy can follow on.
  std::string obstacle_;
  std::string link_problem_;
  bandwidth::Client* pacing_;
  std::optional<bandwidth::Allowance> allowance_;
  ship::StandbyLine line_;
};

}  // namespace tidemark::takeover
