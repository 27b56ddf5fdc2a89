#include "backlog/patched_image.h"

#include <algorithm>

#include "store/digest.h"

namespace tidemark::backlog {

using Source = store::Piece::Source;

std::vector<store::Record> Patch::add(store::JournalReader& journal) {
  std::vector<store::Record> records;
  const Status read = journal.for_each([&](const store::Record& record, ByteView payload) {
    records.push_back(record);
    if (record.kind != store::RecordKind::kNote) {
      records.back().extent = store::whole_cells(record.extent);  // As an observer sees it.
    }
    extents_.add(record);
    if (record.kind != store::RecordKind::kWrite) return;
    extents_.cover(record.extent, [&](const store::Piece& whole) {
      payloads_.emplace(whole.at, payload);
      return false;
    });
  });
  is_whole_ &= read.has_value();
  if (!is_whole_) records.clear();
  return records;
}

ByteView Patch::data_of(const store::Piece& piece, store::CutCells& cut) const {
  const auto& [at, payload] = *std::prev(payloads_.upper_bound(piece.at));
  cut.look(piece.extent, piece.extent.offset - (piece.at - at), payload);
  return ByteView(payload).substr(piece.at - at, piece.extent.length);
}

Status PatchedImage::read(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  return read({volume, offset, out.size()}, out, store::OnBad::kFail);
}

Status PatchedImage::read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  return read({volume, offset, out.size()}, out, store::OnBad::kMark);
}

Status PatchedImage::read(const Extent& extent, std::span<char> out, store::OnBad on_bad) {
  store::CutCells cut;
  Status status;
  patch_.extents().cover(extent, [&](const store::Piece& piece) {
    const auto into = out.subspan(piece.extent.offset - extent.offset, piece.extent.length);
    if (piece.source == Source::kBelow) {
      status = cut.read(volumes_, piece.extent, into, on_bad);
    }
    if (piece.source == Source::kZero) std::ranges::fill(into, '\0');
    if (piece.source == Source::kJournal)
      std::ranges::copy(patch_.data_of(piece, cut), into.begin());
    return status.has_value();
  });
  return status ? cut.finish(extent, out, on_bad) : status;
}

Result<std::optional<Extent>> PatchedImage::next_data(const Extent& extent) {
  if (extent.length == 0) return volumes_.next_data(extent);
  Result<std::optional<Extent>> found = std::nullopt;
  patch_.extents().cover(extent, [&](const store::Piece& piece) {
    if (piece.source == Source::kBelow) found = volumes_.next_data(piece.extent);
    if (piece.source == Source::kJournal) found = piece.extent;
    return found && !*found;
  });
  return found;
}

Status PatchedImage::fill_digests(std::vector<store::DigestPage>& pages) {
  TRY(volumes_.fill_digests(pages));
  auto first_patched = [this](const Extent& rest) {
    std::optional<store::Cover::Part> found;
    patch_.extents().cover(rest, [&](const store::Piece& piece) {
      if (piece.source != Source::kBelow) found = {piece.extent, piece.source == Source::kZero};
      return !found;
    });
    return found;
  };
  for (store::DigestPage& page : pages) store::Cover(page, first_patched).lay_over(page);
  return {};
}

}  // namespace tidemark::backlog
