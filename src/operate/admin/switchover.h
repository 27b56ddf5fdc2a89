// Swaps the sites' roles and loses no acknowledged write: waits for the backlog to drain, stops the
// source's writes durably, waits until a cut behind the last of them is committed, promotes the
// standby, and makes the old source its standby.
//
// Each step follows from what the sites say, so it can be interrupted and run again. Until then, or
// until it is cancelled, the source takes no writes. Destroying this object interrupts it.
//
// It may also stall, so each swap of the standby's record is checked after that record was read: no
// cancellation has begun, and the source stands stopped where it was drained. A cancellation first
// says that it has begun, and then moves the record's revision, so no checked swap outlives it.
// It ends only the stops that it saw before that, so none of a run that it has not cancelled.
#pragma once

#include <set>

#include "admin/checked_etcd.h"
#include "admin/promotion.h"
#include "group/lines.h"
#include "status/orders.h"

namespace tidemark::admin {

class Switchover {
 public:
  struct Events {
    Callback<const std::string&> on_step;  // For people.
    Callback<Status> done;                 // May destroy this.
    // Optional. Stops the engines of these nodes, before their writes stop. Called again after
    // that, it fails unless they have stayed stopped.
    Callback<const std::set<std::string>&, Callback<Status>> stop_engines;
  };

  // `env.etcd` is that of `site`, which is to become the source.
  Switchover(env::Env env, const config::Config& config, std::string site, std::string by,
             Events events);

  // From now on it refuses to stop the writes while the source has a client.
  void spare_clients() { spares_clients_ = true; }
  void run();
  // Lets the old source take writes again, if `site` was not yet promoted.
  // Unless forced, only if that site's etcd can rule a promotion out.
  void cancel(bool is_forced = false);

 private:
  void look(Callback<const status::SiteStatus&, const status::SiteStatus&> then);
  void await_small_backlog();
  Status lacks_volumes(const status::SiteStatus& as_seen) const;
  void note_cancellations();
  void check_not_cancelled(Callback<Status> done);  // A cancellation ends the run instead.
  void stop_engines(Callback<Status> done);
  void prepare(const status::SiteStatus& source);
  void try_source_etcd(Callback<Status> done);
  void quiesce();
  void await_last_cut();
  void promote();
  void check_swap(Callback<Status> done);
  void check_no_volume_was_added(Callback<Status> done);
  void follow_later_epoch();
  void give_up(const std::string& why);
  void reverse_roles(const wire::Epoch& epoch);
  void rejoin(std::uint64_t epoch);
  void await_standby();
  void await_protection();
  void call_off(const Status& outcome);
  void announce_cancellation(const Status& outcome);
  void outrun_swaps(const Status& outcome);
  void resume_unless_promoted(const Status& outcome, const Result<site::StoredRecord>& stored);
  void resume_writes(Status outcome);
  void again(Nanos delay, void (Switchover::*step)());
  void finish(Status outcome);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  std::string old_site_;
  std::string by_;
  Events events_;
  status::Survey standby_;
  status::Survey source_;
  std::set<std::string> source_nodes_;  // That answered the last look.
  std::set<std::string> uncompared_;    // Shards, as of that look.
  std::set<std::string> cramped_;       // Shards whose standby copies all wait for disk space.
  Nanos compared_by_{};
  group::Lines configs_{env_};
  wire::Epoch epoch_;  // That it ends. Blank if it only finishes another run.
  std::uint64_t stop_ = env_.clock.wall().count() | 1;
  proto::Request resumption_;
  std::optional<status::EtcdTrial> trial_;
  std::optional<env::Revision> cancellations_;       // As this command began.
  std::optional<std::uint64_t> last_cut_;            // Any cut from this on holds every write
  std::map<std::string, std::uint64_t> stopped_at_;  // up to these ends of the shards' journals.
  Nanos give_up_at_{};
  bool is_overtaken_ = false;
  bool is_forced_ = false;
  bool spares_clients_ = false;
  CheckedEtcd checked_etcd_{env_.etcd, [this](auto done) { check_swap(std::move(done)); }};
  std::unique_ptr<Promotion> promotion_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::admin
