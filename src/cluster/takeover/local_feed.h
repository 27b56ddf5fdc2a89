// The owner's end of a shard's local copy: tells it which records to apply.
//
// The copy's node is the shard's first mirror, so a batch only names records of that tail, and
// takeover/tail_reader.h fetches them there. It carries them while that node is no mirror. This has
// no backlog of its own, and holds up no write. It goes on from where the copy stands if the
// journal still holds that position. Otherwise it goes on from the present, and sends what differs
// by checksum in between. A copy that the journal passes meanwhile goes on from the tail. Loop
// thread only.
//
// Invariants:
//  - A copy that is exact holds only records that were answerable, so every seal includes them.
//  - A batch names a cut only if the copy's content after it is exactly that cut.
#pragma once

#include <deque>

#include "ship/catch_up.h"
#include "ship/sender.h"
#include "takeover/head_start.h"
#include "takeover/held_tail.h"

namespace tidemark::takeover {

class LocalFeed {
 public:
  struct Aim {
    std::string node;
    // Until a rejoin has ended, the copy applies only cuts that its site commits.
    bool sends_cuts = false;

    bool operator==(const Aim&) const = default;
  };
  struct Events {
    std::function<std::optional<HeldTail>(const std::string& node)> tail_on;
    std::function<Lsn()> committed;     // By the other site. Zero if that is not known.
    std::function<bool()> is_shipping;  // So the other site holds nothing that this disk lacks.
  };

  LocalFeed(env::Env env, ship::Outbox& outbox, ship::Terms terms, Aim aim, Events events);
  ~LocalFeed() { spare_from(std::nullopt); }

  const Aim& aim() const { return aim_; }
  void set_extra(bool is_extra) { is_extra_ = is_extra; }  // The outbox then spares nothing for it.
  // A cut of which a command has a view is named to any copy, so that it can have the same there.
  void on_complete(const cut::CompleteCut& cut, bool is_viewed);
  void pump();  // Call when the journal has grown or a cut was decided.

  // The first record that the copy has yet to make durable. None while it is not connected.
  std::optional<Lsn> needs_from() const {
    return sent_ ? std::optional(needs_from_) : std::nullopt;
  }
  std::string why_not_current() const;  // Empty if it is.
  bool is_catching_up() const;          // It is not current, and needs only time.
  bool is_unwell() const { return last_ack_ && last_ack_->is_sick(); }

  // As in ship::Sender.
  std::optional<Lsn> delivered() const;
  bool is_compared() const { return last_ack_ && !delivered(); }
  ship::SenderStatus status() const;

 private:
  struct InFlight {
    Lsn end{};
    std::uint64_t body_bytes = 0;
  };

  void on_message(ship::proto::ToSource message);
  void on_close(const Error& error);
  Status begin_channel(const ship::proto::Progress& held);
  void on_ack();
  void begin_comparison();
  bool is_ours(const ship::proto::Progress& held) const;
  bool is_whole(const ship::proto::Progress& held) const;
  bool has_room_for_a_body() const;
  void time_the_copy();
  void plan_batches();
  std::optional<HeldTail> usable_tail() const;
  void spare_from(std::optional<Lsn> lsn) {
    if (!is_extra_) outbox_.spare_from(lsn);
  }
  void send_up_to(Lsn to, const cut::CompleteCut* cut, const std::optional<HeldTail>& tail);
  void ask_digests(const ship::proto::DigestRequest& request);
  void send_differences();
  void send_content(ship::Content content);
  void pump_soon();
  ship::proto::ToStandby next_batch();
  void send(env::Message message);
  Lsn position() const { return Lsn{sent_->exact().lsn()}; }

  env::Env env_;
  ship::Outbox& outbox_;
  store::Store& store_ = outbox_.store();
  ship::VolumeSizes volumes_;
  ship::VolumeSizes in_first_copy_;
  std::uint64_t epoch_;
  Aim aim_;
  Events events_;
  ship::CutList cuts_;
  ship::PeerClock copy_clock_;
  std::optional<ship::proto::Ack> last_ack_;
  std::optional<ship::proto::Progress> sent_;  // On this channel, once the copy has answered.
  std::unique_ptr<ship::CatchUp> catch_up_;
  std::optional<HeadStart> head_start_;  // On a channel that has no comparison.
  std::deque<Lsn> reads_;  // The head when each of its open reads began. Later records follow it.
  std::deque<Lsn> batch_ends_;  // After position(). The journal may forget where its records end.
  Lsn needs_from_{};
  Nanos taken_at_{};   // When the copy last took a batch.
  Lsn exact_from_{};   // What a comparison has sent may be as new as this.
  Lsn carry_until_{};  // An earlier channel failed before this, perhaps for want of the tail.
  std::deque<InFlight> in_flight_;
  std::uint64_t bytes_in_flight_ = 0;
  std::uint64_t taken_ = 0;  // Batches, on this channel.
  bool is_reading_ = false;  // The journal.
  bool is_trickle_due_ = false;
  bool is_extra_ = false;
  Lsn awaited_{};  // Where the answerable records ended at `awaited_since_`.
  Nanos awaited_since_{};
  std::string problem_;
  std::unique_ptr<env::Timer> trickle_timer_;
  std::unique_ptr<env::Worker> reader_;
  ship::StandbyLine line_;
  Lifetime channel_;
};

}  // namespace tidemark::takeover
