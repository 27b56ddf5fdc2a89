#include "map/systemd_targets.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "env/whole_file.h"
#include "os/disk.h"

namespace tidemark::map {
namespace {

constexpr Nanos kRetryDelay = 5s;

}  // namespace

// The test is that of sd_booted(3).
SystemdTargets::SystemdTargets(const std::string& folder)
    : has_systemd_(access("/run/systemd/system", F_OK) == 0), memory_path_(folder + "/owed") {}

Status SystemdTargets::start(const std::vector<std::string>& targets) {
  if (!has_systemd_) return {};
  if (now() >= retry_at_) {
    std::vector<std::string> words{"systemctl", "start", "--no-block"};
    words.insert(words.end(), targets.begin(), targets.end());
    if (Child::output_of(words)) return {};
    retry_at_ = now() + kRetryDelay;
  }
  return fail("cannot start {}", fmt::join(targets, ", "));
}

Status SystemdTargets::begin_stop(const std::string& target) {
  if (!has_systemd_) return {};
  auto child = Child::run({"systemctl", "stop", target}, Child::Voice::kHeard);
  TRY(child);
  stops_[target] = std::move(*child);
  return {};
}

bool SystemdTargets::is_stopping(const std::string& target) { return stops_[target].is_running(); }

// A unit is listed if it is active or has a job, which then has a column.
bool SystemdTargets::is_down(const std::string& target) {
  if (!has_systemd_) return false;
  const auto line = Child::output_of({"systemctl", "list-units", "--no-legend", "--full", target});
  if (!line) return false;
  std::string unit, load, active, sub, job;
  std::istringstream(*line) >> unit >> load >> active >> sub >> job;
  return unit.empty() || job == "stop";
}

OwedStarts SystemdTargets::recall() {
  OwedStarts owed;
  std::ifstream memory(memory_path_);
  for (std::string target; memory >> target;) memory >> owed[target];
  return owed;
}

Status SystemdTargets::remember(const OwedStarts& owed) {
  std::string text;
  for (const auto& [target, is_owed] : owed) text += fmt::format("{} {:d}\n", target, is_owed);
  os::Disk disk;
  return env::replace_file(disk, memory_path_, text);
}

}  // namespace tidemark::map
