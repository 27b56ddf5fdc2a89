#include "undo/patchwork.h"

#include <xxhash.h>

#include <algorithm>

namespace tidemark::undo {
namespace {

constexpr std::uint64_t kBytesPerPatch = 80;

}  // namespace

Patch Patch::narrowed(const Extent& whole, const Extent& part) const {
  Patch patch = *this;
  const std::uint64_t skipped = part.offset - whole.offset;
  if (patch.piece_bytes == 0) {
    patch.at += skipped;
  } else {
    patch.skip += static_cast<std::uint32_t>(skipped);
  }
  patch.length = part.length;
  return patch;
}

Status Patch::read(std::span<char> out) const {
  if (file == nullptr) {
    std::ranges::fill(out, '\0');
    return {};
  }
  if (piece_bytes == 0) return file->read(at, out);
  Bytes piece(piece_bytes, '\0');
  TRY(file->read(at, piece));
  if (XXH3_64bits(piece.data(), piece.size()) != hash) {
    return fail("the history is damaged: saved content fails its checksum");
  }
  piece.copy(out.data(), out.size(), skip);
  return {};
}

std::vector<Patchwork::Part> Patchwork::cover(const Extent& extent, std::size_t most) const {
  std::vector<Part> parts;
  auto entry = store::first_reaching(patches_, extent);
  for (Extent rest = extent; rest.length != 0 && parts.size() < most;) {
    Part part{rest};
    if (store::starts_before_end(patches_, entry, rest)) {
      const Extent whole = store::extent_of(*entry);
      if (whole.offset > rest.offset) {
        part.extent.length = whole.offset - rest.offset;
      } else {
        part.extent = store::intersection(whole, rest);
        part.patch = entry->second.narrowed(whole, part.extent);
        ++entry;
      }
    }
    rest = {rest.volume, part.extent.end(), rest.end() - part.extent.end()};
    parts.push_back(part);
  }
  return parts;
}

std::vector<Patchwork::Part> Patchwork::list(const Extent& extent, std::size_t most) const {
  std::vector<Part> parts;
  for (auto entry = store::first_reaching(patches_, extent);
       store::starts_before_end(patches_, entry, extent) && parts.size() < most; ++entry) {
    const Extent whole = store::extent_of(*entry);
    const Extent part = store::intersection(whole, extent);
    parts.push_back({part, entry->second.narrowed(whole, part)});
  }
  return parts;
}

void Patchwork::split_at(VolumeId volume, std::uint64_t offset) {
  const auto entry = store::first_reaching(patches_, {volume, offset, 0});
  if (!store::starts_before_end(patches_, entry, {volume, offset, 0})) return;
  const Extent whole = store::extent_of(*entry);
  const Patch rest = entry->second.narrowed(whole, {volume, offset, whole.end() - offset});
  entry->second.length = offset - whole.offset;
  patches_[{volume, offset}] = rest;
}

void Patchwork::hide_in(store::DigestPage& page) const {
  const store::Cover cover(page, [&](const Extent& rest) -> std::optional<store::Cover::Part> {
    const auto first = store::first_reaching(patches_, rest);
    if (!store::starts_before_end(patches_, first, rest)) return std::nullopt;
    return store::Cover::Part{store::extent_of(*first), first->second.file == nullptr};
  });
  cover.lay_over(page);
}

void Patchwork::lay_over(const Extent& extent, Patch patch) {
  split_at(extent.volume, extent.offset);
  split_at(extent.volume, extent.end());
  patches_.erase(patches_.lower_bound({extent.volume, extent.offset}),
                 patches_.lower_bound({extent.volume, extent.end()}));
  patch.length = extent.length;
  patches_[{extent.volume, extent.offset}] = patch;
}

void Patchwork::lay_under(const Extent& extent, Patch patch) {
  for (const Part& part : cover(extent)) {
    if (part.patch) continue;
    patches_[{extent.volume, part.extent.offset}] = patch.narrowed(extent, part.extent);
  }
}

std::uint64_t Patchwork::memory_bytes() const { return patches_.size() * kBytesPerPatch; }

}  // namespace tidemark::undo
