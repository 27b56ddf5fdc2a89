// Measures durable writes on a real disk, with the applier and checkpoints running behind them:
// store_bench FOLDER DEPTH. It removes FOLDER/store_bench before and after.
#include <algorithm>
#include <ctime>
#include <deque>

#include "fake/world.h"
#include "os/clock.h"
#include "os/disk.h"
#include "os/reactor.h"
#include "store/store.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kWriteBytes = 2700;
constexpr std::uint64_t kVolumeBytes = 1 * kGiB;
constexpr Nanos kSpan = 4s;

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Keeps `depth` writes waiting for durable(): half in sequence to a log, half to random pages.
class Writer {
 public:
  Writer(Store& store, env::Clock& clock, std::size_t depth)
      : store_(store), clock_(clock), depth_(depth) {}

  void on_progress() {
    const Nanos now = clock_.steady();
    for (; !waiting_.empty() && waiting_.front().first <= store_.durable(); waiting_.pop_front()) {
      latencies.push_back(now - waiting_.front().second);
    }
    while (waiting_.size() < depth_ && store_.has_room(kWriteBytes, 1)) {
      const bool is_log = ++count_ % 2 == 0;
      const std::uint64_t offset = is_log ? count_ / 2 * kWriteBytes % (kVolumeBytes - kWriteBytes)
                                          : random_.below(kVolumeBytes / kPageBytes) * kPageBytes;
      waiting_.emplace_back(store_.append_write(is_log ? log_ : data_, offset, payload_), now);
    }
    store_.set_apply_limit(store_.durable());
  }

  std::deque<Nanos> latencies;

 private:
  static constexpr std::uint64_t kPageBytes = 4 * kKiB;

  Store& store_;
  env::Clock& clock_;
  std::size_t depth_;
  const VolumeId log_ = volume_id("log");
  const VolumeId data_ = volume_id("data");
  const Bytes payload_ = Bytes(kWriteBytes, 'x');
  fake::Random random_{1};
  std::uint64_t count_ = 0;
  std::deque<std::pair<Lsn, Nanos>> waiting_;
};

Status measure(const std::string& folder, std::size_t depth) {
  const auto clock = os::make_clock({}, 0);
  TRY(clock);
  const auto loop = os::Reactor::create(**clock);
  os::Disk disk;
  fake::World world;  // Lends the network and etcd, which a store never uses.
  const env::Env unused = world.add_machine("host", "site").env();
  TRY(disk.remove(folder));
  const auto store =
      Store::open({**clock, *loop, disk, unused.network, unused.etcd, unused.log},
                  {folder, "bench", 256 * kMiB, {{"log", kVolumeBytes}, {"data", kVolumeBytes}}});
  TRY(store);

  Writer writer(**store, **clock, depth);
  Status outcome;
  (*store)->set_events({[&] { writer.on_progress(); },
                        [&](const Error& error) { outcome = std::unexpected(error); }});
  const auto end = loop->timer([&] { loop->stop(); });
  end->set(kSpan);
  writer.on_progress();
  loop->run();
  TRY(outcome);
  if (writer.latencies.empty()) return fail("no write became durable");

  std::ranges::sort(writer.latencies);
  const std::size_t count = writer.latencies.size();
  const auto writes = static_cast<double>(count);
  fmt::print(
      "{:.0f} writes/s, p50 {} us, p99 {} us; CPU per write: loop {:.2f} us, all {:.2f} us\n",
      writes / to_seconds(kSpan), writer.latencies[count / 2] / 1us,
      writer.latencies[count * 99 / 100] / 1us, cpu_seconds(CLOCK_THREAD_CPUTIME_ID) * 1e6 / writes,
      cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) * 1e6 / writes);
  return disk.remove(folder);
}

}  // namespace
}  // namespace tidemark::store

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const tidemark::Status status =
      argc == 3
          ? tidemark::store::measure(std::string(argv[1]) + "/store_bench", std::stoul(argv[2]))
          : tidemark::fail("usage: store_bench FOLDER DEPTH");
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
