#include "map/systemd_targets.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include "os/descriptor.h"

namespace tidemark::map {
namespace {

constexpr std::chrono::seconds kRetryDelay{5};

// It says what went wrong on this process's standard error.
Result<pid_t> spawn_systemctl(std::vector<std::string> words) {
  words.insert(words.begin(), "systemctl");
  std::vector<char*> line;
  line.reserve(words.size() + 1);
  for (std::string& word : words) line.push_back(word.data());
  line.push_back(nullptr);
  pid_t child = 0;
  const int error = posix_spawnp(&child, line.front(), nullptr, nullptr, line.data(), environ);
  if (error != 0) return os::cannot("run", line.front(), error);
  return child;
}

}  // namespace

// The test is that of sd_booted(3).
SystemdTargets::SystemdTargets() : has_systemd_(access("/run/systemd/system", F_OK) == 0) {}

Status SystemdTargets::start(const std::vector<std::string>& targets) {
  if (!has_systemd_) return {};
  const auto failure = fail("cannot start {}", fmt::join(targets, ", "));
  if (std::chrono::steady_clock::now() < retry_at_) return failure;
  std::vector<std::string> words{"start", "--no-block"};
  words.insert(words.end(), targets.begin(), targets.end());
  const auto child = spawn_systemctl(words);
  TRY(child);
  int outcome = 0;
  if (waitpid(*child, &outcome, 0) == *child && outcome == 0) return {};
  retry_at_ = std::chrono::steady_clock::now() + kRetryDelay;
  return failure;
}

Status SystemdTargets::begin_stop(const std::string& target) {
  if (!has_systemd_) return {};
  const auto child = spawn_systemctl({"stop", target});
  TRY(child);
  stops_[target] = *child;
  return {};
}

bool SystemdTargets::is_stopping(const std::string& target) {
  std::erase_if(stops_,
                [](const auto& stop) { return waitpid(stop.second, nullptr, WNOHANG) != 0; });
  return stops_.contains(target);
}

}  // namespace tidemark::map
