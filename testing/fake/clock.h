// One machine's clocks. steady() drifts, stalls and jumps on demand, but never goes back within a
// boot. boot() is made as on a real host, from clocks that are true but for slews and suspends.
// Each boot starts both from random readings.
#pragma once

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "env/loop.h"
#include "env/unslewed.h"
#include "fake/scheduler.h"

namespace tidemark::fake {

class Clock final : public env::Clock {
 public:
  explicit Clock(Scheduler& scheduler) : scheduler_(scheduler) { reboot(); }

  Nanos steady() const override {
    const Nanos run = std::max(scheduler_.now() - runs_from_, Nanos{});
    const double drift = static_cast<double>(run.count()) * drift_ppm_ / 1e6;
    return steady_base_ + run + job_has_taken_ + Nanos(static_cast<std::int64_t>(drift));
  }
  Nanos boot() const override {
    const Nanos boottime = scheduler_.now() + boot_offset_ + slewed_by();
    return env::unslewed(boottime, boottime - suspended_, boottime - suspended_ - slewed_by());
  }
  Nanos wall() const override { return scheduler_.now() + wall_offset_; }
  std::uint64_t boot_id() const override { return boot_id_; }

  void set_drift_ppm(double ppm) {
    rebase();
    drift_ppm_ = ppm;
  }
  // steady() stands still for that much true time. Timers go by true time, and still fire.
  void stall(Nanos duration) {
    rebase();
    runs_from_ = std::max(runs_from_, scheduler_.now() + duration);
  }
  // Pause the machine for as long.
  void suspend(Nanos duration) {
    stall(duration);
    suspended_ += duration;
  }
  // Every clock loses that much, as in a frozen virtual machine. Pause the machine for as long.
  void freeze(Nanos duration) {
    stall(duration);
    boot_offset_ -= duration;
    wall_offset_ -= duration;
  }
  void set_slew_ppm(double ppm) {
    slewed_before_ = slewed_by();
    slews_from_ = scheduler_.now();
    slew_ppm_ = ppm;
  }
  void jump(Nanos forward) {
    CHECK(forward >= Nanos{});
    steady_base_ += forward;
  }
  void step_wall(Nanos either_way) { wall_offset_ += either_way; }

  // A job runs whole at one true time, but sees on steady() what it has waited for so far.
  void delay_job(Nanos wait) { job_has_taken_ += wait; }
  Nanos end_job() { return std::exchange(job_has_taken_, 0ns); }

  void reboot() {
    boot_id_ = scheduler_.random().next();
    runs_from_ = scheduler_.now();
    steady_base_ = scheduler_.random().between(10s, 1000h);
    boot_offset_ = steady_base_ + scheduler_.random().between(0s, 1h) - scheduler_.now();
  }

 private:
  Nanos slewed_by() const {
    return slewed_before_ +
           duration_cast<Nanos>((scheduler_.now() - slews_from_) * (slew_ppm_ / 1e6));
  }
  void rebase() {
    steady_base_ = steady() - job_has_taken_;
    runs_from_ = std::max(runs_from_, scheduler_.now());
  }

  Scheduler& scheduler_;
  Nanos steady_base_{};  // The reading at true time runs_from_.
  Nanos runs_from_{};
  Nanos job_has_taken_{};
  double drift_ppm_ = 0;
  Nanos boot_offset_{};
  Nanos suspended_{};
  Nanos slewed_before_{};
  Nanos slews_from_{};
  double slew_ppm_ = 0;
  Nanos wall_offset_ = 1'800'000'000s;
  std::uint64_t boot_id_ = 0;
};

}  // namespace tidemark::fake
