// One process's loop. Timers fire slightly late. A worker's job runs whole at a random later time,
// in order with that worker's other jobs, and its `done` later still. A job that used the disk
// holds up its worker for as long as the disk takes.
#pragma once

#include "env/loop.h"
#include "fake/clock.h"
#include "fake/disk.h"
#include "fake/scheduler.h"

namespace tidemark::fake {

inline constexpr Nanos kHung = Nanos::max();

struct Timing {
  Delay timer_lateness{0us, 200us};
  Delay urgent_job{5us, 100us};
  Delay background_job{10us, 500us};
  Delay done{1us, 100us};
  double slow_job_chance = 0.002;  // Of waiting `slow_job` more, before the job or before `done`.
  Delay slow_job{1ms, 30ms};
  bool spares_urgent_jobs = false;  // From being slow.
  Nanos disk{};  // For each job that uses it. Lowering it also ends the waits under way.
  // For each write to a volume, once it has to reach the device. The journal stays quick.
  Nanos volume_write{};
  Nanos network{};  // Added to all that the machine sends to another.
};

class Loop final : public env::Loop {
 public:
  Loop(Scheduler& scheduler, const Process& process, const Timing& timing, const Disk& disk,
       Clock& clock)
      : scheduler_(scheduler), process_(process), timing_(timing), disk_(disk), clock_(clock) {}

  void post(Callback<> task) override { at(scheduler_.now(), std::move(task)); }
  std::unique_ptr<env::Timer> timer(Callback<> on_fire) override;
  std::unique_ptr<env::Worker> worker(std::string_view name, env::Priority priority) override;
  std::uint64_t random() override { return scheduler_.random().next(); }

  bool is_in_job() const { return is_in_job_; }

 private:
  class Timer;
  class Worker;

  Scheduler::EventId at(Nanos time, Callback<> action) {
    return scheduler_.at(time, &process_, std::move(action));
  }

  Scheduler& scheduler_;
  const Process& process_;
  const Timing& timing_;
  const Disk& disk_;
  Clock& clock_;
  bool is_in_job_ = false;
};

}  // namespace tidemark::fake
