// A View as the loop sees it: ties it to a store at one lsn, and runs work on it in turns with the
// applier, so that a busy client cannot starve replication. Loop thread only.
#pragma once

#include <deque>
#include <list>
#include <memory>

#include "store/store.h"
#include "undo/history.pb.h"
#include "undo/view.h"

namespace tidemark::history {

class Snapshot : public std::enable_shared_from_this<Snapshot> {
 public:
  // The store and `cleaner`, which frees the disk, must last until end().
  Snapshot(store::Store& store, env::Worker& cleaner, std::shared_ptr<undo::View> view,
           proto::Point point);
  ~Snapshot() { end({"the view has ended"}); }

  const proto::Point& point() const { return point_; }
  const undo::Held& hold() const { return hold_; }
  // So that it can mend. Call it before the applier passes the view's moment.
  void track_changes();
  void stop_tracking();
  bool tracks_changes() const { return tracks_changes_; }
  Status health() const;
  undo::ViewLimits raise_limits(undo::ViewLimits least) {
    return view_->raise_limits(least);
  }  // Until end().
  std::uint64_t scratch_bytes() const { return view_ ? view_->scratch_bytes() : 0; }
  // Fails all work that is not done yet, and all later work.
  void end(const Error& reason);

  // Calls work(view, image) on the applier's worker, in order, and `done` exactly once with its
  // Result. `bytes` is about how much it reads or writes. The disk starts on `reads` ahead of it.
  template <typename Work, typename Done>
  void run(std::uint64_t bytes, Work work, Done done, const Extent& reads = {}) {
    auto result = std::make_shared<std::invoke_result_t<Work&, undo::View&, store::Image&>>();
    enqueue({bytes,
             [result, work = std::move(work)](undo::View& view, store::Image& image) mutable {
               *result = work(view, image);
             },
             [result, done = std::move(done)](const Status& ran) mutable {
               if (!ran) return done(std::unexpected(ran.error()));
               done(std::move(*result));
             },
             reads});
  }
  // Has the store mend these from other copies. `done` runs exactly once.
  void mend(const std::vector<Extent>& extents, Callback<Status> done);
  // Has the store's readers bring `extent` into the cache, so that a read() of it holds up neither
  // other reads nor the applier. `done` runs exactly once.
  void warm(const Extent& extent, Callback<Status> done);
  // `on_bad` is for what cannot be mended.
  void read(const Extent& extent, store::OnBad on_bad, Callback<Result<Bytes>> done);

 private:
  struct Task {
    std::uint64_t bytes = 0;
    Callback<undo::View&, store::Image&> work;
    Callback<Status> done;
    Extent unstarted;  // What it will read.
  };

  Callback<> await_store(Callback<Status> done);
  void enqueue(Task task);
  void take_turn();

  store::Store& store_;
  env::Worker& cleaner_;
  std::shared_ptr<undo::View> view_;  // Null once ended.
  undo::Held hold_;
  bool tracks_changes_ = false;
  bool is_reached_;  // The applier is known to have come to its moment.
  proto::Point point_;
  Error ended_because_;
  std::deque<Task> waiting_;  // Its callers bound them: the NBD server, or one a channel.
  std::vector<Callback<Status>> running_;
  std::list<Callback<Status>> awaiting_store_;
  Lifetime lifetime_;
};

}  // namespace tidemark::history
