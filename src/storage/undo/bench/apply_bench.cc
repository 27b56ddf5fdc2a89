// Measures how fast a store with 14 cold volumes takes scattered pages of 8 KiB, on a real disk:
//
//   apply_bench FOLDER VOLUME_MIB PAGES source|standby|history
//
// It writes each of PAGES places once, as fast as a journal of 512 MiB lets it, and counts them
// once they are in the volumes and have left the journal. So run it once to give the places data.
// A standby may stage. With `history` it also keeps a snapshot of the beginning.
#include <fcntl.h>

#include <filesystem>
#include <numeric>
#include <random>

#include "fake/world.h"
#include "os/clock.h"
#include "os/descriptor.h"
#include "os/disk.h"
#include "os/reactor.h"
#include "store/store.h"
#include "undo/recorder.h"

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kPageSize = 8 * kKiB;
constexpr std::uint64_t kVolumes = 14;

struct Plan {
  std::string folder;
  std::uint64_t volume_bytes = 0;
  std::uint64_t pages = 0;
  std::string role;
};

void drop_cache(const std::string& folder) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    const os::Descriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    fdatasync(file.get());
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

double processor_seconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class Driver {
 public:
  Driver(const Plan& plan, store::Store& store, std::vector<VolumeId> volumes, std::uint64_t seed)
      : plan_(plan),
        store_(store),
        volumes_(std::move(volumes)),
        order_(plan.pages),
        random_(seed) {
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::shuffle(order_, random_);
  }

  void on_progress() {
    const std::uint64_t stride =
        plan_.volume_bytes / (plan_.pages / kVolumes + 1) / kPageSize * kPageSize;
    for (; !order_.empty() && store_.has_room(kPageSize, 1); order_.pop_back()) {
      std::ranges::copy(std::to_string(random_()), payload_.begin());
      std::ranges::copy(std::to_string(random_()), payload_.begin() + kPageSize / 2);
      store_.append_write(volumes_[order_.back() % kVolumes], order_.back() / kVolumes * stride,
                          payload_);
    }
    store_.set_apply_limit(store_.durable());
    if (plan_.role != "source") store_.set_spill_limit(store_.durable());
    if (order_.empty() && store_.applied() == store_.head()) store_.come_to_rest();
    most_staged_ = std::max(most_staged_, store_.staged_bytes());
  }
  bool is_done() const { return order_.empty() && store_.is_at_rest(); }
  std::uint64_t most_staged() const { return most_staged_; }

 private:
  const Plan& plan_;
  store::Store& store_;
  std::vector<VolumeId> volumes_;
  std::vector<std::uint64_t> order_;
  std::mt19937_64 random_;
  Bytes payload_ = Bytes(kPageSize, 'x');
  std::uint64_t most_staged_ = 0;
};

Status measure(const Plan& plan) {
  const auto clock = os::make_clock({}, 0);
  TRY(clock);
  const auto loop = os::Reactor::create(**clock);
  os::Disk disk;
  fake::World world;  // Lends the network and etcd, which a store never uses.
  const env::Env unused = world.add_machine("host", "site").env();
  const env::Env env{**clock, *loop, disk, unused.network, unused.etcd, unused.log};
  const UndoFolder history{disk, plan.folder + "-history"};
  TRY(disk.remove(history.path));
  TRY(disk.make_folders(plan.folder));
  drop_cache(plan.folder);
  store::Options options{plan.folder, "bench", 512 * kMiB};
  std::vector<VolumeId> volumes;
  while (volumes.size() < kVolumes) {
    options.volumes.push_back({std::to_string(volumes.size()), plan.volume_bytes});
    volumes.push_back(volume_id(options.volumes.back().name));
  }
  const auto opened = store::Store::open(env, options);
  TRY(opened);
  store::Store& store = **opened;
  if (plan.role == "history") {
    const auto log = std::make_shared<UndoLog>(history, Spans(), 1);
    log->hold(store.scheduled(), {{volumes.begin(), volumes.end()}, Hold::Kind::kSnapshot});
    store.add_observer(std::make_shared<Recorder>(log, store.id(), 256 * kMiB, std::nullopt),
                       store.scheduled());
  }
  Driver driver(plan, store, volumes, loop->random());
  Status outcome;
  std::unique_ptr<env::Timer> poll;
  poll = loop->timer([&] { driver.is_done() || !outcome ? loop->stop() : poll->set(10ms); });
  store.set_events({[&] { driver.on_progress(); },
                    [&](Error error) { outcome = std::unexpected(std::move(error)); }});
  loop->post([&] { driver.on_progress(); });
  poll->set(10ms);
  const Nanos began = env.clock.steady();
  const double spent = processor_seconds();
  loop->run();
  const auto pages = static_cast<double>(plan.pages);
  fmt::print("{}: {:.0f} pages a second, {:.0f} us of processor each, at most {} MiB staged\n",
             plan.role, pages / to_seconds(env.clock.steady() - began),
             (processor_seconds() - spent) * 1e6 / pages, driver.most_staged() / kMiB);
  return outcome;
}

}  // namespace
}  // namespace tidemark::undo

int main(int count, char** words) {
  using namespace tidemark;
  if (count != 5) return fmt::print("see the top of apply_bench.cc\n"), 2;
  const Status status =
      undo::measure({words[1], std::stoull(words[2]) * kMiB, std::stoull(words[3]), words[4]});
  if (!status) fmt::print("{}\n", status.error().message);
  return status ? 0 : 1;
}
