#include "lab/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <sstream>
#include <thread>

namespace tidemark::lab {
namespace {

// Field `number` of a stat file, as proc(5) counts them. Empty if the task is gone.
std::string stat_field(const Path& task, int number) {
  const std::string stat = read_file(task / "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string field;
  for (int at = 3; at <= number; ++at) fields >> field;
  return field;
}

Path proc_folder(pid_t pid) { return fmt::format("/proc/{}", pid); }
std::string start_time(pid_t pid) { return stat_field(proc_folder(pid), 22); }

struct Streams {
  int input;
  int output;
  int errors;
};

// A child that cannot become the program says why on its standard error, and exits with 127.
Result<pid_t> spawn(const Command& command, Streams streams) {
  std::vector<char*> argv;
  argv.reserve(command.argv.size() + 1);
  for (const auto& word : command.argv) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);

  const pid_t pid = ::fork();
  if (pid < 0) return os::cannot("start", command.argv[0]);
  if (pid > 0) return pid;

  const auto require = [](bool succeeded, const char* what) {
    if (succeeded) return;
    std::perror(what);
    ::_exit(127);
  };
  // Not a session of its own: the kernel's autogroups would give the load, an idle node and the
  // busiest one the same share of the cores, and ignore their threads' priorities.
  ::setpgid(0, 0);
  ::dup2(streams.input, STDIN_FILENO);
  ::dup2(streams.output, STDOUT_FILENO);
  ::dup2(streams.errors, STDERR_FILENO);
  if (const char* network = command.network.c_str(); !command.network.empty()) {
    require(::setns(::open(network, O_RDONLY), CLONE_NEWNET) == 0, network);
  }
  if (command.group) require(::setgid(*command.group) == 0, "setgid");
  ::closefrom(STDERR_FILENO + 1);
  require(::execvp(argv[0], argv.data()) == 0, argv[0]);
  std::unreachable();
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), handle_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

Result<Process> Process::start(const Command& command, const Path& log, const Path& record) {
  const os::Descriptor nothing(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const os::Descriptor output(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output.is_open()) return os::cannot("open", log.string());
  const auto pid = spawn(command, {nothing.get(), output.get(), output.get()});
  TRY(pid);
  Process process(*pid);
  if (auto noted = write_file(record, fmt::format("{} {}\n", *pid, start_time(*pid))); !noted) {
    process.signal(SIGKILL);
    return std::unexpected(noted.error());
  }
  return process;
}

std::optional<Process> Process::find(const Path& record) {
  pid_t pid = 0;
  std::string started;
  if (!(std::istringstream(read_file(record)) >> pid >> started)) return std::nullopt;
  // The handle is taken before the start time is compared, so the pid cannot be reused in between.
  Process process(pid);
  if (!process.handle_.is_open() || start_time(pid) != started) return std::nullopt;
  if (process.wait_for_exit(0s)) return std::nullopt;
  return process;
}

void Process::signal(int number) const {
  ::syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0);
}

bool Process::paused() const {
  std::error_code gone;
  const std::filesystem::directory_iterator tasks(proc_folder(pid_) / "task", gone);
  return std::ranges::all_of(tasks, [](const auto& task) { return stat_field(task, 3) == "T"; });
}

bool Process::wait_for_exit(Nanos limit) const {
  pollfd watch{.fd = handle_.get(), .events = POLLIN};
  int ready = 0;
  do {
    ready = ::poll(&watch, 1, static_cast<int>(limit / 1ms));
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

int Process::reap() const {
  int status = 0;
  ::waitpid(pid_, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

Status end_processes(std::span<const Process> processes, int signal) {
  for (const Process& process : processes) {
    process.signal(signal);
    process.signal(SIGCONT);
  }
  for (const Process& process : processes) {
    if (!process.wait_for_exit(60s)) {
      return fail("process {} still runs 60 s after SIG{}", process.pid(), ::sigabbrev_np(signal));
    }
    ::waitpid(process.pid(), nullptr, WNOHANG);  // In case it is the caller's own child.
  }
  return {};
}

Result<std::string> run(const Command& command, std::string_view input, Nanos limit) {
  const os::Descriptor in(::memfd_create("input", MFD_CLOEXEC));
  const os::Descriptor out(::memfd_create("output", MFD_CLOEXEC));
  const os::Descriptor errors(::memfd_create("errors", MFD_CLOEXEC));
  if (!out.is_open() || !errors.is_open() ||
      ::pwrite(in.get(), input.data(), input.size(), 0) != std::ssize(input)) {
    return os::cannot("start", command.argv[0]);
  }
  const auto pid = spawn(command, {in.get(), out.get(), errors.get()});
  TRY(pid);
  const Process process(*pid);
  const bool ended = process.wait_for_exit(limit);
  if (!ended) process.signal(SIGKILL);
  if (process.reap() == 0 || (ended && command.may_fail)) return read_file(workload::path_of(out));
  return fail("`{}` {}:{}{}", fmt::join(command.argv, " "), ended ? "failed" : "took too long",
              last_lines(workload::path_of(out), 40), last_lines(workload::path_of(errors), 20));
}

Result<bool> poll_until(Nanos limit, Nanos interval, const std::function<Result<bool>()>& done) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (;; std::this_thread::sleep_for(interval)) {
    auto outcome = done();
    if (!outcome || *outcome || std::chrono::steady_clock::now() > deadline) return outcome;
  }
}

}  // namespace tidemark::lab
