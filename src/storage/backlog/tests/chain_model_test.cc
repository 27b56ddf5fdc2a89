// Drives a chain as its caller does, under seeded faults and tiny bounds, and checks that whenever
// the standby finishes a cycle it holds exactly the source's image at that cycle's end.
#include <deque>

#include "backlog/tests/rig.h"

namespace tidemark::backlog {
namespace {

struct Coverage {
  int cycles = 0, restarts = 0;
  std::uint64_t merges = 0, saved_bytes = 0;
};

class Model {
 public:
  Model(std::uint64_t seed, Coverage& coverage) : random_(seed), disk_(seed), coverage_(coverage) {
    options_.save_bytes = std::uint64_t{512} << random_.below(12);
    options_.memory_bytes = std::uint64_t{2048} << random_.below(8);
    options_.max_cycles = 1 + random_.below(6);
    max_write_bytes_ = std::uint64_t{8} << random_.below(12);
    link_chance_ = random_.chance(0.5) ? 1 : 0.25;
    restart();
    if (random_.chance(0.2)) disk_.faults().write_error_chance = 0.03;
    if (random_.chance(0.2)) disk_.faults().sync_error_chance = 0.1;
  }

  void step() {
    const auto dice = random_.below(1000);
    if (dice < 200) {
      write();
      apply();
    } else if (dice < 320) {
      close();
    } else if (dice < 940) {
      if (random_.chance(link_chance_)) use_link();
    } else if (dice < 975) {
      if (chain_->before_checkpoint(applied_)) checkpoint_ = applied_;
    } else if (dice < 982) {
      reconnect();
    } else if (dice < 988) {
      damage_standby();
    } else if (dice < 991) {
      standby_ = committed_image_;
      standby_state_ = {.exact = committed_};
      needs_rewind_ = true;
      reconnect();
    } else {
      disk_.crash_after(random_.below(6), fake::Crash::kPowerCut);
    }
    if (disk_.is_halted()) restart();
  }

  void expect_to_catch_up() {
    restart();
    while (applied_ < head()) apply();
    close();
    for (int i = 0; i < 5000; ++i) use_link();
    EXPECT_EQ(standby_state_.exact, head());
    EXPECT_TRUE(standby_.bytes == source_.bytes);
  }

 private:
  struct Write {
    Extent extent;
    char value;
  };
  struct Batch {
    std::optional<Chunk> chunk;  // None: journal records.
    Delivery after;
  };

  Lsn head() const { return Lsn{journal_.size()}; }
  void replay(MemoryImage& image, Lsn from, Lsn to) const {
    for (auto i = from - Lsn{}; i < to - Lsn{}; ++i)
      image.fill(journal_[i].extent, journal_[i].value);
  }

  const Bytes& image_at(Lsn lsn) {
    if (lsn < expected_at_) {
      expected_ = {};
      expected_at_ = {};
    }
    replay(expected_, std::exchange(expected_at_, lsn), lsn);
    return expected_.bytes;
  }

  Extent draw_extent() {
    const auto offset = random_.below(kVolumeBytes);
    const auto length = 1 + random_.below(random_.chance(0.003) ? kVolumeBytes : max_write_bytes_);
    return {VolumeId(random_.below(kVolumes)), offset, std::min(length, kVolumeBytes - offset)};
  }

  void write() {
    for (auto count = random_.below(12); count > 0; --count) {
      const bool again = !journal_.empty() && random_.chance(0.3);
      const Extent extent = again ? random_.pick(journal_).extent : draw_extent();
      journal_.push_back({extent, random_.chance(0.1) ? '\0' : static_cast<char>(random_.next())});
    }
  }

  void apply() {
    const Lsn end = std::min(head(), applied_ + random_.below(16));
    std::vector<store::Record> records;
    for (auto i = applied_ - Lsn{}; i < end - Lsn{}; ++i) {
      records.push_back(record_ending(Lsn{i + 1}, journal_[i].extent));
    }
    ASSERT_TRUE(chain_->before_apply(source_, records));
    replay(source_, std::exchange(applied_, end), end);
    const Summary summary = chain_->summary();
    EXPECT_LE(summary.memory_bytes, options_.memory_bytes);
    EXPECT_LE(summary.saved_bytes, options_.save_bytes);
    EXPECT_LE(summary.closed.size(), options_.max_cycles);
    coverage_.saved_bytes += summary.saved_bytes;
  }

  void close() {
    if (applied_ < recovered_head_) return;
    EXPECT_TRUE(chain_->close(applied_, random_.below(64)));
  }

  void use_link() {
    const auto dice = random_.below(10);
    if (dice < 3 && in_flight_.size() < 6) send();
    if (dice >= 3 && dice < 6 && !in_flight_.empty()) arrive();
    if (dice >= 6 && dice < 9 && !acknowledgements_.empty()) {
      chain_->deliver(acknowledgements_.front());
      acknowledgements_.pop_front();
    }
    if (dice == 9) chain_->commit(committed_);
  }

  void send() {
    if (needs_rewind_) return reconnect();
    auto chunk = chain_->read(source_, sent_.exact, sent_.partial, 1 + random_.below(32 * kKiB));
    ASSERT_TRUE(chunk || disk_.is_halted());
    if (!chunk) return;
    if (*chunk) {
      sent_.partial = (*chunk)->next;
      if ((*chunk)->ends_cycle) sent_.exact = (*chunk)->cycle.end;
    } else if (sent_.exact >= applied_ && applied_ >= recovered_head_ &&
               !chain_->summary().holds_marks) {
      sent_.exact = std::min(head(), sent_.exact + random_.below(30));
      sent_.partial = {};
    } else {
      return;
    }
    ++sent_.batches;
    in_flight_.push_back({std::move(*chunk), sent_});
  }

  void arrive() {
    const Batch batch = std::move(in_flight_.front());
    in_flight_.pop_front();
    if (batch.chunk) {
      standby_.take(*batch.chunk);
    } else {
      replay(standby_, standby_state_.exact, batch.after.exact);
    }
    acknowledgements_.push_back(standby_state_ = batch.after);
    if (batch.chunk && !batch.chunk->ends_cycle) return;
    coverage_.cycles += batch.chunk ? 1 : 0;
    ASSERT_TRUE(standby_.bytes == image_at(standby_state_.exact))
        << "at " << standby_state_.exact - Lsn{};
    if (random_.chance(0.3)) {
      committed_ = standby_state_.exact;
      committed_image_ = standby_;
    }
  }

  void reconnect() {
    in_flight_.clear();
    acknowledgements_.clear();
    sent_ = standby_state_;
    if (needs_rewind_) needs_rewind_ = !chain_->rewind(sent_);
    chain_->deliver(sent_);
  }

  // The memo counts the marks made, so that those lost in a crash are made again.
  void damage_standby() {
    reconnect();
    damage_.push_back(draw_extent());
    standby_.fill(damage_.back(), '!');
    committed_image_.fill(damage_.back(), '!');
    mark_damage();
  }
  void mark_damage() {
    const auto marked = chain_->summary().memo.size();
    ASSERT_TRUE(chain_->mark(std::span(damage_).subspan(marked), Bytes(damage_.size(), 'm')));
  }

  void restart() {
    if (chain_) coverage_.merges += chain_->summary().merges;
    ++coverage_.restarts;
    random_.chance(0.5) ? disk_.kill() : disk_.power_cut();
    const auto faults = std::exchange(disk_.faults(), {});
    options_.random = random_.next();
    applied_ = checkpoint_;
    recovered_head_ = head();
    chain_ = Chain::open(disk_, options_, applied_).value();
    expect_changes_since_base_are_known();
    reconnect();
    mark_damage();
    disk_.faults() = faults;
  }

  void expect_changes_since_base_are_known() {
    const Lsn base = chain_->summary().base;
    EXPECT_LE(base, committed_);
    MemoryImage known;
    for (auto page = chain_->changed({}, 50); !page.empty();
         page = chain_->changed({{}, page.back().volume, page.back().end()}, 50)) {
      for (const Extent& extent : page) known.fill(extent, 1);
    }
    const Bytes before = known.bytes;
    for (auto i = base - Lsn{}; i < applied_ - Lsn{}; ++i) known.fill(journal_[i].extent, 1);
    EXPECT_TRUE(known.bytes == before);
  }

  fake::Random random_;
  fake::Disk disk_;
  Coverage& coverage_;
  Options options_{.folder = "/chain"};
  std::uint64_t max_write_bytes_ = 0;
  double link_chance_ = 1;
  std::shared_ptr<Chain> chain_;
  std::vector<Write> journal_;
  std::vector<Extent> damage_;
  MemoryImage source_, standby_, committed_image_, expected_;
  Lsn applied_{}, checkpoint_{}, recovered_head_{}, committed_{}, expected_at_{};
  Delivery sent_, standby_state_;
  std::deque<Batch> in_flight_;
  std::deque<Delivery> acknowledgements_;
  bool needs_rewind_ = false;
};

TEST(ChainModel, EveryFinishedCycleIsExactlyTheImageAtItsEnd) {
  Coverage coverage;
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed, coverage);
    for (int step = 0; step < 1500 && !HasFailure(); ++step) model.step();
    if (!HasFailure()) model.expect_to_catch_up();
  }
  EXPECT_GT(coverage.cycles, 1000);
  EXPECT_GT(coverage.restarts, 1000);
  EXPECT_GT(coverage.merges, 1000);
  EXPECT_GT(coverage.saved_bytes, 0);
}

}  // namespace
}  // namespace tidemark::backlog
