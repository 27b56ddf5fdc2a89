// One copy of a shard on one node, as a state machine. It has one role at a time, and next_role()
// says which. Each role's steps are in a file of its own; this class only changes roles, and
// passes each call to the role that can take it.
#pragma once

#include <variant>

#include "node/deposed.h"
#include "node/inheriting.h"
#include "node/promoting.h"
#include "node/receiving.h"
#include "node/serving.h"
#include "node/stepping_down.h"
#include "node/stopped.h"
#include "restore/service.h"
#include "standby/door.h"

namespace tidemark::node {

class Shard final : private Copy {
 public:
  using Copy::Events;

  // A store that cannot be opened leaves the shard stopped, and says why. It is opened at once
  // only if it `may_block`.
  Shard(env::Env, const config::Config&, const config::Node&, const config::Shard&, Events,
        bool may_block);
  ~Shard();

  const wire::SiteRecord& stored_record() const { return disk.state().record(); }
  bool is_of_an_earlier_release() const { return disk.is_of_an_earlier_release(); }
  // Stops serving, since `later` is of a later epoch. follow() comes next.
  void leave_epoch(const wire::SiteRecord& later);
  // `is_the_sites`: the record is not only what this node's disks say.
  void follow(const wire::SiteRecord& latest, bool is_the_sites);
  // Durably stops taking requests for the rest of the epoch, while shipping goes on; or resumes.
  void quiesce(std::uint64_t stop);
  void resume();
  // These are as in source::Primary. The last two need the first.
  bool is_present() const { return as<Serving>() != nullptr && as<Serving>()->is_present(); }
  std::string obstacle_to_handover() const { return as<Serving>()->obstacle_to_handover(); }
  void hand_over() { as<Serving>()->hand_over(); }
  // It has done all that it can for the record and the last order.
  bool is_settled() const { return is_stopping_ || (!disk.is_opening() && role().is_settled()); }
  std::optional<Stop> why_stopped() const;
  std::string why_second_copy_stopped() const;  // Empty unless it is one, and has.
  // Of a copy in the source site that another node owns, of which status() says nothing.
  std::optional<admin::proto::ShardStatus> status_as_second_copy() const;
  // Stops serving, and calls back once all that was acknowledged is durable.
  void shut_down(Callback<> done);

  // The config was `before` until now. A shard with clients goes on serving.
  void follow_config(const config::Config& before);
  void follow_rosters();  // Only its seats have changed.
  std::optional<admin::proto::ShardStatus> status_as_extra(const wire::SiteRecord& known) const;
  // The bytes that were written to its drill, if a change to or from that config ends one.
  std::optional<std::uint64_t> drill_ended_by(const config::Config& other) const;
  bool is_changing_volumes() const;
  bool is_growing() const { return is_serving() && as<Serving>()->volumes().is_growing(); }
  // For a few syncs during that change. A shut-down then would leave it unsealed.
  bool is_paused() const { return as<Serving>() != nullptr && as<Serving>()->is_paused(); }

  // Its volumes belong among this node's exports, though they may be refused for now.
  bool is_exported_here() const;
  bool is_serving() const { return as<Serving>() != nullptr && as<Serving>()->is_serving(); }
  bool is_withheld(const std::string& name) const;
  // A withheld volume opens only with `takes_stale`, and then read-only.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name, bool takes_stale);
  void skip_rollback();  // If it has failed in this epoch, and fails again.
  // Serves those of the volumes that it withholds, as they are.
  void attach(const std::vector<std::string>& names);
  void withdraw(const std::string& volume);  // From the clients that have it open.
  Result<std::shared_ptr<nbd::Export>> open_drill(const std::string& name);
  std::string drill_export(const std::string& volume) const {
    return disk.is_open() ? disk.history().drill_export(volume) : "";
  }
  std::optional<site::proto::Offer> offer() const;
  std::uint64_t applied_bytes() const {
    return disk.is_open() ? std::to_underlying(disk.store().applied()) : 0;
  }
  std::uint64_t unsaved_bytes(bool only_committed) const {
    return disk.is_open() ? disk.history().unsaved_bytes(only_committed) : 0;
  }
  // Adds how far it has received in that epoch, or that it cannot tell yet.
  void testify(const mirror::proto::ToNotebook& question, mirror::proto::Testimony& testimony);
  // None if this copy has no part in the epoch.
  std::optional<admin::proto::ShardStatus> status(const wire::SiteRecord& known) const;

 private:
  void describe_disk(admin::proto::ShardStatus& status) const;
  // Null unless that is its role.
  template <typename R>
  R* as() const {
    return std::get_if<R>(&role_);
  }
  Role& role() const;
  // Ends the present role.
  template <typename R, typename... Args>
  R& become(const Error& reason, Args&&... args);
  // The same, unless it has that role already. Then lets the role take its next step.
  template <typename R>
  Status go_on_as();
  void end_role(const Error& reason);

  Situation situation() const;
  bool has_other_peers(const config::Config& other) const;
  void settle();
  Status take(NextRole next);
  Status found();
  Status inherit();
  void on_opened(const Status& opened);
  void drain();
  Result<standby::Replica*> replica_for_door();
  restore::Service::Events restore_events();
  restore::Standing standing() const;

  Error why_not_serving() const override;
  void hang_up() override { door_.hang_up(); }
  void settle_soon() override;
  void change_role(const Error& reason) override;
  void await_backlog(const backlog::Wanted& wanted) override;
  void end_switching();
  using Copy::reopen;
  void reopen(ShardDisk::Job meanwhile, Callback<Status> then) override;
  void serve_promoted() override;
  void stop(Stop stop) override;
  void on_store_progress() override;
  repair::Standing standing_for_mending() const override;

  mutable std::variant<Idle, Switching, Stopped, Serving, Promoting, Receiving, Deposed, Inheriting,
                       SteppingDown>
      role_{std::in_place_type<Idle>, static_cast<Copy&>(*this)};
  std::string logged_stop_;
  bool is_stopping_ = false;
  Callback<> on_stopped_;

  // Its services, which answer in every role.
  restore::Service restore_{env, shard, disk.folder(), restore_events()};
  standby::Door door_;
};

}  // namespace tidemark::node
