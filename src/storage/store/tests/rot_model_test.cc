// Drives a store at random through crashes, full disks and rot, beside a copy of its volume.
// Every read is right or fails, and only a block that rotted may fail.
#include <map>

#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kVolumeBytes = 96 * kKiB + 512;
constexpr std::uint64_t kBlocks = blocks_to_hold(kVolumeBytes);
const std::string kFile = "/shard/volumes/data";

class RotModel : public Rig {
 public:
  explicit RotModel(std::uint64_t seed)
      : Rig(seed, kVolumeBytes), random_(seed), has_rot_(seed % 3 != 0) {}

  void run() {
    if (random_.chance(0.3)) seed_the_volume();
    recover();
    if (has_rot_) world.run_for(4s);  // Rot in a block with no checksum cannot be found.
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      act();
      if (!is_working()) recover();
    }
    machine.kill();
    recover();
    drain();
    for (std::uint64_t block = 0; block < kBlocks; ++block) check_read(extent_of(block));
  }

  int failed_reads = 0;
  int taken_back = 0;

 private:
  static Extent extent_of(std::uint64_t block) {
    return whole_blocks({kData, block * kBlockBytes, 1}, kVolumeBytes);
  }

  void seed_the_volume() {
    newest_ = pattern(random_.next(), kVolumeBytes);
    CHECK(disk.make_folders("/shard/volumes") && disk.open(kFile, env::OpenMode::kCreate));
    write_file(kFile, 0, newest_);
    CHECK(disk.sync_folder("/shard/volumes"));
  }

  void act() {
    const std::uint64_t choice = random_.below(100);
    if (choice < 35) return change();
    if (choice < 55) return world.run_for(random_.between(0ms, random_.chance(0.2) ? 3s : 5ms));
    if (choice < 75) return check_read(random_extent());
    if (choice < 80) return has_rot_ ? rot() : void();
    if (choice < 85) return put_back();
    if (choice < 88) return settle();
    if (choice < 92) return machine.power_cut();
    if (choice < 94) disk.faults().sync_error_chance = 0.1;
    if (choice == 94) disk.faults().capacity = disk.bytes_used();
    if (choice > 94) arm_crash();
  }

  Extent random_extent() {
    if (random_.chance(0.3)) return extent_of(random_.below(kBlocks));
    const std::uint64_t length = 1 + random_.below(random_.chance(0.7) ? 3000 : 20000);
    return {kData, random_.below(kVolumeBytes - length + 1), length};
  }

  void change() {
    const Extent extent = random_extent();
    if (!store->has_room(extent.length, 1)) return;
    const bool is_zero = random_.chance(0.2);
    Bytes data = is_zero ? Bytes(extent.length, '\0') : pattern(random_.next(), extent.length);
    const Lsn end =
        is_zero ? store->append_zero(extent) : store->append_write(kData, extent.offset, data);
    unsure_ = {end, extent, std::move(data)};
    if (!wait_until([&] { return store->durable() >= end; })) return;
    take_unsure();
    if (random_.chance(0.6)) store->set_apply_limit(apply_limit_ = end);
  }

  void take_unsure() {
    const Extent& extent = unsure_->extent;
    newest_.replace(extent.offset, extent.length, unsure_->data);
    for (auto& [block, is_overwritten] : rotten_) {
      const Extent whole = extent_of(block);
      if (extent.offset <= whole.offset && extent.end() >= whole.end()) is_overwritten = true;
    }
    unsure_.reset();
  }

  // Rot may also come while the store is down, between a crash and its replay.
  void rot() {
    const bool is_down = random_.chance(0.5);
    if (is_down) machine.power_cut();
    const std::uint64_t offset = random_.below(kVolumeBytes);
    disk.flip_bit(kFile, offset, static_cast<unsigned>(random_.below(8)));
    rotten_[offset / kBlockBytes] = false;
  }

  void put_back() {
    const Extent extent = extent_of(random_.below(kBlocks));
    const Bytes data = random_.chance(0.7) ? newest_.substr(extent.offset, extent.length)
                                           : pattern(random_.next(), extent.length);
    wait_for([&](Callback<> done) {
      store->blocks().put_back(kData, extent.offset, {data},
                               [this, done = std::move(done)](const auto& taken) mutable {
                                 taken_back += static_cast<int>(taken.value_or(0));
                                 done();
                               });
    });
  }

  // Once all is at rest, a block that was overwritten whole must be good again.
  void settle() {
    disk.faults() = {};
    store->set_apply_limit(apply_limit_ = store->head());
    if (!wait_until([&] { return store->is_at_rest(); })) return;
    std::erase_if(rotten_, [&](const auto& entry) {
      return entry.second && read(extent_of(entry.first)).has_value();
    });
  }

  void check_read(const Extent& extent) {
    const Result<Bytes> bytes = read(extent);
    if (!is_working()) return;
    if (bytes) {
      ASSERT_TRUE(*bytes == newest_.substr(extent.offset, extent.length)) << extent.offset;
    } else if (bytes.error().code == kBadBlock) {
      const auto rotten = rotten_.lower_bound(extent.offset / kBlockBytes);
      ASSERT_TRUE(rotten != rotten_.end() && rotten->first * kBlockBytes < extent.end())
          << bytes.error().message;
      ++failed_reads;
    } else {
      ASSERT_GT(disk.counters().failed_syncs, 0) << bytes.error().message;
    }
    ASSERT_TRUE(has_rot_ || store->blocks().counts().found == 0) << "a false alarm";
  }

  void arm_crash() {
    disk.crash_after(random_.below(30),
                     random_.chance(0.5) ? fake::Crash::kKill : fake::Crash::kPowerCut);
  }

  void recover() {
    disk.faults() = {};
    if (random_.chance(0.3)) {
      machine.restart();
      arm_crash();
      std::ignore = Store::open(machine.env(), options);
      machine.kill();
    }
    restart();
    if (unsure_ && store->head() >= unsure_->end) take_unsure();
    unsure_.reset();
    // A standby may wait long for its limit, and checkpoint meanwhile.
    if (random_.chance(0.7)) store->set_apply_limit(apply_limit_);
  }

  struct Unsure {
    Lsn end;
    Extent extent;
    Bytes data;
  };

  fake::Random random_;
  bool has_rot_;
  Bytes newest_ = Bytes(kVolumeBytes, '\0');
  std::optional<Unsure> unsure_;          // Appended, and not known to be durable.
  std::map<std::uint64_t, bool> rotten_;  // By block: whether it was overwritten whole since.
  Lsn apply_limit_{};
};

// TIDEMARK_STORE_SEEDS asks for a longer search.
TEST(RotModel, EveryReadIsRightOrFailsAndOnlyRotFails) {
  const char* wanted = std::getenv("TIDEMARK_STORE_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 150;
  int failed_reads = 0;
  int taken_back = 0;
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RotModel model(seed);
    model.run();
    failed_reads += model.failed_reads;
    taken_back += model.taken_back;
  }
  EXPECT_GT(failed_reads, 0);
  EXPECT_GT(taken_back, 0);
}

}  // namespace
}  // namespace tidemark::store
