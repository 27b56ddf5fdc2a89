// Keeps the cells of marks whole where content is put together from layers, since a part of a cell
// would pass for data. Clients' changes come as whole sectors (nbd/widener.h), so only a read, or a
// record that release 0.1.0 or format 2 wrote, can end within a cell. That cell stays a mark.
//
// Invariant: whatever keeps or sends a mark has whole cells of it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "store/image.h"

namespace tidemark::store {

Extent whole_cells(const Extent& extent);

class CutCells {
 public:
  // `used` is what shows of `layer`, which lies at `layer_offset`.
  void look(const Extent& used, std::uint64_t layer_offset, ByteView layer);
  // The same for what the sorted, disjoint `changes` leave of a layer whose cells `read` gives.
  Status look_under(std::span<const Change> changes,
                    absl::FunctionRef<Status(const Extent&, std::span<char>)> read);
  // Reads what shows of the layer `below`.
  Status read(Image& below, const Extent& used, std::span<char> out, OnBad on_bad);

  // For a read of `extent`: fails, or puts the marks into `out`.
  Status finish(const Extent& extent, std::span<char> out, OnBad on_bad) const;
  // The sorted, disjoint `changes` with the marks over them. This must outlive the result.
  std::vector<Change> lay_over(std::span<const Change> changes) const;

 private:
  std::map<Extent, Bytes> cells_;  // With their marks, which name no version.
};

}  // namespace tidemark::store
