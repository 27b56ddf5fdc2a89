// Sends one channel's batches as fast as the pacer allows, and tracks them until acknowledged.
// Destroying it cancels it.
//
// The pacer is told only of the link: for it a batch is over with its receipt, so that the
// standby's syncs neither use up the window nor pass for a queue. While the link is open and acks
// are prompt, they serve as receipts.
#pragma once

#include <deque>

#include "bandwidth/client.h"
#include "dedup/finder.h"
#include "env/loan.h"
#include "ship/codec.h"
#include "ship/effort.h"
#include "ship/feed.h"
#include "ship/peer_clock.h"
#include "ship/slowness.h"

namespace tidemark::bandwidth {
class Horizon;
}

namespace tidemark::ship {

class Transmitter {
 public:
  struct Events {
    // With the size of the data before compression.
    Callback<env::Message, std::uint64_t> send;
    Callback<Error> on_error;  // May destroy this object.
    std::move_only_function<dedup::Reach()> reach;
    Callback<std::uint64_t, Nanos> on_receipt;  // A batch's size and round trip.
    Callback<> on_silence = [] {};  // Again and again, while a receipt is late and nothing comes.
  };

  // `worker` reads, searches and compresses. `finder` must have begun this channel there.
  Transmitter(env::Env env, Outbox& outbox, bandwidth::Allowance& allowance, env::Worker& worker,
              const env::Loan<dedup::Finder>& finder, proto::Progress start,
              const PeerClock& standby_clock, Events events);
  ~Transmitter();

  // Call whenever there may be something to send, or room to send it.
  void pump();
  void on_receipt(std::uint64_t batches);
  void on_ack(const proto::Ack& ack);

  Lsn position() const { return feed_.position(); }
  bool awaits_disk() const { return feed_.awaits_disk(); }
  bool is_behind() const { return feed_.is_behind(); }
  bool is_standby_full() const { return is_standby_full_; }
  bool is_falling_behind() const { return slowness_.is_falling_behind(env_.clock.boot()); }
  // It has lately had nothing to do but wait for room on the link, or got a receipt late.
  bool is_held_by_the_link() const;
  bool lacks_a_receipt() const;  // For longer than any queue that the pacer allows.
  bandwidth::Demand demand() const;

 private:
  struct InFlight {
    std::uint64_t batches = 0;
    std::uint64_t bytes = 0;
    std::uint64_t plain_bytes = 0;
    Nanos sent_at{};
    Lsn end{};
    bool wants_receipt = false;
  };

  std::uint64_t on_link_bytes() const { return in_flight_bytes_ - received_bytes_; }
  void note_received(std::uint64_t batches);
  Nanos unreceived_for() const;
  bool are_acks_prompt() const;
  std::uint64_t room_before_horizon();
  bool may_start_batch();
  bool has_outgrown_its_word() const;
  void encode(Draft draft);
  void send(env::Message message, InFlight batch);
  void check_silence();

  env::Env env_;
  bandwidth::Allowance& allowance_;
  env::Worker& worker_;
  const env::Loan<dedup::Finder>& finder_;
  Events events_;
  const store::Store& store_;
  Feed feed_;
  std::unique_ptr<bandwidth::Horizon> horizon_;
  const PeerClock& standby_clock_;
  std::shared_ptr<Compressor> compressor_ = std::make_shared<Compressor>();
  Effort effort_;
  Slowness slowness_;
  std::size_t encoding_ = 0;
  std::deque<InFlight> in_flight_;
  std::uint64_t drafted_bytes_ = 0;    // On this channel.
  std::uint64_t in_flight_bytes_ = 0;  // With those being encoded.
  std::uint64_t in_flight_plain_bytes_ = 0;
  std::size_t received_ = 0;  // The first so many in flight have their receipts.
  std::uint64_t received_bytes_ = 0;
  std::optional<Nanos> least_round_trip_;
  Nanos last_ack_took_{};
  Nanos heard_at_{};
  Nanos held_by_the_link_at_ = Nanos::min();
  std::uint64_t told_backlog_bytes_ = 0;  // In the last batch.
  bool is_standby_full_ = false;
  bool is_outsider_ = false;
  bool is_trickle_due_ = false;
  std::unique_ptr<env::Timer> trickle_timer_;
  std::unique_ptr<env::Timer> silence_timer_ = env_.loop.timer([this] { check_silence(); });
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
