// A shard's volumes as they were at a hold's moment: the live image, under what the undo log has
// kept since, under what was written to the view itself. Those writes are not durable.
//
// Calls block, and are made on the applier's worker, except where a declaration says otherwise.
#pragma once

#include <atomic>
#include <memory>

#include "undo/kept_layers.h"
#include "undo/recorder.h"
#include "undo/rewind.h"

namespace tidemark::undo {

struct ViewLimits {
  std::uint64_t disk_bytes = 0;
  std::uint64_t memory_bytes = 0;
};

Error too_large(const ViewLimits& limits);

class View final : public store::ApplyObserver {
 public:
  using MakeScratch = std::function<Result<std::shared_ptr<env::File>>()>;

  // It takes the hold over. The scratch file is made for the first write.
  View(const std::shared_ptr<UndoLog>& log, const Held& hold, MakeScratch make_scratch,
       ViewLimits limits)
      : log_(log),
        hold_(hold),
        rewind_(log, hold),
        make_scratch_(std::move(make_scratch)),
        most_disk_bytes_(limits.disk_bytes),
        most_memory_bytes_(limits.memory_bytes) {}

  // Only mend() needs it to observe.
  Rounding rounding() const override { return Rounding::kExact; }
  Status before_apply(store::Image& image, std::span<const store::Record> records) override;
  Status before_checkpoint(Lsn /*lsn*/) override { return {}; }

  Result<Bytes> read(store::Image& image, const Extent& extent,
                     store::OnBad on_bad = store::OnBad::kFail);
  void prefetch(store::Image& image, std::span<const Extent> extents);  // As an Image's.
  struct DataRuns {
    std::vector<Extent> runs;  // That may hold data, in order.
    std::uint64_t end = 0;     // Nothing is said of what follows.
  };
  // Up to `most`, in as much of `extent` as a brief job can cover. That is never nothing.
  Result<DataRuns> data_runs(store::Image& image, const Extent& extent, std::size_t most);
  Status fill_digests(store::Image& image, std::vector<store::DigestPage>& pages);
  Status write(store::Image& image, const Extent& extent,
               ByteView data);  // Empty `data` stands for zeroes.
  // No mend() of that range, by any view, shows in this one. It breaks if that cannot be kept up.
  Status freeze(store::Image& image, const Extent& extent);
  // Moves a view that was not written to back to kept cuts. `older` must reach to its moment.
  void go_back(OlderContent older);
  Result<std::vector<Extent>> changed_since(const Hold& earlier, const Extent& within,
                                            std::size_t most) {
    return rewind_.changed_since(earlier, within, most);
  }
  // Gives the live image `data` wherever it has not changed since the view's moment, durably.
  // The undo log gets the mended blocks too, so that lists of changes name them.
  Status mend(store::Image& image, const Extent& extent, ByteView data, Recorder& recorder);

  // Any thread.
  Status health() const;
  ViewLimits raise_limits(ViewLimits least);  // Gives those that it then has.
  const Held& hold() const { return hold_; }
  void abandon() { log_->release(hold_); }
  std::uint64_t scratch_bytes() const { return scratch_bytes_; }

 private:
  // Tiles `extent` in order, or its beginning if that takes more than about `most` patches.
  Result<std::vector<Patchwork::Part>> cover(const Extent& extent, std::size_t most = SIZE_MAX);
  Status append(const Extent& extent, ByteView data);
  Status check_memory() const;
  Status break_on_error(Status status);

  const std::shared_ptr<UndoLog> log_;
  const Held hold_;
  Rewind rewind_;
  MakeScratch make_scratch_;
  std::shared_ptr<env::File> scratch_;
  std::atomic<std::uint64_t> most_disk_bytes_;
  std::atomic<std::uint64_t> most_memory_bytes_;
  Patchwork patches_;           // Its own writes, and below those the kept cuts.
  backlog::ExtentSet written_;  // By records.
  std::vector<std::shared_ptr<env::File>> kept_files_;
  std::atomic<std::uint64_t> scratch_bytes_ = 0;
  std::atomic<bool> is_broken_ = false;
  Error broken_because_;  // Fixed once is_broken_ is set.
};

}  // namespace tidemark::undo
