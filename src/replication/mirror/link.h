// A shard's channel to one neighbour, and so one tail. It never reconnects. Runs and rounds go by
// the channel's lane, and all else as messages.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "env/dialer.h"
#include "env/lane.h"
#include "mirror/lane_format.h"
#include "mirror/run.h"
#include "mirror/shard_key.h"
#include "ship/cut_list.h"
#include "store/store.h"

namespace tidemark::mirror {

// Makes the frames and messages of all a shard's links.
class RunSource {
 public:
  RunSource(store::Store& store, Bytes secret) : store_(store), reader_(store, std::move(secret)) {}
  const store::Store& store() const { return store_; }
  RunReader& reader() { return reader_; }
  void set_cuts(const ship::CutList& cuts) { cuts_ = &cuts; }  // They outlive this.
  void set_trim(Lsn trim) { trim_ = trim; }
  Round begin_round() { return round_ = Round{std::to_underlying(round_) + 1}; }
  Round round() const { return round_; }
  bool has_records_from(Lsn lsn) const;                        // And will for a while yet.
  Result<Run> run_from(Lsn lsn) { return reader_.read(lsn); }  // It lasts until the next call.
  ByteView head_of(const Run* run);  // Of a frame with that run, or with none. The same.
  // With the anchors numbered `next_cut` or more, which it moves past them.
  env::Message ping(std::uint64_t& next_cut) const;

 private:
  store::Store& store_;
  RunReader reader_;
  const ship::CutList* cuts_ = nullptr;
  Lsn trim_{};
  Round round_{};
  Bytes head_;
};

class Link {
 public:
  // `on_change` follows an ack, or the end of the channel. It may destroy the link.
  Link(env::Env env, RunSource& source, const std::string& shard, const std::string& node,
       Callback<> on_change);

  // Once the neighbour has answered, it needs begin_at(), and then catches up with the journal.
  bool awaits_begin() const { return is_open() && has_answered_ && !sent_; }
  void begin_at(Lsn lsn) { sent_ = received_ = begin_ = lsn; }
  // The link is new or late, and its next records have left memory. They must be given to
  // forward(), from the journal or from another link's fetch().
  std::optional<Lsn> wants_copy_from() const;
  void forward(const proto::Run& run);
  void forward(const proto::Tail& part);
  bool is_fetching() const { return on_fetched_ != nullptr; }
  void fetch(Lsn from, Callback<const proto::Tail&> done);
  void pump();
  void tick();
  // Sends a frame, unless one has left since the last round began, or one with no run is
  // unanswered.
  void ask_for_the_round();
  void close(const Error& reason);
  void close_if_unsound();
  // Asks the neighbour to destroy the tail, until it answers. That works on a closed link too.
  void release();

  const proto::TailName& name() const { return name_; }
  bool is_open() const { return lane_ != nullptr; }
  // It is open, and the neighbour neither complains nor leaves it unanswered.
  bool is_sound() const;
  bool is_in_a_crowd() const { return is_open() && lane_->is_in_a_crowd(); }
  bool is_late() const { return unanswered_ticks() > 1; }
  bool is_beyond_recovery() const { return !is_open() || !complaint_.empty(); }
  // Nobody has fenced the tail, and nobody can.
  bool is_released() const { return is_released_; }
  // Until then, by Clock::boot(), no takeover that needs this tail has given the shard away.
  Nanos leased_until() const { return leased_until_; }
  // The tail was not yet fenced at some moment after this round began.
  Round vouched_for() const { return vouched_for_; }
  Round asked_for() const { return asked_for_; }
  bool is_live() const { return is_open() && end_ >= live_from_; }
  std::optional<Lsn> sent() const { return is_open() ? sent_ : std::nullopt; }
  std::uint64_t unsent_bytes() const {
    return is_open() && sent_ ? source_.store().head() - *sent_ : 0;
  }
  // As the neighbour last said of its own shipping.
  bool keeps_up() const { return is_open() && keeps_up_; }
  bool was_refused() const { return was_refused_; }
  Lsn begin() const { return begin_; }  // Before any of it was trimmed.
  std::uint64_t acks() const { return acks_; }
  Lsn received() const { return received_; }    // It may be inside a write.
  Nanos grown_at() const { return grown_at_; }  // When that last rose.
  Lsn end() const { return end_; }  // The neighbour's tail reached this. It stays after a close.
  const std::string& problem() const { return problem_; }

 private:
  int unanswered_ticks() const { return std::max(unacked_ticks_, unponged_ticks_); }
  bool has_left_memory() const { return *sent_ < source_.store().in_memory_from(); }
  bool may_send() const;
  void send(const Run* run);
  void ping();
  void report(const Status& outcome);
  Status on_message(const env::Message& message);
  Status on_ack(ByteView bytes);

  env::Env env_;
  RunSource& source_;
  Callback<> on_change_;
  proto::TailName name_;
  std::unique_ptr<env::Lane> lane_;
  std::string problem_;
  std::string complaint_;  // It stays, since the tail may have lost its front.
  std::optional<Lsn> sent_;
  Lsn begin_{};
  Lsn received_{};
  Nanos grown_at_ = Nanos::min();
  Lsn end_{};
  Lsn live_from_{UINT64_MAX};  // Where sending first caught up.
  bool awaits_pong_ = false;
  Nanos next_ping_{};
  Nanos pinged_at_{};  // By Clock::boot().
  Nanos leased_until_ = Nanos::min();
  Lsn pinged_after_{};
  std::uint64_t next_cut_ = 0;  // The neighbour has been told the anchors below this.
  Round asked_for_{};
  Round asked_alone_for_{};  // By a frame with no run.
  Round vouched_for_{};
  Callback<const proto::Tail&> on_fetched_;
  bool was_refused_ = false;
  bool has_answered_ = false;
  bool keeps_up_ = false;
  bool is_pressed_ = false;  // As the neighbour last said.
  Lsn rationed_to_{};        // While it is, until the next tick.
  std::uint64_t acks_ = 0;
  int unacked_ticks_ = 0;
  int unponged_ticks_ = 0;
  std::unique_ptr<env::Dialer> releaser_;
  bool is_released_ = false;
};

using Links = std::vector<std::shared_ptr<Link>>;

}  // namespace tidemark::mirror
