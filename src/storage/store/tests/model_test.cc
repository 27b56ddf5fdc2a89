// Drives a store at random, through every kind of stop and fault, beside a list of its records.
#include <algorithm>
#include <map>

#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kVolumeBytes = 384 * kKiB;
constexpr int kSteps = 400;

using Content = std::map<VolumeId, Bytes>;

class Model : public Rig {
 public:
  explicit Model(std::uint64_t seed) : Rig(seed, kVolumeBytes), random_(seed) {}

  void run() {
    recover();
    for (int step = 0; step < kSteps && !testing::Test::HasFailure(); ++step) {
      act();
      if (!is_working()) recover();
    }
    disk.faults() = {};
    machine.kill();
    recover();
    if (testing::Test::HasFailure()) return;
    drain();
    EXPECT_TRUE(read_file("/shard/volumes/log", 0, kVolumeBytes) == newest_[kLog]);
    EXPECT_TRUE(read_file("/shard/volumes/data", 0, kVolumeBytes) == newest_[kData]);
    EXPECT_TRUE(wait_until([&] { return disk.list("/shard/staging")->empty(); }));
  }

  int stops_while_staged = 0;

 private:
  struct Entry {
    Position end;
    RecordKind kind;
    Extent extent;
    Bytes bytes;
  };

  void act() {
    const std::uint64_t choice = random_.below(100);
    if (choice < 42) return append_some();
    if (choice < 58) return world.run_for(random_.between(0ms, random_.chance(0.1) ? 3s : 2ms));
    if (choice < 61) return raise_apply_limit();
    if (choice < 74) return raise_spill_limit();
    if (choice < 82) return check_read();
    if (choice < 85) return check_image();
    if (choice < 87) return check_data_runs();
    if (choice < 89) return check_journal();
    if (choice < 91) return truncate_somewhere();
    if (choice < 94) return change_state();
    inject_fault();
  }

  Extent random_extent(std::uint64_t longest) {
    const std::uint64_t length = 1 + random_.below(random_.chance(0.5) ? 3000 : longest);
    return {random_.chance(0.5) ? kLog : kData, random_.below(kVolumeBytes - length + 1), length};
  }

  void append_some() {
    for (std::uint64_t count = 1 + random_.below(8); count > 0; --count) {
      Entry entry{.kind = RecordKind::kWrite, .extent = random_extent(96 * kKiB)};
      if (!store->has_room(entry.extent.length, 1)) return world.run_for(1ms);
      Lsn end{};
      if (random_.chance(0.1)) {
        entry.kind = RecordKind::kNote;
        entry.bytes = pattern(random_.next(), random_.below(40));
        end = store->append_note(entry.bytes);
      } else if (random_.chance(0.1)) {
        entry.kind = RecordKind::kZero;
        end = store->append_zero(entry.extent);
      } else {
        entry.bytes = pattern(random_.next(), entry.extent.length);
        end = store->append_write(entry.extent.volume, entry.extent.offset, entry.bytes);
      }
      entry.end = store->position(end);
      apply(entry, newest_);
      history_.push_back(std::move(entry));
    }
  }

  static void apply(const Entry& entry, Content& content) {
    if (entry.kind == RecordKind::kNote) return;
    const auto& [volume, offset, length] = entry.extent;
    content[volume].replace(offset, length, entry.bytes.empty() ? Bytes(length, 0) : entry.bytes);
  }

  Content content_at(Lsn lsn) const {
    Content content{{kLog, Bytes(kVolumeBytes, 0)}, {kData, Bytes(kVolumeBytes, 0)}};
    for (const Entry& entry : history_) {
      if (entry.end.lsn <= lsn) apply(entry, content);
    }
    return content;
  }

  // A boundary up to `most` that keeps the promise of set_spill_limit().
  Lsn allowed_boundary(Lsn most) {
    const Lsn spill = spill_limits_.empty() ? Lsn{} : spill_limits_.back();
    std::vector<Lsn> choices;
    for (const Entry& entry : history_) {
      const Lsn lsn = entry.end.lsn;
      if (lsn >= std::max(spill, apply_limit_) && lsn <= most) choices.push_back(lsn);
    }
    return choices.empty() || random_.chance(0.3) ? apply_limit_ : random_.pick(choices);
  }

  void raise_apply_limit() {
    apply_limit_ = allowed_boundary(store->durable());
    store->set_apply_limit(apply_limit_);
  }

  void raise_spill_limit() {
    spill_limits_.push_back(store->head());
    store->set_spill_limit(store->head());
  }

  void forget_after(Lsn lsn) {
    for (; !history_.empty() && history_.back().end.lsn > lsn; history_.pop_back()) {
      lost_.push_back(history_.back().end);
    }
    ASSERT_EQ(history_.empty() ? Lsn{} : history_.back().end.lsn, lsn);
    std::erase_if(spill_limits_, [&](Lsn limit) { return limit > lsn; });
    newest_ = content_at(lsn);
  }

  void truncate_somewhere() {
    const Lsn lsn = allowed_boundary(store->head());
    truncating_to_ = lsn;
    if (!truncate(lsn)) return;
    truncating_to_.reset();
    EXPECT_EQ(store->head(), lsn);
    durable_ = lsn;
    forget_after(lsn);
    check_history();
  }

  void change_state() {
    states_.push_back(pattern(random_.next(), random_.below(3000)));
    if (save_state(states_.back())) states_ = {states_.back()};
  }

  // An error is a right answer only from a store that has met a failed sync, and then stops.
  bool stops_after(const auto& outcome) {
    if (!outcome && is_working()) {
      EXPECT_GT(disk.counters().failed_syncs, failed_syncs_at_open_) << outcome.error().message;
      wait_until([] { return false; });
    }
    return !is_working();
  }

  void check_read() {
    const Extent extent = random_extent(kVolumeBytes);
    const Result<Bytes> bytes = read(extent);
    if (stops_after(bytes)) return;
    ASSERT_TRUE(bytes) << bytes.error().message;
    EXPECT_TRUE(*bytes == newest_[extent.volume].substr(extent.offset, extent.length));
  }

  void check_image() {
    disk.faults().capacity = fake::DiskFaults{}.capacity;
    if (!wait_until([&] { return store->scheduled() >= apply_limit_; })) return;
    for (const auto& [volume, expected] : content_at(apply_limit_)) {
      const Result<Bytes> bytes = read_image({volume, 0, kVolumeBytes});
      if (stops_after(bytes)) return;
      EXPECT_TRUE(bytes == expected) << "the image is not that of the apply limit";
    }
  }

  void check_data_runs() {
    const Extent extent = random_extent(kVolumeBytes);
    Bytes rest = newest_[extent.volume].substr(extent.offset, extent.length);
    Status outcome;
    wait_for([&](Callback<> done) {
      store->data_runs(extent, 1000, [&, done = std::move(done)](const auto& runs) mutable {
        if (!runs) outcome = std::unexpected(runs.error());
        for (const Extent& run : runs.value_or(std::vector<Extent>())) {
          rest.replace(run.offset - extent.offset, run.length, run.length, '\0');
        }
        done();
      });
    });
    EXPECT_TRUE(stops_after(outcome) || rest == Bytes(extent.length, 0))
        << "data lies outside the runs";
  }

  void check_journal() {
    auto entry = std::ranges::find_if(history_, [&](auto& e) { return e.end.lsn > store->tail(); });
    const Lsn to = store->boundary_within(store->tail(), store->head(), random_.below(kMiB));
    const auto reader = store->read_journal(store->tail(), to);
    world.run_for(2ms);
    if (!is_working()) return;
    const Status outcome = reader->for_each([&](const Record& record, ByteView payload) {
      EXPECT_EQ(record.hash, entry->end.hash);
      EXPECT_TRUE(payload == entry++->bytes);
    });
    if (stops_after(outcome)) return;
    EXPECT_TRUE(entry == history_.end() || entry->end.lsn > to);
  }

  void check_history() {
    for (const Entry& entry : history_) ASSERT_TRUE(store->has_in_history(entry.end));
    for (const Position& position : lost_) ASSERT_FALSE(store->has_in_history(position));
  }

  void check_notes() {
    std::vector<std::pair<Lsn, Bytes>> expected;
    for (const Entry& entry : history_) {
      if (entry.kind != RecordKind::kNote) continue;
      if (entry.end.lsn <= store->tail()) expected.clear();
      expected.emplace_back(entry.end.lsn, entry.bytes);
    }
    std::vector<std::pair<Lsn, Bytes>> found;
    for (Note& note : store->take_recovered_notes()) found.emplace_back(note.end, note.bytes);
    EXPECT_EQ(found, expected);
  }

  void arm_crash() {
    disk.crash_after(random_.below(40),
                     random_.chance(0.5) ? fake::Crash::kKill : fake::Crash::kPowerCut);
  }

  void inject_fault() {
    const std::uint64_t choice = random_.below(10);
    if (choice < 5) return arm_crash();
    if (choice == 5) disk.faults().sync_error_chance = 0.1;
    if (choice == 6) disk.faults().write_error_chance = 0.05;
    if (choice == 7) disk.faults().capacity = disk.bytes_used() + random_.below(64 * kKiB);
    if (choice == 8) random_.chance(0.5) ? machine.power_cut() : cut_power_and_spoil_a_sector();
    if (choice == 9) {
      const Lsn durable = store->durable();
      const bool has_faults =
          disk.faults().sync_error_chance + disk.faults().write_error_chance > 0;
      machine.kill();
      if (has_faults) return;
      disk.faults() = {};
      restart();
      EXPECT_GE(store->head(), durable);
      machine.kill();
    }
  }

  // Of the last sync.
  void cut_power_and_spoil_a_sector() {
    disk.faults() = {};
    const Lsn from = store->durable();
    const Lsn to = store->head();
    if (from == to || !wait_until([&] { return store->durable() == to; })) return;
    durable_ = to;
    machine.power_cut();
    const auto pages = disk.peek("/shard/journal")->last_synced_pages();
    if (!pages.empty())
      disk.spoil_sector("/shard/journal", random_.pick(pages) * env::kSectorBytes);
    restart();
    machine.kill();
  }

  void recover() {
    if (failure) {
      EXPECT_NE(failure->code, 0) << failure->message;  // Only the disk's own errors.
      if (random_.chance(0.5)) machine.power_cut();
    }
    disk.faults() = {};
    if (random_.chance(0.3)) crash_during_open();
    failed_syncs_at_open_ = disk.counters().failed_syncs;
    const Status opened = open();
    ASSERT_TRUE(opened) << opened.error().message;
    stops_while_staged += store->staged_bytes() != 0 ? 1 : 0;

    EXPECT_GE(store->head(), std::min(durable_, truncating_to_.value_or(durable_)));
    truncating_to_.reset();
    durable_ = store->head();
    forget_after(store->head());
    check_history();
    check_notes();
    EXPECT_THAT(states_, testing::Contains(store->state()));
    states_ = {store->state()};

    store->set_events(
        {[this] { durable_ = store->durable(); }, [this](const Error& error) { failure = error; }});
    store->set_apply_limit(apply_limit_);
    if (!spill_limits_.empty()) store->set_spill_limit(spill_limits_.back());
  }

  void crash_during_open() {
    machine.restart();
    arm_crash();
    std::ignore = Store::open(machine.env(), options);
    machine.kill();
  }

  fake::Random random_;
  std::vector<Entry> history_;
  std::vector<Position> lost_;
  Content newest_;
  Lsn durable_{};
  Lsn apply_limit_{};
  std::uint64_t failed_syncs_at_open_ = 0;
  std::vector<Lsn> spill_limits_;
  std::optional<Lsn> truncating_to_;
  std::vector<Bytes> states_{""};  // Those that a restart may find.
};

// TIDEMARK_STORE_SEEDS asks for a longer search.
TEST(Model, StoreKeepsItsPromisesThroughRandomFaults) {
  const char* wanted = std::getenv("TIDEMARK_STORE_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 100;
  int stops_while_staged = 0;
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Model model(seed);
    model.run();
    stops_while_staged += model.stops_while_staged;
  }
  EXPECT_GT(stops_while_staged, 0) << "the runs never reached staging";
}

}  // namespace
}  // namespace tidemark::store
