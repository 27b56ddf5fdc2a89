// A copy that leaves, or has left, *offers* its past to those that hold the shard now. Each takes
// the snapshots, points and blocks that it lacks, and says when it no longer needs that copy. That
// is the only word on which a copy with a past is deleted: see the rule in endings.h.
//
// Loop thread only.
#pragma once

#include "history/past_mender.h"
#include "history/point_leveller.h"

namespace tidemark::history {

// The side that takes.
class Offers {
 public:
  enum class Giver {
    kLeaver,    // A member that is moving. It is not deleted yet, so what it cannot give is no bar.
    kOldCopy,   // Its node is known to have held the shard.
    kStranger,  // Nothing is taken from it.
  };

  // `copy` is as for the site's other copy.
  Offers(env::Env env, OwnPast own, ShelfLeveller::Copy copy);

  // What this copy is still doing, or lacks, to follow its node's name. Empty once it durably holds
  // every block of `theirs` that has not ended, and has read its own past since the first offer.
  std::string why_needed(const std::string& node, Giver giver, const proto::State& theirs);
  void interrupt();  // Whatever is being taken.

 private:
  struct Offer {
    ShelfLeveller::Copy copy;
    Nanos first_at{};
    Nanos last_at{};
    std::optional<ShelfLeveller> snapshots;  // These are made when they are first needed.
    std::optional<PointLeveller> points;
    std::optional<PastMender> mender;
  };

  std::string lacking_snapshot(Offer& offer, Giver giver, const proto::State& theirs);
  std::string lacking_point(Offer& offer, Giver giver, const proto::State& theirs);
  std::string lacking_block(Offer& offer, Giver giver, const proto::State& theirs);
  void tend();

  env::Env env_;
  OwnPast own_;
  ShelfLeveller::Copy copy_;
  std::map<std::string, Offer> offers_;  // By node.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::history
