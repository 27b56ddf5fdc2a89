#include "store/staging_index.h"

#include <xxhash.h>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMinObsoleteEntries = 256;

template <typename Entry>
std::uint64_t extend_hash(std::uint64_t hash, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) hash = XXH3_64bits_withSeed(&entry, sizeof entry, hash);
  return hash;
}

}  // namespace

std::string StagingIndex::file_name(std::uint64_t generation) {
  return fmt::format("index-{}", generation);
}

Status StagingIndex::load(const pb::IndexFile& saved) {
  const std::string path = folder_ + "/" + file_name(saved.generation());
  const auto file = disk_.open(path, env::OpenMode::kExisting);
  TRY(file);
  std::vector<LogEntry> log(saved.bytes() / sizeof(LogEntry));
  TRY((*file)->read(0, {reinterpret_cast<char*>(log.data()), log.size() * sizeof(LogEntry)}));
  if (extend_hash(0, log) != saved.hash()) return fail("staging index {} is damaged", path);
  for (const LogEntry& entry : log) replay(entry);
  written_ = saved;
  file_ = *file;
  return {};
}

void StagingIndex::set(VolumeOffset key, const StagedExtent& extent) {
  replay(unwritten_.emplace_back(std::to_underlying(key.first), key.second, extent));
}

void StagingIndex::replay(const LogEntry& entry) {
  const VolumeOffset key{static_cast<VolumeId>(entry.volume), entry.offset};
  StagedExtent& slot = extents_[key];
  if (!slot.is_zero()) data_bytes_ -= slot.length;
  slot = entry.extent;
  if (!slot.is_zero()) data_bytes_ += slot.length;
  if (slot.length == 0) extents_.erase(key);
}

Result<pb::IndexFile> StagingIndex::write_out() {
  pb::IndexFile next = written_;
  std::shared_ptr<env::File> file = file_;
  std::vector<LogEntry> snapshot;
  const std::uint64_t logged = written_.bytes() / sizeof(LogEntry) + unwritten_.size();
  const bool starts_afresh = !file || logged > 2 * extents_.size() + kMinObsoleteEntries;
  if (starts_afresh) {
    next.Clear();
    next.set_generation(written_.generation() + 1);
    const auto created =
        disk_.open(folder_ + "/" + file_name(next.generation()), env::OpenMode::kCreate);
    TRY(created);
    file = *created;
    for (const auto& [key, extent] : extents_) {
      snapshot.emplace_back(std::to_underlying(key.first), key.second, extent);
    }
  }
  const std::vector<LogEntry>& entries = starts_afresh ? snapshot : unwritten_;
  const ByteView bytes(reinterpret_cast<const char*>(entries.data()),
                       entries.size() * sizeof(LogEntry));
  if (!bytes.empty()) TRY(file->write(next.bytes(), bytes));
  next.set_bytes(next.bytes() + bytes.size());
  next.set_hash(extend_hash(next.hash(), entries));
  unwritten_.clear();
  file_ = file;
  written_ = next;
  return next;
}

}  // namespace tidemark::store
