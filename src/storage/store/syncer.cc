#include "store/syncer.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kLanes = 4;
// Between frames in flight. Each costs a flush and wake-ups, so writes that come together share
// one.
constexpr Nanos kStagger = 150us;
constexpr std::uint64_t kMostFrameBytes = 256 * kKiB;  // More is not worth writing three times.
constexpr Nanos kVouchDelay = 40ms;                    // Each word costs a flush.
constexpr Nanos kRetryPause = 100ms;

// Of one write to the ring. Frames that are in flight meanwhile queue behind it.
constexpr std::uint64_t kFillBytes = 16 * kMiB;  // The device gets all its parts at once.
constexpr std::uint64_t kFillBytesBesideFrames = 128 * kKiB;

}  // namespace

Syncer::Syncer(env::Env env, Host& host, Ring ring, SyncMark sync_mark, std::uint64_t key, Lsn tail,
               Lsn head)
    : clock_(env.clock),
      host_(host),
      ring_(std::move(ring)),
      sync_mark_(std::move(sync_mark)),
      key_(key),
      head_(head),
      launched_(head),
      durable_(head),
      vouched_(head),
      in_ring_(sector_of(head)),
      settled_(head),
      filled_(Filled::nothing_at(in_ring_)),
      space_(ring_.log_size()),
      vouch_timer_(env.loop.timer([this] { vouch(); })),
      retry_timer_(env.loop.timer([this] {
        for (Callback<>& retry : std::exchange(retries_, {})) retry();
      })),
      lanes_(kLanes),
      filler_{.worker = env.loop.worker("journal-fill", env::Priority::kUrgent)} {
  for (Lane& lane : lanes_) lane.worker = env.loop.worker("journal-sync", env::Priority::kUrgent);
  // As large as begin_log() may make it.
  if (tail < head) space_.take({head, in_ring_, head, Lsn{}, in_ring_});
}

template <typename Work, typename Done>
void Syncer::insist(Lane& lane, const Work& work, Done done, bool was_stalled) {
  lane.worker->compute(work, [=, this, &lane](std::invoke_result_t<Work&> outcome) mutable {
    if (!stalls(outcome ? Status{} : std::unexpected(outcome.error()), was_stalled)) {
      return done(std::move(outcome));
    }
    retries_.emplace_back([=, this, &lane] { insist(lane, work, done, true); });
  });
}

// If so, the caller adds a retry.
bool Syncer::stalls(const Status& outcome, bool& is_stalled) {
  const bool lacks_room = !outcome && outcome.error().code == EAGAIN && !host_.is_halted();
  if (std::exchange(is_stalled, lacks_room) != lacks_room) stalled_ += lacks_room ? 1 : -1;
  if (!lacks_room) return false;
  host_.note_delay({outcome.error().message, ENOSPC});
  if (!retry_timer_->is_set()) retry_timer_->set(kRetryPause);
  host_.wake();
  return true;
}

void Syncer::begin_log_later(Lsn tail) {
  hold_for([this, tail, head = head_] { return begin_log(ring_, key_, tail, head); });
}

void Syncer::sync(Lsn head) {
  if (std::exchange(head_, head) == head) return;
  is_given_up_ = false;
  pump();
}

void Syncer::pump() {
  if (is_held_) return;
  while (launched_ < head_ && advance()) {
  }
  if (!is_filling_ && !by_ring_ && logged_bytes_ >= ring_.log_size() / 4) fill(launched_);
}

// False if it must wait.
bool Syncer::advance() {
  if (by_ring_ && is_filling_) return false;
  FrameFacts facts = plan(head_);
  if (!fits(facts) && !by_ring_) {
    if (is_filling_) return false;
    by_ring_ = head_;
    fill(head_);
    return true;
  }
  if (!fits(facts)) facts = plan(*by_ring_);
  if (!has_lane() || !space_.has_room(facts)) return false;
  launch(facts);
  return true;
}

bool Syncer::has_lane() const {
  if (flights_.empty()) return true;
  return flights_.size() < lanes_.size() && clock_.steady() >= flights_.back().began + kStagger;
}

FrameFacts Syncer::plan(Lsn to) const {
  return {durable_, by_ring_ ? in_ring_ : launched_, to, filled_.from, in_ring_, filled_.sum};
}

bool Syncer::fits(const FrameFacts& facts) const {
  return facts.frame_bytes() <= std::min(kMostFrameBytes, ring_.log_size() / 2) &&
         space_.has_room(facts);
}

void Syncer::launch(const FrameFacts& facts) {
  // The first that is free, as its buffer is the warmest.
  Lane& lane = *std::ranges::find(lanes_, false, &Lane::is_taken);
  lane.is_taken = true;
  launched_ = facts.to;
  logged_bytes_ += facts.frame_bytes();
  by_ring_.reset();
  write(flights_.emplace_back(facts, space_.take(facts), clock_.steady(), lane,
                              std::exchange(filled_, Filled::nothing_at(in_ring_)).parity));
}

// The flight holds all that the job needs, so that the callbacks allocate nothing.
void Syncer::write(Flight& flight) {
  flight.lane.worker->run(
      [this, &flight, offset = space_.offset_of(flight.place)] {
        flight.outcome =
            write_frame(ring_, key_, offset, flight.facts, flight.parity, flight.lane.buffer);
      },
      [this, &flight] {
        if (stalls(flight.outcome, flight.is_stalled)) {
          retries_.emplace_back([this, &flight] { write(flight); });
        } else if (goes_on(flight.outcome)) {
          land(flight);
        }
      });
}

void Syncer::land(Flight& flight) {
  flight.has_landed = true;
  flight.lane.is_taken = false;
  if (!rule_holds("count-frames-in-order")) durable_ = std::max(durable_, flight.facts.to);
  for (; !flights_.empty() && flights_.front().has_landed; flights_.pop_front()) {
    space_.on_durable(flights_.front().place, flights_.front().facts);
    durable_ = std::max(durable_, flights_.front().facts.to);
  }
  pump();
  vouch_soon();
  host_.wake();
}

void Syncer::sync_mark_at_once(Lsn lsn) {
  awaited_ = lsn;
  vouch_soon();
}

void Syncer::vouch_soon() {
  if (vouched_ == durable_ || is_vouching_ || is_given_up_) return;
  if (vouched_ < awaited_) return vouch();
  if (!vouch_timer_->is_set() && rule_holds("vouch-for-the-last-sync"))
    vouch_timer_->set(kVouchDelay);
}

void Syncer::vouch() {
  if (host_.is_halted()) return;
  is_vouching_ = true;
  vouch_timer_->cancel();
  insist(
      filler_, [this, lsn = durable_] { return sync_mark_.vouch_for(key_, lsn); },
      [this, lsn = durable_](const Status& status) {
        if (!goes_on(status)) return;
        is_vouching_ = false;
        vouched_ = lsn;
        vouch_soon();
        host_.wake();
      });
}

void Syncer::fill(Lsn head) {
  logged_bytes_ = 0;
  if (sector_of(head) <= in_ring_) return;
  is_filling_ = true;
  insist(
      filler_,
      [this, to = sector_of(head), step = by_ring_ ? kFillBytes : kFillBytesBesideFrames,
       filled = std::exchange(filled_, Filled::nothing_at(in_ring_))] {
        return fill_ring(ring_, filled, to, step, filler_.buffer);
      },
      [this](Result<Filled> filled) {
        if (!goes_on(filled ? Status{} : std::unexpected(filled.error()))) return;
        is_filling_ = false;
        filled_ = std::move(*filled);
        in_ring_ = filled_.to;
        pump();
        host_.wake();
      });
}

bool Syncer::settle() {
  if (is_held_ || is_filling_ || is_vouching_ || !flights_.empty() || durable_ < head_)
    return false;
  if (settled_ == head_) {
    is_given_up_ = true;
    vouch_timer_->cancel();  // The next incarnation would take a torn word for damage.
    return true;
  }
  settled_ = head_;
  hold_for([this, from = in_ring_, to = head_]() -> Status {
    Bytes bytes(to - from, '\0');
    TRY(ring_.read(from, bytes));
    return ring_.store(from, std::move(bytes));
  });
  return false;
}

void Syncer::hold_for(std::move_only_function<Status()> work) {
  is_held_ = true;
  filler_.worker->compute(std::move(work), [this](const Status& status) {
    if (!goes_on(status)) return;
    is_held_ = false;
    pump();
    host_.wake();
  });
}

bool Syncer::goes_on(const Status& status) {
  if (!status) host_.halt(status.error());
  return !host_.is_halted();
}

}  // namespace tidemark::store
