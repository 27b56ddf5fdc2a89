// What a regained snapshot has wherever it differs from a moment that this copy holds itself. An
// overlay is read as a span that comes before every layer. See docs/formats/history.md.
//
// Every call blocks, except where a declaration says otherwise.
#pragma once

#include "undo/undo_log.h"

namespace tidemark::undo {

// An empty one, numbered so that it is read before those of `base`. Does not block.
std::shared_ptr<Span> plan_overlay(const UndoFolder& folder, const Hold& base,
                                   std::uint64_t random);
Result<std::shared_ptr<Span>> open_overlay(const UndoFolder& folder, std::uint64_t number,
                                           bool only_lists);
Status remove_unheld_overlays(const UndoLog& log);

class OverlayWriter {
 public:
  // A hold must have that number among its overlays by now, or the files count as left over.
  static Result<OverlayWriter> create(const UndoFolder& folder, std::uint64_t number);

  // After all that was added. Empty `data` stands for zeroes.
  Status add(const Extent& extent, ByteView data);
  Result<std::shared_ptr<Span>> finish(const UndoFolder& folder);  // It is durable then.

 private:
  std::uint64_t number_ = 0;
  std::shared_ptr<env::File> content_;
  std::uint64_t length_ = 0;
  IndexWriter index_;
  std::map<VolumeId, history::proto::Share> shares_;
};

}  // namespace tidemark::undo
