#include "store/paged_extents.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kSlotBytes = 8 * kKiB;
constexpr std::size_t kEntriesInPage = kSlotBytes / sizeof(StagedEntry);

std::span<char> bytes_of(std::vector<StagedEntry>& entries) {
  return {reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(StagedEntry)};
}

std::uint64_t checksum_of_page(std::span<const char> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::uint64_t data_bytes_of(const StagedEntry& entry) {
  return entry.staged.is_zero() ? 0 : entry.staged.length;
}

}  // namespace

// The end if the key lies before every page.
PagedExtents::Pages::iterator PagedExtents::page_of(VolumeOffset key) {
  const auto next = pages_.upper_bound(key);
  return next == pages_.begin() ? pages_.end() : std::prev(next);
}

Result<std::vector<StagedEntry>> PagedExtents::list(VolumeOffset from, VolumeOffset to,
                                                    std::size_t most) {
  const std::scoped_lock lock(mutex_);
  Entries found;
  auto page = page_of(from);
  if (page == pages_.end()) {
    page = pages_.begin();
  } else if (page != pages_.begin()) {
    TRY(load(page));
    if (page->second.cached->front().key() > from) --page;  // Its last entry may reach `from`.
  }
  for (; page != pages_.end() && found.size() < most; ++page) {
    if (page->first >= to) break;
    TRY(load(page));
    const Entries& entries = *page->second.cached;
    auto entry = std::ranges::upper_bound(entries, from, {}, &StagedEntry::end);
    for (; entry != entries.end() && entry->key() < to && found.size() < most; ++entry) {
      found.push_back(*entry);
    }
  }
  return found;
}

Status PagedExtents::set(const StagedEntry& entry) {
  const std::scoped_lock lock(mutex_);
  const bool removes = entry.staged.length == 0;
  auto page = page_of(entry.key());
  if (page == pages_.end()) {
    if (removes) return {};
    page = add_page({}, {});
  }
  TRY(load(page));
  Entries& entries = *page->second.cached;
  const auto at = std::ranges::lower_bound(entries, entry.key(), {}, &StagedEntry::key);
  const bool is_present = at != entries.end() && at->key() == entry.key();
  if (removes && !is_present) return {};
  if (!is_present) TRY(evict(page->first));
  page->second.is_dirty = true;
  data_bytes_ += data_bytes_of(entry) - (is_present ? data_bytes_of(*at) : 0);
  if (!is_present) {
    ++count_;
    const auto index = entries.insert(at, entry) - entries.begin();
    if (entries.size() > kEntriesInPage) split(page, index);
  } else if (!removes) {
    *at = entry;
  } else {
    --count_;
    entries.erase(at);
    if (!entries.empty()) return {};
    if (page->second.slot != 0) free_slots_.push_back(page->second.slot);
    pages_.erase(page);
  }
  return {};
}

// Cycles arrive in order, and their pages then stay full.
void PagedExtents::split(Pages::iterator page, std::size_t inserted_at) {
  Entries& entries = *page->second.cached;
  const auto half =
      entries.begin() +
      static_cast<long>(inserted_at + 1 == entries.size() ? inserted_at : entries.size() / 2);
  Entries upper(half, entries.end());
  entries.erase(half, entries.end());
  const VolumeOffset key = upper.front().key();
  add_page(key, std::move(upper));
}

PagedExtents::Pages::iterator PagedExtents::add_page(VolumeOffset key, Entries entries) {
  entries.reserve(kEntriesInPage + 1);
  cached_.push_back(key);
  return pages_
      .emplace(key, Page{.cached = std::make_unique<Entries>(std::move(entries)), .is_dirty = true})
      .first;
}

Status PagedExtents::load(Pages::iterator page) {
  Page& loaded = page->second;
  if (loaded.cached) return {};
  auto entries = std::make_unique<Entries>();
  entries->reserve(kEntriesInPage + 1);
  entries->resize(loaded.stored_count);
  TRY(file_->read((loaded.slot - 1) * kSlotBytes, bytes_of(*entries)));
  if (checksum_of_page(bytes_of(*entries)) != loaded.checksum) {
    return std::unexpected(Error{fmt::format("{} is damaged; restart the node", path_), EBADMSG});
  }
  loaded.cached = std::move(entries);
  cached_.push_back(page->first);
  std::ignore = evict(page->first);  // Reading goes on with a full disk.
  return {};
}

// A page that cannot be written stays, and the others still take their turns.
Status PagedExtents::evict(VolumeOffset in_use) {
  Status status;
  for (std::size_t tries = cached_.size(); tries > 0 && cached_.size() > cached_pages_; --tries) {
    const auto page = pages_.find(cached_.front());
    cached_.pop_front();
    if (page == pages_.end() || !page->second.cached) continue;
    Page& old = page->second;
    if (page->first != in_use && old.is_dirty && (status || old.slot != 0)) {
      if (Status written = write_out(old); !written) status = std::move(written);
    }
    if (page->first == in_use || old.is_dirty) {
      cached_.push_back(page->first);
    } else {
      old.cached.reset();
    }
  }
  return cached_.size() > cached_pages_ ? status : Status{};
}

Status PagedExtents::write_out(Page& page) {
  if (!file_) {
    auto file = disk_.open(path_, env::OpenMode::kCreate);
    TRY(file);
    file_ = std::move(*file);
  }
  const bool is_new = page.slot == 0;
  const std::uint32_t slot = !is_new               ? page.slot
                             : free_slots_.empty() ? slots_ + 1
                                                   : free_slots_.back();
  const std::span<char> bytes = bytes_of(*page.cached);
  Bytes whole(bytes.data(), bytes.size());
  whole.resize(kSlotBytes);  // So that the page can grow without needing space.
  TRY(file_->write((slot - 1) * kSlotBytes, whole));
  if (is_new && !free_slots_.empty()) free_slots_.pop_back();
  slots_ = std::max(slots_, slot);
  page.slot = slot;
  page.checksum = checksum_of_page(bytes);
  page.stored_count = static_cast<std::uint16_t>(page.cached->size());
  page.is_dirty = false;
  return {};
}

std::uint64_t PagedExtents::count() const {
  const std::scoped_lock lock(mutex_);
  return count_;
}

std::uint64_t PagedExtents::data_bytes() const {
  const std::scoped_lock lock(mutex_);
  return data_bytes_;
}

}  // namespace tidemark::store
