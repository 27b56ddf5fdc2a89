#include "setup/key_ring.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>

#include "env/faults.h"
#include "pki/authority.h"

namespace tidemark::setup {
namespace {

using store::MarkKey;

constexpr std::size_t kMostOwnKeys = store::kMostMarkKeys / 2;  // Later secrets need room too.

std::unexpected<Error> lack_of_secret(std::string_view and_also) {
  return fail(
      "this node's tls folder has no {}, and {}. Run `tidemark certs renew`, and copy each "
      "bundle's tls/ to its host",
      pki::kMarksSecret, and_also);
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

Result<KeyRing::Bundled> KeyRing::read_bundle(const std::string& tls_dir, const std::string& node,
                                              std::size_t nodes_in_group) {
  const auto key_from = [](ByteView bytes) {
    return MarkKey{XXH3_64bits(bytes.data(), bytes.size())};
  };
  Bundled bundled;
  const auto secret = pki::marks_secret(tls_dir);
  if (!secret && secret.error().code != ENOENT) TRY(secret);
  if (secret) bundled.secret = key_from(*secret);
  if (!secret && nodes_in_group <= kMostOwnKeys) {
    const auto own = pki::secret_of_holder(tls_dir, node);
    TRY(own);
    bundled.own = key_from(*own);
  }
  const auto fingerprints = pki::authority_fingerprints(tls_dir);
  TRY(fingerprints);
  for (const std::string& one : *fingerprints) bundled.of_authority.insert(key_from(one));
  return bundled;
}

Status KeyRing::keep_in(env::Disk& disk, const std::string& data_dir, const Bundled& bundled) {
  const std::string shards = data_dir + "/shards";
  const std::string path = shards + "/.mark-keys";
  const std::string note = path + "-only-secret";  // Empty, so a full disk takes it.
  KeyFile file(disk, path);
  KeyFile spare(disk, path + "-spare");
  const auto loaded = file.load();
  const bool is_missing = !loaded && loaded.error().code == ENOENT;
  if (!loaded && !is_missing && !env::is_unreadable_place(loaded.error())) TRY(loaded);
  const bool is_sound = loaded.value_or(false);
  const bool has_spare = !is_missing && spare.load().value_or(false);
  const bool has_note = disk.open(note, env::OpenMode::kExisting).has_value();
  // A key that is forgotten would let marks pass for data, so doubt counts as format 2.
  const auto is_in_doubt =
      is_sound || has_spare || (is_missing && has_note) ? false : may_hold_marks(disk, shards);
  TRY(is_in_doubt);
  if (*is_in_doubt && !loaded && !is_missing) {
    return fail(
        "cannot read {}: {}. Without it, lost blocks may pass for data. If it stays unreadable, "
        "delete it, and start this node while others are in reach",
        path, loaded.error().message);
  }
  TRY(add(file.keys()));
  TRY(add(spare.keys()));
  if (*is_in_doubt) TRY(add(bundled.of_authority));
  if (bundled.secret) TRY(add({*bundled.secret}));
  const bool needs_own_key = keys_.empty();
  if (needs_own_key) {
    if (!bundled.own)
      return lack_of_secret(fmt::format("its group has over {} nodes", kMostOwnKeys));
    TRY(add({*bundled.own}));
  }
  encoded_ = encode(keys_);
  is_saved_ = is_sound && has_spare && file.keys() == keys_ && spare.keys() == keys_;
  file_.emplace(std::move(file));
  spare_.emplace(std::move(spare));
  const Status saved = is_saved_ ? Status{} : save(keys_);
  // A full disk must not keep a node from starting. The next start finds these keys again.
  if (!saved && saved.error().code != ENOSPC) return saved;
  // But it would not find the node's own, if the secret has come by then.
  if (!saved && needs_own_key) return lack_of_secret("its disk is full");
  if (!saved && is_missing && bundled.secret && keys_.size() == 1) {
    if (!disk.open(note, env::OpenMode::kCreate)) return {};
  } else if (has_note) {
    TRY(disk.remove(note));
  } else {
    return {};
  }
  return disk.sync_folder(shards);
}

Status KeyRing::meet(const env::Peer& peer, ByteView theirs) {
  return peer.is_operator ? Status{} : add(decode_keys(theirs));
}

Status KeyRing::add(Keys keys) {
  keys.insert(keys_.begin(), keys_.end());
  if (keys == keys_) {
    if (file_ && !is_saved_) std::ignore = save(keys_);  // It was full at the start.
    return {};
  }
  if (keys.size() > store::kMostMarkKeys) {
    return fail("marks would have over {} keys", store::kMostMarkKeys);
  }
  if (file_) TRY(save(keys));
  for (const MarkKey key : keys) on_key_(key);
  keys_ = std::move(keys);
  // Nobody takes keys from a command, so it has no news to tell.
  if (file_) encoded_ = encode(keys_);
  return {};
}

Status KeyRing::save(const Keys& keys) {
  // The spare comes first, so that it lacks no key. Only one that does not exist needs room.
  const Status spared = spare_->save(keys);
  if (!spared && spared.error().code != ENOSPC) return spared;
  TRY(file_->save(keys));
  is_saved_ = true;
  return {};
}

}  // namespace tidemark::setup
