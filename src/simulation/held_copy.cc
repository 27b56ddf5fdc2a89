#include "simulation/held_copy.h"

#include <xxhash.h>

#include <array>
#include <cstring>

#include "node/state.pb.h"
#include "ship/layout.h"
#include "store/lineage.h"
#include "store/record_format.h"
#include "store/staging_index.h"
#include "store/store.h"
#include "store/superblock.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::simulation {
namespace {

constexpr std::uint64_t kSlotHeaderBytes = 32;
constexpr std::uint64_t kBodyLengthOffset = 20;

Bytes synced_bytes(const sim::SparseFile& file, std::uint64_t offset, std::uint64_t length) {
  Bytes bytes(length, '\0');
  file.read_synced(offset, bytes);
  return bytes;
}

// A failed sync may have torn the first slot.
std::optional<store::pb::Superblock> read_superblock(const sim::SparseFile* file) {
  if (file == nullptr) return std::nullopt;
  for (const std::uint64_t at : {std::uint64_t{0}, store::SuperblockFile::kSlotBytes}) {
    std::uint64_t checksum = 0;
    std::uint32_t length = 0;
    file->read_synced(at, {reinterpret_cast<char*>(&checksum), sizeof checksum});
    file->read_synced(at + kBodyLengthOffset, {reinterpret_cast<char*>(&length), sizeof length});
    if (length == 0 || length > file->size()) continue;
    const Bytes slot = synced_bytes(*file, at, kSlotHeaderBytes + length);
    if (XXH3_64bits(&slot[sizeof checksum], slot.size() - sizeof checksum) != checksum) continue;
    return wire::unpack<store::pb::Superblock>(slot.substr(kSlotHeaderBytes));
  }
  return std::nullopt;
}

// Cuts the image of the config's sizes down to what the layout says.
Image as_laid_out(Image image, const Part& part, const ship::proto::Layout& layout) {
  std::uint64_t size = 0;
  for (const config::Volume& configured : part.volumes) {
    const ship::proto::Volume* volume = ship::find_volume(layout, configured.name);
    if (volume == nullptr || !volume->has_whole_from()) return {};
    size += ship::size_of(*volume);
  }
  image.resize(size);
  return image;
}

class Reader {
 public:
  Reader(const sim::Disk& disk, const std::string& folder, const Part& part,
         const store::pb::Superblock& superblock)
      : disk_(disk),
        folder_(folder),
        part_(part),
        superblock_(superblock),
        image_(zeroed_image(part)) {}

  // `end` is where the cut lies in the journal, if the stored state says so.
  std::optional<Image> read(const wire::CutName& cut, std::optional<std::uint64_t> end) {
    const store::pb::Point& checkpoint = superblock_.checkpoint();
    read_volumes();
    if (superblock_.has_staging()) {
      const store::pb::Point& before = superblock_.staging().before();
      if (!superblock_.staging().is_draining() && is_at(before, cut, end)) return std::move(image_);
      if (!lay_staging()) return std::nullopt;
    }
    if (is_at(checkpoint, cut, end) || lay_journal(cut, end)) return std::move(image_);
    return std::nullopt;
  }

  Lsn source_lsn() const { return source_lsn_; }  // Of the cut, if a note named it.
  bool has_every_file() const { return has_every_file_; }

 private:
  bool note_names(const Bytes& note, const wire::CutName& cut) {
    const auto progress = wire::unpack<ship::proto::Progress>(note);
    if (progress) source_lsn_ = Lsn{progress->exact().lsn()};
    return progress && wire::cut_of(progress->cut().name()) == wire::cut_of(cut);
  }

  bool is_at(const store::pb::Point& point, const wire::CutName& cut,
             std::optional<std::uint64_t> end) {
    if (end) return point.lsn() == *end;
    return point.lsn() == point.note_end() && note_names(point.note(), cut);
  }

  // Empty if the extent is not within a volume.
  std::span<char> part(const Extent& extent) {
    const auto place = place_of(part_, extent.volume);
    if (!place || extent.offset > place->length || extent.length > place->length - extent.offset) {
      return {};
    }
    return std::span(image_).subspan(place->offset + extent.offset, extent.length);
  }

  void read_volumes() {
    for (const config::Volume& volume : part_.volumes) {
      const sim::SparseFile* file = disk_.peek(folder_ + "/volumes/" + volume.name);
      has_every_file_ &= file != nullptr;
      if (file == nullptr) continue;
      file->read(0, part({volume_id(volume.name), 0, std::min(volume.size, file->size())}));
    }
  }

  bool lay_staging() {
    const store::pb::StagingManifest& staging = superblock_.staging();
    const std::string folder = fmt::format("{}/staging/{:016x}/", folder_, staging.id());
    const sim::SparseFile* data = disk_.peek(folder + "data");
    const sim::SparseFile* index =
        disk_.peek(folder + store::StagingIndex::file_name(staging.index().generation()));
    if (data == nullptr || index == nullptr) return false;
    struct Entry {
      std::uint64_t volume = 0;
      std::uint64_t offset = 0;
      store::StagedExtent staged;
    };
    std::vector<Entry> log(staging.index().bytes() / sizeof(Entry));
    index->read_synced(0, {reinterpret_cast<char*>(log.data()), log.size() * sizeof(Entry)});
    std::map<std::pair<std::uint64_t, std::uint64_t>, store::StagedExtent> extents;
    for (const Entry& entry : log) extents[{entry.volume, entry.offset}] = entry.staged;
    for (const auto& [key, staged] : extents) {
      const auto out = part({static_cast<VolumeId>(key.first), key.second, staged.length});
      std::ranges::fill(out, '\0');
      if (!staged.is_zero()) data->read(staged.position, out);
    }
    return true;
  }

  Bytes journal_bytes(const sim::SparseFile& journal, Lsn at, std::uint64_t length) const {
    const std::uint64_t offset = std::to_underlying(at) % superblock_.journal_size();
    const std::uint64_t first = std::min(length, superblock_.journal_size() - offset);
    Bytes bytes = synced_bytes(journal, offset, first);
    if (first < length) bytes += synced_bytes(journal, 0, length - first);
    return bytes;
  }

  bool lay_journal(const wire::CutName& cut, std::optional<std::uint64_t> end) {
    const sim::SparseFile* journal = disk_.peek(folder_ + "/journal");
    if (journal == nullptr) return false;
    bool is_reached = false;
    auto lay = [&](const store::Record& record, const store::Header& header, ByteView payload) {
      if (!header.is_sealed_for(store::writer_up_to(superblock_.lineage(), record.end),
                                record.begin)) {
        return false;
      }
      if (record.kind == store::RecordKind::kNote) {
        is_reached = end ? record.end == Lsn{*end} : note_names(Bytes(payload), cut);
      } else if (const auto out = part(record.extent); payload.empty()) {
        std::ranges::fill(out, '\0');
      } else {
        payload.copy(out.data(), out.size());
      }
      return true;
    };
    store::Boundary at{Lsn{superblock_.checkpoint().lsn()}, superblock_.checkpoint().hash()};
    while (!is_reached) {
      const auto header = store::header_at(journal_bytes(*journal, at.lsn, sizeof(store::Header)));
      const bool is_zero = header.kind == std::to_underlying(store::RecordKind::kZero);
      const std::uint64_t payload = is_zero ? 0 : header.length;
      if (payload > store::kMaxRecordPayload) return false;
      const std::uint64_t size = sizeof header + store::round_up(payload, store::kRecordAlignment);
      const store::Boundary next =
          store::decode_records(journal_bytes(*journal, at.lsn, size), at, lay);
      if (std::exchange(at, next) == next) return false;
    }
    return true;
  }

  const sim::Disk& disk_;
  const std::string& folder_;
  const Part& part_;
  const store::pb::Superblock& superblock_;
  Image image_;
  Lsn source_lsn_{};
  bool has_every_file_ = true;
};

}  // namespace

std::optional<Image> read_held_cut(const sim::Disk& disk, const std::string& folder,
                                   const Part& part, const wire::CutName& cut) {
  const auto superblock = read_superblock(disk.peek(folder + "/superblock"));
  if (!superblock) return std::nullopt;
  const auto state = wire::unpack<node::proto::ShardState>(superblock->state());
  if (!state) return std::nullopt;
  const ship::proto::HeldCut& stored = state->image();
  const bool is_stored = wire::cut_of(stored.cut().name()) == wire::cut_of(cut);
  if (!is_stored && cut.number() < wire::lowest_live_number(state->record())) return std::nullopt;
  Reader reader(disk, folder, part, *superblock);
  auto image = reader.read(cut, is_stored ? std::optional(stored.lsn()) : std::nullopt);
  if (!image) return std::nullopt;
  if (!reader.has_every_file()) return Image{};
  if (!state->has_layout()) return image;
  const Lsn at = is_stored ? Lsn{stored.source_position().lsn()} : reader.source_lsn();
  // The oracle judges a half-restored image by its bytes, whatever the copy says of it.
  ship::proto::Layout layout = state->layout();
  for (ship::proto::Volume& volume : *layout.mutable_volumes()) volume.clear_restores();
  return as_laid_out(std::move(*image), part, ship::layout_at(layout, at));
}

}  // namespace tidemark::simulation
