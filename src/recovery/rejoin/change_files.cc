#include "rejoin/change_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "backlog/varint.h"
#include "store/block.h"

namespace tidemark::rejoin {
namespace {

constexpr std::size_t kMostUnwrittenBytes = kMiB;

std::optional<backlog::Piece> parse_line(VolumeId volume, const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  Extent extent{.volume = volume};
  if (words.size() != 3 || !absl::SimpleAtoi(words[0], &extent.offset) ||
      !absl::SimpleAtoi(words[1], &extent.length) || extent.length == 0 ||
      !extent.lies_within(backlog::kMaxOffset) ||
      (words[2] != "data" && words[2] != "zero" && words[2] != "lost")) {
    return std::nullopt;
  }
  return backlog::Piece{extent, words[2] != "data"};
}

}  // namespace

Listing parse_extents(VolumeId volume, ByteView text) {
  Listing listing;
  for (std::size_t end = 0; (end = text.find('\n', listing.bytes)) != ByteView::npos;) {
    const auto piece = parse_line(volume, Bytes(text.substr(listing.bytes, end - listing.bytes)));
    if (!piece) break;
    listing.pieces.push_back(*piece);
    listing.bytes = end + 1;
  }
  return listing;
}

Result<ChangeFiles> ChangeFiles::open(env::Disk& disk, const std::string& folder,
                                      const std::string& volume, std::uint64_t size,
                                      std::vector<backlog::Piece>* listed) {
  TRY(disk.make_folders(folder));
  auto image = disk.open(fmt::format("{}/{}.changes", folder, volume), env::OpenMode::kCreate);
  TRY(image);
  auto list = disk.open(fmt::format("{}/{}.extents", folder, volume), env::OpenMode::kCreate);
  TRY(list);
  TRY(disk.sync_folder(folder));
  TRY((*image)->resize(size));
  const auto length = (*list)->size();
  TRY(length);
  Bytes text(*length, '\0');
  TRY((*list)->read(0, text));
  Listing listing = parse_extents(volume_id(volume), text);
  // Written again, since lines whose sync has failed may still be in the cache.
  TRY((*list)->resize(listing.bytes));
  TRY((*list)->write(0, ByteView(text).substr(0, listing.bytes)));
  TRY((*list)->sync());
  if (listed != nullptr) *listed = std::move(listing.pieces);
  return ChangeFiles(std::move(*image), std::move(*list), listing.bytes);
}

void ChangeFiles::list(std::uint64_t offset, std::uint64_t length, std::string_view kind) {
  if (length > 0) unwritten_lines_ += fmt::format("{} {} {}\n", offset, length, kind);
}

Status ChangeFiles::add(const backlog::Piece& piece, ByteView data) {
  const Extent& extent = piece.extent;
  if (piece.is_zero) list(extent.offset, extent.length, "zero");
  for (std::uint64_t at = extent.offset; !piece.is_zero && at < extent.end();) {
    const ByteView rest = data.substr(at - extent.offset);
    const auto bad_block = store::find_mark(extent.volume, at, rest);
    const std::uint64_t good_end = bad_block ? std::max(*bad_block, at) : extent.end();
    TRY(image_->write(at, rest.substr(0, good_end - at)));
    list(at, good_end - at, "data");
    at = bad_block ? std::min(*bad_block + store::kBlockBytes, extent.end()) : extent.end();
    list(good_end, at - good_end, "lost");
    lost_bytes_ += at - good_end;
  }
  return unwritten_lines_.size() < kMostUnwrittenBytes ? Status{} : sync();
}

Status ChangeFiles::sync() {
  TRY(image_->sync());
  TRY(list_->write(list_end_, unwritten_lines_));
  list_end_ += std::exchange(unwritten_lines_, {}).size();
  return list_->sync();
}

}  // namespace tidemark::rejoin
