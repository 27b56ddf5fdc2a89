// Copies one named snapshot, or one point, from the shard's other copy in the site. It compares
// that with a view of this copy's own, and writes what differs into an overlay. So the two copies
// need not be at the same cut, and may have any role.
//
// Of a snapshot that keeps only its changes, it compares the other copy's present instead. The
// overlay then just lists what differs, and what had changed there until then.
//
// Loop thread only. Destroying it cancels it.
#pragma once

#include <deque>

#include "compare/comparer.h"
#include "history/line.h"
#include "history/past.h"
#include "history/snapshot.h"
#include "undo/overlay.h"

namespace tidemark::history {

class Regaining {
 public:
  struct Order {
    std::string shard;
    std::string partner;
    proto::NamedSnapshot about;      // With no id, only its point and volumes count.
    std::shared_ptr<Snapshot> base;  // A lasting view of just its volumes.
    std::uint64_t spare_bytes = 0;   // It leaves so much of the disk free.
    // Of a point, if `base` is a point that both copies have. The other then lists what differs,
    // where a comparison would read all that has changed since.
    std::optional<wire::CutName> base_cut;
    // If any: `base` is this copy's own hold of it, and only these are fetched, unless they are
    // lost there too. It fails with kBadBlock if they all are.
    backlog::ExtentSet lost;
    bool takes_marks = true;  // Or else it fails at one.
  };

  // `done` runs later, may destroy this, and must take over the hold, which is durable.
  Regaining(env::Env env, Past& past, env::Worker& worker, Order order,
            Callback<Result<undo::Held>> done);
  ~Regaining();

  const proto::NamedSnapshot& about() const { return order_.about; }

 private:
  struct Piece {
    Extent extent;
    bool is_zeroes = false;
  };

  // Gives a callback that ends it all at an error, and else calls `next`.
  template <typename Next>
  auto then(Next next);
  void pin();
  void list_lost(const proto::Reply& pinned);
  void compare();
  void note(const compare::Differences& found);
  void step();
  void list_changes(int volume, std::uint64_t from);
  void take_list();
  void write_list(backlog::Place from);
  void write(const std::vector<Piece>& pieces, Bytes content);
  void finish();

  env::Env env_;
  std::shared_ptr<undo::UndoLog> log_;
  env::Worker& worker_;
  Order order_;
  Callback<Result<undo::Held>> done_;
  Line line_;
  undo::Held planned_;  // It keeps the tidier from the files.
  std::shared_ptr<std::optional<undo::OverlayWriter>> writer_;  // The worker's.
  std::optional<compare::Comparer> comparer_;
  std::deque<Piece> pieces_;  // That differ, in order. No more than the comparer gives at once.
  backlog::ExtentSet marks_;  // That the overlay has.
  bool has_gained_ = false;   // Anything else.
  backlog::ExtentSet listed_;
  std::optional<backlog::Place> untaken_;  // Of that, with `base_cut` or `lost`.
  Lifetime lifetime_;
};

}  // namespace tidemark::history
