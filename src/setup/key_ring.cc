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
  const Bytes stored = file.value_or("");
  const Bytes body = stored.substr(0, stored.size() - std::min(stored.size(), sizeof(MarkKey)));
  if (stored == body + sum_of(body)) {
    TRY(add(decode(body)));
  } else {
    const auto has_marks = may_hold_marks(disk, shards);
    TRY(has_marks);
    if (*has_marks) TRY(add({store::kPublicMarkKey}));
  }
  disk_ = &disk;
  path_ = path;
  if (stored == encoded_ + sum_of(encoded_)) return {};
  const Status saved = save(encoded_);
  // A full disk must not keep a node from starting. The next start finds these keys again.
  return saved || saved.error().code == ENOSPC ? Status{} : saved;
}

Status KeyRing::meet(const env::Peer& peer, std::string_view service,
                     std::optional<ByteView> theirs) {
  if (peer.is_operator) return {};
  if (theirs) return add(decode(*theirs));
  return came_with_marks(service) ? add({store::kPublicMarkKey}) : Status{};
}

Status KeyRing::add(Keys keys) {
  keys.insert(keys_.begin(), keys_.end());
  if (keys == keys_) return {};
  if (keys.size() > store::kMostMarkKeys) {
    return fail("marks would have over {} keys", store::kMostMarkKeys);
  }
  Bytes encoded;
  for (const MarkKey key : keys) encoded += bytes_of(key);
  if (disk_ != nullptr) TRY(save(encoded));
  for (const MarkKey key : keys) on_key_(key);
  keys_ = std::move(keys);
  encoded_ = std::move(encoded);
  return {};
}

Status KeyRing::save(ByteView encoded) {
  return env::replace_file(*disk_, path_, Bytes(encoded) + sum_of(encoded));
}

}  // namespace tidemark::setup
