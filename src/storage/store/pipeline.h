// Batches that are scheduled and not yet applied. Each step of the applier takes the oldest, and
// does these side by side:
//
//   the third   starts the reads of its old content
//   the second  is read back and checked; early observers save its old content
//   the first   is written
//
// Slow volumes take several steps over the first. Between two steps nothing runs, and a batch is in
// no state that a step which waits for space could not leave. See journal/decisions/pipeline.md.
//
// Invariant: every observer has seen a batch, and all before it, before any of it is written.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <ranges>

#include "env/loop.h"
#include "store/batch.h"
#include "store/early_observer.h"

namespace tidemark::store {

using Observers = std::vector<std::shared_ptr<ApplyObserver>>;

// Removes each observer from the list once it has seen the records, so none sees them twice.
Status show(Observers& observers, Image& image, const Volumes& volumes,
            std::span<const Record> exact);

// For the loop while no step runs, and else for the applier's worker.
class Pipeline {
 public:
  static constexpr std::size_t kDepth = 3;

  struct Entry {
    std::shared_ptr<Batch> batch;
    bool has_long_runs = false;
    bool zeroes_much = false;
    std::ptrdiff_t record_count = 0;
    std::ptrdiff_t steps = 0;  // That have written some of it.
    std::vector<Change> left;  // By the last of those.

    Observers early;  // These two have yet to see it.
    Observers late;
    std::vector<Record> records;  // Only for the early ones.
    bool is_being_read = false;   // Its old content.

    std::span<const Change> unwritten() const { return steps == 0 ? batch->changes() : left; }
  };
  // Gives what it has left of the entry's unwritten changes.
  using Write = absl::FunctionRef<Result<std::vector<Change>>(const Entry&)>;

  Pipeline(const env::Clock& clock, const Ring& ring, Volumes& volumes)
      : clock_(clock), ring_(ring), volumes_(volumes) {}

  static bool is_early(const ApplyObserver& observer);

  std::size_t size() const { return entries_.size(); }
  const Entry& front() const { return entries_.front(); }
  using Records = std::ranges::subrange<std::deque<Record>::const_iterator>;
  void push(Entry entry, const Observers& observers, const Records& records);
  void pop() { entries_.pop_front(); }  // After a step has left nothing of it.
  void keep_only(absl::FunctionRef<bool(const std::shared_ptr<ApplyObserver>&)> is_observer);

  // Blocks. It fails only for the first batch's sake, and may then be called again.
  Status step(Image& image, Write write);
  // Lately, for each byte. Staging would then relieve nothing.
  bool saves_slower_than(double write_seconds) const { return save_seconds_ > write_seconds; }
  bool has_rooms() const { return !rooms_.empty(); }
  std::vector<Bytes> take_rooms() { return std::exchange(rooms_, {}); }
  static bool keeps_room_of(const Batch& batch) { return batch.bytes() >= kLeastKeptRoom; }

 private:
  static constexpr std::uint64_t kLeastKeptRoom = kMiB;

  Status load(Batch& batch);
  void save_ahead(Entry& entry, Image& image);
  std::vector<Extent> take_reads();

  const env::Clock& clock_;
  const Ring& ring_;
  Volumes& volumes_;
  std::deque<Entry> entries_;
  std::vector<Bytes> rooms_;  // Fresh memory would cost a long step more than all else.
  double save_seconds_ = 0;
};

}  // namespace tidemark::store
