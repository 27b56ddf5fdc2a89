// Keeps the cells of marks whole where content is put together from layers, since a part of a cell
// would pass for data. A cell that a newer layer covers only in part stays a mark.
//
// Invariant: whatever keeps or sends a mark has whole cells of it.
#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "store/image.h"

namespace tidemark::store {

Extent whole_cells(const Extent& extent);

class CutCells {
 public:
  // `used` is what shows of `layer`, which lies at `layer_offset`.
  void look(const Extent& used, std::uint64_t layer_offset, ByteView layer);
  // Reads what shows of the layer `below`.
  Status read(Image& below, const Extent& used, std::span<char> out, OnBad on_bad);

  // For a read of `extent`: fails, or puts the marks into `out`.
  Status finish(const Extent& extent, std::span<char> out, OnBad on_bad) const;
  // The sorted, disjoint `changes` with the marks over them. This must outlive the result.
  std::vector<Change> lay_over(std::span<const Change> changes) const;
  // The same in two turns, which lose nothing: with the cells as they were, and then what cut them.
  std::array<std::vector<Change>, 2> take_apart(std::span<const Change> changes) const;
  std::vector<Extent> cells() const;

 private:
  struct Cell {
    Bytes mark;  // It names no version.
    Bytes uncut;
  };

  std::vector<Change> lay_over(std::span<const Change> changes, Bytes Cell::* content) const;

  std::map<Extent, Cell> cells_;
  std::set<Extent> shown_;  // The parts of them that nothing covers.
};

}  // namespace tidemark::store
