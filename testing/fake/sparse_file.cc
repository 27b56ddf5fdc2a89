#include "fake/sparse_file.h"

#include <algorithm>
#include <cstring>
#include <ranges>

namespace tidemark::fake {
namespace {

constexpr std::size_t kMostVersions = 4;

constexpr std::uint64_t page_of(std::uint64_t offset) { return offset / SparseFile::kPageBytes; }
constexpr std::uint64_t pages_to_hold(std::uint64_t bytes) {
  return page_of(bytes + SparseFile::kPageBytes - 1);
}

// The part of a range that lies in one page.
struct Overlap {
  Overlap(env::Range range, std::uint64_t page) {
    const std::uint64_t page_start = page * SparseFile::kPageBytes;
    const std::uint64_t start = std::max(range.offset, page_start);
    in_page = start - page_start;
    in_range = start - range.offset;
    length = std::min(range.length - in_range, SparseFile::kPageBytes - in_page);
  }
  std::uint64_t in_page;
  std::uint64_t in_range;
  std::uint64_t length;
};

template <typename T>
void add_version(std::vector<T>& versions, const T& version) {
  if (versions.size() == kMostVersions) versions.erase(versions.begin() + 1);
  versions.push_back(version);
}

}  // namespace

std::uint64_t SparseFile::bytes_needed_for(env::Range range) const {
  if (range.length == 0) return 0;
  return kPageBytes *
         blocks_.count_missing(page_of(range.offset), pages_to_hold(range.offset + range.length));
}

void SparseFile::read(std::uint64_t offset, std::span<char> out) const {
  if (out.empty()) return;
  const std::uint64_t end = pages_to_hold(offset + out.size());
  std::uint64_t filled = 0;
  for (auto it = pages_.lower_bound(page_of(offset)); it != pages_.end() && it->first < end; ++it) {
    const Overlap part({offset, out.size()}, it->first);
    std::memset(out.data() + filled, 0, part.in_range - filled);
    std::memcpy(out.data() + part.in_range, it->second->data() + part.in_page, part.length);
    filled = part.in_range + part.length;
  }
  std::memset(out.data() + filled, 0, out.size() - filled);
}

void SparseFile::read_synced(std::uint64_t offset, std::span<char> out) const {
  if (out.empty()) return;
  read(offset, out);
  const std::uint64_t end = pages_to_hold(offset + out.size());
  for (auto it = dirty_.lower_bound(page_of(offset)); it != dirty_.end() && it->first < end; ++it) {
    const Overlap part({offset, out.size()}, it->first);
    if (const SharedPage& synced = it->second.older.front()) {
      std::memcpy(out.data() + part.in_range, synced->data() + part.in_page, part.length);
    } else {
      std::memset(out.data() + part.in_range, 0, part.length);
    }
  }
}

std::optional<env::Range> SparseFile::next_data(std::uint64_t offset) const {
  auto page = pages_.lower_bound(page_of(offset));
  if (offset >= size_ || page == pages_.end()) return std::nullopt;
  const std::uint64_t start = std::max(offset, page->first * kPageBytes);
  std::uint64_t end = page->first;
  for (; page != pages_.end() && page->first == end; ++page) ++end;
  return env::Range{start, std::min(end * kPageBytes, size_) - start};
}

void SparseFile::remember(std::uint64_t index, const SharedPage& page) {
  DirtyPage& dirty = dirty_[index];
  dirty.abandoned = false;
  add_version(dirty.older, page);
}

SparseFile::Page& SparseFile::own(SharedPage& page) {
  if (!page) page = std::make_shared<Page>();
  if (page.use_count() > 1) page = std::make_shared<Page>(*page);
  return *page;
}

void SparseFile::set_size(std::uint64_t size) {
  if (size != size_) add_version(older_sizes_, size_);
  size_ = size;
}

void SparseFile::write(std::uint64_t offset, ByteView data) {
  if (data.empty()) return;
  allocate({offset, data.size()});
  last_write_offset_ = offset;
  for (auto index = page_of(offset); index < pages_to_hold(offset + data.size()); ++index) {
    SharedPage& page = pages_[index];
    remember(index, page);
    const Overlap part({offset, data.size()}, index);
    if (part.length == kPageBytes) damaged_.erase(index);
    std::memcpy(own(page).data() + part.in_page, data.data() + part.in_range, part.length);
  }
}

void SparseFile::zero(env::Range range) {
  if (range.length == 0) return;
  const std::uint64_t end = range.offset + range.length;
  for (auto it = dirty_.lower_bound(page_of(range.offset));
       it != dirty_.end() && it->first < pages_to_hold(end); ++it) {
    it->second.abandoned = false;
  }
  auto page = pages_.lower_bound(page_of(range.offset));
  while (page != pages_.end() && page->first < pages_to_hold(end)) {
    remember(page->first, page->second);
    const Overlap part(range, page->first);
    if (part.length == kPageBytes) {
      page = pages_.erase(page);
    } else {
      std::memset(own(page->second).data() + part.in_page, 0, part.length);
      ++page;
    }
  }
  blocks_.remove(pages_to_hold(range.offset), page_of(end));
}

void SparseFile::allocate(env::Range range) {
  if (range.length == 0) return;
  blocks_.add(page_of(range.offset), pages_to_hold(range.offset + range.length));
  set_size(std::max(size_, range.offset + range.length));
}

void SparseFile::resize(std::uint64_t size) {
  if (size < size_) zero({size, pages_to_hold(size_) * kPageBytes - size});
  set_size(size);
}

std::vector<std::uint64_t> SparseFile::unsynced_pages() const {
  const auto indices = std::views::keys(dirty_);
  return {indices.begin(), indices.end()};
}

void SparseFile::sync() {
  last_synced_ = unsynced_pages();
  std::erase_if(dirty_, [](const auto& entry) { return !entry.second.abandoned; });
  older_sizes_.clear();
}

void SparseFile::abandon_dirty_pages() {
  for (auto& [index, dirty] : dirty_) dirty.abandoned = true;
}

void SparseFile::lose_unsynced(Random& random, double keep_chance) {
  // With no chance of keeping anything, exactly what was synced is left.
  const auto older = [&](auto& versions) {
    return keep_chance == 0 ? versions.front() : random.pick(versions);
  };
  std::uint64_t size = size_;
  if (!older_sizes_.empty() && !random.chance(keep_chance)) size = older(older_sizes_);
  for (auto& [index, dirty] : dirty_) {
    for (std::uint64_t at = 0; at < kPageBytes; at += kSectorBytes) {
      if (random.chance(keep_chance)) continue;
      if (const SharedPage old = older(dirty.older)) {
        std::memcpy(own(pages_[index]).data() + at, old->data() + at, kSectorBytes);
        blocks_.add(index, index + 1);
        size_ = std::max(size_, (index + 1) * kPageBytes);  // So that resize() trims it.
      } else if (const auto page = pages_.find(index); page != pages_.end()) {
        std::memset(own(page->second).data() + at, 0, kSectorBytes);
      }
    }
  }
  resize(size);
  settle();
}

void SparseFile::settle() {
  dirty_.clear();
  older_sizes_.clear();
}

void SparseFile::flip_bit(std::uint64_t offset, unsigned bit) {
  char& byte = own(pages_[page_of(offset)])[offset % kPageBytes];
  byte = static_cast<char>(byte ^ (1 << bit));
  damaged_.insert(page_of(offset));
  blocks_.add(page_of(offset), page_of(offset) + 1);
}

void SparseFile::fill_page_with_garbage(std::uint64_t index, Random& random) {
  for (char& byte : own(pages_[index])) byte = static_cast<char>(random.next());
  blocks_.add(index, index + 1);
  damaged_.insert(index);
}

}  // namespace tidemark::fake
