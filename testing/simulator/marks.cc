#include "simulator/marks.h"

#include "base/zeroes.h"
#include "simulator/held_copy.h"
#include "simulator/shape.h"
#include "store/displaced.h"

namespace tidemark::simulator {

namespace {

using store::kBlockBytes;

std::string volume_path(const Part& part, const config::Volume& volume) {
  return folder_of(part.shard) + "/volumes/" + volume.name;
}

Bytes block_on(const Hosts& hosts, const std::string& node, const std::string& path,
               std::uint64_t offset) {
  Bytes content(kBlockBytes, '\0');
  if (const fake::SparseFile* file = hosts.machine(node).disk().peek(path))
    file->read(offset, content);
  return content;
}

}  // namespace

Holes marks_in(const Image& image, const Part& part) {
  Holes marks;
  for (std::uint64_t offset = 0; offset < image.size(); offset += kBlockBytes) {
    const auto [volume, at] = volume_at(part, offset);
    if (store::find_mark(volume_id(volume->name), at, ByteView(image).substr(offset, kBlockBytes)))
      marks.insert(offset);
  }
  return marks;
}

Image with_marks(Image image, const Part& part, const Holes& blocks) {
  for (const std::uint64_t offset : blocks) {
    if (offset >= image.size()) break;
    const auto [volume, at] = volume_at(part, offset);
    store::fill_with_mark(volume_id(volume->name), at,
                          std::span(image).subspan(offset, kBlockBytes));
  }
  return image;
}

bool lacks_in_its_files(const Hosts& hosts, const std::string& node, const Part& part,
                        const Holes& blocks) {
  const Holes unverifiable = hosts.wounds().unverifiable(node, part);
  return std::ranges::all_of(blocks, [&](std::uint64_t offset) {
    const auto [volume, at] = volume_at(part, offset);
    const Bytes block = block_on(hosts, node, volume_path(part, *volume), at);
    return unverifiable.contains(offset) || store::find_mark(volume_id(volume->name), at, block);
  });
}

bool has_no_second_copy_of(const Hosts& hosts, const std::string& source, const Part& part,
                           const Holes& blocks) {
  const config::Config& config = hosts.config();
  return config.shards.contains(part.shard) &&
         std::ranges::all_of(
             config.copies_of(config.shards.at(part.shard), config.nodes.at(source).site),
             [&](const std::string& node) {
               return node == source || lacks_in_its_files(hosts, node, part, blocks);
             });
}

// See docs/formats/checksums.md. Such a file may outlast a write to its place, and then means
// nothing.
Holes MarkWatch::unplaced_marks(const std::string& node, const Part& part) {
  const fake::Disk& disk = hosts_.machine(node).disk();
  auto& places = beneath_[{node, hosts_.swapped_at(node), part.name}];
  auto before = std::exchange(places, {});
  Holes marks;
  const auto superblock = read_superblock(disk, folder_of(part.shard));
  if (!superblock) return marks;
  for (const store::pb::Volume& volume : superblock->volumes()) {
    const std::string folder = fmt::format("{}/checksums/{}.unplaced/", folder_of(part.shard),
                                           volume.checksums().serial());
    const auto place = place_of(part, volume_id(volume.name()));
    if (!place || disk.peek(folder) == nullptr) continue;
    for (const std::string& path : disk.files()) {
      if (!path.starts_with(folder) || path.ends_with(".new")) continue;
      const std::uint64_t at = std::stoull(path.substr(folder.size())) * kBlockBytes;
      const Bytes there = block_on(hosts_, node, volume_path(part, {.name = volume.name()}), at);
      places[path] = before.try_emplace(path, there).first->second;
      if (places[path] == there && hosts_.wounds().may_have_cost(volume.name(), {at, kBlockBytes}))
        marks.insert(place->offset + at);
    }
  }
  return marks;
}

Holes MarkWatch::holes_in(const std::string& node, const Part& part, const Image& held) {
  Holes holes = marks_in(held, part);
  holes.merge(unplaced_marks(node, part));
  holes.merge(hosts_.wounds().unreliable(node, part));
  return holes;
}

Status MarkWatch::check(std::uint64_t epoch, const std::string& node, const Part& part,
                        const Image& held, const std::optional<Image>& right) {
  Look& look = last_[{epoch, node, part.name}];
  const Look before = std::exchange(look, {hosts_.world().now(), held});
  const Holes unverifiable = hosts_.wounds().unverifiable(node, part);
  for (const std::uint64_t offset : marks_in(held, part)) {
    const auto [volume, at] = volume_at(part, offset);
    if (!hosts_.wounds().may_have_cost(volume->name, {at, kBlockBytes})) {
      return fail("{} has a mark in {} at {}, where nothing struck", node, volume->name, at);
    }
    if (unverifiable.contains(offset) || hosts_.swapped_at(node) >= before.at ||
        offset >= before.image.size() || (right && offset >= right->size())) {
      continue;
    }
    const ByteView block = before.marked.contains(offset)
                               ? before.marked.at(offset)
                               : ByteView(before.image).substr(offset, kBlockBytes);
    if (is_zeroes(block) || (right && block != ByteView(*right).substr(offset, kBlockBytes)))
      continue;
    // Until the mark is applied, the block may be in the journal alone. So it is looked for again.
    look.marked[offset] = block;
    if (right && !is_on_disk(node, part, offset, block) && has_applied_mark(node, part, offset)) {
      return fail("a mark has cost {} its good copy of {} at {}", node, volume->name, at);
    }
  }
  return {};
}

bool MarkWatch::has_applied_mark(const std::string& node, const Part& part,
                                 std::uint64_t offset) const {
  const auto applied = read_applied(hosts_.machine(node).disk(), folder_of(part.shard), part);
  return applied && marks_in(*applied, part).contains(offset);
}

bool MarkWatch::is_on_disk(const std::string& node, const Part& part, std::uint64_t offset,
                           ByteView block) const {
  const auto [volume, at] = volume_at(part, offset);
  return block_on(hosts_, node, volume_path(part, *volume), at).starts_with(block) ||
         block_on(hosts_, node, store::displaced_path(folder_of(part.shard), volume->name), at)
             .starts_with(block);
}

}  // namespace tidemark::simulator
