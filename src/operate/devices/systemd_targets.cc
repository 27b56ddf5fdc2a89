#include "devices/systemd_targets.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "env/whole_file.h"
#include "os/disk.h"

namespace tidemark::devices {
namespace {

constexpr Nanos kRetryDelay = 5s;
constexpr Nanos kLookInterval = 200ms;

std::optional<std::set<std::string>> units_with_a_stop_job() {
  const auto jobs = Child::output_of({"systemctl", "list-jobs", "--no-legend", "--full"});
  if (!jobs) return std::nullopt;
  std::set<std::string> units;
  std::istringstream words(*jobs);
  for (std::string number, unit, type, state; words >> number >> unit >> type >> state;) {
    if (type == "stop") units.insert(unit);
  }
  return units;
}

}  // namespace

// The test is that of sd_booted(3).
SystemdTargets::SystemdTargets(const std::string& folder)
    : has_systemd_(access("/run/systemd/system", F_OK) == 0), memory_path_(folder + "/owed") {}

Status SystemdTargets::start(const std::string& target) {
  if (!has_systemd_) return {};
  if (now() >= retry_at_[target]) {
    if (Child::output_of({"systemctl", "start", "--no-block", "--job-mode=fail", target}))
      return {};
    retry_at_[target] = now() + kRetryDelay;
  }
  return fail("cannot start {}", target);
}

Status SystemdTargets::begin_stop(const std::string& target) {
  if (!has_systemd_) return {};
  if (!Child::output_of({"systemctl", "stop", "--no-block", target})) {
    return is_down(target) ? Status{} : fail("cannot stop {}", target);
  }
  if (stopping_) stopping_->insert(target);
  return {};
}

// A target's job ends after those of its units, which are ordered after it.
bool SystemdTargets::is_stopping(const std::string& target) {
  if (!has_systemd_) return false;
  if (now() >= look_again_at_) {
    stopping_ = units_with_a_stop_job();
    look_again_at_ = now() + kLookInterval;
  }
  return !stopping_ || stopping_->contains(target);
}

// A unit is listed if it is active or has a job, which then has a column.
bool SystemdTargets::is_down(const std::string& target) {
  if (!has_systemd_) return false;
  const auto line = Child::output_of({"systemctl", "list-units", "--no-legend", "--full", target});
  if (!line) return false;
  std::string unit, load, active, sub, job;
  std::istringstream(*line) >> unit >> load >> active >> sub >> job;
  return unit.empty() || job == "stop";
}

OwedOrders SystemdTargets::recall() {
  OwedOrders owed;
  std::ifstream memory(memory_path_);
  for (std::string target, rest; std::getline(memory >> target, rest);) {
    std::istringstream(rest) >> owed[target].start >> owed[target].stop;
  }
  return owed;
}

Status SystemdTargets::remember(const OwedOrders& owed) {
  std::string text;
  for (const auto& [target, orders] : owed) {
    text += fmt::format("{} {:d} {:d}\n", target, orders.start, orders.stop);
  }
  os::Disk disk;
  return env::replace_file(disk, memory_path_, text);
}

}  // namespace tidemark::devices
