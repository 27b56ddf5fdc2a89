#include "setup/key_ring.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "env/faults.h"
#include "env/whole_file.h"
#include "pki/authority.h"

namespace tidemark::setup {
namespace {

using store::MarkKey;

constexpr std::uint64_t kMostFileBytes = 64 * kKiB;

template <typename Word>
Bytes bytes_of(Word word) {
  return {reinterpret_cast<const char*>(&word), sizeof word};
}

Bytes sum_of(ByteView bytes) { return bytes_of(XXH3_64bits(bytes.data(), bytes.size())); }

std::set<MarkKey> decode(ByteView bytes) {
  std::set<MarkKey> keys;
  for (MarkKey key{}; bytes.size() >= sizeof key; bytes.remove_prefix(sizeof key)) {
    std::memcpy(&key, bytes.data(), sizeof key);
    keys.insert(key);
  }
  return keys;
}

Bytes encode(const std::set<MarkKey>& keys) {
  Bytes encoded;
  for (const MarkKey key : keys) encoded += bytes_of(key);
  return encoded;
}

// A file is runs of keys, each followed by the hash of all that comes before.
struct Stored {
  std::set<MarkKey> keys;
  Bytes sound;
};

Stored parse(ByteView file) {
  Stored stored;
  for (std::size_t at = 0; at < file.size(); at += sizeof(MarkKey)) {
    if (file.substr(at, sizeof(MarkKey)) != sum_of(file.substr(0, at))) continue;
    stored.keys.merge(decode(file.substr(0, at).substr(stored.sound.size())));
    stored.sound = file.substr(0, at + sizeof(MarkKey));
  }
  return stored;
}

// Marks came with checksums, so what 0.1.0 stored has none.
Result<bool> may_hold_marks(env::Disk& disk, const std::string& shards) {
  const auto names = disk.list(shards);
  if (!names && names.error().code == ENOENT) return false;
  TRY(names);
  return std::ranges::any_of(*names, [&](const std::string& name) {
    const auto sums = disk.list(fmt::format("{}/{}/checksums", shards, name));
    return sums ? !sums->empty() : sums.error().code != ENOENT && sums.error().code != ENOTDIR;
  });
}

// An empty file, for which a full disk has room. It stands for a file of keys without the public.
std::string waiver_of(const std::string& path) { return path + ".none-public"; }

// Nor does 0.1.0 have these services.
bool came_with_marks(std::string_view service) {
  return service == "config" || service.starts_with("mend/") || service.starts_with("transfer/");
}

}  // namespace

Status KeyRing::add_authority(const std::string& tls_dir) {
  const auto fingerprints = pki::authority_fingerprints(tls_dir);
  TRY(fingerprints);
  Keys keys;
  for (const std::string& fingerprint : *fingerprints) keys.merge(decode(sum_of(fingerprint)));
  return add(std::move(keys));
}

Status KeyRing::keep_in(env::Disk& disk, const std::string& data_dir) {
  const std::string shards = data_dir + "/shards";
  const std::string path = shards + "/.mark-keys";
  const auto file = env::read_file(disk, path, kMostFileBytes);
  if (!file && file.error().code != ENOENT && !env::is_unreadable_place(file.error())) TRY(file);
  const Stored stored = parse(file.value_or(""));
  TRY(add(stored.keys));
  const bool is_sound = !stored.sound.empty() && stored.sound == *file;
  if (!is_sound && !disk.open(waiver_of(path), env::OpenMode::kExisting)) {
    const auto has_marks = may_hold_marks(disk, shards);
    TRY(has_marks);
    if (*has_marks) TRY(add({store::kPublicMarkKey}));
  }
  disk_ = &disk;
  path_ = path;
  stored_ = stored.sound;
  if (is_sound && stored.keys == keys_) return disk.remove(waiver_of(path));
  const Status saved = save(keys_);
  if (saved || saved.error().code != ENOSPC) return saved;
  // A full disk must not keep a node from starting. The next start finds these keys again.
  if (!keys_.contains(store::kPublicMarkKey) &&
      disk.open(waiver_of(path), env::OpenMode::kCreate)) {
    std::ignore = disk.sync_folder(shards);
  }
  return {};
}

Status KeyRing::meet(const env::Peer& peer, std::string_view service,
                     std::optional<ByteView> theirs) {
  if (peer.is_operator) return {};
  if (theirs) return add(decode(*theirs));
  return came_with_marks(service) ? add({store::kPublicMarkKey}) : Status{};
}

Status KeyRing::add(Keys keys) {
  keys.insert(keys_.begin(), keys_.end());
  if (keys == keys_) {
    if (disk_ != nullptr && stored_.empty())
      std::ignore = save(keys_);  // It was full at the start.
    return {};
  }
  if (keys.size() > store::kMostMarkKeys) {
    return fail("marks would have over {} keys", store::kMostMarkKeys);
  }
  if (disk_ != nullptr) TRY(save(keys));
  for (const MarkKey key : keys) on_key_(key);
  keys_ = std::move(keys);
  encoded_ = encode(keys_);
  return {};
}

Status KeyRing::save(const Keys& keys) {
  Bytes content = encode(keys);
  content += sum_of(content);
  if (const Status replaced = env::replace_file(*disk_, path_, content); !replaced) {
    if (replaced.error().code != ENOSPC) return replaced;
    // The file has a block of the disk, and the rest of that is room for all further keys.
    const auto file = disk_->open(path_, env::OpenMode::kExisting);
    if (!file) return replaced;
    Keys more = keys;
    const Stored stored = parse(stored_);
    for (const MarkKey key : stored.keys) more.erase(key);
    content = stored_ + encode(more);
    content += sum_of(content);
    TRY((*file)->write(stored_.size(), ByteView(content).substr(stored_.size())));
    TRY((*file)->resize(content.size()));
    TRY((*file)->sync());
  }
  stored_ = std::move(content);
  if (!disk_->open(waiver_of(path_), env::OpenMode::kExisting)) return {};
  TRY(disk_->remove(waiver_of(path_)));
  return disk_->sync_folder(std::filesystem::path(path_).parent_path());
}

}  // namespace tidemark::setup
