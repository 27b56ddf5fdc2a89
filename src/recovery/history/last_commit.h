// At a source whose only standby is its own second copies: this shard's volumes at their last
// committed cut. One disk holds both a shard and other shards' second copies. When it is lost, only
// their owners can still take a database that spans hosts back to that cut. Loop thread only.
#pragma once

#include <deque>

#include "cut/gate.h"
#include "store/store.h"
#include "undo/history.pb.h"

namespace tidemark::history {

class Snapshot;

class LastCommit {
 public:
  using Take = std::function<Result<std::shared_ptr<Snapshot>>(const proto::Point&, Lsn)>;

  LastCommit(env::Loop& loop, const store::Store& store, Take take);

  void on_complete(const cut::CompleteCut& cut);
  void on_store_progress();
  void on_commit(const wire::CutName& cut);

  // None unless view() can give it.
  std::optional<cut::CompleteCut> cut() const;
  // Taken by itself once commits stall, since the applier may soon pass the cut.
  Result<std::shared_ptr<Snapshot>> view();
  bool has_view() const;
  Snapshot& taken_view() const { return *view_; }
  void end_view(const Error& reason);

 private:
  const store::Store& store_;
  Take take_;
  std::deque<cut::CompleteCut> uncommitted_;
  std::optional<cut::CompleteCut> committed_;
  std::shared_ptr<Snapshot> view_;
  std::unique_ptr<env::Timer> stall_timer_;
  // A view lets the applier reach the cut. Nothing else brings an idle shard's files up to date.
  std::unique_ptr<env::Timer> idle_timer_;
};

}  // namespace tidemark::history
