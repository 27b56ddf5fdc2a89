#include "setup/key_ring.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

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

}  // namespace

Result<KeyRing::Bundled> KeyRing::read_bundle(const std::string& tls_dir) {
  const auto key_from = [](ByteView bytes) { return *decode(sum_of(bytes)).begin(); };
  Bundled bundled;
  const auto secret = pki::marks_secret(tls_dir);
  if (!secret && secret.error().code != ENOENT) TRY(secret);
  if (secret) bundled.secret = key_from(*secret);
  const auto fingerprints = pki::authority_fingerprints(tls_dir);
  TRY(fingerprints);
  for (const std::string& one : *fingerprints) bundled.of_authority.insert(key_from(one));
  return bundled;
}

Status KeyRing::keep_in(env::Disk& disk, const std::string& data_dir, const Bundled& bundled) {
  const std::string shards = data_dir + "/shards";
  const std::string path = shards + "/.mark-keys";
  const auto file = env::read_file(disk, path, kMostFileBytes);
  if (!file && file.error().code != ENOENT && !env::is_unreadable_place(file.error())) TRY(file);
  const Stored stored = parse(file.value_or(""));
  TRY(add(stored.keys));
  const bool is_sound = !stored.sound.empty() && stored.sound == *file;
  // A key that is forgotten would let marks pass for data, so doubt counts as format 2.
  const auto is_in_doubt = is_sound ? false : may_hold_marks(disk, shards);
  TRY(is_in_doubt);
  if (!bundled.secret || *is_in_doubt) TRY(add(bundled.of_authority));
  if (bundled.secret) TRY(add({*bundled.secret}));
  disk_ = &disk;
  path_ = path;
  stored_ = stored.sound;
  encoded_ = encode(keys_);
  if (is_sound && stored.keys == keys_) return {};
  const Status saved = save(keys_);
  // A full disk must not keep a node from starting. The next start finds these keys again.
  return saved || saved.error().code == ENOSPC ? Status{} : saved;
}

Status KeyRing::meet(const env::Peer& peer, ByteView theirs) {
  return peer.is_operator ? Status{} : add(decode(theirs));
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
  // Nobody takes keys from a command, so it has no news to tell.
  if (disk_ != nullptr) encoded_ = encode(keys_);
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
  return {};
}

}  // namespace tidemark::setup
