#include "undo/layer.h"

#include <xxhash.h>

#include <cerrno>

#include "base/rules.h"
#include "undo/protocol.h"
#include "wire/extents.h"
#include "wire/record.h"

namespace tidemark::undo {
namespace {

// The header and the two seals have a page each, so that writing one cannot tear another.
constexpr std::uint64_t kFirstEntry = 3 * kFilePageBytes;
constexpr int kMaxEntryPieces = 4096;

std::uint32_t format_of(const history::proto::LayerHeader& header) {
  return header.number() == 0 ? 1 : 2;
}

std::uint64_t slot_at(std::uint64_t slot) { return (1 + slot) * kFilePageBytes; }

auto order_of(const history::proto::LayerSeal& seal) {
  return std::pair(seal.length(), seal.covered_lsn());
}

}  // namespace

std::string Layer::name_of(std::uint64_t number) { return fmt::format("{:020}", number); }

std::uint64_t Layer::number() const {
  return format_of(header_) == 1 ? header_.point().cut().number() : header_.number();
}

// In whole pages, each block can be freed by itself.
std::uint64_t Layer::content_begin(std::uint64_t frame_end) const {
  return format_of(header_) == 1 ? frame_end : whole_pages(frame_end);
}

Result<Layer> Layer::create(env::Disk& disk, const std::string& folder,
                            history::proto::LayerHeader header, Lsn covered) {
  Layer layer;
  const auto file = disk.open(folder + "/new", env::OpenMode::kCreate);
  TRY(file);
  layer.file_ = *file;
  layer.header_ = std::move(header);
  layer.header_.set_format(format_of(layer.header_));
  layer.written_ = kFirstEntry;
  layer.seal_.set_length(kFirstEntry);
  TRY(layer.file_->resize(0));
  TRY(layer.file_->resize(kFirstEntry));
  history::proto::LayerHeader page = layer.header_;
  history::proto::LayerEntry first;
  if (format_of(page) == 2) {
    first.mutable_header()->Swap(&page);
    page.set_format(2);
    page.set_number(layer.number());
  } else if (page.point().has_members()) {
    first.set_allocated_members(page.mutable_point()->release_members());
    page.set_has_members_entry(true);
  }
  if (first.has_header() || first.has_members()) {
    const Bytes entry = frame(first, kFirstEntry);
    TRY(layer.file_->write(kFirstEntry, entry));
    layer.seal_.set_length(layer.written_ += entry.size());
  }
  TRY(layer.file_->write(0, frame(page, 0)));
  TRY(layer.seal(std::max(covered, Lsn{layer.header_.lsn()})));
  TRY(layer.take_name(disk, folder));
  return layer;
}

Status Layer::take_name(env::Disk& disk, const std::string& folder) const {
  TRY(disk.rename(folder + "/new", folder + "/" + name_of(number())));
  return disk.sync_folder(folder);
}

bool Layer::is_gone_from(env::Disk& disk, const std::string& path) const {
  const auto found = disk.open(path, env::OpenMode::kExisting);
  if (!found) return found.error().code == ENOENT;
  const auto theirs = (*found)->identity();
  const auto own = file_->identity();
  return theirs && own && *theirs != *own;
}

Status Layer::put_back(env::Disk& disk, const std::string& folder) {
  TRY(drop_unsynced());
  const auto free = disk.free_bytes(folder);
  TRY(free);
  if (*free < length()) return std::unexpected(Error{"no room to put old content back", ENOSPC});
  const auto copy = disk.open(folder + "/new", env::OpenMode::kCreate);
  TRY(copy);
  TRY((*copy)->resize(0));
  Bytes piece;
  for (std::uint64_t at = 0; at < length(); at += piece.size()) {
    piece.resize(std::min(kMiB, length() - at));
    TRY(file_->read(at, piece));
    TRY((*copy)->write(at, piece));
  }
  TRY((*copy)->sync());
  TRY(take_name(disk, folder));
  file_ = *copy;
  return {};
}

Result<Layer> Layer::open(env::Disk& disk, const std::string& path) {
  Layer layer;
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  layer.file_ = *file;
  TRY(read_frame(*layer.file_, 0, layer.header_));
  TRY(wire::check_format(path, layer.header_.format(), format_of(layer.header_)));
  if (layer.header_.has_members_entry() || format_of(layer.header_) == 2) {
    history::proto::LayerEntry first;
    TRY(read_frame(*layer.file_, kFirstEntry, first));
    if (first.has_members()) *layer.header_.mutable_point()->mutable_members() = first.members();
    if (first.has_header()) layer.header_ = first.header();
  }
  for (const std::uint64_t slot : {0U, 1U}) {
    history::proto::LayerSeal seal;
    const auto read = read_frame(*layer.file_, slot_at(slot), seal);
    if (is_disk_error(read)) TRY(read);
    if (read && order_of(seal) > order_of(layer.seal_)) {
      layer.seal_ = seal;
      layer.free_slot_ = 1 - slot;
    }
  }
  const auto size = layer.file_->size();
  TRY(size);
  if (layer.length() < kFirstEntry || layer.length() > *size) {
    return fail("{} is damaged: it has no seal, or was cut short", path);
  }
  layer.sealed_ = layer.written_ = layer.length();
  return layer;
}

Status Layer::read_tail() {
  while (true) {
    const Status whole = read_entry(written_, [](const Extent&, ByteView) { return Status{}; });
    if (is_disk_error(whole) && rule_holds("a-failed-read-is-no-tear")) return whole;
    if (!whole) break;
    const auto entry = entry_at(written_);
    TRY(entry);
    written_ = entry->end;
  }
  return {};
}

Status Layer::recover_tail() {
  TRY(insist([this] { return read_tail(); }));
  TRY(file_->resize(written_));
  TRY(file_->sync());
  return seal(covered());
}

Status Layer::add(const Extent& extent, ByteView data) {
  wire::add_extent(*pending_.mutable_pieces(), extent, data.empty());
  pending_.add_hashes(XXH3_64bits(data.data(), data.size()));
  pending_data_.append(data);
  const bool is_full = pending_.hashes_size() == kMaxEntryPieces || pending_data_.size() >= kMiB;
  return is_full ? flush() : Status{};
}

Status Layer::flush() {
  if (pending_.hashes().empty()) return {};
  Bytes entry = frame(pending_, written_);
  if (!pending_data_.empty()) entry.resize(content_begin(written_ + entry.size()) - written_);
  TRY(file_->write(written_, entry));
  if (!pending_data_.empty()) TRY(file_->write(written_ + entry.size(), pending_data_));
  written_ += entry.size() + pending_data_.size();
  pending_.Clear();
  pending_data_.clear();
  return {};
}

Status Layer::write_out() {
  TRY(flush());
  seal_.set_length(written_);
  return {};
}

// An entry that no durable seal covers would pass for a torn one, were it damaged.
Status Layer::sync() {
  TRY(flush());
  return written_ == sealed_ ? Status{} : seal({});
}

Status Layer::seal(Lsn covered) {
  TRY(flush());
  if (written_ != length()) TRY(file_->sync());
  seal_.set_length(written_);
  seal_.set_covered_lsn(std::max(seal_.covered_lsn(), std::to_underlying(covered)));
  TRY(write_seal());
  TRY(file_->sync());
  sealed_ = written_;
  free_slot_ = 1 - free_slot_;
  return write_seal();
}

Status Layer::drop_unsynced() {
  pending_.Clear();
  pending_data_.clear();
  written_ = length();
  TRY(file_->resize(written_));
  return write_seal();
}

// The longer seal counts, so both must be short before the file is.
Status Layer::cut_back(std::uint64_t at) {
  if (at >= length()) return {};
  TRY(file_->sync());
  seal_.set_length(sealed_ = written_ = at);
  for (int slots = 0; slots < 2; ++slots) {
    TRY(write_seal());
    TRY(file_->sync());
    free_slot_ = 1 - free_slot_;
  }
  TRY(file_->resize(at));
  return file_->sync();
}

Status Layer::write_seal() {
  return file_->write(slot_at(free_slot_), frame(seal_, slot_at(free_slot_)));
}

Result<Layer::Entry> Layer::entry_at(std::uint64_t at) const {
  history::proto::LayerEntry head;
  const auto data_at = read_frame(*file_, at, head);
  TRY(data_at);
  if (head.hashes_size() != wire::count_of(head.pieces())) {
    return fail("an entry of the history is malformed");
  }
  Entry entry{.end = *data_at};
  auto next_hash = head.hashes().begin();
  TRY(wire::for_each_extent(head.pieces(), [&](const Extent& extent, bool is_zero) -> Status {
    if (extent.length == 0 || (!is_zero && extent.length > kMaxPieceBytes)) {
      return fail("an entry of the history names an impossible range");
    }
    const std::uint64_t hash = *next_hash++;
    Patch patch{.length = extent.length};
    if (!is_zero) {
      if (entry.end == *data_at) entry.end = content_begin(entry.end);
      patch = {extent.length, file_.get(), entry.end, hash,
               static_cast<std::uint32_t>(extent.length)};
      entry.end += extent.length;
    }
    entry.parts.push_back({extent, patch});
    return {};
  }));
  return entry;
}

Result<std::vector<std::uint64_t>> Layer::list(std::uint64_t end, EntryVisitor visit,
                                               std::uint64_t from) const {
  std::vector<std::uint64_t> places;
  for (std::uint64_t at = std::max(from, kFirstEntry), started = at; at < end;) {
    // Each entry says where the next is, so only reading it all spares a wait for each.
    const std::uint64_t unread = std::exchange(started, std::min(at + kAheadBytes, end));
    file_->prefetch({unread, started - unread});
    const auto entry = entry_at(at);
    TRY(entry);
    TRY(visit(entry->parts));
    places.push_back(std::exchange(at, entry->end));
  }
  return places;
}

Status Layer::read_entry(std::uint64_t at, PieceVisitor visit) const {
  const auto entry = entry_at(at);
  TRY(entry);
  file_->prefetch({at, entry->end - at});
  Bytes data;
  for (const auto& [extent, patch] : entry->parts) {
    data.resize(patch->piece_bytes);
    TRY(patch->read(data));
    TRY(visit(extent, data));
  }
  return {};
}

Result<std::uint64_t> Layer::read_some(std::uint64_t at, std::uint64_t bytes,
                                       PieceVisitor visit) const {
  if (at == 0) {
    history::proto::LayerHeader header;
    TRY(read_frame(*file_, 0, header));
    at = kFirstEntry;
  }
  for (const std::uint64_t end = std::min(at + bytes, length()); at < end;) {
    TRY(read_entry(at, visit));
    const auto entry = entry_at(at);
    TRY(entry);
    at = entry->end;
  }
  return at;
}

}  // namespace tidemark::undo
