// Gives this process the keys of its group's marks (docs/formats/checksums.md). Loop thread only.
//
// A key follows from a secret in each node's bundle, so every node has it from the start. Marks
// outlive a bundle, so a node also stores each key that it has had, and tells whoever it talks to.
// The bundles of 0.1.0 have no secret. A node that then knows no key begins with one of its own.
#pragma once

#include <optional>

#include "os/introducer.h"
#include "setup/key_file.h"

namespace tidemark::setup {

class KeyRing final : public os::Introducer {
 public:
  explicit KeyRing(Callback<store::MarkKey> on_key = store::add_mark_key)
      : on_key_(std::move(on_key)) {}

  using Keys = MarkKeys;
  struct Bundled {
    std::optional<store::MarkKey> secret;
    Keys of_authority;                  // Format 2 had these, which follow from ca.crt.
    std::optional<store::MarkKey> own;  // Only without a secret, in a group that has room for it.
  };

  // These two block.
  static Result<Bundled> read_bundle(const std::string& tls_dir, const std::string& node,
                                     std::size_t nodes_in_group);
  // For a node, before it opens a shard. From then on each key is durable before it is used.
  Status keep_in(env::Disk& disk, const std::string& data_dir, const Bundled& bundled);

  ByteView introduction() const override { return encoded_; }
  // Blocks if a node learns a key, which is rare.
  Status meet(const env::Peer& peer, ByteView theirs) override;

 private:
  Status add(Keys keys);
  Status save(const Keys& keys);

  Callback<store::MarkKey> on_key_;
  Keys keys_;
  Bytes encoded_;
  std::optional<KeyFile> file_;
  std::optional<KeyFile> spare_;  // Stands in for a file that is damaged or unreadable.
  bool is_saved_ = false;
};

}  // namespace tidemark::setup
