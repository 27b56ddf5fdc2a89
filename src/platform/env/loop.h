// Time and scheduling. All protocol logic of a node runs on one loop thread; anything that may
// block or burn CPU goes to a Worker. No callback ever runs inside the call that registered it.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/callback.h"
#include "base/units.h"

namespace tidemark::env {

// Readable from any thread.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual Nanos steady() const = 0;  // CLOCK_MONOTONIC_RAW: cuts and timeouts.
  virtual Nanos boot() const = 0;    // Lag: counts a suspend, and NTP does not slew it.
  virtual Nanos wall() const = 0;    // For people only. May step either way.
  // Readings of boot() compare only while this stays the same, which it does across processes.
  virtual std::uint64_t boot_id() const = 0;
};

// Destroying a timer cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Fires once, about `delay` from now. Replaces any earlier setting.
  virtual void set(Nanos delay) = 0;
  virtual void cancel() = 0;
  virtual bool is_set() const = 0;
};

// Runs jobs off the loop, one at a time and in order. Destroying it waits for the running job,
// and drops the other jobs and every `done` not yet called. A `done` may destroy it.
class Worker {
 public:
  virtual ~Worker() = default;
  // `work` runs on another thread, and then `done` (if not empty) on the loop, in job order.
  virtual void run(Callback<> work, Callback<> done) = 0;

  // The same, passing what `work` returns to `done`.
  template <typename Work, typename Done>
  void compute(Work work, Done done) {
    auto result = std::make_shared<std::invoke_result_t<Work&>>();
    run([result, work = std::move(work)]() mutable { *result = work(); },
        [result, done = std::move(done)]() mutable { done(std::move(*result)); });
  }
};

enum class Priority {
  kBrief,       // Urgent, over in microseconds, and never blocks. So the loop may run it in a turn.
  kUrgent,      // Requests wait for it.
  kBackground,  // The standby waits for it. It never preempts the loop or an urgent worker.
  kLeisurely,   // Only journal space waits for it. It also gets less of a busy core.
};

class Loop {
 public:
  virtual ~Loop() = default;
  // Runs `task` after the events that are ready now, so that their work can be batched.
  virtual void post(Callback<> task) = 0;
  virtual std::unique_ptr<Timer> timer(Callback<> on_fire) = 0;
  virtual std::unique_ptr<Worker> worker(std::string_view name, Priority priority) = 0;
  virtual std::uint64_t random() = 0;
};

}  // namespace tidemark::env
