// Writes the undo log: before the applier overwrites what a hold needs, the old content is in the
// newest layer, and durable unless only views need it. Each block is saved once for all holds.
//
// Invariant: while the folder has its mark, its layers miss no change of the volumes that they
// name. A recorder that cannot keep that up makes the applier wait for as long as Hold::Kind says,
// or while it is pledged to a promotion. Then it removes the mark, durably, and ends every hold.
// Calls block, and are made on the applier's worker, except where a declaration says otherwise.
#pragma once

#include "store/early_observer.h"
#include "undo/undo_log.h"

namespace tidemark::undo {

class Recorder final : public store::EarlyObserver {
 public:
  // `newest` is the last layer of a log that was recovered.
  Recorder(std::shared_ptr<UndoLog> log, std::uint64_t store_id, std::uint64_t layer_bytes,
           std::optional<Layer> newest);

  Rounding rounding() const override { return Rounding::kBlocks; }
  Status before_apply(store::Image& image, std::span<const store::Record> records) override;
  std::vector<Extent> will_read(std::span<const store::Record> records) override;
  Status before_checkpoint(Lsn lsn) override;
  // The image has reached `lsn`. Gives each hold up to there a layer, and stops keeping, durably,
  // what no hold needs.
  Status reach(Lsn lsn);
  // The same, before these whole blocks are changed outside the journal. After a failure they must
  // stay as they are.
  Status before_repair(Lsn lsn, store::Image& image, std::span<const Extent> extents);
  // The same for a promotion, which cannot wait: unless it is pledged, a failure ends every hold.
  Status before_mend(Lsn lsn, store::Image& image, std::span<const Extent> extents);

  // Any thread.
  void set_pledged(bool is_pledged) { is_pledged_ = is_pledged; }
  // The applier waits, as on a full disk, rather than save anything while less than this is free.
  void leave_free(std::uint64_t bytes) { left_free_ = bytes; }
  std::optional<VolumeId> saving() const { return saving_; }  // At this moment.
  // Has a before_apply() that is under way fail soon, so that the applier does what waits for its
  // step to end. The next try goes on from there.
  void interrupt() { is_interrupted_ = true; }

 private:
  Status attempt(int& failures, absl::FunctionRef<Status()> work);
  Status give_up(const Error& reason);
  Status follow_holds();
  Status begin_layer(const Held& beginning);
  Status set_mark(bool is_wanted);
  Status stop();
  void choose_lookups(const Spans& spans);
  // These three go as far as is wise for one sync, and advance `place`.
  Status save(store::Image& image, const backlog::ExtentSet& changed, backlog::Place& place,
              std::uint64_t left_free = 0);
  Result<std::vector<Extent>> find_unsaved(const backlog::ExtentSet& changed,
                                           backlog::Place& place);
  Status save_some(store::Image& image, const std::vector<Extent>& gaps, backlog::Place& place);

  const std::shared_ptr<UndoLog> log_;
  const UndoFolder& folder_ = log_->folder();
  const std::uint64_t store_id_;
  const std::uint64_t layer_bytes_;
  std::optional<Layer> layer_;
  std::shared_ptr<Span> span_;  // Of that.
  SpanReader saved_;            // Some of the spans. Saving a range twice does no harm.
  Suspects marks_;              // That it is saving, in place of bad blocks.
  std::uint64_t followed_version_ = 0;
  std::optional<std::tuple<Lsn, Lsn, Extent>> interrupted_;  // It tells those records from others.
  backlog::Place saved_until_;
  std::array<std::vector<Extent>, 2> foreseen_;  // The last answers of will_read().
  Lsn foreseen_until_{};
  Lsn reached_{};
  Lsn next_hold_at_{};
  Lsn covered_{};
  std::optional<bool> is_marked_;  // Not known after a failure.
  bool is_recovered_;              // The layer is, and takes no more entries.
  bool is_torn_ = false;           // It may end in what a failed write left.
  bool is_outdated_ = false;       // Nothing more counts until the next is made.
  int failed_saves_ = 0;           // These count failures in a row.
  int failed_seals_ = 0;
  int failed_layers_ = 0;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<bool> is_pledged_ = false;
  std::atomic<std::uint64_t> left_free_ = 0;
  std::atomic<std::optional<VolumeId>> saving_;
};

}  // namespace tidemark::undo
