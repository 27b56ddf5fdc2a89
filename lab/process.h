// Starts programs, and controls them later from any other process. No shell is involved.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "lab/files.h"

namespace tidemark::lab {

struct Command {
  std::vector<std::string> argv;
  Path network;  // A network namespace to enter. Empty: the caller's.
  std::optional<gid_t> group;
  bool may_fail = false;  // run() then gives its output whatever it exits with.
};

// Refers to one process for good: a later process with the same pid is never mistaken for it.
class Process {
 public:
  // Starts a program that outlives the caller, appends its output to `log`, and notes its pid and
  // start time in `record`.
  static Result<Process> start(const Command& command, const Path& log, const Path& record);
  // The process that `record` notes, if it still runs.
  static std::optional<Process> find(const Path& record);

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  bool paused() const;  // True once every thread has stopped.
  [[nodiscard]] bool wait_for_exit(Nanos limit) const;
  // Only for the caller's own child, once it has ended: its exit code, or 128 + the signal.
  int reap() const;

 private:
  friend Result<std::string> run(const Command&, std::string_view, Nanos);
  explicit Process(pid_t pid);
  pid_t pid_;
  os::Descriptor handle_;
};

// Sends all of them `signal` at once, and waits until they are gone.
Status end_processes(std::span<const Process> processes, int signal);

// Runs a program to its end and gives its standard output. If it fails or outlasts `limit`, the
// error holds what it printed.
Result<std::string> run(const Command& command, std::string_view input = {}, Nanos limit = 60s);

// Polls until `done` gives true. Stops at its first error, and gives false after `limit`.
Result<bool> poll_until(Nanos limit, Nanos interval, const std::function<Result<bool>()>& done);

using workload::sibling_program;

}  // namespace tidemark::lab
