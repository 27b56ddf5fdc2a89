#include "undo/index.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "undo/frames.h"

namespace tidemark::undo {
namespace {

constexpr std::size_t kEntriesInPage = 73;
constexpr std::uint64_t kPagesInBuildStep = 16;  // They cost about as much as four lookups.
constexpr std::uint64_t kReadsBeforeAFilter = 8;
constexpr std::uint64_t kReadsAfterAFailure = 4096;

struct StoredPage {
  std::array<IndexEntry, kEntriesInPage> entries{};  // Those that are unused have no length.
  std::uint64_t hash = 0;

  std::uint64_t hash_as(std::uint64_t number) const {
    return XXH3_64bits_withSeed(entries.data(), sizeof entries, number);
  }
};
using PageBytes = std::array<char, kFilePageBytes>;
using Trailer = std::array<char, sizeof(std::uint64_t)>;

}  // namespace

Result<IndexWriter> IndexWriter::create(env::Disk& disk, const std::string& path) {
  auto file = disk.open(path, env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->resize(0));
  IndexWriter writer;
  writer.file_ = std::move(*file);
  return writer;
}

Status IndexWriter::add(const Extent& extent, const Patch& patch) {
  if (!levels_.empty() && patch.is_zeroes()) {
    IndexEntry& last = levels_[0].back();
    if (last.piece_bytes == 0 && last.end() == store::VolumeOffset{extent.volume, extent.offset}) {
      last.length += extent.length;
      return {};
    }
  }
  return add_at(0, {std::to_underlying(extent.volume), extent.offset, extent.length, patch.layer,
                    patch.at, patch.hash, patch.piece_bytes, patch.skip});
}

Status IndexWriter::add_at(std::size_t level, const IndexEntry& entry) {
  if (level == levels_.size()) levels_.emplace_back();
  if (levels_[level].size() == kEntriesInPage) {
    const auto link = write_page(level);
    TRY(link);
    TRY(add_at(level + 1, *link));
  }
  levels_[level].push_back(entry);
  return {};
}

Result<IndexEntry> IndexWriter::write_page(std::size_t level) {
  StoredPage page;
  std::ranges::copy(levels_[level], page.entries.begin());
  page.hash = page.hash_as(pages_);
  const auto bytes = std::bit_cast<PageBytes>(page);
  TRY(file_->write(pages_ * kFilePageBytes, {bytes.data(), bytes.size()}));
  IndexEntry link = levels_[level].back();
  link.at = pages_++;
  levels_[level].clear();
  return link;
}

Status IndexWriter::finish(history::proto::IndexHeader& header) {
  for (std::size_t level = 0; level < levels_.size(); ++level) {
    const auto link = write_page(level);
    TRY(link);
    if (level + 1 < levels_.size()) TRY(add_at(level + 1, *link));
  }
  header.set_pages(pages_);
  header.set_levels(static_cast<std::uint32_t>(levels_.size()));
  const std::uint64_t at = pages_ * kFilePageBytes;
  const auto trailer = std::bit_cast<Trailer>(at);
  TRY(file_->write(at, frame(header, at).append(trailer.data(), trailer.size())));
  return file_->sync();
}

Result<history::proto::IndexHeader> Index::read_header(env::Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  Trailer trailer{};
  TRY((*file)->read(*size - std::min<std::uint64_t>(*size, trailer.size()), trailer));
  history::proto::IndexHeader header;
  TRY(read_frame(**file, std::min(std::bit_cast<std::uint64_t>(trailer), *size), header));
  return header;
}

Status Index::read(std::uint64_t number, Page& page) {
  if (page.number == number && !page.entries.empty()) return {};
  ++page_reads_;
  PageBytes bytes;
  TRY(file_->read(number * kFilePageBytes, bytes));
  const auto stored = std::bit_cast<StoredPage>(bytes);
  if (stored.hash != stored.hash_as(number)) {
    return fail("the history is damaged: a page of an index fails its checksum");
  }
  page.number = number;
  page.entries.assign(stored.entries.begin(),
                      std::ranges::find(stored.entries, std::uint64_t{0}, &IndexEntry::length));
  return {};
}

Result<std::span<const IndexEntry>> Index::find(store::VolumeOffset place) {
  std::span<const IndexEntry> rest;
  std::uint64_t number = root_;
  for (Page& page : path_) {
    TRY(read(number, page));
    rest = {std::ranges::upper_bound(page.entries, place, {}, &IndexEntry::end),
            page.entries.end()};
    if (rest.empty()) break;
    number = rest.front().at;
  }
  return rest;
}

// Pages above the leaves only repeat earlier entries. Damage is left for a lookup to find.
void Index::build_some_filter() {
  next_build_at_ = page_reads_ + kReadsAfterAFailure;
  if (!filter_) filter_ = IndexFilter::create((root_ + 1) * kEntriesInPage);
  if (!filter_) return;
  std::vector<StoredPage> pages(std::min(kPagesInBuildStep, root_ + 1 - filtered_pages_));
  if (!file_->read(filtered_pages_ * kFilePageBytes,
                   {reinterpret_cast<char*>(pages.data()), pages.size() * kFilePageBytes})) {
    return;
  }
  for (const StoredPage& page : pages) {
    if (page.hash != page.hash_as(filtered_pages_)) return;
    for (const IndexEntry& entry : page.entries) {
      if (entry.length != 0) filter_->add(entry.extent());
    }
    ++filtered_pages_;
  }
  next_build_at_ = page_reads_ + 1;
}

Result<std::vector<Patchwork::Part>> Index::list(const Extent& extent, std::size_t most) {
  if (filtered_pages_ <= root_ && extent.length <= IndexFilter::kLongestAsked &&
      page_reads_ >= std::max(next_build_at_, kReadsBeforeAFilter)) {
    build_some_filter();
  }
  if (filtered_pages_ > root_ && !filter_->may_touch(extent)) return {};
  std::vector<Patchwork::Part> parts;
  for (std::uint64_t from = extent.offset; from < extent.end();) {
    const auto entries = find({extent.volume, from});
    TRY(entries);
    if (entries->empty()) break;
    for (const IndexEntry& entry : *entries) {
      const Extent whole = entry.extent();
      if (whole.volume != extent.volume || whole.offset >= extent.end()) return parts;
      const Extent part = store::intersection(whole, extent);
      const Patch patch{.at = entry.at,
                        .hash = entry.hash,
                        .piece_bytes = entry.piece_bytes,
                        .skip = entry.skip,
                        .layer = entry.layer};
      parts.push_back({part, patch.narrowed(whole, part)});
      if (parts.size() == most) return parts;
      from = part.end();
    }
  }
  return parts;
}

}  // namespace tidemark::undo
