// True time and the one queue of events. Events run in order of time, and then of scheduling.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/units.h"
#include "fake/random.h"

namespace tidemark::fake {

// One run of a program on a machine. Its events wait while it is paused, and die with it.
struct Process {
  std::string machine;
  std::string site;
  bool is_operator = false;
  bool alive = true;
  bool paused = false;
  const Nanos* network_delay = nullptr;  // Its machine's.
  std::string alias;                     // Once another machine has its name.

  const std::string& place() const { return alias.empty() ? machine : alias; }  // For faults.
};

class Scheduler {
 public:
  struct EventId {
    std::uint64_t serial = 0;  // Zero: no event.
    std::uint32_t slot = 0;
  };

  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  Nanos now() const { return now_; }
  Random& random() { return random_; }
  std::uint64_t trace_hash() const { return trace_hash_; }
  std::uint64_t events_run() const { return events_run_; }
  void trace(std::uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value).next(); }
  // Whose event is running now, if anybody's.
  const Process* running() const { return running_; }

  // An event with no owner belongs to the world, and always runs.
  EventId at(Nanos time, const Process* owner, Callback<> action);
  bool is_pending(EventId id) const {
    return id.serial != 0 && slots_[id.slot].serial == id.serial;
  }
  void cancel(EventId id);
  // Runs the next event due by `deadline`. If there is none, moves time there and gives false.
  bool step(Nanos deadline);

  void wake(const Process& process);  // Call when it is no longer paused.
  void drop_events_of_the_dead();
  void drop_all_events();

 private:
  struct Slot {
    std::uint64_t serial = 0;
    const Process* owner = nullptr;
    Callback<> action;
  };
  struct Due {
    Nanos time;
    EventId id;
    bool operator>(const Due& other) const {
      return time != other.time ? time > other.time : id.serial > other.id.serial;
    }
  };

  Callback<> release(std::uint32_t slot);

  Random random_;
  Nanos now_{};
  std::uint64_t last_serial_ = 0;
  std::uint64_t trace_hash_ = 0;
  std::uint64_t events_run_ = 0;
  const Process* running_ = nullptr;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue_;
  std::vector<Due> parked_;  // Came due while their owner was paused.
};

}  // namespace tidemark::fake
