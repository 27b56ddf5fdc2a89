// Reads, from one copy of a shard, all that its partner lacks: known changes, or else whatever
// differs by checksum. The store keeps changing meanwhile; the caller forwards those changes too,
// in order with these reads, so every byte ends up right. Destroying it cancels it.
#pragma once

#include <memory>
#include <optional>

#include "ship/digest.h"
#include "ship/mover.h"
#include "store/blocks.h"

namespace tidemark::ship {

class CatchUp {
 public:
  struct Events {
    Callback<proto::DigestRequest> ask_digests;
    Callback<Status> on_compared;  // There may be more to read, or nothing more to do.
    // If given, the partner hears of these blocks first, so that it can keep its own version.
    store::Blocks* unvouched_in = nullptr;
  };

  // Without `changes`, it compares. `volumes` must outlive it.
  CatchUp(env::Loop& loop, Original original, const VolumeSizes& volumes,
          std::optional<backlog::ExtentSet> changes, Events events);

  void on_digests(proto::Digests theirs);
  bool has_content() const { return mover_.has_content(); }
  bool is_done() const { return mover_.is_done() && !compare_from_; }
  std::uint64_t compared_bytes() const;
  void read(Callback<Result<Content>> done);  // As Mover's.

 private:
  void ask_if_idle();
  void on_both_digests(proto::Digests ours, proto::Digests theirs);
  void note_differences(const proto::Digests& ours, const proto::Digests& theirs);

  env::Loop& loop_;
  Original original_;
  const VolumeSizes& volumes_;
  Events events_;
  Mover mover_;
  std::optional<backlog::Place> compare_from_;
  std::optional<proto::DigestRequest> asked_;
  std::unique_ptr<DigestScan> scan_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
