// Writes the history: before the applier overwrites anything, the old content is durable in the
// newest layer.
//
// Invariant: while the folder has its mark, its layers miss no change since the first of them. A
// recorder that cannot keep that up removes the mark, durably, and lets the applier go on, unless
// the history is pledged to a promotion: then the applier waits.
// Calls block, and are made on the applier's worker, except where a declaration says otherwise.
#pragma once

#include <atomic>

#include "history/layer.h"

namespace tidemark::history {

inline constexpr const char* kMarkName = "whole";

// Makes the folder's history count for nothing, durably. Any thread.
Status remove_mark(env::Disk& disk, const std::string& folder);

class Recorder final : public store::ApplyObserver {
 public:
  // Without a layer to go on with, it records nothing until begin_layer().
  Recorder(env::Disk& disk, std::string folder, std::uint64_t max_layer_bytes,
           std::optional<Layer> newest);

  Rounding rounding() const override { return Rounding::kBlocks; }
  Status before_apply(store::Image& image, std::span<const store::Record> records) override;
  Status before_checkpoint(Lsn lsn) override;
  // The image is exactly at the header's point. Gives the final length of the layer before, or
  // none while it is pledged: a layer that is half made could not be taken back.
  Result<std::optional<std::uint64_t>> begin_layer(proto::LayerHeader header);

  // Any thread.
  std::uint64_t layer_bytes() const { return layer_bytes_; }
  Status health() const;
  void abandon() { is_abandoned_ = true; }  // Once the mark is gone.
  void set_pledged(bool is_pledged) { is_pledged_ = is_pledged; }

 private:
  Status save(store::Image& image, std::span<const store::Record> records);
  Status start_layer(proto::LayerHeader header);
  Status on_layer(absl::FunctionRef<Status()> write);
  Status give_up_on_error(const Status& status);

  env::Disk& disk_;
  std::string folder_;
  std::uint64_t max_layer_bytes_;
  std::optional<Layer> layer_;
  backlog::ExtentSet saved_;  // Some of what the layer holds. Saving a range twice does no harm.
  std::optional<Error> failure_;  // Fixed once has_failed_ is set.
  bool is_torn_ = false;          // The layer may end in what a failed write left.
  std::atomic<bool> is_pledged_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<std::uint64_t> layer_bytes_ = 0;
};

}  // namespace tidemark::history
