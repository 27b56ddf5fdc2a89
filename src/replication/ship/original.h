// What a copy is made from, or compared by. The calls are those of store::Store.
#pragma once

#include <functional>

#include "compare/answerer.h"
#include "store/store.h"

namespace tidemark::ship {

// The first runs of data within `extent`, as Store::data_runs() gives them. Blocks.
Result<std::vector<Extent>> data_runs_of(
    Extent extent, std::size_t max_runs,
    const std::function<Result<std::optional<Extent>>(const Extent&)>& next_data);

class Outbox;
// Its store's image, wherever that stands at each call, but never before the base of its changes.
compare::Copy moving_image(Outbox& outbox);

struct Original {
  Original() = default;
  // A store's newest content. With `image`, its image instead, and a call fails unless that stands
  // there throughout.
  explicit Original(store::Store& store, std::optional<Lsn> image = {});

  compare::Copy compared() const { return {digests, read}; }

  std::function<void(compare::Pages, Callback<Result<compare::Pages>>)> digests;
  // Bad blocks may come as marks.
  std::function<void(const Extent&, Callback<Result<Bytes>>)> read;
  // For what is sent: only those that no copy can mend now, and so not the receiver either.
  std::function<void(const Extent&, Callback<Result<Bytes>>)> read_mended;
  std::function<void(const Extent&, std::size_t max_runs, Callback<Result<std::vector<Extent>>>)>
      data_runs;
};

}  // namespace tidemark::ship
