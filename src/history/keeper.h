// One copy of a shard's views, drill and history, in either role, and the service that orders them.
//
// None of them may cost replication anything that it needs: when the disk is short or the applier
// cannot keep up, views end first and then the history, unless a promotion has been pledged that.
// Loop thread only.
#pragma once

#include <map>
#include <memory>

#include "cut/gate.h"
#include "history/drill.h"
#include "history/window.h"
#include "ship/inbox.h"
#include "wire/callers.h"

namespace tidemark::history {

class Keeper {
 public:
  using LayoutSource = std::function<const ship::proto::Layout&()>;

  Keeper(env::Env env, store::Store& store, const config::Config& config, std::string shard,
         std::string folder, LayoutSource layout);
  ~Keeper();

  // --- At a target. Call follow() before the inbox sets a limit, and leave() before it goes.
  Status follow(const ship::Inbox& inbox);
  // The inbox's commitment is durable. Calls `apply`, which lets it act on that, now or very soon.
  void on_stored(const ship::Commitment& stored, Callback<> apply);
  // A drill's export. Code ENOENT if there is none of that name.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name);

  // The point that its history was checked back to, and is kept for. Zero if there is none.
  std::uint64_t pledged_cut() const;

  // --- In a promotion, once the journal ends at the apply limit. Returns the volumes to `cut`,
  // durably, or calls back at once if that is no cut. May be repeated after a crash.
  void roll_back(const wire::CutName& cut, Callback<Status> done);
  std::optional<Lsn> source_lsn_of(const wire::CutName& cut) const;  // If that is a point.

  // --- At a source.
  void forget_history();
  void on_complete(const cut::CompleteCut& cut);

  // Ends every view. The history stays, for roll_back().
  void leave(const Error& reason);

 private:
  struct Caller {
    std::uint64_t request = 0;
    bool owes_reply = false;
    std::optional<wire::CutName> awaited;
    std::shared_ptr<Snapshot> snapshot;
  };

  void on_request(wire::CallerId id, const proto::Request& request, Bytes body);
  Status obey(wire::CallerId id, const proto::Request& request, Bytes body);
  Status use_view(wire::CallerId id, const proto::Request& request, Bytes body);
  void send(wire::CallerId id, proto::Reply message, Bytes body = {});
  void reply(wire::CallerId id, const Status& outcome);
  proto::State state() const;

  void hold();
  void release();
  Status pin(wire::CallerId id, const proto::Pin& pin);
  Status pin_applied(wire::CallerId id);
  Status pin_past(wire::CallerId id, const wire::CutName& cut);
  void reserve(const wire::CutName& cut, Callback<Status> done);
  void pledge(const wire::CutName& cut, Callback<Status> done);
  void offer(const proto::Point& point, Lsn lsn);
  Result<std::shared_ptr<Snapshot>> take_snapshot(const proto::Point& point, Lsn lsn);
  proto::Point point_of(const ship::proto::HeldCut& held) const;

  void end_drill(const Error& reason);
  bool end_views(const Error& reason);
  void watch();
  void yield_to_replication();

  env::Env env_;
  store::Store& store_;
  const config::Config& config_;
  std::string shard_;
  std::string folder_;
  LayoutSource layout_;
  std::unique_ptr<env::Worker> cleaner_;
  const ship::Inbox* inbox_ = nullptr;
  std::optional<ship::proto::HeldCut> image_;  // The cut at the apply limit.
  wire::CutName newest_complete_;
  Lsn newest_complete_lsn_{};
  std::unique_ptr<Window> window_;
  std::uint64_t pledged_cut_ = 0;
  std::shared_ptr<Drill> drill_;
  std::string drill_ended_because_;
  std::map<wire::CallerId, Caller> callers_;
  Callback<> held_back_;
  std::unique_ptr<env::Timer> hold_timer_;
  std::unique_ptr<env::Timer> watch_timer_;
  std::unique_ptr<env::Timer> rest_timer_;
  int checks_behind_ = 0;
  wire::Callers<proto::Request> service_;
  Lifetime role_;
};

}  // namespace tidemark::history
