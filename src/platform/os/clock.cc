#include "os/clock.h"

#include <xxhash.h>

#include <ctime>
#include <fstream>

#include "env/unslewed.h"
#include "os/descriptor.h"

namespace tidemark::os {
namespace {

Nanos read_clock(clockid_t id) {
  timespec now{};
  clock_gettime(id, &now);
  return std::chrono::seconds(now.tv_sec) + Nanos(now.tv_nsec);
}

// Readings of two clocks count as simultaneous within this.
constexpr Nanos kSameInstant = 50us;

class SkewedClock final : public env::Clock {
 public:
  SkewedClock(Nanos offset, double drift_ppm, double slew_ppm, std::uint64_t boot_id)
      : offset_(offset), drift_(drift_ppm / 1e6), slew_(slew_ppm / 1e6), boot_id_(boot_id) {}

  Nanos steady() const override { return skewed(CLOCK_MONOTONIC_RAW, drift_); }
  Nanos boot() const override {
    for (;;) {
      const Nanos before = steady();
      const Nanos monotonic = skewed(CLOCK_MONOTONIC, drift_ + slew_);
      const Nanos boottime = skewed(CLOCK_BOOTTIME, drift_ + slew_);
      if (steady() - before < kSameInstant) return env::unslewed(boottime, monotonic, before);
    }
  }
  Nanos wall() const override { return read_clock(CLOCK_REALTIME); }
  std::uint64_t boot_id() const override { return boot_id_; }

 private:
  Nanos skewed(clockid_t id, double rate) const {
    const Nanos time = read_clock(id);
    return time + offset_ + duration_cast<Nanos>(time * rate);
  }

  Nanos offset_;
  double drift_;
  double slew_;
  std::uint64_t boot_id_;
};

}  // namespace

Result<std::unique_ptr<env::Clock>> make_clock(Nanos offset, double drift_ppm, double slew_ppm) {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string boot;
  if (!(std::ifstream(kPath) >> boot)) return cannot("read", kPath);
  // Readings under different skews do not compare either, nor with the slewed ones of 0.1.0.
  boot += fmt::format(" {} {} {}", offset.count(), drift_ppm, slew_ppm);
  return std::make_unique<SkewedClock>(offset, drift_ppm, slew_ppm,
                                       XXH3_64bits(boot.data(), boot.size()));
}

Nanos to_boottime(Nanos boot) {
  const Nanos boottime = read_clock(CLOCK_BOOTTIME);  // First, so that the result is never late.
  return boottime - (SkewedClock(0ns, 0, 0, 0).boot() - boot);
}

}  // namespace tidemark::os
