#include "store/staging_index.h"

#include <xxhash.h>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMinObsoleteEntries = 256;

void extend(pb::IndexFile& log, const StagedEntry& entry) {
  log.set_bytes(log.bytes() + sizeof entry);
  log.set_hash(XXH3_64bits_withSeed(&entry, sizeof entry, log.hash()));
}

Status append(env::File& file, pb::IndexFile& log, std::span<const StagedEntry> entries) {
  if (entries.empty()) return {};
  TRY(file.write(log.bytes(),
                 {reinterpret_cast<const char*>(entries.data()), entries.size_bytes()}));
  for (const StagedEntry& entry : entries) extend(log, entry);
  return {};
}

}  // namespace

std::string StagingIndex::file_name(std::uint64_t generation) {
  return fmt::format("index-{}", generation);
}

StagingIndex::StagingIndex(env::Disk& disk, std::string folder, pb::IndexFile saved)
    : disk_(disk),
      folder_(std::move(folder)),
      extents_(disk, folder_ + "/" + kScratchFile),
      written_(std::move(saved)),
      is_loaded_(written_.generation() == 0) {}

Status StagingIndex::load_some() {
  if (is_loaded_) return {};
  const std::string path = folder_ + "/" + file_name(written_.generation());
  if (!file_) {
    auto file = disk_.open(path, env::OpenMode::kExisting);
    TRY(file);
    file_ = std::move(*file);
  }
  const std::uint64_t left = (written_.bytes() - loaded_.bytes()) / sizeof(StagedEntry);
  std::vector<StagedEntry> log(std::min<std::uint64_t>(left, kEntriesAtOnce));
  TRY(file_->read(loaded_.bytes(),
                  {reinterpret_cast<char*>(log.data()), log.size() * sizeof(StagedEntry)}));
  for (const StagedEntry& entry : log) {
    TRY(extents_.set(entry));
    extend(loaded_, entry);
  }
  if (log.size() < left) return {};
  if (loaded_.hash() != written_.hash()) return fail("staging index {} is damaged", path);
  is_loaded_ = true;
  return {};
}

Status StagingIndex::set(const StagedEntry& entry) {
  TRY(extents_.set(entry));
  unwritten_.push_back(entry);
  return {};
}

Result<pb::IndexFile> StagingIndex::write_out() {
  const std::uint64_t logged = written_.bytes() / sizeof(StagedEntry) + unwritten_.size();
  if (!file_ || logged > 2 * extents_.count() + kMinObsoleteEntries) {
    TRY(start_generation());
  } else {
    TRY(append(*file_, written_, unwritten_));
  }
  unwritten_.clear();
  return written_;
}

Status StagingIndex::start_generation() {
  pb::IndexFile next;
  next.set_generation(written_.generation() + 1);
  const auto file =
      disk_.open(folder_ + "/" + file_name(next.generation()), env::OpenMode::kCreate);
  TRY(file);
  for (VolumeOffset from;;) {
    const auto entries = extents_.list(from, PagedExtents::kLast, kEntriesAtOnce);
    TRY(entries);
    if (entries->empty()) break;
    TRY(append(**file, next, *entries));
    from = entries->back().end();
  }
  file_ = *file;
  written_ = next;
  return {};
}

}  // namespace tidemark::store
