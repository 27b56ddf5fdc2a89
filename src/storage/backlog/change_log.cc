#include "backlog/change_log.h"

#include <xxhash.h>

#include <bit>
#include <cerrno>
#include <cstring>

#include "env/bad_sectors.h"

namespace tidemark::backlog {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::uint64_t kMagic = 0x4e49'4148'434b'4d54;  // "TMKCHAIN"
constexpr std::uint64_t kVersion = 2;  // Version 1 lacks only the kinds of change for the spool.
constexpr std::uint64_t kFlushBytes = 256 * kKiB;
constexpr std::uint64_t kMaxPendingBytes = 4 * kMiB;  // Beyond it, a snapshot takes their place.
constexpr std::uint64_t kCompactionSlackBytes = 64 * kKiB;
constexpr const char* kLogName = "/changes";
constexpr const char* kNewLogName = "/changes.new";

struct Header {
  std::uint64_t magic = kMagic;
  std::uint64_t version = kVersion;
  // Written after a sync, so never too high. It tells damage from a torn tail.
  std::uint64_t synced_bytes = 0;
  std::uint64_t synced_bytes_inverted = 0;
};

struct FrameHeader {
  std::uint64_t checksum = 0;
  std::uint64_t length = 0;
};

template <typename T>
std::span<char> bytes_of(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof value};
}

Status write_header(env::File& file, std::uint64_t synced_bytes) {
  Header header{.synced_bytes = synced_bytes, .synced_bytes_inverted = ~synced_bytes};
  return file.write(0, {bytes_of(header).data(), sizeof header});
}

std::uint64_t checksum(ByteView body, std::uint64_t previous) {
  return XXH3_64bits_withSeed(body.data(), body.size(), previous);
}

}  // namespace

void ChangeLog::Tail::append(const Change& change) {
  const auto at = pending.size();
  pending.resize(at + sizeof(FrameHeader));
  encode(change, pending);
  const auto body = ByteView(pending).substr(at + sizeof(FrameHeader));
  checksum = backlog::checksum(body, checksum);
  const FrameHeader frame{checksum, body.size()};
  std::memcpy(&pending[at], &frame, sizeof frame);
}

Status ChangeLog::Tail::write_to(env::File& file) {
  if (pending.empty()) return {};
  TRY(file.write(offset, pending));
  offset += pending.size();
  pending.clear();
  return {};
}

ChangeLog::ChangeLog(env::Disk& disk, std::string folder, Snapshot snapshot)
    : disk_(disk), folder_(std::move(folder)), snapshot_(std::move(snapshot)) {}

Result<bool> ChangeLog::load(const ChangeSink& sink) {
  TRY(disk_.remove(folder_ + kNewLogName));
  const auto opened = disk_.open(folder_ + kLogName, env::OpenMode::kExisting);
  if (!opened && opened.error().code == ENOENT) return false;
  TRY(opened);
  env::File& file = **opened;
  const auto size = file.size();
  TRY(size);
  Header header;
  // What cannot be read is never a torn tail, whatever the header says.
  if (auto is_read = env::read_unless_bad(file, 0, bytes_of(header)); is_read != true)
    return is_read;
  if (header.magic != kMagic) return false;
  if (header.version == 0 || header.version > kVersion) {
    return fail(
        "{}{} is a backlog change log of version {}; this program reads 1 to {}. If no later "
        "release wrote it, delete it, and the sites are compared instead",
        folder_, kLogName, header.version, kVersion);
  }
  if (header.synced_bytes != ~header.synced_bytes_inverted) header.synced_bytes = 0;  // Torn.

  Tail tail{sizeof header, 0, {}};
  for (Bytes body; tail.offset + sizeof(FrameHeader) <= *size;) {
    FrameHeader frame;
    if (auto is_read = env::read_unless_bad(file, tail.offset, bytes_of(frame)); is_read != true) {
      return is_read;
    }
    const auto body_offset = tail.offset + sizeof frame;
    if (frame.length > *size - body_offset) break;
    body.resize(frame.length);
    if (auto is_read = env::read_unless_bad(file, body_offset, body); is_read != true) {
      return is_read;
    }
    if (checksum(body, tail.checksum) != frame.checksum) break;
    const auto change = decode_change(body);
    if (!change || !sink(*change)) return false;
    tail = {body_offset + frame.length, frame.checksum, {}};
    // After a failed sync, the page cache may show bytes that no later sync would write.
    if (tail.offset > header.synced_bytes) {
      TRY(file.write(body_offset - sizeof frame,
                     Bytes(bytes_of(frame).data(), sizeof frame) + body));
    }
  }
  if (tail.offset < header.synced_bytes || tail.offset == sizeof header) return false;

  // After a kill, the file and its name may still be only in the page cache.
  TRY(file.resize(tail.offset));
  TRY(file.sync());
  TRY(disk_.sync_folder(folder_));
  file_ = *opened;
  tail_ = tail;
  synced_bytes_ = tail.offset;
  return true;
}

void ChangeLog::append(const Change& change) {
  if (!file_) return;
  tail_.append(change);
  if (tail_.pending.size() >= kFlushBytes) flush();
}

void ChangeLog::flush() {
  if (file_ && !tail_.write_to(*file_) && tail_.pending.size() > kMaxPendingBytes) discard();
}

Status ChangeLog::sync() {
  if (!file_) return rewrite();
  TRY(tail_.write_to(*file_));
  if (synced_bytes_ == tail_.offset) return {};
  if (auto synced = file_->sync(); !synced) {
    discard();  // A second sync could report success for writes that are gone.
    return synced;
  }
  synced_bytes_ = tail_.offset;
  std::ignore = write_header(*file_, synced_bytes_);  // The old, lower figure is still true.
  return {};
}

Status ChangeLog::remove() {
  discard();
  TRY(disk_.remove(folder_ + kLogName));
  return disk_.sync_folder(folder_);
}

void ChangeLog::compact_if_large(std::uint64_t live_bytes) {
  const auto size = tail_.offset + tail_.pending.size();
  if (!file_ || size < std::max(2 * live_bytes + kCompactionSlackBytes, retry_compaction_at_)) {
    return;
  }
  if (!rewrite()) retry_compaction_at_ = size + size / 4;
}

Status ChangeLog::rewrite() {
  const auto path = folder_ + kNewLogName;
  TRY(disk_.remove(path));
  const auto file = disk_.open(path, env::OpenMode::kCreate);
  TRY(file);
  auto tail = write_snapshot(**file);
  if (!tail) std::ignore = disk_.remove(path);
  TRY(tail);
  discard();
  TRY(disk_.rename(path, folder_ + kLogName));
  TRY(disk_.sync_folder(folder_));
  file_ = *file;
  tail_ = std::move(*tail);
  synced_bytes_ = tail_.offset;
  retry_compaction_at_ = 0;
  return {};
}

Result<ChangeLog::Tail> ChangeLog::write_snapshot(env::File& file) {
  Tail tail{sizeof(Header), 0, {}};
  TRY(snapshot_([&](const Change& change) {
    tail.append(change);
    return tail.pending.size() < kFlushBytes ? Status{} : tail.write_to(file);
  }));
  TRY(tail.write_to(file));
  TRY(write_header(file, tail.offset));
  TRY(file.sync());
  return tail;
}

}  // namespace tidemark::backlog
