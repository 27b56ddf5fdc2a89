#include "store/intent_log.h"

#include <xxhash.h>

#include <cstring>

#include "env/bad_sectors.h"
#include "env/latched_file.h"

namespace tidemark::store {
namespace {

// So that overwriting what a volume already has goes on when the disk is full.
constexpr std::uint64_t kReservedBytes = 4 * kMiB;

struct FrameHeader {
  std::uint64_t hash = 0;  // Of the rest of the frame, seeded with that of the frame before.
  std::uint64_t body_bytes = 0;
};

struct IntentHeader {
  std::uint64_t serial = 0;
  std::uint64_t offset = 0;
  std::uint64_t length : 62 = 0;
  std::uint64_t has_only_sum : 1 = 0;
  std::uint64_t has_piece : 1 = 0;
};

template <typename T>
void put(const T& value, Bytes& out) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
bool take(ByteView& bytes, T& value) {
  if (bytes.size() < sizeof value) return false;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return true;
}

FrameHeader header_of(ByteView frame) {
  FrameHeader header;
  take(frame, header);
  return header;
}

// Whole pages, so that writing one never reads, or tears the one before.
std::uint64_t frame_bytes(std::uint64_t body_bytes) {
  return blocks_to_hold(sizeof(FrameHeader) + body_bytes) * kBlockBytes;
}

std::uint64_t hash_of(ByteView frame, std::uint64_t previous) {
  frame.remove_prefix(sizeof FrameHeader::hash);
  return XXH3_64bits_withSeed(frame.data(), frame.size(), previous);
}

}  // namespace

void encode_intent(const Intent& intent, Bytes& out) {
  const bool has_piece = !intent.piece.empty();
  const bool has_only_sum = !has_piece && intent.sum != kUnsettled;
  put(IntentHeader{intent.serial, intent.range.offset, intent.range.length, has_only_sum,
                   has_piece},
      out);
  if (has_piece || has_only_sum) put(intent.sum, out);
  out.append(intent.piece);
}

Result<std::vector<Intent>> decode_intents(ByteView bytes) {
  std::vector<Intent> intents;
  for (IntentHeader header; take(bytes, header);) {
    Intent intent{header.serial, {header.offset, header.length}};
    if ((header.has_piece != 0 || header.has_only_sum != 0) &&
        (!take(bytes, intent.sum) || !intent.sum.has_checksum())) {
      return fail("an intent has no checksum");
    }
    if (header.has_piece != 0) {
      if (header.has_only_sum != 0 || header.length == 0 ||
          header.length > std::min(bytes.size(), kBlockBytes - header.offset % kBlockBytes)) {
        return fail("an intent cannot be understood");
      }
      intent.piece = bytes.substr(0, header.length);
      bytes.remove_prefix(header.length);
    }
    intents.push_back(intent);
  }
  if (!bytes.empty()) return fail("an intent is cut short");
  return intents;
}

Result<Bytes> IntentLog::recover(env::Disk& disk, const std::string& folder, std::uint64_t store_id,
                                 const pb::IntentPlace& start, Unreadable unreadable) {
  for (std::size_t index = 0; index < files_.size(); ++index) {
    auto opened =
        open_latched(disk, fmt::format("{}/intents-{}", folder, index), env::OpenMode::kCreate);
    TRY(opened);
    files_[index] = std::move(*opened);
    std::ignore = files_[index]->allocate({0, kReservedBytes});
  }
  TRY(disk.sync_folder(folder));
  store_id_ = store_id;
  end_ = start;
  if (start.offset() == 0) begin_generation(start.generation());

  Bytes intents;
  Bytes newest;
  pb::IntentPlace last = end_;
  for (const bool is_second : {false, true}) {
    if (is_second) begin_generation(start.generation() + 1);
    while (true) {
      auto frame = read_frame(unreadable);
      TRY(frame);
      if (!*frame) break;
      newest = std::move(**frame);
      intents.append(newest, sizeof(FrameHeader), header_of(newest).body_bytes);
      pass(newest);
      last = end_;
    }
  }
  end_ = last;
  if (newest.empty()) return intents;
  // Only the last may be unsynced. A failed sync may have left it in the cache alone.
  TRY(file().write(end_.offset() - newest.size(), newest));
  TRY(file().sync());
  return intents;
}

// False for a bad frame. A write has the disk replace the sector.
Result<bool> IntentLog::read_at_end(Bytes& out, Unreadable unreadable) {
  auto is_read = env::read_unless_bad(file(), end_.offset(), out);
  if (is_read != false) return is_read;
  if (unreadable == Unreadable::kFails) {
    return std::unexpected(Error{
        fmt::format(
            "cannot read checksums/intents-{} at offset {}, which the journal's writes may need. "
            "If that stays so, delete the file: blocks that were being written must then come from "
            "another copy",
            end_.generation() % files_.size(), end_.offset()),
        EIO});
  }
  TRY(file().write(end_.offset(), Bytes(kBlockBytes, '\0')));
  TRY(file().sync());
  return false;
}

Result<std::optional<Bytes>> IntentLog::read_frame(Unreadable unreadable) {
  const auto size = file().size();
  TRY(size);
  Bytes frame(sizeof(FrameHeader), '\0');
  auto is_read = read_at_end(frame, unreadable);
  TRY(is_read);
  const FrameHeader header = header_of(frame);
  if (!*is_read || header.body_bytes == 0 || header.body_bytes > *size) return std::nullopt;
  frame.resize(frame_bytes(header.body_bytes));
  is_read = read_at_end(frame, unreadable);
  TRY(is_read);
  if (!*is_read || header.hash != hash_of(frame, end_.hash())) return std::nullopt;
  return frame;
}

Status IntentLog::append(ByteView intents) {
  Bytes frame;
  frame.reserve(frame_bytes(intents.size()));
  put(FrameHeader{.body_bytes = intents.size()}, frame);
  frame.append(intents).resize(frame_bytes(intents.size()));
  const std::uint64_t hash = hash_of(frame, end_.hash());
  std::memcpy(frame.data(), &hash, sizeof hash);
  TRY(file().write(end_.offset(), frame));
  TRY(file().sync());
  pass(frame);
  return {};
}

void IntentLog::pass(ByteView frame) {
  end_.set_offset(end_.offset() + frame.size());
  end_.set_hash(header_of(frame).hash);
}

void IntentLog::begin_generation(std::uint64_t generation) {
  end_.set_generation(generation);
  end_.set_offset(0);
  end_.set_hash(XXH3_64bits_withSeed(&generation, sizeof generation, store_id_));
}

pb::IntentPlace IntentLog::turn(const pb::IntentPlace& durable) {
  if (end_.generation() == durable.generation() && end_.offset() != 0) {
    begin_generation(end_.generation() + 1);
  }
  return end_;
}

}  // namespace tidemark::store
