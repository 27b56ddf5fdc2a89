#include "ship/vitals.h"

#include <array>

#include "site/patience.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kInterval = 50ms;
constexpr Nanos kDiskPatience = 400ms;  // A sync takes two flushes.
constexpr Nanos kReadPatience = 500ms;  // Long before, the source is asked to spare the reads.
constexpr Nanos kLateRead = kReadPatience - 3 * kInterval;
constexpr Nanos kConvalescence = 3s;
constexpr Nanos kCheckpointPatience = 10s;  // One begins within 2 s, and syncs several files.

}  // namespace

Vitals::Vitals(env::Env env, const Inbox& inbox, Events events)
    : env_(env),
      inbox_(inbox),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { examine(); })) {}

void Vitals::watch() {
  if (timer_->is_set()) return;
  examined_at_ = had_room_at_ = fed_at_ = env_.clock.steady();
  timer_->set(kInterval);
}

void Vitals::Standstill::note(std::uint64_t mark, bool has_work, Nanos now) {
  if (std::exchange(at, mark) != mark || !has_work) from.reset();
  if (has_work && !from) from = now;
}

bool Vitals::Standstill::has_lasted(std::uint64_t mark, Nanos since) const {
  return mark == at && from && *from <= since;
}

const char* Vitals::describe(Symptom symptom) {
  static constexpr std::array kTexts{"", "its processor is starved", "its disk is full",
                                     "its disk is slow", "its disk hangs"};
  return kTexts.at(static_cast<std::size_t>(symptom));
}

Vitals::Symptom Vitals::lasting_symptom() const {
  const store::Store& store = inbox_.store();
  const Nanos now = env_.clock.steady();
  const bool stands_still =
      applying_.has_lasted(store.work_done(), now - site::kLongestStall) ||
      checkpointing_.has_lasted(std::to_underlying(store.tail()), now - kCheckpointPatience);
  if (stands_still && store.space_wanted() == 0 && !stalls_.is_stalling())
    return Symptom::kHungDisk;
  return last_symptom_at_ - first_symptom_at_ >= 1s ? sickness_ : Symptom::kNone;
}

Vitals::Symptom Vitals::symptom(Nanos now) {
  stalls_.note(now - examined_at_, now - examined_at_ - kInterval, now);
  if (stalls_.is_stalling()) return Symptom::kStarved;
  fed_at_ = now;
  if (inbox_.store().space_wanted() > 0) return Symptom::kFullDisk;
  if (now - std::min(had_room_at_, inbox_.unsynced_since().value_or(now)) < kDiskPatience &&
      now - events_.reading_since().value_or(now) < kReadPatience) {
    return Symptom::kNone;
  }
  return stuck_for_ >= site::kLongestStall ? Symptom::kHungDisk : Symptom::kSlowDisk;
}

void Vitals::examine() {
  const Nanos now = env_.clock.steady();
  // A journal that is full of cuts waits for other shards, not for its disk.
  const bool lacks_room = events_.is_full() && inbox_.live_cuts(1).empty();
  if (!lacks_room) had_room_at_ = now;
  const bool has_work = lacks_room || !inbox_.is_settled() || events_.reading_since();
  const Lsn durable = inbox_.store().durable();
  const bool has_moved = std::exchange(durable_, durable) != durable;
  stuck_for_ = has_work && !has_moved ? stuck_for_ + kInterval : 0ns;
  const store::Store& store = inbox_.store();
  applying_.note(store.work_done(), store.applied() < store.scheduled(), now);
  checkpointing_.note(std::to_underlying(store.tail()), store.tail() < store.applied(), now);

  const bool was_sick = is_sick();
  if (const Symptom found = symptom(now); found != Symptom::kNone) {
    sickness_ = found;
    if (!was_sick) first_symptom_at_ = now;
    last_symptom_at_ = now;
  } else if (now - last_symptom_at_ >= kConvalescence) {
    sickness_ = Symptom::kNone;
  }
  examined_at_ = now;
  if (has_work || is_sick()) timer_->set(kInterval);
  const Nanos read_for = now - events_.reading_since().value_or(now);
  if (read_for >= kLateRead && read_for < kLateRead + kInterval) events_.on_late_read();
  if (was_sick || is_sick()) events_.on_sick();
}

}  // namespace tidemark::ship
