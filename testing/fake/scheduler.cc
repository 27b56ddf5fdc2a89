#include "fake/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidemark::fake {

Scheduler::EventId Scheduler::at(Nanos time, const Process* owner, Callback<> action) {
  if (owner != nullptr && !owner->alive) return {};
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const EventId id{++last_serial_, free_slots_.back()};
  free_slots_.pop_back();
  slots_[id.slot] = {id.serial, owner, std::move(action)};
  queue_.push({std::max(time, now_), id});
  return id;
}

// The caller destroys the action once the slots are in order: its captures may call back in.
Callback<> Scheduler::release(std::uint32_t slot) {
  slots_[slot].serial = 0;
  free_slots_.push_back(slot);
  return std::exchange(slots_[slot].action, nullptr);
}

void Scheduler::cancel(EventId id) {
  if (is_pending(id)) release(id.slot);
}

bool Scheduler::step(Nanos deadline) {
  CHECK(running_ == nullptr);
  while (!queue_.empty() && queue_.top().time <= deadline) {
    const Due due = queue_.top();
    queue_.pop();
    if (!is_pending(due.id)) continue;
    const Process* owner = slots_[due.id.slot].owner;
    if (owner != nullptr && (owner->paused || !owner->alive)) {
      parked_.push_back(due);
      continue;
    }
    now_ = std::max(now_, due.time);
    ++events_run_;
    trace(static_cast<std::uint64_t>(now_.count()) + (due.id.serial << 40));
    running_ = owner;
    release(due.id.slot)();
    running_ = nullptr;
    return true;
  }
  now_ = std::max(now_, deadline);
  return false;
}

// Parked events keep their old times, and so their order.
void Scheduler::wake(const Process& process) {
  std::erase_if(parked_, [&](const Due& due) {
    if (!is_pending(due.id)) return true;
    if (slots_[due.id.slot].owner != &process) return false;
    queue_.push(due);
    return true;
  });
}

void Scheduler::drop_events_of_the_dead() {
  for (std::uint32_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (slot.serial != 0 && slot.owner != nullptr && !slot.owner->alive) release(index);
  }
}

void Scheduler::drop_all_events() {
  while (free_slots_.size() < slots_.size()) {
    for (std::uint32_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].serial != 0) release(index);
    }
  }
}

}  // namespace tidemark::fake
