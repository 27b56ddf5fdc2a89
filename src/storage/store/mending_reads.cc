#include "store/mending_reads.h"

namespace tidemark::store {
namespace {

constexpr int kLeastRounds = 4;  // One misses a block that a write changes meanwhile.
constexpr Nanos kPatience = 5s;
constexpr Nanos kPause = 100ms;  // For a copy that is starting, or a little behind.

}  // namespace

void MendingReads::add(const Extent& extent, Callback<Result<Bytes>> done) {
  Waiting& waiting = waiting_[++last_id_];
  waiting.extent = extent;
  waiting.done = std::move(done);
  waiting.began = env_.clock.steady();
  begin_round(last_id_);
}

void MendingReads::set_timer(Waiting& waiting, Nanos delay, Callback<> then) const {
  waiting.timer = env_.loop.timer(std::move(then));
  waiting.timer->set(delay);
}

void MendingReads::begin_round(std::uint64_t id) {
  Waiting& waiting = waiting_.at(id);
  if (!mender_.mend) return end_round(id, true);
  ++waiting.rounds;
  waiting.round_began = env_.clock.steady();
  set_timer(waiting, 0ns, [this, id] { await_round(id); });
  mender_.mend(waiting.extent, waiting.step.guard([this, id] { end_round(id, false); }));
}

void MendingReads::await_round(std::uint64_t id) {
  Waiting& waiting = waiting_.at(id);
  const Nanos helped_at = mender_.help ? mender_.help().given_at : Nanos::min();
  const Nanos left = std::max(waiting.began, helped_at) + kPatience - env_.clock.steady();
  left > 0ns ? waiting.timer->set(left) : end_round(id, true);
}

void MendingReads::end_round(std::uint64_t id, bool has_stalled) {
  Waiting& waiting = waiting_.at(id);
  waiting.step.renew();
  waiting.timer.reset();
  const bool has_heard_all = !mender_.help || mender_.help().missed_at < waiting.round_began;
  const bool is_late = env_.clock.steady() - waiting.began >= kPatience;
  const bool is_last =
      has_stalled || (waiting.rounds >= kLeastRounds && (has_heard_all || is_late));
  auto on_read = [=, this, &waiting](Result<Bytes> bytes) {
    if (bytes || bytes.error().code != kBadBlock || is_last) {
      return waiting_.extract(id).mapped().done(std::move(bytes));
    }
    set_timer(waiting, has_heard_all ? 0ns : kPause, [this, id] { begin_round(id); });
  };
  read_(Extent(waiting.extent), waiting.step.guard(on_read));
}

}  // namespace tidemark::store
