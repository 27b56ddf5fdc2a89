#include "store/displaced.h"

#include <bitset>
#include <filesystem>

#include "base/rules.h"
#include "base/zeroes.h"
#include "store/extent_map.h"

namespace tidemark::store {
namespace {

// The offsets of the blocks in which `data` has a mark.
std::vector<std::uint64_t> marked_blocks(VolumeId volume, std::uint64_t offset, ByteView data) {
  std::vector<std::uint64_t> blocks;
  for (std::uint64_t skipped = 0; skipped < data.size();) {
    const auto marked = find_mark(volume, offset + skipped, data.substr(skipped));
    if (!marked) break;
    blocks.push_back(*marked);
    skipped = *marked + kBlockBytes - offset;
  }
  return blocks;
}

// One block, followed from its volume through what lies over it.
class Versions {
 public:
  static Result<Versions> read(Volume& volume, std::uint64_t offset,
                               Volume::Unreadable unreadable) {
    Versions versions(whole_blocks({volume.id(), offset, 1}, volume.size()));
    const auto facts = volume.read_blocks(offset / kBlockBytes, versions.content_, unreadable);
    TRY(facts);
    const BlockState state = facts->front().state;
    // In a volume that has its checksums, an unknown block is one that a crash may have torn.
    const bool is_sound = state == BlockState::kKnown || state == BlockState::kAdopted ||
                          (state == BlockState::kUnknown && volume.record().has_unknown());
    versions.set_lost(versions.block_, !is_sound);
    versions.look();
    versions.at_rest_ = versions.last_sound_;
    return versions;
  }

  Status lay(Staging& layer) {
    const auto others = layer.read(block_, content_);
    TRY(others);
    const auto was_lost = std::exchange(lost_, {});
    for (const Extent& other : *others) set_lost(other, true);
    lost_ &= was_lost;
    look();
    return {};
  }

  void lay(const Change& change) {
    const Extent part = intersection(change.extent, block_);
    const ByteView data = change.slice(part.offset, part.end()).data;
    const bool is_at_rest = content_ == at_rest_;
    content_.replace(part.offset - block_.offset, part.length,
                     data.empty() ? ByteView(Bytes(part.length, '\0')) : data);
    // As a plan does.
    if (is_at_rest) fill_in_mark(block_.volume, block_.offset, content_, at_rest_);
    set_lost(part, false);
    look();
  }

  bool has_been_lost() const { return has_been_lost_; }
  bool is_worth_keeping() const { return !is_zeroes(last_sound_); }
  const Bytes& last_sound() const { return last_sound_; }

 private:
  explicit Versions(const Extent& block) : block_(block) {}

  void set_lost(const Extent& part, bool is_lost) {
    for (auto at = part.offset; at < part.end(); ++at) lost_[at - block_.offset] = is_lost;
  }

  void look() {
    for (std::uint64_t at = 0; at < block_.length; at += kMarkCellBytes) {
      const Extent cell{block_.volume, block_.offset + at, kMarkCellBytes};
      if (find_mark(cell.volume, cell.offset, ByteView(content_).substr(at, cell.length))) {
        set_lost(cell, true);
      }
    }
    if (lost_.none()) last_sound_ = content_;
    has_been_lost_ |= lost_.any();
  }

  Extent block_;
  Bytes content_ = Bytes(kBlockBytes, '\0');
  std::bitset<kBlockBytes> lost_;  // By byte, since the rest of a cut cell looks like data.
  Bytes last_sound_;
  Bytes at_rest_;  // Empty unless it is sound.
  bool has_been_lost_ = false;
};

// Gives those that it left out, because the image has other data there.
Result<Contents> store_blocks(env::Disk& disk, const std::string& path, const Contents& blocks,
                              bool may_replace) {
  Contents left_out;
  if (blocks.empty()) return left_out;
  const std::string folder = std::filesystem::path(path).parent_path();
  TRY(disk.make_folders(folder));
  const auto file = disk.open(path, env::OpenMode::kCreate);
  TRY(file);
  for (const auto& [offset, content] : blocks) {
    Bytes held(content.size(), '\0');
    if (!may_replace) TRY((*file)->read(offset, held));
    if (is_zeroes(held)) {
      TRY((*file)->write(offset, content));
    } else if (held != content) {
      left_out.emplace(offset, content);
    }
  }
  TRY((*file)->sync());
  TRY(disk.sync_folder(folder));
  return left_out;
}

// Of one volume's blocks at these offsets, what was last sound by the end of the batch.
Result<Contents> last_sound(Volume& volume, const std::vector<std::uint64_t>& offsets,
                            const Stagings& layers, const Batch& batch,
                            Volume::Unreadable unreadable) {
  std::map<std::uint64_t, Versions> followed;
  for (const std::uint64_t offset : offsets) {
    auto versions = Versions::read(volume, offset, unreadable);
    if (!versions) TRY(as_passing(std::unexpected(versions.error())));
    for (const auto& layer : layers) TRY(versions->lay(*layer));
    followed.emplace(offset, std::move(*versions));
  }
  for (const Record& record : batch.records()) {
    const Extent& extent = record.extent;
    if (record.kind == RecordKind::kNote || extent.volume != volume.id() || extent.length == 0)
      continue;
    for (auto block = followed.lower_bound(extent.offset - extent.offset % kBlockBytes);
         block != followed.end() && block->first < extent.end(); ++block) {
      block->second.lay({extent, batch.payload_of(record)});
    }
  }
  Contents blocks;
  for (const auto& [offset, versions] : followed) {
    if (versions.has_been_lost() && versions.is_worth_keeping()) {
      blocks.emplace(offset, versions.last_sound());
    }
  }
  return blocks;
}

}  // namespace

std::string disputed_folder(const std::string& shard_folder) { return shard_folder + "/disputed"; }

std::string displaced_path(const std::string& shard_folder, const std::string& volume) {
  return fmt::format("{}/{}.before-marks", disputed_folder(shard_folder), volume);
}

std::string replaced_path(const std::string& shard_folder, const std::string& volume) {
  return fmt::format("{}/replaced/{}", shard_folder, volume);
}

Status keep_replaced(env::Disk& disk, const std::string& shard_folder, const std::string& volume,
                     const Contents& blocks) {
  TRY(store_blocks(disk, replaced_path(shard_folder, volume), blocks, false));
  return {};
}

Status keep_every_version(env::Disk& disk, const std::string& path, const Contents& blocks,
                          bool may_replace) {
  const auto left_out = store_blocks(disk, path, blocks, may_replace);
  TRY(left_out);
  TRY(store_blocks(disk, path + ".second", *left_out, true));
  return {};
}

Result<Bytes> read_displaced(env::Disk& disk, const std::string& shard_folder,
                             const std::string& volume, env::Range range) {
  const auto file = disk.open(displaced_path(shard_folder, volume), env::OpenMode::kExisting);
  TRY(file);
  Bytes content(range.length, '\0');
  TRY((*file)->read(range.offset, content));
  return content;
}

Status DisplacedByBatch::keep(const Batch& batch, const Volumes& volumes, const Stagings& layers) {
  if (is_kept_ || !rule_holds("keep-what-a-mark-replaces")) return {};
  const int failed_tries = tries_++;
  std::map<VolumeId, std::vector<std::uint64_t>> marked;
  for (const auto& [extent, data] : batch.changes()) {
    for (const std::uint64_t offset : marked_blocks(extent.volume, extent.offset, data)) {
      if (!volumes.check_holds({extent.volume, offset, 1})) break;
      auto& offsets = marked[extent.volume];
      if (offsets.empty() || offsets.back() != offset) offsets.push_back(offset);
    }
  }
  for (const auto& [id, offsets] : marked) {
    const auto volume = volumes.holder_of({id, offsets.back(), 1});
    TRY(volume);
    const auto unreadable = unreadable_after(failed_tries, **volume);
    TRY(unreadable);
    const auto blocks = last_sound(**volume, offsets, layers, batch, *unreadable);
    TRY(blocks);
    const auto stored =
        store_blocks(disk_, displaced_path(folder_, (*volume)->name()), *blocks, true);
    if (!stored) return as_passing(std::unexpected(stored.error()));
  }
  is_kept_ = true;
  return {};
}

Status keep_displaced(env::Disk& disk, const std::string& shard_folder, const WritePlan& plan,
                      bool came_in_batch, Volume::Unreadable unreadable) {
  if (!rule_holds("keep-what-a-mark-replaces")) return {};
  Volume& volume = plan.volume();
  Contents blocks;
  for (const BlockWrite& write : plan.writes()) {
    for (const std::uint64_t offset : marked_blocks(volume.id(), write.range.offset, write.data)) {
      const auto versions = Versions::read(volume, offset, unreadable);
      TRY(versions);
      if (versions->is_worth_keeping()) blocks.emplace(offset, versions->last_sound());
    }
  }
  return keep_every_version(disk, displaced_path(shard_folder, volume.name()), blocks,
                            !came_in_batch);
}

}  // namespace tidemark::store
