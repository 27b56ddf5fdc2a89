// Reads old content on other threads, a little ahead of the one that keeps it. Blocks.
#pragma once

#include "undo/old_content.h"

namespace tidemark::undo {

// Calls `visit` for each extent in turn, until that fails. The content is there if the extent is
// wanted and fits one piece, as read_pieces() would give it. `visit` reads any other itself.
Status read_beside(store::Image& image, std::span<const Extent> extents,
                   absl::FunctionRef<bool(const Extent&)> is_wanted,
                   absl::FunctionRef<Status(const Extent&, std::optional<ByteView>)> visit);

}  // namespace tidemark::undo
