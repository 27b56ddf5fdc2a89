#include "workload/system.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tidemark::workload {
namespace {
std::string other_tidemark;
}

Nanos boot_time() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Nanos(now.tv_nsec);
}

Result<std::string> read_file(const std::string& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) return os::cannot("read", path);
  std::ostringstream content;
  content << file.rdbuf();
  return std::move(content).str();
}

std::string path_of(const os::Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Status write_file(const std::string& path, std::string_view content) {
  const std::string draft = fmt::format("{}.{}", path, gettid());
  std::ofstream file(draft, std::ios::binary);
  file << content;
  file.close();
  if (!file || rename(draft.c_str(), path.c_str()) != 0) {
    return os::cannot("write", path);
  }
  return {};
}

void use_tidemark_at(std::string path) { other_tidemark = std::move(path); }

std::string sibling_program(std::string_view name) {
  if (name == "tidemark" && !other_tidemark.empty()) return other_tidemark;
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Status run_tidemark(std::vector<std::string> arguments,
                    const std::function<void(std::string_view)>& on_line,
                    const std::function<bool()>& cancelled) {
  std::string program = sibling_program("tidemark");
  std::vector<char*> argv{program.data()};
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return os::cannot("make", "a pipe");
  const os::Descriptor output(ends[0]);
  const os::Descriptor errors(memfd_create("errors", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors.get(), STDERR_FILENO);
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  if (error != 0) return os::cannot("run", program, error);

  std::string text;
  for (std::array<char, 16384> buffer{};;) {
    if (cancelled()) {
      kill(child, SIGKILL);
      break;
    }
    pollfd readable{.fd = output.get(), .events = POLLIN};
    if (poll(&readable, 1, 50) <= 0) continue;
    const ssize_t length = read(output.get(), buffer.data(), buffer.size());
    if (length <= 0) break;
    text.append(buffer.data(), length);
    for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos;) {
      on_line(std::string_view(text).substr(0, end));
      text.erase(0, end + 1);
    }
  }
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0)
    return fail("`tidemark {}` failed: {}", arguments.front(),
                read_file(path_of(errors)).value_or(""));
  return {};
}

}  // namespace tidemark::workload
