// A shard's volumes as they were at one moment: the live image, under patches that hold what the
// applier has overwritten since, and what was written to the view itself.
//
// It never fails the applier. When it cannot save old content it breaks, and every later call
// fails. Nothing of it is durable. Calls block, and are made on the applier's worker, except
// where a declaration says otherwise.
#pragma once

#include <atomic>
#include <memory>

#include "history/checked_scratch.h"
#include "history/old_content.h"
#include "history/patchwork.h"

namespace tidemark::history {

struct ViewLimits {
  std::uint64_t disk_bytes = 0;
  std::uint64_t memory_bytes = 0;
};

// Content from the history, and the files that it lies in.
struct OlderContent {
  Patchwork patches;
  std::vector<std::shared_ptr<env::File>> files;
};

class View final : public store::ApplyObserver {
 public:
  View(std::shared_ptr<env::File> scratch, ViewLimits limits)
      : scratch_(checked_scratch(std::move(scratch))), limits_(limits) {}

  Rounding rounding() const override { return Rounding::kExact; }
  Status before_apply(store::Image& image, std::span<const store::Record> records) override;
  Status before_checkpoint(Lsn /*lsn*/) override { return {}; }

  Result<Bytes> read(store::Image& image, const Extent& extent,
                     store::OnBad on_bad = store::OnBad::kFail);
  void prefetch(store::Image& image, std::span<const Extent> extents) const;  // As an Image's.
  // The first run within `extent` that may hold data.
  Result<std::optional<Extent>> next_data(store::Image& image, Extent extent);
  Status fill_digests(store::Image& image, std::vector<store::DigestPage>& pages);
  Status write(store::Image& image, const Extent& extent,
               ByteView data);  // Empty `data` stands for zeroes.
  // Moves the view back in time. `older` must reach at least to the view's moment.
  void go_back(OlderContent older);
  // Nothing before `place` will be read again, so it need not be saved.
  void forget_before(store::VolumeOffset place);
  // Gives the live image `data` wherever it has not changed since the view's moment, durably.
  Status mend(store::Image& image, const Extent& extent, ByteView data);

  // Any thread.
  Status health() const;
  void abandon() { is_abandoned_ = true; }
  std::uint64_t used_bytes() const { return used_bytes_; }

 private:
  Status save(store::Image& image, Extent extent);
  Status append(const Extent& extent, ByteView data);
  Status break_on_error(Status status);

  std::shared_ptr<env::File> scratch_;
  ViewLimits limits_;
  Patchwork patches_;
  backlog::ExtentSet written_;  // By records. What is saved for them is whole cells.
  std::vector<std::shared_ptr<env::File>> history_files_;
  store::VolumeOffset needed_from_{};
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<bool> is_broken_ = false;
  Error broken_because_;  // Fixed once is_broken_ is set.
};

}  // namespace tidemark::history
