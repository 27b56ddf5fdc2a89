#include "store/read_plan.h"

#include <algorithm>

#include "base/unfilled.h"
#include "store/cut_cells.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

using enum Piece::Source;
using Fetch = ReadPlan::Fetch;

std::span<char> part_of(const Fetch& fetch, std::span<char> out, const Extent& whole) {
  return out.subspan(fetch.piece.extent.offset - whole.offset, fetch.piece.extent.length);
}

bool copy_if_intact(const Fetch& fetch, ByteView record, std::span<char> part, CutCells& cut) {
  const auto take = [](const Record&, const Header&, ByteView) { return true; };
  if (decode_records(record, fetch.record_begin, take) != fetch.record_end) return false;
  record.copy(part.data(), part.size(), fetch.piece.at - fetch.record_begin.lsn);
  const Header header = header_at(record);
  cut.look(fetch.piece.extent, header.offset, record.substr(sizeof header, header.length));
  return true;
}

}  // namespace

std::uint64_t ReadPlan::bytes_to_handle() const {
  std::uint64_t bytes = extent.length;
  for (const Fetch& fetch : fetches) bytes += fetch.record_bytes();
  return bytes;
}

bool ReadPlan::needs_below() const {
  return std::ranges::any_of(fetches, [](const Fetch& one) { return one.piece.source == kBelow; });
}

bool ReadPlan::read_cached(const Ring& ring, Volumes& volumes, std::span<char> out) const {
  Bytes record;
  CutCells cut;
  for (const Fetch& fetch : fetches) {
    const std::span<char> part = part_of(fetch, out, extent);
    if (fetch.piece.source == kJournal) {
      resize_unfilled(record, fetch.record_bytes());
      if (!ring.read_cached(fetch.record_begin.lsn, record)) return false;
      if (!copy_if_intact(fetch, record, part, cut)) return false;
    } else if (fetch.piece.source == kBelow) {
      if (!volumes.read_cached(extent.volume, fetch.piece.extent.offset, part)) return false;
    } else {
      std::ranges::fill(part, '\0');
    }
  }
  return cut.finish(extent, out, OnBad::kFail).has_value();
}

Status ReadPlan::read_blocking(const Ring& ring, std::span<char> out) const {
  Bytes record;
  CutCells cut;
  if (fetches.size() > 2) {
    std::vector<Extent> parts;
    for (const Fetch& fetch : fetches) {
      if (fetch.piece.source == kBelow) parts.push_back(fetch.piece.extent);
    }
    below->prefetch(parts);
  }
  for (const Fetch& fetch : fetches) {
    const std::span<char> part = part_of(fetch, out, extent);
    if (fetch.piece.source == kJournal) {
      resize_unfilled(record, fetch.record_bytes());
      TRY(ring.read(fetch.record_begin.lsn, record));
      if (!copy_if_intact(fetch, record, part, cut)) return ring.damaged_at(fetch.record_begin.lsn);
    } else if (fetch.piece.source == kBelow) {
      TRY(cut.read(*below, fetch.piece.extent, part, on_bad));
    } else {
      std::ranges::fill(part, '\0');
    }
  }
  return cut.finish(extent, out, on_bad);
}

}  // namespace tidemark::store
