// Frees the blocks of ended snapshots' overlays that the snapshots which rest on them do not read.
// An index stays whole, since lists of changes need it. Each step blocks, but not for long.
#pragma once

#include "undo/undo_log.h"

namespace tidemark::undo {

class OverlaySweep {
 public:
  explicit OverlaySweep(const UndoFolder& folder) : folder_(folder.of_overlays()) {}

  // Nothing but `holds`, and what is made from them, may be read from now on, even after a crash.
  void plan(std::vector<Held> holds);
  bool is_done() const { return work_.empty(); }
  Status step();

 private:
  struct Work {
    std::shared_ptr<Span> overlay;
    Extent rest;
    std::uint64_t kept_bytes = 0;
  };

  void find_readers(const Work& work);
  Result<bool> is_read(const Extent& extent);
  Status sweep_some(Work& work);
  void count_anew(const Work& work) const;

  UndoFolder folder_;
  std::map<std::uint64_t, std::set<VolumeId>> tops_;  // What is read through each first.
  std::vector<Held> holds_;
  std::vector<Work> work_;
  std::vector<SpanReader> readers_;  // Of what each hold reads before the last work's overlay.
};

}  // namespace tidemark::undo
