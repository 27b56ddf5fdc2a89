// Feeds a chain the scattered writes of a long outage, over fourteen 16 TiB volumes, and prints the
// time, memory and disk that it takes. The volumes are imaginary; the chain's files are real.
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>

#include "backlog/chain.h"
#include "base/check.h"
#include "fake/random.h"
#include "os/disk.h"

namespace tidemark::backlog {
namespace {

constexpr std::uint64_t kBatch = 1000;
constexpr std::uint64_t kWritesPerCycle = 20'000;
constexpr std::uint64_t kWritesPerCheckpoint = 100'000;

class FullImage final : public store::Image {
  Status read(VolumeId /*volume*/, std::uint64_t /*offset*/, std::span<char> out) override {
    std::ranges::fill(out, 'x');
    return {};
  }
  Result<std::optional<Extent>> next_data(const Extent& extent) override { return extent; }
};

Extent draw(fake::Random& random, bool pages) {
  const auto offset = random.below(16 * kTiB - kMiB);
  const auto volume = static_cast<VolumeId>(random.below(14));
  return pages ? Extent{volume, offset / 4096 * 4096, 4096} : Extent{volume, offset, 2700};
}

double seconds_since(std::chrono::steady_clock::time_point start) {
  return to_seconds(std::chrono::steady_clock::now() - start);
}

void check_sample_is_covered(const Chain& chain, std::uint64_t writes, bool pages) {
  fake::Random random(1);
  for (std::uint64_t i = 0; i < writes; ++i) {
    const Extent extent = draw(random, pages);
    if (i % 1000 != 0) continue;
    const Extent found = chain.changed({{}, extent.volume, extent.offset}, 1).at(0);
    CHECK(found.volume == extent.volume && found.offset == extent.offset);
    CHECK(found.length >= extent.length);
  }
}

void run(const std::string& folder, std::uint64_t writes, bool pages) {
  os::Disk disk;
  FullImage image;
  fake::Random random(1);
  Options options{.folder = folder, .save_bytes = kGiB};
  auto chain = Chain::open(disk, options, {}).value();
  CHECK(chain->reset({}, ""));
  std::vector<store::Record> records(kBatch);
  std::uint64_t peak_log_bytes = 0;
  double longest_batch = 0;
  const auto start = std::chrono::steady_clock::now();
  std::uint64_t done = 0;
  while (done < writes) {
    for (auto& record : records) {
      record = {Lsn{done}, Lsn{done + 1}, store::RecordKind::kWrite, draw(random, pages)};
      ++done;
    }
    const auto batch_start = std::chrono::steady_clock::now();
    CHECK(chain->before_apply(image, records));
    if (done % kWritesPerCycle == 0) CHECK(chain->close(Lsn{done}, done / kWritesPerCycle * 32));
    if (done % kWritesPerCheckpoint == 0) CHECK(chain->before_checkpoint(Lsn{done}));
    longest_batch = std::max(longest_batch, seconds_since(batch_start));
    peak_log_bytes = std::max(peak_log_bytes, std::filesystem::file_size(folder + "/changes"));
  }
  const double seconds = seconds_since(start);
  const Summary summary = chain->summary();
  CHECK(chain->sync());
  chain.reset();
  const auto restart = std::chrono::steady_clock::now();
  ++options.random;
  chain = Chain::open(disk, options, Lsn{done}).value();
  const double restart_seconds = seconds_since(restart);
  check_sample_is_covered(*chain, done, pages);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:.1f} s, {:.0f} writes/s, longest batch {:.2f} s, restart {:.1f} s\n", seconds,
             static_cast<double>(done) / seconds, longest_batch, restart_seconds);
  fmt::print("sets {} MiB, peak resident {} MiB, peak log {} MiB\n", summary.memory_bytes / kMiB,
             usage.ru_maxrss / 1024, peak_log_bytes / kMiB);
  fmt::print("{} cycles, {} merges, {} bytes to send for each write\n", summary.closed.size(),
             summary.merges, chain->summary().open_bytes / done);
}

}  // namespace
}  // namespace tidemark::backlog

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() != 3 || (arguments[2] != "pages" && arguments[2] != "bytes")) {
    std::fputs("usage: backlog_bench SCRATCH-FOLDER WRITES pages|bytes\n", stderr);
    return 2;
  }
  tidemark::backlog::run(arguments[0], std::max(1ULL, std::stoull(arguments[1])),
                         arguments[2] == "pages");
} catch (const std::exception& error) {
  std::fprintf(stderr, "backlog_bench: %s\n", error.what());
  return 1;
}
