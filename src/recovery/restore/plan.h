// What a restore will do, given what both sites and the source's etcd say. No I/O.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "config/config.h"
#include "mirror/shard_key.h"
#include "restore/protocol.h"
#include "ship/half_rollback.h"
#include "undo/history.pb.h"

namespace tidemark::restore {

// By node. A standby's state is of the shard's present epoch. Any other copy is silent, and may
// hold anything. Only one that has said that it holds nothing is left out.
using Copies = std::map<std::string, Result<history::proto::State>>;

struct ShardFacts {
  std::string node;  // That is its source. Empty if none says so.
  Standing standing;
  Copies copies;         // In the other site.
  Copies second_copies;  // In a promoted source itself.
  Copies local_copies;   // At most one: the copy that the source keeps current for good.
  // Nodes of `copies` that say that they are fenced, and by which epoch: they hold no cut of it.
  std::map<std::string, std::uint64_t> fenced_by;
  std::optional<proto::Promoted> promoted;  // The furthest that a node of the source knows of.
  bool was_promoted_as_it_stood = false;    // The operator chose no earlier image than there was.
  mirror::KeyState key;
  bool awaits_confirm = false;  // Its stand-in passes on no cut until the operator trusts the seal.
  bool is_stuck = false;        // For that or another cause, nobody can stand in for it now.
  std::uint64_t backlog_bytes = 0;
  // The last commit of the other site that covered it. Unknown unless a node there follows a leader
  // that has etcd.
  std::optional<std::uint64_t> last_cut;
};
using Facts = std::map<std::string, ShardFacts>;  // By shard.

struct ShardPlan {
  std::string shard;
  std::string node;
  std::uint64_t epoch = 0;
  std::string copy;             // The node to pull from.
  bool is_second_copy = false;  // It is in the source's own site, and may be the shard's own node.
  bool is_from_before_rejoin = false;  // Its image is what the other site had when it was deposed.
  // Its image is the last that it had before a promotion whose cut lacked the shard. Nothing ties
  // that to what the owner served, or to any other shard.
  bool is_from_before_promotion = false;
  history::proto::Point point;
  std::optional<Nanos> last_lag;  // As in history.proto.
  bool is_in_step = false;  // Or else the shard is detached, and its image is of an older cut.
  // The volumes that are pulled at an earlier cut, where their database parted, with that cut.
  std::map<std::string, std::uint64_t> parted_at;
  history::proto::State described;  // By `copy`. The next two are true of that image.
  std::set<std::string> unsound;  // Volumes that its image lacks, wholly or in part, or withholds.
  std::vector<config::Volume> volumes;       // With their sizes in that image.
  std::map<std::string, std::string> lives;  // Of the sound ones.
  std::map<std::string, std::uint32_t> sector_bytes;
  std::map<std::string, bool> carried;  // As in restore.proto's Finish.
  ship::Rollbacks mixed_by;             // The same.
  std::string silence;        // Why some copy has said nothing of its image. Empty if all have.
  bool may_be_older = false;  // Than the image of that copy.
  std::string other_copy;     // With the same image, for blocks that `copy` has lost. May be empty.
  bool is_lost = false;       // Or else it serves, and holds part of a database that goes back.

  // Of a lost shard.
  std::string loses_because;  // Empty if the cut holds every write that it answered.
  bool may_get_better = false;
  bool is_final = false;  // Its image ends at its seal, so every later cut has the same.
  mirror::KeyState key;
  wire::Owner owner;
  std::string host;  // As in Standing.
  wire::Position cut_position;
  Lsn received{};  // The furthest that a copy has got, committed or not.
  Lsn goes_on_at{};
  std::optional<proto::Promoted> promoted;
  std::set<std::string> withheld;  // Volumes that are restored, but cannot be vouched for.
  std::set<std::string>
      unserved;                 // Unsound ones that the image withholds, or all if there is none.
  std::set<std::string> blank;  // With no image: those that a rejoin may still carry back.
  std::set<std::string> kept;   // Unsound ones that are not pulled, as their own files hold data.
  std::set<std::string> from_local_copy;  // Unsound ones that come from `local_copy` alone.
  std::string local_copy;                 // Its node, if there are any.
  bool local_copy_has_all = false;        // Every write that the shard answered.
  std::set<std::string> half_copied;      // Those of them whose first copy had not ended there.
  // By node, what was written to each drill that may end as the standby hears of new sizes.
  std::map<std::string, std::uint64_t> drills_at_risk;

  // Without one, volumes that no local copy gives keep what the node's disk holds.
  bool has_image() const { return !copy.empty(); }
  bool has_heard_every_copy() const { return silence.empty(); }
  std::vector<config::Volume> volumes_to_pull() const;  // From `copy`.
  std::vector<config::Volume> volumes_from_local_copy() const;
  // Then it does not matter which cut the copy has reached.
  bool has_only_parted_volumes() const {
    return std::ranges::all_of(volumes,
                               [&](const auto& one) { return parted_at.contains(one.name); });
  }
};

// Volumes of a shard that serves, which an interrupted run began on and this one cannot finish.
struct Abandoned {
  std::string shard;
  std::string node;
  std::uint64_t epoch = 0;
  std::set<std::string> volumes;
};

// Where a lost shard was last served; see restore/old_hosts.h.
struct OldHost {
  std::string shard;
  std::string node;
  std::string host;              // Empty if that is not known.
  bool is_former_owner = false;  // Or else it had the name of the node that is restored.
  bool can_be_revoked = false;   // Its run is known to wait for receipts.
  std::set<std::string> silent;  // Nodes that could go on giving it those.

  bool must_be_off() const { return is_former_owner || !can_be_revoked || !silent.empty(); }
};

struct Plan {
  std::vector<ShardPlan> shards;    // Empty if no disk is lost.
  std::set<std::string> databases;  // That go back, each to one cut.
  std::vector<Abandoned> abandoned;
  std::vector<OldHost> old_hosts;  // Added by the restoration.

  bool is_empty() const { return shards.empty() && abandoned.empty(); }
  bool withholds() const;
  bool may_end_a_written_drill() const;
  bool loses_writes() const;  // Or withholds a volume.
};

// A shard's second copy is used if the other site has no cut of it, or an older one. If that site
// is silent and may have one, this takes `without_standby`. Code EAGAIN if a refusal may end by
// itself.
Result<Plan> make_plan(const config::Config& config, const Facts& facts,
                       bool without_standby = false);

}  // namespace tidemark::restore
