#include "backlog/patched_image.h"

#include <algorithm>

#include "store/digest.h"

namespace tidemark::backlog {
namespace {
constexpr std::size_t kShownAtOnce = 8192;
}

using Source = store::Piece::Source;

void Patch::add(std::unique_ptr<store::JournalReader> journal,
                absl::FunctionRef<void(std::span<const store::Record>)> show) {
  if (!is_whole_) return;
  std::vector<store::Record> records;
  const Status read = journal->for_each([&](const store::Record& record, ByteView payload) {
    if (records.size() == kShownAtOnce) show(std::exchange(records, {}));
    records.push_back(record);
    if (record.kind != store::RecordKind::kNote) {
      records.back().extent = store::whole_cells(record.extent);  // As an observer sees it.
    }
    extents_.add(record);
    if (record.kind != store::RecordKind::kWrite) return;
    extents_.cover(record.extent, [&](const store::Piece& whole) {
      payloads_.push_back({whole.at, payload.size(), store::checksum_of(payload)});
      return false;
    });
  });
  is_whole_ = read.has_value();
  if (is_whole_) show(records);
  if (!journal_) journal_ = std::move(journal);
}

Status Patch::read(const store::Piece& piece, std::span<char> out, store::CutCells& cut) const {
  const auto [at, length, checksum] =
      *std::prev(std::ranges::upper_bound(payloads_, piece.at, {}, &Payload::at));
  if (std::exchange(last_read_, std::nullopt) != at) {
    last_data_.resize(length);
    TRY(journal_->read(at, last_data_));
    if (store::checksum_of(last_data_) != checksum) {
      return fail("the journal is damaged at position {}", std::to_underlying(at));
    }
  }
  last_read_ = at;
  cut.look(piece.extent, piece.extent.offset - (piece.at - at), last_data_);
  last_data_.copy(out.data(), out.size(), piece.at - at);
  return {};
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
    if (piece.source == Source::kJournal) status = patch_.read(piece, into, cut);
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
