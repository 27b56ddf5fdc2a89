#include "backlog/ledger.h"

#include <algorithm>
#include <bit>

#include "backlog/varint.h"
#include "base/rules.h"

namespace tidemark::backlog {
namespace {

constexpr std::size_t kMaxDeliveredSets = 32;
constexpr std::size_t kMaxSpooledSets = 64;
constexpr std::size_t kExtentsPerChange = 8192;
constexpr std::size_t kMergedPerWrite = 32;

std::uint64_t memory_of(const std::deque<Cycle>& cycles) {
  std::uint64_t bytes = 0;
  for (const Cycle& cycle : cycles) bytes += cycle.memory_bytes();
  return bytes;
}

Status snapshot_extents(const Cycle& cycle, const ChangeSink& sink) {
  Change change{.kind = ChangeKind::kExtents, .flags = cycle.marked};
  for (ExtentSet::Reader reader(cycle.extents); const auto extent = reader.next();) {
    change.extents.push_back(*extent);
    if (change.extents.size() < kExtentsPerChange) continue;
    TRY(sink(change));
    change.extents.clear();
  }
  return sink(change);
}

Status snapshot_cycles(const std::deque<Cycle>& cycles, ChangeKind kind, const ChangeSink& sink) {
  for (const Cycle& cycle : cycles) {
    TRY(snapshot_extents(cycle, sink));
    TRY(sink({kind, cycle.id, cycle.end, cycle.cut_number, std::to_underlying(cycle.stage)}));
  }
  return {};
}

}  // namespace

std::optional<std::size_t> find_started(const std::deque<Cycle>& cycles, const Cursor& cursor) {
  const auto found = std::ranges::find(cycles, cursor.cycle, &Cycle::id);
  if (found == cycles.end() || found->stage == Stage::kUnread) return std::nullopt;
  return found - cycles.begin();
}

bool Ledger::apply(const Change& change) {
  using enum ChangeKind;
  switch (change.kind) {
    case kNone:
      break;
    case kTrack:
      track(change);
      return true;
    case kMark:
      if (!change.extents.empty()) {
        withdraw();
        open_.marked = true;
      }
      for (const Extent& extent : change.extents) open_.extents.add(extent);
      [[fallthrough]];
    case kMemo:
      memo_ = change.memo;
      return true;
    case kClose:
      close(change);
      return true;
    case kFold:
      if (closed_.empty() || change.number >= closed_.size() - 1) return false;
      fold(change.number, change.id);
      return true;
    case kStart:
      if (change.number >= closed_.size()) return false;
      start(change.number);
      return true;
    case kReadOut:
      if (change.number >= closed_.size()) return false;
      closed_[change.number].stage = Stage::kReadOut;
      return true;
    case kDeliver:
      deliver(change.delivery);
      return true;
    case kCommit:
      is_base_committed_ |= change.lsn >= base_;
      base_ = std::max(base_, change.lsn);
      settle();
      return true;
    case kWithdraw:
      withdraw();
      return true;
    case kRewind:
      withdraw();
      finish_merge();
      merge_into(open_, withdrawn_);
      merge_into(open_, delivered_);
      delivery_ = change.delivery;
      settle();
      return true;
    case kPositions:
      applied_ = change.lsn;
      base_ = Lsn{change.number};
      is_base_committed_ = change.flags != 0;
      delivery_ = change.delivery;
      return true;
    case kExtents:
      open_.marked |= change.flags != 0;
      for (const Extent& extent : change.extents) open_.extents.add(extent);
      return true;
    case kMakeDelivered:
      return restore(delivered_, change);
    case kMakeWithdrawn:
      return restore(withdrawn_, change);
    case kMakeClosed:
      return restore(closed_, change);
    case kCoarsen:
      return begin_coarsening({change.flags, change.number});
    case kSpool:
      if (!can_spool()) return false;
      spool();
      return true;
    case kUnspool:
      unspool(change.lsn);
      return true;
    case kMakeSpooled:
      return restore(spooled_, change);
  }
  return false;
}

// The records lie wholly on one side of base, and of reached().
void Ledger::track(const Change& change) {
  applied_ = change.lsn;
  if (applied_ <= base_) return;
  Cycle delivered;
  delivered.end = applied_;
  Cycle& cycle = applied_ <= reached() ? delivered : open_;
  for (const Extent& extent : change.extents) cycle.extents.add(extent);
  retire(delivered, delivered.extents.take_all());
  if (!closed_.empty()) finish_merge();
  merger_.step(open_.extents, kMergedPerWrite * change.extents.size());
}

void Ledger::close(const Change& change) {
  applied_ = change.lsn;
  if (!closed_.empty() && closed_.back().end == change.lsn) {  // Nothing was applied since.
    closed_.back().cut_number = std::max(closed_.back().cut_number, change.number);
    return;
  }
  open_.id = change.id;
  open_.end = change.lsn;
  open_.cut_number = change.number;
  closed_.push_back(std::exchange(open_, {}));
}

void Ledger::fold(std::size_t index, CycleId id) {
  Cycle older = std::move(closed_[index]);
  closed_.erase(closed_.begin() + static_cast<long>(index));
  Cycle& newer = closed_[index];
  // What the older one saved is still right, except where the newer one wrote.
  for (ExtentSet::Reader reader(newer.extents); !older.saves.empty();) {
    const auto extent = reader.next();
    if (!extent) break;
    older.saves.erase(*extent);
  }
  newer.saves.absorb(std::move(older.saves));
  if (older.extents.count() > newer.extents.count()) {
    std::swap(older.extents, newer.extents);
    std::swap(older.filter, newer.filter);
  }
  newer.filter.add(older.extents);
  newer.extents.absorb(older.extents.take_all());
  newer.marked |= older.marked;
  newer.id = id;
  newer.stage = Stage::kUnread;
}

void Ledger::start(std::size_t index) {
  finish_merge();
  if (!withdrawn_.empty()) {
    closed_.front().filter = {};
    merge_into(closed_.front(), withdrawn_);
  }
  closed_[index].stage = Stage::kStarted;
}

void Ledger::deliver(const Delivery& delivery) {
  if (delivery.batches < delivery_.batches || delivery.exact < delivery_.exact) return;
  delivery_ = delivery;
  follow_cursor(withdrawn_, delivery.partial);
  follow_cursor(closed_, delivery.partial);
  settle();
}

void Ledger::follow_cursor(std::deque<Cycle>& cycles, const Cursor& cursor) {
  const auto index = find_started(cycles, cursor);
  if (!index) return;
  const Place place = place_of(cursor);
  for (auto done = *index + (place == kPastTheEnd ? 1 : 0); done > 0; --done) {
    retire(cycles.front(), cycles.front().extents.take_all());
    cycles.pop_front();
  }
  if (place == kPastTheEnd || !rule_holds("merge-keeps-progress")) return;
  Cycle& cycle = cycles.front();
  cycle.saves.erase_before(place);
  retire(cycle, cycle.extents.take_before(place));
}

// Moves on what the standby's position shows it to have, and forgets what is committed. A position
// says nothing of marked extents, unless the reader was given them all and has then gone past.
void Ledger::settle() {
  const auto has_arrived = [&](const Cycle& cycle) {
    if (!cycle.marked) return cycle.end <= reached();
    return cycle.end < reached() && cycle.stage == Stage::kReadOut;
  };
  for (; !spooled_.empty() && has_arrived(spooled_.front()); spooled_.pop_front()) {
    retire(spooled_.front(), spooled_.front().extents.take_all());
  }
  for (Cycle& cycle : withdrawn_) {
    if (has_arrived(cycle)) retire(cycle, cycle.extents.take_all());
  }
  std::erase_if(withdrawn_, has_arrived);
  while (!closed_.empty() && !withdrawn_is_marked() && has_arrived(closed_.front())) {
    finish_merge();
    retire(closed_.front(), closed_.front().extents.take_all());
    closed_.pop_front();
  }
  if (!closed_.empty() && closed_.front().end < reached()) withdraw();  // Its marks were skipped.
  open_.end = applied_;
  if (has_arrived(open_)) {
    finish_merge();
    retire(open_, open_.extents.take_all());
  }
  // A commit at the very end of a marked set may be older than the marks.
  std::erase_if(delivered_,
                [&](const Cycle& set) { return set.marked ? set.end < base_ : set.end <= base_; });
}

// Keeps `extents`, which were part of `cycle`, until a commit passes its end.
void Ledger::retire(Cycle& cycle, ExtentSet extents) {
  if (extents.empty() || !rule_holds("keep-until-committed")) return;
  if (delivered_.empty() ||
      (delivered_.back().end < cycle.end && delivered_.size() < kMaxDeliveredSets)) {
    delivered_.emplace_back();
  }
  Cycle& set = delivered_.back();
  set.end = std::max(set.end, cycle.end);
  set.marked |= cycle.marked;
  set.extents.absorb(std::move(extents));
}

bool Ledger::can_spool() const {
  return closed_.empty() && withdrawn_.empty() && !is_merging() && !open_.marked;
}

// A set that is half delivered would be sent again whole if the spool were lost. So none grows
// beyond about a quarter of them all.
void Ledger::spool() {
  std::uint64_t bytes = 0;
  for (const Cycle& set : spooled_) bytes += set.extents.bytes();
  if (spooled_.empty() || (spooled_.back().extents.bytes() >= std::max(bytes / 4, kMiB) &&
                           spooled_.size() < kMaxSpooledSets)) {
    spooled_.emplace_back();
  }
  spooled_.back().end = applied_;
  spooled_.back().extents.absorb(open_.extents.take_all());
}

void Ledger::unspool(Lsn after) {
  if (!has_spooled_after(after)) return;
  withdraw();
  std::vector<ExtentSet> sets;
  for (; has_spooled_after(after); spooled_.pop_back()) {
    sets.push_back(spooled_.back().extents.take_all());
  }
  merge_into_open(std::move(sets));
}

void Ledger::withdraw() {
  if (closed_.empty()) return;
  ++merges_;
  std::vector<ExtentSet> sets;
  for (Cycle& cycle : closed_) {
    cycle.saves = {};
    cycle.filter = {};
    if (cycle.stage == Stage::kUnread) {
      open_.marked |= cycle.marked;
      sets.push_back(cycle.extents.take_all());
    } else {
      withdrawn_.push_back(std::move(cycle));
    }
  }
  closed_.clear();
  merge_into_open(std::move(sets));
}

void Ledger::merge_into_open(std::vector<ExtentSet> sets) {
  sets.push_back(open_.extents.take_all());
  merger_.add(std::move(sets));
  if (merger_.sum(&ExtentSet::count) <= at_once_) finish_merge();
  merger_.step(open_.extents, at_once_);  // So that it ends even if cycles hold few writes.
}

void Ledger::finish_merge() {
  if (!is_merging()) return;
  Cycle& first = closed_.empty() ? open_ : closed_.front();
  first.filter = {};
  merger_.finish(first.extents);
}

void Ledger::merge_into(Cycle& cycle, std::deque<Cycle>& others) {
  std::vector<ExtentSet> sets;
  sets.push_back(cycle.extents.take_all());
  for (Cycle& other : others) {
    cycle.marked |= other.marked;
    sets.push_back(other.extents.take_all());
  }
  others.clear();
  cycle.extents = unite(std::move(sets));
}

bool Ledger::begin_coarsening(Grain grain) {
  if (!closed_.empty() || !std::has_single_bit(grain.granule) || grain.granule > kMiB ||
      grain.max_gap > kMaxOffset)
    return false;
  std::vector<ExtentSet> sets;
  sets.push_back(open_.extents.take_all());
  merger_.add(std::move(sets));
  if (is_merging()) merger_.coarsen_to(grain);
  return true;
}

bool Ledger::can_shrink_delivered(std::uint64_t limit) const {
  return memory_of(delivered_) > limit / 4;
}

void Ledger::shrink_delivered(std::uint64_t limit) {
  if (!can_shrink_delivered(limit)) return;
  Cycle all;
  all.end = delivered_.back().end;
  merge_into(all, delivered_);
  all.extents.coarsen(limit / 4);
  delivered_.push_back(std::move(all));
}

// Gives up what is cheapest first: the detail of delivered sets, then the cuts, then exact ranges.
void Ledger::shrink(std::uint64_t limit) {
  shrink_delivered(limit);
  if (memory_bytes() <= limit) return;
  unspool({});
  if (rule_holds("coarsen-only-open-cycle")) {
    withdraw();
  } else {
    for (Cycle& cycle : closed_) cycle.extents.coarsen(cycle.extents.memory_bytes() / 2);
  }
  finish_merge();
  if (memory_bytes() <= limit) return;
  merge_into(open_, withdrawn_);
  open_.extents.coarsen(limit - std::min(limit / 4, memory_of(delivered_)));
}

bool Ledger::restore(std::deque<Cycle>& cycles, const Change& change) {
  if (change.flags > std::to_underlying(Stage::kReadOut)) return false;
  Cycle& cycle = cycles.emplace_back(std::exchange(open_, {}));
  cycle.id = change.id;
  cycle.end = change.lsn;
  cycle.cut_number = change.number;
  cycle.stage = static_cast<Stage>(change.flags);
  return true;
}

Change Ledger::positions() const {
  return {.kind = ChangeKind::kPositions,
          .lsn = applied_,
          .number = std::to_underlying(base_),
          .flags = is_base_committed_ ? 1U : 0U,
          .delivery = delivery_};
}

Status Ledger::snapshot(const ChangeSink& sink) const {
  TRY(sink(positions()));
  TRY(sink({.kind = ChangeKind::kMemo, .memo = memo_}));
  TRY(snapshot_cycles(delivered_, ChangeKind::kMakeDelivered, sink));
  TRY(snapshot_cycles(spooled_, ChangeKind::kMakeSpooled, sink));
  TRY(snapshot_cycles(withdrawn_, ChangeKind::kMakeWithdrawn, sink));
  TRY(snapshot_cycles(closed_, ChangeKind::kMakeClosed, sink));
  return snapshot_extents(open_, sink);
}

bool Ledger::idle() const {
  return open_.extents.empty() && closed_.empty() && withdrawn_.empty() && delivered_.empty() &&
         spooled_.empty() && !is_merging();
}

bool Ledger::withdrawn_is_marked() const { return std::ranges::any_of(withdrawn_, &Cycle::marked); }

std::uint64_t Ledger::withdrawn_bytes() const {
  std::uint64_t bytes = merger_.sum(&ExtentSet::bytes);
  for (const Cycle& cycle : withdrawn_) bytes += cycle.extents.bytes();
  return bytes;
}

bool Ledger::open_is_marked() const {
  return open_.marked || (closed_.empty() && withdrawn_is_marked());
}

bool Ledger::is_marked(std::size_t closed_index) const {
  return closed_[closed_index].marked || (closed_index == 0 && withdrawn_is_marked());
}

CycleInfo Ledger::info(std::size_t closed_index) const {
  const Cycle& cycle = closed_[closed_index];
  const auto bytes = cycle.extents.bytes() + (closed_index == 0 ? withdrawn_bytes() : 0);
  return {cycle.id, cycle.end, cycle.cut_number, bytes};
}

std::vector<const ExtentSet*> Ledger::sets() const {
  std::vector<const ExtentSet*> sets = merger_.sets();
  sets.push_back(&open_.extents);
  for (const auto* cycles : {&delivered_, &spooled_, &withdrawn_, &closed_}) {
    for (const Cycle& cycle : *cycles) sets.push_back(&cycle.extents);
  }
  return sets;
}

std::uint64_t Ledger::spooled_memory_bytes() const { return memory_of(spooled_); }

std::uint64_t Ledger::memory_bytes() const {
  return memory_of(delivered_) + memory_of(spooled_) + memory_of(withdrawn_) + memory_of(closed_) +
         open_.memory_bytes() + merger_.sum(&ExtentSet::memory_bytes);
}

Summary Ledger::summary() const {
  Summary summary;
  summary.base = base_;
  summary.is_base_committed = is_base_committed_;
  summary.closed.reserve(closed_.size());
  for (std::size_t i = 0; i < closed_.size(); ++i) summary.closed.push_back(info(i));
  summary.open_bytes = open_.extents.bytes() + (closed_.empty() ? withdrawn_bytes() : 0);
  for (const Cycle& set : spooled_) {
    summary.spooled_bytes += set.extents.bytes();
    summary.spooled_extents += set.extents.count();
  }
  for (const Cycle& set : delivered_) {
    if (set.marked) summary.keeps_marks_until = set.end;
  }
  summary.delivered = delivery_;
  summary.memo = memo_;
  summary.memory_bytes = memory_bytes();
  summary.merges = merges_;
  summary.holds_marks = open_is_marked() || (!closed_.empty() && is_marked(0));
  return summary;
}

}  // namespace tidemark::backlog
