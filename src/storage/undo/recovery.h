// Finding what an undo log's folder holds, at a start. Blocks.
#pragma once

#include <functional>

#include "undo/span.h"

namespace tidemark::undo {

struct Recovered {
  Spans spans;                  // The newest ones, as far back as they are sound.
  std::optional<Layer> newest;  // Of the last of those.
  std::uint64_t next_layer = 1;
  std::vector<std::uint64_t> unswept;  // Spans whose layers have more than their indexes name.
  bool is_pledged = false;
  std::string loss;  // Why there is less than was kept. Empty if nothing shows that.
};

// Of a store that has applied nothing since it was opened.
struct StoreFacts {
  std::uint64_t store_id = 0;
  std::uint64_t grafted_at = 0;
  Lsn head{};
  Lsn in_volumes{};  // No record before this comes again.
};

// Gives the header of a layer of format 1 its volumes and shares.
using Upgrade = std::function<void(history::proto::LayerHeader&)>;

// An error means that the log can for now be neither kept
// nor given up.
Result<Recovered> recover(const UndoFolder& folder, const StoreFacts& store,
                          const Upgrade& upgrade);

// Makes the folder's layers count for nothing, durably.
Status remove_mark(const UndoFolder& folder);

}  // namespace tidemark::undo
