#include "devices/growth.h"

#include "devices/sysfs.h"

namespace tidemark::devices {
namespace {

constexpr Nanos kWaitForAPause = 10s;
// For a request, and then again for a connection. No request fails sooner.
constexpr std::chrono::seconds kLimit = 15s;

bool is_idle(const Device& device) {
  const Traffic traffic = traffic_of(device);
  return traffic.reads_under_way + traffic.writes_under_way == 0;
}

}  // namespace

Result<Grown> Growth::advance(Netlink& netlink, const Device& device, std::uint64_t size,
                              const IsConnected& is_connected) {
  if (tuning_.is_running()) return Grown::kNotYet;
  if (draining_since_ || !is_idle(device)) {
    const auto may_go_on = has_drained_promptly(device);
    TRY(may_go_on);
    if (!*may_go_on) return Grown::kNotYet;
  }
  const Time limited_at = now();
  TRY(netlink.limit_waits(device, kLimit));
  // A request that was waiting for a connection already has no limit.
  if (!is_connected(device)) return Grown::kBroken;
  const bool may_resize = draining_since_ || is_idle(device);
  const Status resized = may_resize ? netlink.resize(device, size) : Status{};
  draining_since_.reset();
  drained_at_.reset();
  if (now() - limited_at >= kLimit || !netlink.limit_waits(device, std::nullopt)) {
    return Grown::kBroken;
  }
  auto tuning = tune(device);
  TRY(tuning);
  tuning_ = std::move(*tuning);
  TRY(resized);
  return may_resize ? Grown::kDone : Grown::kNotYet;
}

// A request keeps the timer that it began with, so the short ones must end before a timer counts as
// a limit. How long they take also tells whether the node would keep within it.
Result<bool> Growth::has_drained_promptly(const Device& device) {
  if (now() - began_ < kWaitForAPause) return false;
  if (draining_since_ && now() - *draining_since_ < (drained_at_ ? 3 : 1) * kLimit / 2) {
    return have_earlier_requests_ended(device);
  }
  drained_at_.reset();
  auto tuning = tune(device, kLimit);
  TRY(tuning);
  tuning_ = std::move(*tuning);
  draining_since_ = now();
  return false;
}

// Linux 6.1 does not wait for them in the tuning. They may end out of order, so it counts twice as
// many, which may take twice as long again.
bool Growth::have_earlier_requests_ended(const Device& device) {
  const Traffic traffic = traffic_of(device);
  const std::uint64_t under_way = traffic.reads_under_way + traffic.writes_under_way;
  if (!drained_at_) drained_at_ = traffic.all_done + 2 * under_way;
  return under_way == 0 || traffic.all_done >= *drained_at_;
}

}  // namespace tidemark::devices
