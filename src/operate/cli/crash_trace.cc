#include "cli/crash_trace.h"

#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <tuple>

namespace tidemark::cli {
namespace {

using Frames = std::array<void*, 64>;

// The heap may be damaged, so nothing here allocates.
void trace_and_die(int signal) {
  std::array<char, 64> line{};
  const auto length =
      fmt::format_to_n(line.data(), line.size(), "tidemark: died of signal {}, at:\n", signal).size;
  std::ignore = write(STDERR_FILENO, line.data(), length);
  Frames frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::ignore = raise(signal);
}

}  // namespace

void trace_crashes() {
  Frames frames{};
  backtrace(frames.data(), frames.size());  // Its first call loads the unwinder, which allocates.
  struct sigaction action{};
  action.sa_handler = trace_and_die;
  action.sa_flags = SA_RESETHAND;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) {
    sigaction(signal, &action, nullptr);
  }
}

}  // namespace tidemark::cli
