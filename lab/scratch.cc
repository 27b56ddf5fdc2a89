#include "lab/scratch.h"

#include <atomic>
#include <csignal>

#include "lab/lab.h"

namespace tidemark::lab {
namespace {
std::atomic<bool> interrupted;
}

bool is_interrupted() { return interrupted; }

Status in_scratch_folder(std::string_view name, const std::function<Status(const Path&)>& work,
                         const Path& parent) {
  std::string dir = parent / fmt::format("tidemark-{}-XXXXXX", name);
  if (::mkdtemp(dir.data()) == nullptr) return os::cannot("make", dir);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(signal, [](int) { interrupted = true; });
  }
  Status done = without_exceptions([&] { return work(dir); });
  const Status removed = Lab::down(dir);
  if (!done && !interrupted)
    return fail("{}\nThe lab's files are in {}", done.error().message, dir);
  TRY(removed);
  std::filesystem::remove_all(dir);
  return done;
}

}  // namespace tidemark::lab
