// Keeps a promoted shard's second copy current while the shard's outbox belongs to the rejoin.
//
// It has no backlog of its own, and holds up no write. It goes on from where the copy stands if the
// journal still holds that position. Otherwise it goes on from the present, and sends what differs
// by checksum in between. The copy keeps its last cut meanwhile. Loop thread only.
//
// Invariant: a batch names a cut only if the copy's content after it is exactly that cut.
#pragma once

#include <deque>

#include "ship/catch_up.h"
#include "ship/sender.h"

namespace tidemark::rejoin {

class Tap {
 public:
  Tap(env::Env env, ship::Outbox& outbox, ship::Terms terms, std::vector<std::string> copies);
  ~Tap() { outbox_.spare_from(std::nullopt); }

  void on_complete(const cut::CompleteCut& cut);
  void pump();  // Call when the journal has grown or a cut was decided.

  // As in ship::Sender.
  std::optional<Lsn> delivered() const;
  bool is_compared() const { return last_ack_ && !delivered(); }
  ship::SenderStatus status() const;

 private:
  void on_message(ship::proto::ToSource message);
  void on_ack();
  void begin_comparison();
  bool can_follow_on(const ship::proto::Progress& held) const;
  bool has_room() const;
  void send_up_to(Lsn to, const cut::CompleteCut* cut);
  void send_differences();
  ship::proto::ToStandby next_batch();
  void send(env::Message message);
  Lsn position() const { return Lsn{sent_->exact().lsn()}; }

  env::Env env_;
  ship::Outbox& outbox_;
  store::Store& store_ = outbox_.store();
  ship::VolumeSizes volumes_;
  std::uint64_t epoch_;
  ship::CutList cuts_;
  ship::PeerClock copy_clock_;
  std::optional<ship::proto::Ack> last_ack_;
  std::optional<ship::proto::Progress> sent_;  // On this channel, once the copy has answered.
  std::unique_ptr<ship::CatchUp> catch_up_;
  Lsn exact_from_{};                     // What a comparison has sent may be as new as this.
  std::deque<std::uint64_t> in_flight_;  // The bytes of each batch.
  std::uint64_t bytes_in_flight_ = 0;
  std::uint64_t taken_ = 0;  // Batches, on this channel.
  bool is_reading_ = false;
  bool is_trickle_due_ = false;
  std::string problem_;
  std::unique_ptr<env::Timer> trickle_timer_;
  std::unique_ptr<env::Worker> reader_;
  ship::StandbyLine line_;
  Lifetime channel_;
};

}  // namespace tidemark::rejoin
