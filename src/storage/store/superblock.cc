#include "store/superblock.h"

#include <xxhash.h>

#include <array>
#include <cstring>
#include <optional>

#include "store/record_format.h"

namespace tidemark::store {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'M', 'S', 'T', 'O', 'R', 'E', '\n'};
constexpr std::uint32_t kVersion = 4;
constexpr std::uint32_t kOldestVersion = 1;  // Opens as it is, and is at once saved as the newest.

struct SlotHeader {
  std::uint64_t checksum = 0;  // Of the rest of the header, and the body.
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kVersion;
  std::uint32_t body_bytes = 0;
  std::uint64_t sequence = 0;
};

struct Slot {
  SlotHeader header;
  ByteView bytes;  // Header and body.
};

std::uint64_t seal_of(ByteView slot) {
  slot.remove_prefix(sizeof SlotHeader::checksum);
  return XXH3_64bits(slot.data(), slot.size());
}

std::optional<Slot> intact_slot(ByteView bytes) {
  SlotHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.substr(0, sizeof header + header.body_bytes);
  if (header.magic != kMagic || header.checksum != seal_of(bytes)) return std::nullopt;
  return Slot{header, bytes};
}

// In the file, of the piece of a slot that begins at its byte `at`.
std::uint64_t offset_of(int slot, std::uint64_t at) {
  return 2 * at + slot * SuperblockFile::kSlotBytes;
}

// Without its padding, where a bad sector does no harm.
Result<Bytes> read_slot(env::File& file, int slot) {
  SlotHeader header;
  TRY(file.read(offset_of(slot, 0), {reinterpret_cast<char*>(&header), sizeof header}));
  const Result<std::uint64_t> size = file.size();  // Bounds a length that is damaged.
  TRY(size);
  Bytes bytes(sizeof header + std::min<std::uint64_t>(header.body_bytes, *size), '\0');
  for (std::uint64_t at = 0; at < bytes.size(); at += SuperblockFile::kSlotBytes) {
    TRY(file.read(offset_of(slot, at),
                  {&bytes[at], std::min(bytes.size() - at, SuperblockFile::kSlotBytes)}));
  }
  return bytes;
}

}  // namespace

Result<pb::Superblock> SuperblockFile::read(bool will_write) {
  const Result<Bytes> first_bytes = read_slot(*file_, 0);
  const Result<Bytes> second_bytes = read_slot(*file_, 1);
  const auto first = first_bytes ? intact_slot(*first_bytes) : std::nullopt;
  const auto second = second_bytes ? intact_slot(*second_bytes) : std::nullopt;
  if (!second) TRY(first_bytes);
  if (!first) TRY(second_bytes);
  if (!first && !second) return fail("both copies of superblock {} are damaged", path_);
  const Slot& newest = first ? *first : *second;  // The first is always written first.
  if (newest.header.version < kOldestVersion || newest.header.version > kVersion) {
    return fail("superblock {} has format version {}, and this program reads versions {} to {}",
                path_, newest.header.version, kOldestVersion, kVersion);
  }
  pb::Superblock contents;
  if (!contents.ParseFromString(Bytes(newest.bytes.substr(sizeof(SlotHeader)))) ||
      contents.lineage().incarnations_size() != contents.lineage().first_lsns_size()) {
    return fail("superblock {} cannot be understood", path_);
  }
  // The next write overwrites the first slot, so the second must be on the disk. If it is older
  // than the first, it was synced before the first was written.
  if (will_write && first && (!second || second->header.sequence >= first->header.sequence)) {
    TRY(write_slot(1, first->bytes));
  }
  sequence_ = newest.header.sequence;
  // An earlier release must be shut out before anything else of the store changes.
  if (will_write && newest.header.version < kVersion) {
    TRY(write(newest.bytes.substr(sizeof(SlotHeader))));
  }
  return contents;
}

Status SuperblockFile::write(ByteView serialized) {
  const SlotHeader header{.body_bytes = static_cast<std::uint32_t>(serialized.size()),
                          .sequence = ++sequence_};
  Bytes slot(reinterpret_cast<const char*>(&header), sizeof header);
  slot.append(serialized);
  const std::uint64_t checksum = seal_of(slot);
  std::memcpy(slot.data(), &checksum, sizeof checksum);
  reserve_beyond(slot.size());
  TRY(write_slot(0, slot));
  return write_slot(1, slot);
}

// So that the contents can double on a full disk. If it is full already, the next save tries again.
void SuperblockFile::reserve_beyond(std::uint64_t slot_bytes) {
  const std::uint64_t wanted = round_up(2 * slot_bytes, kSlotBytes);
  if (wanted > reserved_ && file_->allocate({2 * reserved_, 2 * (wanted - reserved_)}))
    reserved_ = wanted;
}

Status SuperblockFile::write_slot(int index, ByteView slot) {
  // In whole sectors, or the kernel would first read one, and it may be bad.
  const Bytes padded = Bytes(slot) + Bytes(-slot.size() % env::kSectorBytes, '\0');
  for (std::uint64_t at = 0; at < padded.size(); at += kSlotBytes) {
    TRY(file_->write(offset_of(index, at), ByteView(padded).substr(at, kSlotBytes)));
  }
  return file_->sync();
}

Superblock::Superblock(env::Loop& loop, Host& host, SuperblockFile file, pb::Superblock contents)
    : host_(host),
      file_(std::move(file)),
      contents_(std::move(contents)),
      durable_state_(contents_.state()),
      worker_(loop.worker("superblock", env::Priority::kUrgent)) {}

void Superblock::save(Callback<> done) {
  if (host_.is_halted()) return;
  waiting_.push_back(std::move(done));
  start_write();
}

void Superblock::start_write() {
  if (is_writing_ || waiting_.empty()) return;
  is_writing_ = true;
  worker_->compute([this, bytes = contents_.SerializeAsString()] { return file_.write(bytes); },
                   [this, state = contents_.state(),
                    covered = std::exchange(waiting_, {})](const Status& status) mutable {
                     if (!status) host_.halt(status.error());
                     if (host_.is_halted()) return;
                     durable_state_ = std::move(state);
                     for (Callback<>& done : covered) done();
                     is_writing_ = false;
                     start_write();
                   });
}

}  // namespace tidemark::store
