// Reading the undo log from a hold on. Blocks.
#pragma once

#include "undo/undo_log.h"

namespace tidemark::undo {

// What has been overwritten since a hold's moment. One thread at a time. Only on the applier's
// worker does it show all of that.
class Rewind {
 public:
  // Without a hold, only read() and prefetch() may be called.
  Rewind(std::shared_ptr<UndoLog> log, Held hold) : log_(std::move(log)), hold_(std::move(hold)) {}

  // As SpanReader::cover(). Only read() can read those patches.
  Result<std::vector<Patchwork::Part>> cover(const Extent& extent, std::size_t most);
  Status read(Patch patch, std::span<char> out);
  void prefetch(std::span<const Patchwork::Part> parts);
  Status replay(PieceVisitor visit);  // All of it, checked.
  // The first `most` ranges within `extent` that may have changed from `earlier` to its moment.
  Result<std::vector<Extent>> changed_since(const Hold& earlier, Extent extent, std::size_t most);

 private:
  Result<env::File*> file_of(const Patch& patch);

  std::shared_ptr<UndoLog> log_;
  Held hold_;
  SpanReader since_;
  SpanReader before_;
  std::uint64_t version_ = 0;
  std::map<std::uint64_t, std::shared_ptr<env::File>> files_;  // Of some layers.
};

}  // namespace tidemark::undo
