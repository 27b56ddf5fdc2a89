// Freeing what spans have that no hold needs. Content is never copied: a new index leaves it out,
// and then holes are punched into the layers. Each step blocks, but not for long.
#pragma once

#include <set>

#include "undo/undo_log.h"

namespace tidemark::undo {

Result<std::set<std::uint64_t>> layers_between(const UndoFolder& folder, std::uint64_t first,
                                               std::uint64_t last);

// Frees whatever a span's index, which must be durable, does not name of some of its layers.
class Sweep {
 public:
  Sweep(UndoFolder folder, const std::shared_ptr<Span>& span, std::set<std::uint64_t> layers);

  std::uint64_t first() const { return span_->first(); }
  Result<bool> step();  // True once it is done.

 private:
  Status scan();
  Status punch(std::uint64_t layer, const std::vector<bool>& is_used);

  UndoFolder folder_;
  std::shared_ptr<Span> span_;
  SpanReader reader_;
  std::set<std::uint64_t> waiting_;
  std::map<std::uint64_t, std::vector<bool>> used_pages_;  // Of the layers that it works on.
  std::vector<Extent> unscanned_;
};

// Replaces consecutive spans with one that has only `shares`, and nothing that `earlier` spans
// have for those.
class Thinning {
 public:
  Thinning(std::shared_ptr<UndoLog> log, const Spans& earlier, Spans spans, const Shares& shares);

  const Spans& spans() const { return spans_; }
  Result<std::optional<Sweep>> step();  // Once it is done, gives what is left to do.
  void abandon();

 private:
  Status add(history::proto::Share& share, const Extent& extent, const Patch& patch);
  Result<std::optional<Sweep>> finish();

  std::shared_ptr<UndoLog> log_;
  Spans spans_;
  SpanReader reader_;
  SpanReader earlier_;
  history::proto::IndexHeader about_;
  std::optional<IndexWriter> writer_;
  int share_ = 0;  // These two say where to go on.
  std::uint64_t offset_ = 0;
  std::uint64_t seen_bytes_ = 0;
  std::set<std::uint64_t> used_layers_;
  std::set<std::uint64_t> thinned_layers_;
};

}  // namespace tidemark::undo
