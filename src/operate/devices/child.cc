#include "devices/child.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <thread>

#include "os/descriptor.h"

namespace tidemark::devices {
namespace {

std::vector<pid_t>& abandoned() {
  static std::vector<pid_t> ids;
  return ids;
}

bool has_ended(pid_t id) { return waitpid(id, nullptr, WNOHANG) != 0; }

Result<pid_t> spawn(std::vector<std::string>& words, int output, int errors) {
  std::vector<char*> line;
  line.reserve(words.size() + 1);
  for (std::string& word : words) line.push_back(word.data());
  line.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, errors, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t id = 0;
  const int error = posix_spawnp(&id, line.front(), &files, nullptr, line.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return os::cannot("run", words.front(), error);
  return id;
}

}  // namespace

Result<Child> Child::run(std::vector<std::string> words, Voice voice) {
  const os::Descriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
  if (!nowhere.is_open()) return os::cannot("open", "/dev/null");
  const auto id =
      spawn(words, nowhere.get(), voice == Voice::kHeard ? STDERR_FILENO : nowhere.get());
  TRY(id);
  return Child(*id);
}

Result<std::string> Child::output_of(std::vector<std::string> words) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return os::cannot("make a pipe for", words.front());
  const os::Descriptor from(ends[0]);
  const auto id = spawn(words, os::Descriptor(ends[1]).get(), STDERR_FILENO);
  TRY(id);
  std::string output;
  std::array<char, 256> part{};
  for (ssize_t size = 0; (size = read(from.get(), part.data(), part.size())) > 0;) {
    output.append(part.data(), size);
  }
  int outcome = 0;
  if (waitpid(*id, &outcome, 0) == *id && outcome == 0) return output;
  return fail("`{}` has failed", fmt::join(words, " "));
}

void Child::reap() { std::erase_if(abandoned(), has_ended); }

Child::~Child() {
  if (is_running()) abandoned().push_back(id_);
}

bool Child::is_running() {
  if (id_ != 0 && has_ended(id_)) id_ = 0;
  return id_ != 0;
}

void Child::wait_for(Nanos patience) {
  const Time deadline = now() + patience;
  while (is_running() && now() < deadline) std::this_thread::sleep_for(1ms);
}

}  // namespace tidemark::devices
