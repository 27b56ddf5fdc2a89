// Syncs of every size that overlap, land out of order and lap the log, with a crash at any step.
#include <map>

#include "store/ring.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kJournal = "/shard/journal";
constexpr std::array kLargestWrites{100, 3000, 20'000, 300'000};
constexpr std::array kKeepChances{0.0, 0.5, 1.0};

class Stream : public Rig {
 public:
  explicit Stream(std::uint64_t seed) : Rig(seed), random_(seed) {
    machine.timing().urgent_job = {5us, 1500us};
    restart();
  }

  // Until the machine dies. Nothing waits for a sync.
  void write_until_a_crash() {
    disk.crash_after(random_.below(600), fake::Crash::kKill);
    const std::uint64_t largest = random_.pick(kLargestWrites);
    while (is_working()) {
      answered_ = store->durable();
      store->set_apply_limit(answered_);
      append(1 + random_.below(random_.chance(0.9) ? largest : 70'000));
      world.run_for(random_.below(random_.chance(0.98) ? 300 : 50'000) * 1us);
    }
  }

  // What the crash left unsynced may be anything. One sector of the log may go bad besides.
  void lose_power() {
    const auto torn = disk.peek(kJournal)->unsynced_pages();
    cut_power(random_.pick(kKeepChances));
    for (const std::uint64_t page : torn) {
      if (random_.chance(0.3)) disk.spoil_sector(kJournal, page * kPageBytes);
    }
    disk.spoil_sector(kJournal, kMiB + random_.below(disk.peek(kJournal)->size() - kMiB));
  }

  void expect_a_whole_prefix_with_all_that_was_answered() {
    const Status opened = open();
    ASSERT_TRUE(opened) << opened.error().message;
    ASSERT_GE(store->head(), answered_);
    ASSERT_TRUE(written_by_.contains(store->head())) << "it ends inside a write";
    written_by_.erase(written_by_.upper_bound(store->head()), written_by_.end());
    const std::uint64_t lost = data_.size() - written_by_.at(store->head());
    data_.resize(data_.size() - lost);
    const Bytes expected = data_ + Bytes(lost, '\0');
    for (std::uint64_t at = 0; at < expected.size(); at += kMiB) {
      const Bytes part = expected.substr(at, kMiB);
      ASSERT_TRUE(read({kLog, at, part.size()}) == part) << at;
    }
  }

 private:
  void append(std::uint64_t length) {
    const std::uint64_t records = 2 + length / kMaxRecordPayload;  // With the note.
    if (!store->has_room(length, records) || data_.size() + length > 8 * kMiB) length = 0;
    if (!store->has_room(0, 1)) return;
    const Bytes more = pattern(random_.next(), length);
    for (std::uint64_t at = 0; at < length; at += kMaxRecordPayload) {
      store->append_write(kLog, data_.size() + at, more.substr(at, kMaxRecordPayload));
    }
    data_ += more;
    written_by_[store->append_note("whole")] = data_.size();
  }

  fake::Random random_;
  Bytes data_;
  std::map<Lsn, std::uint64_t> written_by_{{Lsn{}, 0}};
  Lsn answered_{};
};

// count-frames-in-order, stop-at-a-tear, keep-frames-until-in-the-ring
TEST(FramesInFlight, ACrashLeavesAWholePrefixWithAllThatWasAnswered) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Stream stream(seed);
    for (int life = 0; life < 3; ++life) {
      stream.write_until_a_crash();
      stream.lose_power();
      ASSERT_NO_FATAL_FAILURE(stream.expect_a_whole_prefix_with_all_that_was_answered())
          << "seed " << seed << ", life " << life;
    }
  }
}

}  // namespace
}  // namespace tidemark::store
