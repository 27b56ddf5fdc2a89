#include "simulation/held_copy.h"

#include <array>
#include <cstring>

#include "node/state.pb.h"
#include "store/lineage.h"
#include "store/record_format.h"
#include "store/staging_index.h"
#include "store/store.h"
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

std::optional<store::pb::Superblock> read_superblock(const sim::SparseFile* file) {
  if (file == nullptr) return std::nullopt;
  std::uint32_t length = 0;
  file->read_synced(kBodyLengthOffset, {reinterpret_cast<char*>(&length), sizeof length});
  if (length == 0 || length > file->size()) return std::nullopt;
  return wire::unpack<store::pb::Superblock>(synced_bytes(*file, kSlotHeaderBytes, length));
}

bool note_names(const Bytes& note, const wire::CutName& cut) {
  const auto progress = wire::unpack<ship::proto::Progress>(note);
  return progress && wire::cut_of(progress->cut().name()) == wire::cut_of(cut);
}

class Reader {
 public:
  Reader(const sim::Disk& disk, const std::string& folder, const config::Shard& shard,
         const store::pb::Superblock& superblock)
      : disk_(disk),
        folder_(folder),
        shard_(shard),
        superblock_(superblock),
        image_(zeroed_image(shard)) {}

  // `end` is where the cut lies in the journal, if the stored state says so.
  std::optional<Image> read(const wire::CutName& cut, std::optional<std::uint64_t> end) {
    const store::pb::Point& checkpoint = superblock_.checkpoint();
    if (!read_volumes()) return std::nullopt;
    if (superblock_.has_staging()) {
      const store::pb::Point& before = superblock_.staging().before();
      if (!superblock_.staging().is_draining() && is_at(before, cut, end)) return std::move(image_);
      if (!lay_staging()) return std::nullopt;
    }
    if (is_at(checkpoint, cut, end) || lay_journal(cut, end)) return std::move(image_);
    return std::nullopt;
  }

 private:
  static bool is_at(const store::pb::Point& point, const wire::CutName& cut,
                    std::optional<std::uint64_t> end) {
    if (end) return point.lsn() == *end;
    return point.lsn() == point.note_end() && note_names(point.note(), cut);
  }

  // Empty if the extent is not within a volume.
  std::span<char> part(const Extent& extent) {
    const auto place = place_of(shard_, extent.volume);
    if (!place || extent.offset > place->length || extent.length > place->length - extent.offset) {
      return {};
    }
    return std::span(image_).subspan(place->offset + extent.offset, extent.length);
  }

  bool read_volumes() {
    return std::ranges::all_of(shard_.volumes, [&](const config::Volume& volume) {
      const sim::SparseFile* file = disk_.peek(folder_ + "/volumes/" + volume.name);
      if (file != nullptr) file->read(0, part({volume_id(volume.name), 0, volume.size}));
      return file != nullptr;
    });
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
  const config::Shard& shard_;
  const store::pb::Superblock& superblock_;
  Image image_;
};

}  // namespace

std::optional<Image> read_held_cut(const sim::Disk& disk, const std::string& folder,
                                   const config::Shard& shard, const wire::CutName& cut) {
  const auto superblock = read_superblock(disk.peek(folder + "/superblock"));
  if (!superblock) return std::nullopt;
  const auto state = wire::unpack<node::proto::ShardState>(superblock->state());
  if (!state) return std::nullopt;
  Reader reader(disk, folder, shard, *superblock);
  if (wire::cut_of(state->image().cut().name()) == wire::cut_of(cut)) {
    return reader.read(cut, state->image().lsn());
  }
  if (cut.number() < wire::lowest_live_number(state->record())) return std::nullopt;
  return reader.read(cut, std::nullopt);
}

}  // namespace tidemark::simulation
