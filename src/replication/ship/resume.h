// Works out, on a new channel, where shipping goes on. Destroying it cancels it.
//
//   The standby holds                                  | So
//   --------------------------------------------------|--------------------------------------
//   all that the chain has delivered, for certain     | go on from there
//   maybe less, but nothing older than its base       | send again all that changed since base
//   what it served in the epoch before                | send what either site changed since
//   nothing, another epoch, or something older        | compare the checksum trees, then send
//
// A comparison survives the loss of the channel and of either process.
#pragma once

#include "ship/digest_line.h"
#include "ship/outbox.h"
#include "ship/protocol.h"
#include "ship/recent_changes.h"

namespace tidemark::ship {

// In no journal. Only a second copy at the promoted image then lists its changes, which are none.
inline constexpr std::uint64_t kNoParentLsn = UINT64_MAX;

// Starts the chain of a shard that was just promoted at `base`, which was `parent` in the journal
// of the source of `parent_epoch`. Blocks.
Status begin_chain(env::Disk& disk, const backlog::Options& options, Lsn base,
                   std::uint64_t parent_epoch, const wire::Position& parent);

// The runs by which an heir knows a copy of another history, as in store/run_ends.h. `changes` then
// begins no earlier than they do, so that no copy goes on from a position that is unchecked.
std::vector<store::Position> inherit_runs(std::vector<store::Position> owners,
                                          std::optional<RecentChanges>& changes,
                                          const store::Position& seal);

// Starts the chain of an heir, with what it knows to have changed before the `seal`. Blocks.
Status inherit_chain(env::Disk& disk, const backlog::Options& options, const RecentChanges& changes,
                     Lsn seal);

class Resume {
 public:
  struct Events {
    Callback<proto::DigestRequest> ask_digests;
    Callback<Result<proto::Progress>> done;  // What to take the standby as holding.
  };

  // The standby's position, if it is of this epoch, must be in the store's history.
  Resume(env::Env env, Outbox& outbox, const VolumeSizes& volumes, std::uint64_t epoch,
         const proto::Ack& first_ack, Events events);

  void on_digests(proto::Digests digests);
  // The share of the volumes that is compared. None if there is no comparison.
  std::optional<double> compared() const;

 private:
  void plan(bool may_list_changes, bool is_at_limit);
  void compare(proto::Comparison comparison);
  void list_changes();
  void walk_trees();
  void mark(std::vector<Extent> extents, std::optional<backlog::Cursor> next);
  void finish(Result<proto::Progress> progress);

  env::Loop& loop_;
  Outbox& outbox_;
  const VolumeSizes& volumes_;
  std::uint64_t standby_store_;
  std::uint64_t channel_;
  proto::Progress standby_;
  std::uint64_t epoch_;
  std::optional<proto::Comparison> comparison_;
  DigestLine line_;
  std::optional<compare::Comparer> comparer_;
  Callback<Result<proto::Progress>> done_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
