// Reads, from one copy of a shard, all that its partner lacks: known changes, or else whatever
// differs by checksum. The store keeps changing meanwhile; the caller forwards those changes too,
// in order with these reads, so every byte ends up right. Destroying it cancels it.
#pragma once

#include <memory>
#include <optional>

#include "ship/digest_line.h"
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

  // Without `changes`, it compares.
  CatchUp(env::Loop& loop, const Original& original, const VolumeSizes& volumes,
          std::optional<backlog::ExtentSet> changes, Events events);

  void on_digests(proto::Digests theirs);
  bool has_content() const { return mover_.has_content(); }
  bool is_done() const { return mover_.is_done() && (!comparer_ || has_compared_); }
  std::uint64_t compared_bytes() const;            // Less those that are still owed.
  void set_most_read_bytes(std::uint64_t bytes) {  // As the comparer's.
    if (comparer_) comparer_->set_most_read_bytes(bytes);
  }
  void read(Callback<Result<Content>> done);  // As Mover's.

 private:
  void compare_if_idle();
  void on_differences(compare::Differences found);
  void owe(const std::vector<Extent>& extents);

  Events events_;
  Mover mover_;
  DigestLine line_;
  std::optional<compare::Comparer> comparer_;
  bool is_comparing_ = false;
  bool has_compared_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
