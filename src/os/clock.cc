#include "os/clock.h"

#include <xxhash.h>

#include <ctime>
#include <fstream>

#include "os/descriptor.h"

namespace tidemark::os {
namespace {

Nanos read_clock(clockid_t id) {
  timespec now{};
  clock_gettime(id, &now);
  return std::chrono::seconds(now.tv_sec) + Nanos(now.tv_nsec);
}

class SkewedClock final : public env::Clock {
 public:
  SkewedClock(Nanos offset, double drift_ppm, std::uint64_t boot_id)
      : offset_(offset), drift_(drift_ppm / 1e6), boot_id_(boot_id) {}

  Nanos steady() const override { return skew(read_clock(CLOCK_MONOTONIC_RAW)); }
  Nanos boot() const override { return skew(read_clock(CLOCK_BOOTTIME)); }
  Nanos wall() const override { return read_clock(CLOCK_REALTIME); }
  std::uint64_t boot_id() const override { return boot_id_; }

 private:
  Nanos skew(Nanos time) const { return time + offset_ + duration_cast<Nanos>(time * drift_); }

  Nanos offset_;
  double drift_;
  std::uint64_t boot_id_;
};

}  // namespace

Result<std::unique_ptr<env::Clock>> make_clock(Nanos offset, double drift_ppm) {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string boot;
  if (!(std::ifstream(kPath) >> boot)) return cannot("read", kPath);
  // Readings under different skews do not compare either.
  boot += fmt::format(" {} {}", offset.count(), drift_ppm);
  return std::make_unique<SkewedClock>(offset, drift_ppm, XXH3_64bits(boot.data(), boot.size()));
}

}  // namespace tidemark::os
