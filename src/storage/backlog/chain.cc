// Decides what happens to the ledger, logs it, and saves old content on its behalf.
#include "backlog/chain.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <climits>
#include <mutex>

#include "backlog/change_log.h"
#include "backlog/ledger.h"
#include "backlog/read_ahead.h"
#include "backlog/varint.h"
#include "base/check.h"
#include "base/rules.h"

namespace tidemark::backlog {
namespace {

using enum ChangeKind;

constexpr std::size_t kExtentsPerStep = 1024;           // Memory is checked between steps.
constexpr std::uint64_t kMemoryPerExtentAtOnce = 1024;  // By default, merges of some 50 ms.
// Besides what it writes. Zeroes take no journal, so they come at any rate.
constexpr std::uint64_t kMostSavedForZeroesInBatch = 8 * kMiB;

std::uint64_t most_saved_for(std::span<const store::Record> batch) {
  std::uint64_t bytes = kMostSavedForZeroesInBatch;
  for (const store::Record& record : batch) {
    if (record.kind == store::RecordKind::kWrite) bytes += record.extent.length;
  }
  return bytes;
}

// Removes what `set` covers from `extents`, which are in one volume, and returns it.
std::vector<Extent> take_covered(std::vector<Extent>& extents, const ExtentSet& set) {
  std::vector<Extent> covered;
  std::vector<Extent> left;
  for (Extent rest : extents) {
    for (ExtentSet::Reader reader(set, begin_of(rest)); rest.length > 0;) {
      const auto found = reader.next();
      if (!found || begin_of(*found) >= end_of(rest)) break;
      const auto end = std::min(found->end(), rest.end());
      if (found->offset > rest.offset) {
        left.push_back({rest.volume, rest.offset, found->offset - rest.offset});
      }
      covered.push_back({rest.volume, found->offset, end - found->offset});
      rest = {rest.volume, end, rest.end() - end};
    }
    if (rest.length > 0) left.push_back(rest);
  }
  extents = std::move(left);
  return covered;
}

// The cycle that should join the next one. Ties go to the newest. If every boundary touches a cycle
// being read, it is the oldest: a reader whose cursor a fold voids must find no finished cycle
// before the folded one, for it would be sent again over newer data.
std::size_t choose_fold(const std::deque<Cycle>& closed) {
  std::size_t best = 0;
  int least_worth = INT_MAX;
  for (std::size_t i = 0; i + 1 < closed.size(); ++i) {
    if (closed[i].stage != Stage::kUnread || closed[i + 1].stage != Stage::kUnread) continue;
    const int worth = closed[i].cut_number == 0 ? -1 : std::countr_zero(closed[i].cut_number);
    if (worth > least_worth) continue;
    best = i;
    least_worth = worth;
  }
  return best;
}

class LoggedChain final : public Chain {
 public:
  LoggedChain(env::Disk& disk, Options options, std::shared_ptr<env::File> saves)
      : disk_(disk),
        options_(std::move(options)),
        save_file_(std::move(saves), options_.save_bytes),
        ledger_(empty_ledger()),
        log_(disk, options_.folder, [this](const ChangeSink& sink) {
          ledger_.finish_merge();
          return ledger_.snapshot(sink);
        }) {}

  Status recover(Lsn applied) {
    const auto loaded = log_.load([&](const Change& change) -> Status {
      if (!ledger_.apply(change)) return fail("a change does not fit those before it");
      return {};
    });
    TRY(loaded);
    if (!*loaded) {
      // A full disk must not stop a promotion. The next checkpoint waits for the log instead.
      const Status begun = reset(applied, {});
      return begun || begun.error().code == ENOSPC ? Status{} : begun;
    }
    // Only committed records pass a checkpoint without being logged.
    if (applied > ledger_.applied()) {
      record({.kind = kCommit, .lsn = applied});
      record({.kind = kTrack, .lsn = applied});
    }
    if (!ledger_.closed().empty()) record({.kind = kWithdraw});
    ledger_.finish_merge();
    keep_bounds();
    return {};
  }

  Status before_apply(store::Image& image, std::span<const store::Record> records) override {
    save_budget_bytes_ =
        rule_holds("no-write-waits-for-a-trim") ? most_saved_for(records) : UINT64_MAX;
    track_all(&image, records);
    return {};
  }

  void track_unapplied(std::span<const store::Record> records) override {
    track_all(nullptr, records);
  }

  Status before_checkpoint(Lsn /*lsn*/) override {
    return rule_holds("sync-extents-before-checkpoint") ? sync() : Status{};
  }

  Summary summary() const override {
    Summary summary = ledger_.summary();
    summary.saved_bytes = save_file_.used_bytes();
    // These sets are never coarsened, so they must leave the others room for that.
    summary.may_spool =
        !summary.holds_marks && ledger_.spooled_memory_bytes() < options_.memory_bytes / 8;
    return summary;
  }

  void note_spooled(Lsn begin, Lsn end) override {
    if (begin > ledger_.reached() || end < ledger_.applied()) return;
    if (ledger_.can_spool() && !ledger_.open().extents.empty()) record({.kind = kSpool});
  }

  void note_spool_dropped() override { unspool_after({}); }

  void give_space_back(std::uint64_t wanted_bytes) override {
    if (save_file_.used_bytes() != 0) {
      record({.kind = kWithdraw});
      tidy();
    } else if (options_.yields_to_writes && log_.disk_bytes() > wanted_bytes) {
      std::ignore = give_up_log();
    }
  }

  Status close(Lsn end, std::uint64_t cut_number) override {
    // No reader could use such a cycle. Marks stay open until one can.
    if (end < ledger_.applied() || end < ledger_.reached()) return {};
    if (end == ledger_.reached() && !ledger_.open_is_marked()) return {};
    record({.kind = kClose, .id = new_id(), .lsn = end, .number = cut_number});
    auto& closed = ledger_.closed();
    while (closed.size() > std::max<std::size_t>(options_.max_cycles, 1)) {
      record({.kind = kFold, .id = new_id(), .number = choose_fold(closed)});
    }
    for (Cycle& cycle : closed) build_filter(cycle);
    tidy();
    return {};
  }

  Result<std::optional<Chunk>> read(store::Image& image, Lsn exact, const Cursor& partial,
                                    std::uint64_t max_bytes) override {
    if (rule_holds("read-spooled-sets-too")) unspool_after(exact);
    const auto index = choose_cycle(exact, partial);
    if (!index) return std::nullopt;
    Cycle& cycle = ledger_.closed()[*index];
    const bool resumes = find_started(ledger_.closed(), partial) == index;
    if (cycle.stage == Stage::kUnread) {
      record({.kind = kStart, .number = *index});
      // So that the standby's cursor still spares work after a crash. Nothing else depends on it.
      sync_if_logged();
    }
    const Place from = resumes ? place_of(partial) : Place{};
    read_ahead_.keep_ahead_of(image, cycle, from, max_bytes);
    auto chunk = read_chunk(image, save_file_, cycle, from, max_bytes);
    if (!chunk && chunk.error().code == kSavesLost) {
      record({.kind = kWithdraw});  // The open cycle needs no old content.
      tidy();
      return std::nullopt;
    }
    TRY(chunk);
    chunk->cycle = ledger_.info(*index);
    if (!rule_holds("save-until-delivered")) cycle.saves.erase_before(place_of(chunk->next));
    if (chunk->ends_cycle && cycle.marked && cycle.stage != Stage::kReadOut) {
      record({.kind = kReadOut, .number = *index});
      log_.flush();
    }
    return std::move(*chunk);
  }

  void deliver(const Delivery& delivery) override {
    record_unless_idle({.kind = kDeliver, .delivery = delivery});
    if (ledger_.memory_bytes() > top_memory_bytes()) {  // Splitting sets takes a little.
      ledger_.shrink_delivered(low_memory_bytes());
      write_snapshot();
    }
    tidy();
    log_.flush();
  }

  void set_save_bytes(std::uint64_t bytes) override { save_file_.set_max_bytes(bytes); }

  void commit(Lsn lsn) override {
    if (lsn < ledger_.base() || (lsn == ledger_.base() && ledger_.is_base_committed())) return;
    record_unless_idle({.kind = kCommit, .lsn = lsn});
    tidy();
    log_.flush();  // Or a shard that is deposed before its next checkpoint would list those sets.
  }

  Status rewind(const Delivery& delivery) override {
    record({.kind = kRewind, .delivery = delivery});
    keep_bounds();
    return sync();
  }

  Status reset(Lsn applied, Bytes memo) override {
    ledger_ = empty_ledger();
    log_.discard();
    record({.kind = kPositions, .lsn = applied, .number = std::to_underlying(applied)});
    record({.kind = kMemo, .memo = std::move(memo)});
    tidy();
    return sync();
  }

  Status mark(std::span<const Extent> extents, Bytes memo) override {
    for (const Extent& extent : extents) {
      if (extent.length > kMaxOffset || extent.offset > kMaxOffset - extent.length) {
        return fail("cannot mark {} bytes at offset {}", extent.length, extent.offset);
      }
    }
    // The new memo goes with the last step, so a crash never keeps it without its extents.
    do {
      const auto step = extents.first(std::min(extents.size(), kExtentsPerStep));
      extents = extents.subspan(step.size());
      Change change{.kind = kMark, .memo = extents.empty() ? memo : ledger_.memo()};
      std::ranges::copy_if(step, std::back_inserter(change.extents), &Extent::length);
      record(change);
      keep_bounds();
    } while (!extents.empty());
    return {};
  }

  Status sync() override {
    if (is_log_given_up_ && !has_room_for_log()) return {};
    is_log_given_up_ = false;
    Status synced = log_.sync();
    const auto lacks_room = [&] { return !synced && synced.error().code == ENOSPC; };
    if (lacks_room() && save_file_.used_bytes() != 0) {
      give_space_back(UINT64_MAX);
      synced = log_.sync();
    }
    if (lacks_room() && options_.yields_to_writes) return give_up_log();
    set_failure(synced);
    return synced;
  }

  std::optional<Error> failure() const override {
    const std::scoped_lock lock(failure_mutex_);
    return failure_;
  }

  std::vector<Extent> changed(const Cursor& from, std::size_t max_extents) const override {
    return list_union(ledger_.sets(), place_of(from), max_extents);
  }

 private:
  Ledger empty_ledger() const { return Ledger(options_.memory_bytes / kMemoryPerExtentAtOnce); }

  static std::size_t count_up_to(std::span<const store::Record> records, Lsn lsn) {
    return std::ranges::upper_bound(records, lsn, {}, &store::Record::end) - records.begin();
  }

  void record(const Change& change) {
    if (std::exchange(positions_unlogged_, false)) log_.append(ledger_.positions());
    CHECK(ledger_.apply(change));
    log_.append(change);
  }

  // For changes that add no extents. This is what makes the healthy state free of I/O.
  void record_unless_idle(const Change& change) {
    if (!ledger_.idle()) return record(change);
    CHECK(ledger_.apply(change));
    positions_unlogged_ = true;
  }

  void set_failure(const Status& status) {
    const std::scoped_lock lock(failure_mutex_);
    failure_ = status ? std::nullopt : std::optional(status.error());
  }

  // A restart would take what a stale log lacks to be committed.
  Status give_up_log() {
    const Status removed = log_.remove();
    is_log_given_up_ = removed.has_value();
    set_failure(removed ? std::unexpected(Error{"the disk is full", ENOSPC}) : removed);
    return removed;
  }

  bool has_room_for_log() const {
    return disk_.free_bytes(options_.folder).value_or(0) > 2 * ledger_.memory_bytes() + kMiB;
  }

  void unspool_after(Lsn lsn) {
    if (!ledger_.has_spooled_after(lsn)) return;
    record({.kind = kUnspool, .lsn = lsn});
    tidy();
  }

  // Without an image nothing can be saved.
  void track_all(store::Image* image, std::span<const store::Record> records) {
    // Records that come again are already accounted for.
    records = records.subspan(count_up_to(records, ledger_.applied()));
    if (const auto committed = count_up_to(records, ledger_.base()); committed > 0) {
      record_unless_idle({.kind = kTrack, .lsn = records[committed - 1].end});
      records = records.subspan(committed);
    }
    while (!records.empty()) {
      const auto delivered = count_up_to(records, ledger_.reached());
      const auto count = std::min(delivered > 0 ? delivered : records.size(), kExtentsPerStep);
      track(image, records.first(count));
      records = records.subspan(count);
    }
  }

  void track(store::Image* image, std::span<const store::Record> records) {
    Change change{.kind = kTrack, .lsn = records.back().end};
    for (const store::Record& record : records) {
      if (record.kind == store::RecordKind::kNote || record.extent.length == 0) continue;
      change.extents.push_back(record.extent);
    }
    std::ranges::sort(change.extents);
    // Searching all the sets of an unfinished merge would cost more than the cuts are worth.
    if (!ledger_.closed().empty() &&
        (ledger_.is_merging() || image == nullptr || !save(*image, change.extents))) {
      record({.kind = kWithdraw});
    }
    record(change);
    keep_bounds();
  }

  // A byte's present content belongs to the newest cycle that holds it. Any older one that needs
  // the byte saved its own content when a newer one first wrote there.
  Status save(store::Image& image, const std::vector<Extent>& writes) {
    // The image has taken none of them yet, so where they overlap one save serves them all.
    ExtentSet written;
    for (const Extent& extent : writes) written.add(extent);
    const auto extents = list_union({&written}, {}, writes.size());
    std::vector<std::vector<Extent>> unclaimed;
    for (const Extent& extent : extents) {
      take_covered(unclaimed.emplace_back(1, extent), ledger_.open().extents);
    }
    std::vector<Extent> parts;
    std::vector<Cycle*> owners;
    const auto claim_for = [&](Cycle& owner, const Cycle& holder) {
      for (const std::size_t index : holder.filter.select(extents)) {
        for (const Extent& part : take_covered(unclaimed[index], holder.extents)) {
          parts.push_back(part);
          owners.push_back(&owner);
        }
      }
    };
    auto& closed = ledger_.closed();
    for (auto cycle = closed.rbegin(); cycle != closed.rend(); ++cycle) {
      claim_for(*cycle, *cycle);
    }
    for (const Cycle& cycle : ledger_.withdrawn()) claim_for(closed.front(), cycle);
    start_reading(image, parts, save_budget_bytes_);
    for (std::size_t i = 0; i < parts.size(); ++i) {
      TRY(save_content(image, parts[i], save_file_, owners[i]->saves, save_budget_bytes_));
    }
    return {};
  }

  std::optional<std::size_t> choose_cycle(Lsn exact, const Cursor& partial) {
    const auto& closed = ledger_.closed();
    const auto named = find_started(closed, partial);
    const std::size_t first = named ? *named + (place_of(partial) == kPastTheEnd ? 1 : 0) : 0;
    for (auto i = first; i < closed.size(); ++i) {
      const bool marked = ledger_.is_marked(i);
      if (closed[i].end > exact || (marked && closed[i].end == exact)) return i;
      if (marked && closed[i].stage != Stage::kReadOut) {  // The reader is past marks it never had.
        record({.kind = kWithdraw});
        tidy();
        break;
      }
    }
    return std::nullopt;
  }

  // The few cycles that are too large for a filter are searched directly.
  void build_filter(Cycle& cycle) const {
    const auto size = ExtentFilter::kMaxBytesPerExtent * cycle.extents.count();
    if (cycle.filter.memory_bytes() > 0 || size > options_.memory_bytes / 32) return;
    if (ledger_.memory_bytes() + size > high_memory_bytes()) return;
    cycle.filter = ExtentFilter(cycle.extents);
  }

  // The rest of the allowance is for buffers, one step's growth and the allocator's slack.
  std::uint64_t top_memory_bytes() const { return options_.memory_bytes / 16 * 14; }
  std::uint64_t high_memory_bytes() const { return options_.memory_bytes / 16 * 13; }
  std::uint64_t middle_memory_bytes() const { return options_.memory_bytes / 16 * 12; }
  std::uint64_t low_memory_bytes() const { return options_.memory_bytes / 16 * 11; }

  void sync_if_logged() {
    if (!is_log_given_up_) std::ignore = log_.sync();
  }

  void write_snapshot() {
    log_.discard();
    sync_if_logged();  // If it fails, the next checkpoint tries again.
  }

  // A merge frees the filters and saves at once, packs the sets as it goes, and needs no snapshot.
  // If it leaves too little room, another one coarsens the open cycle. Only if that cannot help, or
  // not in time, does the ledger shrink, which holds the applier.
  void keep_bounds() {
    if (ledger_.memory_bytes() > high_memory_bytes() && !ledger_.closed().empty() &&
        !ledger_.can_shrink_delivered(low_memory_bytes()) &&
        rule_holds("coarsen-only-open-cycle")) {
      record({.kind = kWithdraw});
      merges_for_room_ = true;
    }
    const bool has_merged = !ledger_.is_merging() && std::exchange(merges_for_room_, false);
    const std::uint64_t bound = ledger_.is_merging() ? top_memory_bytes()
                                : has_merged         ? middle_memory_bytes()
                                                     : high_memory_bytes();
    if (ledger_.memory_bytes() > bound && !begin_coarsening()) {
      ledger_.shrink(low_memory_bytes());
      write_snapshot();
    }
    tidy();
  }

  bool begin_coarsening() {
    const ExtentSet& open = ledger_.open().extents;
    const std::uint64_t others = ledger_.memory_bytes() - open.memory_bytes();
    if (ledger_.is_merging() || !ledger_.closed().empty() || others > low_memory_bytes() / 4 ||
        ledger_.memory_bytes() > top_memory_bytes()) {
      return false;
    }
    const Grain grain = open.grain_for(low_memory_bytes() - others);
    record({.kind = kCoarsen, .number = grain.max_gap, .flags = grain.granule});
    merges_for_room_ = true;
    return true;
  }

  void tidy() {
    save_file_.shrink_if_unused();
    if (ledger_.is_merging()) return;  // A snapshot would have to finish the merge at once.
    log_.compact_if_large(ledger_.memory_bytes() + ledger_.memo().size());
  }

  CycleId new_id() {
    ++ids_made_;
    return CycleId{XXH64(&ids_made_, sizeof ids_made_, options_.random) | 1};
  }

  env::Disk& disk_;
  Options options_;
  SaveFile save_file_;  // Before the ledger, whose cycles hold its segments.
  Ledger ledger_;
  ChangeLog log_;
  ReadAhead read_ahead_;
  bool positions_unlogged_ = false;
  bool is_log_given_up_ = false;
  bool merges_for_room_ = false;
  std::uint64_t save_budget_bytes_ = 0;  // For this batch of the applier.
  std::uint64_t ids_made_ = 0;
  mutable std::mutex failure_mutex_;
  std::optional<Error> failure_;
};

}  // namespace

Result<std::shared_ptr<Chain>> Chain::open(env::Disk& disk, Options options, Lsn applied) {
  TRY(disk.make_folders(options.folder));
  auto saves = disk.open(options.folder + "/saves", env::OpenMode::kCreate);
  TRY(saves);
  TRY((*saves)->resize(0));
  auto chain = std::make_shared<LoggedChain>(disk, std::move(options), std::move(*saves));
  TRY(chain->recover(applied));
  return chain;
}

}  // namespace tidemark::backlog
