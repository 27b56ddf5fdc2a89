#include "bench/kernel_counters.h"

#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <ctime>
#include <sstream>

namespace tidemark::bench {

double number_in(const lab::Path& file, std::string_view label, int skipped) {
  const std::string text = lab::read_file(file);
  const std::size_t found = text.find(label);
  if (found == std::string::npos) return 0;
  std::istringstream words(text.substr(found + label.size()));
  for (std::string word; skipped > 0; --skipped) words >> word;
  double value = 0;
  words >> value;
  return value;
}

double cpu_seconds_of(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return to_seconds(std::chrono::seconds(time.tv_sec) + Nanos(time.tv_nsec));
}

// The fields are in the kernel's Documentation/block/stat.rst.
std::optional<DeviceCounters> device_counters(const lab::Path& path) {
  constexpr double kSectorBytes = 512;
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  lab::Path device =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
  if (!exists(device)) return std::nullopt;
  if (exists(device / "partition")) device /= "..";  // Only a whole device counts flushes.
  const auto field = [&](int index) { return number_in(device / "stat", "", index); };
  return DeviceCounters{.is_loop = major(status.st_dev) == LOOP_MAJOR,
                        .reads = field(0),
                        .read_bytes = field(2) * kSectorBytes,
                        .writes = field(4),
                        .written_bytes = field(6) * kSectorBytes,
                        .flushes = field(15)};
}

}  // namespace tidemark::bench
