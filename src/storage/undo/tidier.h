// Keeps an undo log small and quick to read: drops what no hold needs, gives layers their indexes,
// and merges the spans between two holds, so that their number grows only as a logarithm.
// Use it from one worker.
#pragma once

#include "undo/overlay_sweep.h"
#include "undo/thinning.h"

namespace tidemark::undo {

class Tidier {
 public:
  Tidier(std::shared_ptr<UndoLog> log, std::vector<std::uint64_t> unswept)
      : log_(std::move(log)), unswept_(std::move(unswept)) {}

  // Blocks, but not for long. Gives the version of the log once nothing is left to do for that.
  // With `only_frees`, it does nothing that frees no space.
  Result<std::optional<std::uint64_t>> step(bool only_frees);

 private:
  Status remove_files_before(std::uint64_t layer);
  Status go_on();
  Result<bool> begin_next(const UndoLog::Contents& now, bool only_frees);
  void plan_thinning(const UndoLog::Contents& now, bool only_frees);
  bool is_stuck(const Span& span) const;
  Status note_failure(const Spans& spans, const Error& error);

  std::shared_ptr<UndoLog> log_;
  std::vector<std::uint64_t> unswept_;
  std::uint64_t removed_before_ = 0;
  std::optional<std::uint64_t> overlays_tidied_for_;  // A last_release().
  OverlaySweep overlay_sweep_{log_->folder()};
  std::optional<Thinning> thinning_;
  std::optional<Sweep> sweep_;
  std::map<std::uint64_t, int> failures_;  // By a span's first layer.
};

}  // namespace tidemark::undo
