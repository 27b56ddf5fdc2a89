#include "backlog/spool_files.h"

#include <xxhash.h>

#include <bit>
#include <cstring>

#include "base/rules.h"
#include "base/unfilled.h"

namespace tidemark::backlog {
namespace {

constexpr std::uint64_t kFormat = 0x314c'4f4f'5053'4d54;  // "TMSPOOL1"
constexpr const char* kDataName = "/spool";
constexpr const char* kIndexName = "/spool-index";
constexpr std::uint64_t kBlockBytes = 4 * kKiB;
constexpr std::uint64_t kEntriesInRead = 2048;

struct Slot {
  std::uint64_t format = kFormat;
  SpoolEntry entry;
  std::uint64_t checksum = 0;

  std::uint64_t true_checksum() const { return XXH3_64bits(this, sizeof(Slot) - sizeof checksum); }
};
static_assert(sizeof(Slot) == SpoolFiles::kEntryBytes &&
              std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<Slot>);

bool is_intact(const Slot& slot, std::uint64_t number) {
  const SpoolEntry& entry = slot.entry;
  return slot.format == kFormat && slot.checksum == slot.true_checksum() && entry.slot == number &&
         entry.begin <= entry.end && entry.stored.length <= 2 * kMaxSpanBytes;
}

bool follows(const SpoolEntry& entry, const SpoolEntry& before) {
  const SpoolEntry place = before.next();
  return entry.slot == place.slot && entry.begin == place.begin &&
         entry.stored.offset == place.stored.offset &&
         entry.data_bytes_before == place.data_bytes_before;
}

void punch_before(env::File& file, std::uint64_t offset) {
  if (offset >= kBlockBytes) std::ignore = file.zero({0, offset / kBlockBytes * kBlockBytes});
}

void cut_at(env::File& file, std::uint64_t size) {
  if (file.size().value_or(UINT64_MAX) > size) std::ignore = file.resize(size);
}

}  // namespace

Result<std::shared_ptr<SpoolFiles>> SpoolFiles::open(env::Disk& disk, const std::string& folder) {
  auto data = disk.open(folder + kDataName, env::OpenMode::kCreate);
  TRY(data);
  auto index = disk.open(folder + kIndexName, env::OpenMode::kCreate);
  TRY(index);
  return std::make_shared<SpoolFiles>(disk, folder, std::move(*data), std::move(*index));
}

Status SpoolFiles::remove(env::Disk& disk, const std::string& folder) {
  TRY(disk.remove(folder + kIndexName));
  return disk.remove(folder + kDataName);
}

SpoolFiles::SpoolFiles(env::Disk& disk, std::string folder, std::shared_ptr<env::File> data,
                       std::shared_ptr<env::File> index)
    : disk_(disk), folder_(std::move(folder)), data_(std::move(data)), index_(std::move(index)) {}

Result<std::deque<SpoolEntry>> SpoolFiles::load() {
  const auto size = index_->size();
  TRY(size);
  const auto first = index_->next_data(0);
  TRY(first);
  std::deque<SpoolEntry> entries;
  const std::uint64_t slots = *size / kEntryBytes;
  for (std::uint64_t number = *first ? (*first)->offset / kEntryBytes : slots; number < slots;) {
    std::vector<Slot> read(std::min(kEntriesInRead, slots - number));
    TRY(index_->read(number * kEntryBytes,
                     {reinterpret_cast<char*>(read.data()), read.size() * kEntryBytes}));
    for (const Slot& slot : read) {
      if (!is_intact(slot, number++)) continue;
      if (!entries.empty() && !follows(slot.entry, entries.back())) entries.clear();
      entries.push_back(slot.entry);
    }
  }
  is_unsynced_ = !entries.empty();  // After a kill they may be only in the page cache.
  return entries;
}

Status SpoolFiles::append(SpoolEntry& entry, ByteView stored) {
  entry.stored.length = stored.size();
  entry.checksum = std::to_underlying(store::checksum_of(stored));
  if (!stored.empty()) {
    TRY(data_->write(entry.stored.offset, stored));
    data_->start_writeback();
  }
  Slot slot{.entry = entry};
  slot.checksum = slot.true_checksum();
  TRY(index_->write(entry.slot * kEntryBytes, {reinterpret_cast<const char*>(&slot), sizeof slot}));
  is_unsynced_ = true;
  if (stored.empty()) sync();  // An idle shard makes no checkpoint.
  return {};
}

Result<Span> SpoolFiles::read(const SpoolEntry& entry) {
  Bytes stored;
  resize_unfilled(stored, entry.stored.length);
  // The kernel's own read-ahead keeps too little in flight for a disk that takes time.
  data_->prefetch({entry.stored.offset, entry.stored.length + kMaxSpanBytes});
  TRY(data_->read(entry.stored.offset, stored));
  if (std::to_underlying(store::checksum_of(stored)) != entry.checksum) {
    return fail("{}/spool is damaged at offset {}", folder_, entry.stored.offset);
  }
  return Span::decode(stored, entry.begin, entry.end);
}

void SpoolFiles::free_before(const SpoolEntry& entry) {
  if (entry.slot > 0) std::ignore = index_->zero({0, entry.slot * kEntryBytes});
  punch_before(*data_, entry.stored.offset);
}

void SpoolFiles::free_from(const SpoolEntry& entry) {
  cut_at(*index_, entry.slot * kEntryBytes);
  cut_at(*data_, entry.stored.offset);
}

Status SpoolFiles::before_checkpoint(Lsn /*lsn*/) {
  if (rule_holds("sync-spool-before-checkpoint")) sync();
  return {};
}

// Nothing waits for a sync that failed: whatever that lost fails its checksum.
void SpoolFiles::sync() {
  if (!is_unsynced_.exchange(false)) return;
  std::ignore = data_->sync();
  std::ignore = index_->sync();
  if (!are_names_synced_) are_names_synced_ = disk_.sync_folder(folder_).has_value();
}

}  // namespace tidemark::backlog
