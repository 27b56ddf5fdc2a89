#include "cli/streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "base/check.h"

namespace tidemark::cli {
namespace {

std::FILE* real_output = nullptr;

// A failure stays in the real stream's error indicator.
ssize_t pass_on(void* real, const char* bytes, std::size_t size) {
  std::fwrite(bytes, 1, size, static_cast<std::FILE*>(real));
  return static_cast<ssize_t>(size);
}

std::FILE* guard(std::FILE* real, int buffering) {
  std::setvbuf(real, nullptr, _IONBF, 0);
  std::FILE* guarded = fopencookie(real, "w", {.write = pass_on});
  CHECK(guarded != nullptr);
  std::setvbuf(guarded, nullptr, buffering, 0);
  return guarded;
}

// Otherwise the next file or socket would take the number, and get what is printed.
void occupy_closed_descriptors() {
  int spare = 0;
  while (spare >= 0 && spare <= STDERR_FILENO) spare = open("/dev/null", O_RDONLY);
  if (spare >= 0) close(spare);
}

}  // namespace

void guard_standard_streams() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  occupy_closed_descriptors();
  real_output = stdout;
  stdout = guard(stdout, isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF);
  stderr = guard(stderr, _IONBF);
}

bool has_lost_output() { return std::ferror(real_output) != 0; }

}  // namespace tidemark::cli
