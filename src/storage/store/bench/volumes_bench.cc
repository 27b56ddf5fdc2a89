// Measures a store's volume on a real disk, from a cold cache:
//
//   volumes_bench FOLDER PAGES STRIDE_KIB fill
//   volumes_bench FOLDER PAGES STRIDE_KIB read DEPTH
//   volumes_bench FOLDER PAGES STRIDE_KIB write BYTES
//
// The volume has PAGES pages of 8 KiB, one in each stride. A stride of 2048 gives each a page of
// checksums of its own, as random requests on terabytes have. Reads and writes go in random order
// and to no page twice, so the cache never has one, however large it is. Writes go as fast as a
// journal of 64 MiB lets them, and count once they have left it.
#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "base/check.h"
#include "fake/world.h"
#include "os/clock.h"
#include "os/descriptor.h"
#include "os/disk.h"
#include "os/reactor.h"
#include "store/store.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kPageSize = 8 * kKiB;
constexpr Nanos kSpan = 6s;

struct Plan {
  std::string folder;
  std::uint64_t pages = 0;
  std::uint64_t stride = 0;
  std::string verb;
  std::uint64_t amount = 0;
};

void drop_cache(const std::string& folder) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    const os::Descriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    fdatasync(file.get());
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

// What this process has made the device do.
std::map<std::string, double> device_bytes() {
  std::map<std::string, double> counts;
  std::ifstream file("/proc/self/io");
  for (std::string name; file >> name;) file >> counts[name];
  return counts;
}

class Driver {
 public:
  Driver(const Plan& plan, Store& store, env::Env env)
      : plan_(plan), store_(store), env_(env), order_(plan.pages) {
    std::iota(order_.begin(), order_.end(), 0);
    if (plan.verb != "fill") std::ranges::shuffle(order_, std::mt19937_64(env.loop.random()));
    began_ = env.clock.steady();
  }

  void on_progress() {
    if (plan_.verb == "read") {
      while (is_on() && in_flight_ < plan_.amount) read_one();
      return;
    }
    while (is_on() && store_.has_room(kPageSize, 1)) {
      const bool fills = plan_.verb == "fill";
      std::ranges::copy(std::to_string(random_.next()), payload_.begin());
      std::ranges::copy(std::to_string(random_.next()), payload_.begin() + kPageSize / 2);
      store_.append_write(volume_, order_[started_++] * plan_.stride,
                          ByteView(payload_).substr(0, fills ? kPageSize : plan_.amount));
      last_ = store_.head();
      ++count_;
    }
    store_.set_apply_limit(store_.durable());
  }

  bool is_done() const { return !is_on() && in_flight_ == 0 && store_.tail() >= last_; }

  void report(std::map<std::string, double> before) {
    auto after = device_bytes();
    const auto count = static_cast<double>(count_);
    const auto each = [&](const char* name) { return (after[name] - before[name]) / count / 1024; };
    fmt::print("{} {}: {:.0f} a second; KiB each: {:.1f} read, {:.1f} written", plan_.verb,
               plan_.amount, count / to_seconds(env_.clock.steady() - began_), each("read_bytes:"),
               each("write_bytes:"));
    if (std::ranges::sort(latencies_); !latencies_.empty()) {
      fmt::print("; p50 {:.3f} ms, p99 {:.3f} ms", to_seconds(latencies_[count_ / 2]) * 1e3,
                 to_seconds(latencies_[count_ * 99 / 100]) * 1e3);
    }
    fmt::print("\n");
  }

 private:
  bool is_on() const {
    return started_ < plan_.pages && (plan_.verb == "fill" || env_.clock.steady() - began_ < kSpan);
  }

  void read_one() {
    ++in_flight_;
    store_.read({volume_, order_[started_++] * plan_.stride, kPageSize},
                [this, asked = env_.clock.steady()](const Result<Bytes>& bytes) {
                  CHECK(bytes && bytes->back() == 'x');
                  latencies_.push_back(env_.clock.steady() - asked);
                  ++count_;
                  env_.loop.post([this] {
                    --in_flight_;
                    on_progress();
                  });
                });
  }

  const Plan& plan_;
  Store& store_;
  env::Env env_;
  std::vector<std::uint64_t> order_;
  Nanos began_{};
  const VolumeId volume_ = volume_id("data");
  Bytes payload_ = Bytes(kPageSize, 'x');
  fake::Random random_{env_.loop.random()};
  std::uint64_t started_ = 0;
  std::uint64_t count_ = 0;
  std::uint64_t in_flight_ = 0;
  Lsn last_{};
  std::vector<Nanos> latencies_;
};

Status measure(const Plan& plan) {
  const auto clock = os::make_clock({}, 0);
  TRY(clock);
  const auto loop = os::Reactor::create(**clock);
  os::Disk disk;
  fake::World world;  // Lends the network and etcd, which a store never uses.
  const env::Env unused = world.add_machine("host", "site").env();
  const env::Env env{**clock, *loop, disk, unused.network, unused.etcd, unused.log};
  TRY(disk.make_folders(plan.folder));
  drop_cache(plan.folder);
  const auto store =
      Store::open(env, {plan.folder, "bench", 64 * kMiB, {{"data", plan.pages * plan.stride}}});
  TRY(store);
  const auto before = device_bytes();
  Driver driver(plan, **store, env);
  Status outcome;
  std::unique_ptr<env::Timer> poll;
  poll = loop->timer([&] { driver.is_done() || !outcome ? loop->stop() : poll->set(10ms); });
  (*store)->set_events({[&] { driver.on_progress(); },
                        [&](Error error) { outcome = std::unexpected(std::move(error)); }});
  loop->post([&] { driver.on_progress(); });
  poll->set(10ms);
  loop->run();
  driver.report(before);
  return outcome;
}

}  // namespace
}  // namespace tidemark::store

int main(int count, char** words) {
  using namespace tidemark;
  if (count < 5) return fmt::print("see the top of volumes_bench.cc\n"), 2;
  const Status status =
      store::measure({words[1], std::stoull(words[2]), std::stoull(words[3]) * kKiB, words[4],
                      count > 5 ? std::stoull(words[5]) : 0});
  if (!status) fmt::print("{}\n", status.error().message);
  return status ? 0 : 1;
}
