#include "node/shard.h"

#include <cerrno>

#include "base/life.h"
#include "base/rules.h"
#include "config/change.h"
#include "group/withheld.h"
#include "node/layouts.h"
#include "node/new_volume_wait.h"
#include "node/promoted_place.h"
#include "rejoin/overwritten.h"
#include "status/problem_code.h"
#include "wire/images.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {

using admin::proto::ShardStatus;
using restore::Standing;

constexpr const char* kStopping = "the node is stopping";

restore::Service::Keep keeper_for_a_rollback(Copy& copy, const std::string& volume) {
  auto overwritten = std::make_unique<rejoin::Overwritten>(
      copy.env.disk, copy.disk.store(), copy.disk.folder(), copy.epoch(),
      *ship::find_volume(copy.disk.state().layout(), volume), restore::kSpareBytes);
  return std::bind_front(&rejoin::Overwritten::keep, std::move(overwritten));
}

// The rejoin began before this owner served, so whatever it serves replaces the old source's copy.
// With no image of its own it waits for a restore, which takes that copy.
bool has_missed_its_carry_back(const Copy& copy) {
  const wire::Epoch& epoch = copy.record.epoch();
  return copy.is_owner() && copy.record.has_standby() && epoch.parent_cut().number() != 0 &&
         !epoch.is_planned() && !epoch.has_back_to() && epoch.owners().contains(copy.shard.name) &&
         !wire::began_with(epoch, copy.shard.name) && rule_holds("no-blank-shard-after-a-rejoin");
}

void tell_of_owner(Copy& copy, const wire::Owner& owner) {
  wire::SiteRecord news = copy.record;
  *news.mutable_epoch() = wire::with_move(copy.record.epoch(), copy.shard.name, owner);
  copy.events.on_news(news);
}

status::Code code_of(StopReason reason) {
  if (lacks_writes(reason)) return status::Code::kDiskLost;
  if (reason == StopReason::kLostHistory) return status::Code::kPromotionUnfinished;
  return reason == StopReason::kFullDisk ? status::Code::kDiskFull : status::Code::kShardStopped;
}

}  // namespace

Shard::Shard(env::Env world, const config::Config& group, const config::Node& self,
             const config::Shard& configured, Events listeners, bool may_block)
    : Copy(world, group, self, configured, std::move(listeners)),
      door_(env, config, node, shard,
            {[this]() -> const wire::Epoch& { return record.epoch(); },
             [this] { return replica_for_door(); },
             [this](wire::Epoch higher) { events.on_higher_epoch(std::move(higher)); },
             [this](const auto& theirs) { return as<Receiving>()->take_layout(theirs); },
             [this](const auto& order) { return as<Receiving>()->follow_owner(order); },
             [this](const wire::Owner& heir) { tell_of_owner(*this, heir); }}) {
  // A second copy takes no disk space until it has a role.
  if (config::home_of(shard, node.site) != node.name && !disk.exists()) return;
  may_block ? on_opened(disk.open_now()) : reopen();
}

// NOLINTNEXTLINE(bugprone-exception-escape): the variant is never without a value.
Shard::~Shard() { become<Idle>({kStopping, ESHUTDOWN}); }

// --- Changing roles

Role& Shard::role() const {
  return std::visit([](Role& role) -> Role& { return role; }, role_);
}

void Shard::end_role(const Error& reason) {
  restore_.leave();
  door_.hang_up();
  if (disk.is_open()) disk.history().leave(reason);
  role().leave(reason);
}

template <typename R, typename... Args>
R& Shard::become(const Error& reason, Args&&... args) {
  const bool was_reported = as<Serving>() != nullptr || as<Receiving>() != nullptr;
  end_role(reason);
  R& next = role_.emplace<R>(static_cast<Copy&>(*this), std::forward<Args>(args)...);
  if (was_reported) events.on_offer();
  return next;
}

template <typename R>
Status Shard::go_on_as() {
  if (as<R>() == nullptr) become<R>(site() == wire::Role::kSource ? Error{} : why_not_serving());
  return as<R>()->follow();
}

Situation Shard::situation() const {
  const wire::Epoch& stored = disk.state().record().epoch();
  const bool is_inheriting =
      as<Inheriting>() != nullptr && is_owner() && stored.number() == epoch();
  return {
      .site = site(),
      .epoch = epoch(),
      .replicates = config.replicate,
      .is_informed = is_informed,
      .is_owner = is_owner(),
      .is_covered = wire::began_with(record.epoch(), shard.name),
      .was_promoted =
          record.epoch().parent_cut().number() != 0 && record.epoch().owners().contains(shard.name),
      .feeds_second_copies = wire::feeds_second_copies(record, node.site),
      .owner_number = site() == wire::Role::kSource ? last_move().number() : 0,
      .is_local_copy = is_local_copy(),
      .has_disk = disk.is_open(),
      .stored_epoch = stored.number(),
      .served_epoch = disk.state().served_epoch(),
      .has_stored_owner = wire::same(wire::last_move(stored, shard.name), last_move()),
      .is_overruled = stored.number() == epoch() && stored.ballot() != record.epoch().ballot(),
      .is_drained = is_inheriting || (as<Receiving>() != nullptr && as<Receiving>()->is_drained()),
      .stop = why_stopped().transform([](const Stop& stop) { return stop.reason; })};
}

std::optional<Stop> Shard::why_stopped() const {
  if (is_stopping_) return Stop{StopReason::kShuttingDown, kStopping};
  return as<Stopped>() != nullptr ? std::optional(as<Stopped>()->stop()) : std::nullopt;
}

std::string Shard::why_second_copy_stopped() const {
  if (site() != wire::Role::kSource || is_owner() || is_extra() || is_stopping_ || !why_stopped())
    return "";
  return fmt::format("its second copy of {} is stopped: {}", shard.name, why_stopped()->message);
}

void Shard::settle() {
  if (is_stopping_ || role().is_busy() || disk.is_opening()) return;
  const Situation now = situation();
  const NextRole next = next_role(now);
  if (now.stop && next != NextRole::kStopped) {
    if (now.stop == StopReason::kLostDisk || disk.is_half_rebuilt()) {
      disk.state().set_lost_epoch(now.served_epoch);
    }
    disk.abandon_rebuild();
    disk.state().clear_lost();
    disk.state().set_lacks_served_writes(now.served_epoch != 0);
  }
  if (now.site == wire::Role::kSource && config.replicate && now.stored_epoch != 0) {
    const bool is_lost = !disk.state().lost().empty() && now.stop != StopReason::kStranded;
    events.source().station().set_lost(shard.name, now.is_owner && is_lost);
  }
  if (const Status taken = take(next); !taken) fail_with(taken.error());
}

Status Shard::take(NextRole next) {
  if (next == NextRole::kStopped) return {};
  if (next != NextRole::kIdle && !disk.is_open()) {
    reopen();
    return {};
  }
  switch (next) {
    case NextRole::kServing:
      return go_on_as<Serving>();
    case NextRole::kReceiving:
      return go_on_as<Receiving>();
    case NextRole::kDeposed:
      return go_on_as<Deposed>();
    case NextRole::kFounding:
      if (!has_missed_its_carry_back(*this)) return found();
      give_up_as_lost("the old source");
      return {};
    case NextRole::kInheriting:
      return inherit();
    case NextRole::kSteppingDown:
      if (as<SteppingDown>() == nullptr) become<SteppingDown>(why_not_serving());
      return role().follow();
    case NextRole::kPromoting:
      if (const auto held = as<Receiving>()->cut_to_promote()) {
        if (!held->held.has_cut() && has_missed_its_carry_back(*this)) {
          give_up_as_lost("the old source");
          return {};
        }
        return become<Promoting>({}, *held).follow();
      }
      if (!is_owner()) {
        give_up_image(record.epoch());
        *disk.state().mutable_record() = record;
        change_role({});
        return {};
      }
      [[fallthrough]];
    case NextRole::kLost:
      give_up_as_lost("the promotion");
      return {};
    default:
      if (as<Serving>() != nullptr) become<Idle>(why_not_serving());
      return go_on_as<Idle>();
  }
}

Status Shard::found() {
  *disk.state().mutable_record() = record;
  disk.state().set_served_epoch(epoch());
  for (const config::Volume& volume : shard.volumes) note_new_volume(*this, volume);
  take_volumes_at(*this, Lsn{UINT64_MAX});
  change_role({});
  return {};
}

Status Shard::inherit() {
  const bool has_begun = as<Inheriting>() != nullptr;
  const ship::proto::Progress held =
      has_begun ? as<Inheriting>()->held() : as<Receiving>()->replica().inbox().durable();
  if (holds_the_seal(*this, held)) {
    if (has_begun) return {};
    return become<Inheriting>({}, held, as<Receiving>()->replica().give_changes()).follow();
  }
  give_up_as_lost("the handover");
  return {};
}

void Shard::settle_soon() {
  env.loop.post(lifetime_.guard([this] { settle(); }));
}

void Shard::change_role(const Error& reason) {
  become<Switching>(reason).store_state([this] { end_switching(); });
}

void Shard::await_backlog(const backlog::Wanted& wanted) {
  become<Switching>(why_not_serving()).read_backlog(wanted, [this](const Status& read) {
    read ? end_switching() : fail_with(read.error());
  });
}

void Shard::end_switching() {
  role_.emplace<Idle>(static_cast<Copy&>(*this));
  settle();
  events.on_phase();
}

void Shard::serve_promoted() {
  const bool is_current = disk.state().served_epoch() == epoch();
  if (is_current) served_in = epoch();
  // Another node may take itself for the home of a shard that the epoch does not name, so etcd must
  // decide between them. An epoch of 0.1.0 names no home, and has no warrant.
  const wire::Epoch& terms = record.epoch();
  const bool is_sole_owner = terms.owners().contains(shard.name) || terms.warrant().empty();
  if (is_current && is_sole_owner) first_owner_in = epoch();
  const auto backlog = disk.take_backlog(backlog_to_ship(epoch(), Lsn{disk.state().epoch_begin()}));
  // One that the promoted cut lacks has no layout to keep, so it starts on the configured one.
  if (!is_current || !backlog || !wire::began_with(record.epoch(), shard.name)) {
    become<Idle>({});
    return settle_soon();
  }
  const Status started = become<Serving>({}).start(*backlog, is_sole_owner);
  if (!started) fail_with(started.error());
}

void Shard::reopen(ShardDisk::Job meanwhile, Callback<Status> then) {
  if (is_stopping_ || disk.is_opening()) return;
  if (as<Stopped>() == nullptr) become<Switching>(why_not_serving());
  disk.open(std::move(meanwhile), [this, then = std::move(then)](const Status& opened) mutable {
    if (then) then(opened);
    if (is_stopping_) return;
    if (!opened || as<Stopped>() == nullptr || !as<Stopped>()->is_rebuilding()) on_opened(opened);
    if (stored_record().epoch().number() > epoch()) events.on_higher_epoch(stored_record().epoch());
    // A disk that could not be read at the start may know of a later owner than its node does.
    const wire::Owner& stored_owner = wire::last_move(stored_record().epoch(), shard.name);
    if (config.replicate && stored_record().epoch().number() == epoch() &&
        !situation().is_overruled && wire::is_later(stored_owner, last_move())) {
      tell_of_owner(*this, stored_owner);
    }
    settle();
    events.on_phase();
  });
}

void Shard::on_opened(const Status& opened) {
  if (!opened) return fail_with(opened.error());
  if (!disk.state().lost().empty()) return stop({StopReason::kLostDisk, disk.state().lost()});
  become<Idle>({});
}

void Shard::stop(Stop stop) {
  if (std::exchange(logged_stop_, stop.message) != stop.message) {
    env.log.error("{}: stopped: {}", shard.name, stop.message);
  }
  if (as<Serving>() != nullptr) as<Serving>()->note_the_end();
  become<Stopped>({stop.message, EIO}, stop);
  events.on_phase();
  if (on_stopped_) std::exchange(on_stopped_, {})();
}

// --- What the node asks of it

void Shard::leave_epoch(const wire::SiteRecord& later) {
  record = later;
  if (as<Serving>() != nullptr) {
    as<Serving>()->note_the_end();
    is_stopping_ ? drain() : void(become<Idle>(why_not_serving()));
  } else if (as<Stopped>() != nullptr && as<Stopped>()->is_rebuilding()) {
    end_role(why_not_serving());
  }
}

void Shard::follow(const wire::SiteRecord& latest, bool is_the_sites) {
  record = latest;
  is_informed = is_the_sites;
  settle();
}

void Shard::quiesce(std::uint64_t stop) {
  if (as<Serving>() != nullptr && !is_stopping_) as<Serving>()->quiesce(stop);
}

void Shard::resume() {
  if (as<Serving>() != nullptr && !is_stopping_) as<Serving>()->resume();
}

void Shard::shut_down(Callback<> done) {
  const bool has_nothing_to_do = why_stopped() || !disk.is_open();
  is_stopping_ = true;
  if (has_nothing_to_do) return done();
  on_stopped_ = std::move(done);
  if (as<Serving>() == nullptr) return drain();
  as<Serving>()->shut_down([this] { drain(); });
}

void Shard::drain() {
  become<Stopped>({kStopping, ESHUTDOWN}, *why_stopped());
  env.loop.post(lifetime_.guard([this] { on_store_progress(); }));
}

void Shard::on_store_progress() {
  role().on_store_progress();
  if (on_stopped_ && as<Stopped>() != nullptr && disk.store().durable() == disk.store().head()) {
    std::exchange(on_stopped_, {})();
  }
}

void Shard::follow_config(const config::Config& before) {
  if (drill_ended_by(before)) disk.history().end_drill({"a reload changed its volumes or copies"});
  disk.follow_config(node);
  follow_rosters();
  const bool volumes_differ = !config::has_same_volumes(before.shards.at(shard.name), shard) ||
                              (as<Serving>() != nullptr && lacks_configured_volumes(*this));
  if (is_serving() && !is_quiesced()) {
    if (volumes_differ) as<Serving>()->volumes().change();
    return;
  }
  // A salvage compares every volume of the config.
  if (site() == wire::Role::kDeposed && as<Deposed>() != nullptr && volumes_differ) return reopen();
  const bool is_to_serve = site() == wire::Role::kSource && is_owner();
  // The others have only their next role to give the config to.
  if (!is_to_serve && as<Receiving>() == nullptr && !why_stopped()) return;
  if (volumes_differ || has_other_peers(before)) {
    if (as<Stopped>() != nullptr) end_role(why_not_serving());
    reopen();
  }
}

void Shard::follow_rosters() {
  if (as<Serving>() != nullptr) as<Serving>()->follow_config();
  if (as<Receiving>() != nullptr) as<Receiving>()->follow_rosters();
}

bool Shard::has_other_peers(const config::Config& other) const {
  const bool is_to_serve = site() == wire::Role::kSource && is_owner();
  const std::string& of = is_to_serve ? config.other_site(node.site) : node.site;
  return other.copies_of(other.shards.at(shard.name), of) != config.copies_of(shard, of) ||
         (is_to_serve && other.neighbours_of(node.name) != config.neighbours_of(node.name));
}

std::optional<std::uint64_t> Shard::drill_ended_by(const config::Config& other) const {
  const auto written = disk.is_open() ? disk.history().drill_written_bytes() : std::nullopt;
  if (!written || !other.has_copy_on(shard.name, node)) return written;
  const bool goes_on = config::has_same_volumes(other.shards.at(shard.name), shard) &&
                       ((is_serving() && !is_quiesced()) || !has_other_peers(other));
  return goes_on ? std::nullopt : written;
}

bool Shard::is_changing_volumes() const {
  return as<Serving>() != nullptr && as<Serving>()->is_changing_volumes();
}

void Shard::skip_rollback() {
  if (!why_stopped() || why_stopped()->reason != StopReason::kLostHistory) return;
  epoch_without_rollback = epoch();
  reopen();
}

void Shard::attach(const std::vector<std::string>& names) {
  if (as<Serving>() != nullptr) as<Serving>()->volumes().attach(names);
}

void Shard::withdraw(const std::string& volume) {
  if (is_serving()) as<Serving>()->frontend().withdraw(volume_id(volume));
}

Error Shard::why_not_serving() const {
  if (site() == wire::Role::kDeposed) {
    return {fmt::format("site {} is fenced, since {} was promoted to epoch {}", node.site,
                        record.epoch().source_site(), epoch()),
            EPERM};
  }
  if (const auto stopped = why_stopped()) return {stopped->message, EIO};
  if (site() == wire::Role::kStandby && as<Receiving>() != nullptr) {
    return {fmt::format("site {} is the standby: promote it first", node.site), EPERM};
  }
  if (site() == wire::Role::kSource && !is_owner()) {
    return {fmt::format("another node serves shard {}: see `tidemark exports`", shard.name), EPERM};
  }
  if (is_quiesced()) return {fmt::format("site {} is being switched over", node.site), ESHUTDOWN};
  if (as<Serving>() != nullptr && as<Serving>()->is_handing_over()) {
    return {fmt::format("shard {} is being handed over", shard.name), ESHUTDOWN};
  }
  ShardStatus start;
  if (as<Serving>() != nullptr && !is_serving()) role().describe(record, start);
  return {fmt::format("shard {} is starting{}{}", shard.name, start.problem().empty() ? "" : ": ",
                      start.problem()),
          EAGAIN};
}

bool Shard::is_exported_here() const {
  if (site() == wire::Role::kSource) return is_owner();
  return (as<Deposed>() != nullptr && as<Deposed>()->has_salvage()) ||
         config::home_of(shard, node.site) == node.name;
}

bool Shard::is_withheld(const std::string& name) const {
  if (site() == wire::Role::kDeposed) return true;
  const ship::proto::Volume* volume = ship::find_volume(disk.state().layout(), name);
  return site() == wire::Role::kSource && volume != nullptr && volume->is_withheld();
}

Result<std::shared_ptr<nbd::Export>> Shard::open(const std::string& name, bool takes_stale) {
  TRY(restore_.check_not_halted(name));
  return role().open(name, takes_stale);
}

Result<std::shared_ptr<nbd::Export>> Shard::open_drill(const std::string& name) {
  if (!disk.is_open()) return std::unexpected(why_not_serving());
  return open_drill_of(*this, name);
}

std::optional<site::proto::Offer> Shard::offer() const {
  return as<Receiving>() != nullptr && !is_extra() ? as<Receiving>()->offer() : std::nullopt;
}

std::optional<ShardStatus> Shard::status(const wire::SiteRecord& known) const {
  if (site() == wire::Role::kSource && !is_owner()) return std::nullopt;
  ShardStatus status;
  status.set_name(shard.name);
  if (const auto stopped = why_stopped()) {
    status.set_phase(ShardStatus::STOPPED);
    status::set_problem(status, {code_of(stopped->reason), stopped->message});
    // A source that cannot serve says nothing against the standby's copy.
    status.set_is_in_step(site() == wire::Role::kSource);
  } else if (site() == wire::Role::kDeposed &&
             (as<Deposed>() == nullptr || !as<Deposed>()->has_last_writes())) {
    return is_settled() ? std::nullopt : std::optional(status);  // Else it is starting.
  } else {
    role().describe(known, status);
    if (const std::string held = as<Serving>() != nullptr ? restore_.problem() : "";
        !held.empty()) {
      status::add_problem(status, {status::Code::kRestoreUnfinished, held});
    }
  }
  // A leaver may be the last to hold the committed cut.
  const bool may_be_needed =
      status.is_in_step() && !config::seats_of(shard, node.site).former.empty();
  if (site() == wire::Role::kStandby && is_extra() && !may_be_needed) return std::nullopt;
  describe_disk(status);
  return status;
}

std::optional<ShardStatus> Shard::status_as_extra(const wire::SiteRecord& known) const {
  if (!is_extra()) return std::nullopt;
  ShardStatus status;
  status.set_name(shard.name);
  const Receiving* receiving = as<Receiving>();
  if (const auto stopped = why_stopped()) {
    status.set_phase(ShardStatus::STOPPED);
    status::set_problem(status, {code_of(stopped->reason), stopped->message});
  } else if (receiving != nullptr && receiving->is_settled()) {
    receiving->describe(known, status);
    if (receiving->replica().is_cramped()) {
      status::set_problem(status, {status::Code::kDiskFull, "its disk is nearly full"});
    }
  }
  describe_disk(status);
  return status;
}

std::optional<ShardStatus> Shard::status_as_second_copy() const {
  if (site() != wire::Role::kSource || is_owner() || is_extra()) return std::nullopt;
  if (!is_local_copy() && !wire::feeds_second_copies(record, node.site)) return std::nullopt;
  ShardStatus status;
  status.set_name(shard.name);
  if (as<Receiving>() != nullptr) status.set_phase(ShardStatus::RECEIVING);
  if (as<SteppingDown>() != nullptr) role().describe(record, status);
  if (!why_second_copy_stopped().empty()) status.set_phase(ShardStatus::STOPPED);
  if (disk.is_open()) disk.history().describe_problems(status);
  describe_disk(status);
  return status;
}

void Shard::describe_disk(ShardStatus& status) const {
  if (!disk.is_open()) return;
  const store::Store& store = disk.store();
  if (is_quiesced()) *status.mutable_stops() = disk.state().stops();
  status.set_journaled_bytes(std::to_underlying(store.head()));
  status.set_journal_used_bytes(store.head() - store.tail());
  status.set_journal_capacity_bytes(store.capacity());
  status.set_staged_bytes(store.staged_bytes());
  const store::Slowing slowing = store.slowing();
  status.set_slowed_ns(slowing.total.count());
  status.set_is_slowed(slowing.is_lasting);
  status.set_has_full_checksum_log(slowing.has_full_log);
  status.set_logged_checksums(slowing.logged_runs);
  if (store.space_wanted() != 0) {  // All that the journal holds is still to be applied.
    status.set_space_wanted_bytes(std::max(
        status.space_wanted_bytes(), store.space_wanted() + (store.head() - store.applied())));
  }
  disk.mender().describe(*status.mutable_blocks());
}

// --- What its services ask of it

repair::Standing Shard::standing_for_mending() const {
  repair::Standing standing{.epoch = epoch()};
  standing.may_be_old_folder = as<Receiving>() != nullptr
                                   ? !disk.has_been_in_step()
                                   : !is_serving() && as<Promoting>() == nullptr;
  if (is_serving() && !is_quiesced() && !is_changing_volumes()) {
    standing.serving = &disk.state().layout();
  }
  if (as<Receiving>() != nullptr && as<Receiving>()->is_settled()) {
    standing.received = &as<Receiving>()->replica().inbox().newest();
    standing.commitment = &as<Receiving>()->replica().inbox().commitment();
  }
  return standing;
}

void Shard::testify(const mirror::proto::ToNotebook& question,
                    mirror::proto::Testimony& testimony) {
  const std::uint64_t asked_epoch = question.epoch();
  if (question.has_sample() && is_serving() && epoch() == asked_epoch) {
    testimony.set_holds_sample(disk.store().has_in_history(ship::from_wire(question.sample())));
  }
  if (const auto promoted = promoted_place_of(*this); is_serving() && epoch() == asked_epoch &&
                                                      promoted && promoted->lsn() != 0 &&
                                                      !promoted->is_of_a_tail()) {
    mirror::proto::Note& note = *testimony.add_notes();
    note.set_epoch(epoch() - 1);
    note.mutable_position()->set_lsn(promoted->lsn());
  }
  if (as<Receiving>() != nullptr && as<Receiving>()->is_settled() && is_local_copy()) {
    *testimony.mutable_as_heir() = as<Receiving>()->readiness();
  }
  const bool receives = site() == wire::Role::kStandby && epoch() == asked_epoch;
  const standby::Replica* replica = as<Receiving>() != nullptr && as<Receiving>()->has_replica()
                                        ? &as<Receiving>()->replica()
                                        : nullptr;
  const bool can_look =
      receives && replica != nullptr && replica->terms().epoch.number() == asked_epoch;
  // A copy that has nothing may have lost it, which only its site's record can tell.
  const bool has_nothing = !can_look || replica->inbox().durable().epoch() != asked_epoch;
  const bool may_miss_a_cut =
      site() == wire::Role::kStandby && epoch() <= asked_epoch && !is_informed;
  testimony.set_is_incomplete((receives && !can_look) || (has_nothing && may_miss_a_cut));
  if (!can_look) return;
  testimony.set_knows_of_a_cut(wire::last_commit_with(record, shard.name) != 0);
  const ship::proto::Progress& held = replica->inbox().durable();
  auto add = [&](const wire::Position& position) {
    mirror::proto::Note& note = *testimony.add_notes();
    note.set_epoch(held.epoch());
    *note.mutable_position() = position;
  };
  add(held.exact());
  if (held.has_newest()) add(held.newest());
}

Result<standby::Replica*> Shard::replica_for_door() {
  if (as<Receiving>() != nullptr && as<Receiving>()->is_settled()) {
    if (disk.store().holds_adopted_files()) settle_soon();  // The caller may end that.
    return &as<Receiving>()->replica();
  }
  Error refusal = why_not_serving();
  if (site() == wire::Role::kSource && !role().is_settled()) refusal.code = EAGAIN;
  return std::unexpected(refusal);
}

restore::Service::Events Shard::restore_events() {
  using Volumes = restore::Service::Volumes;
  return {.standing =
              [this] {
                Standing now = standing();
                if (now.phase() == Standing::LOST && config.replicate) {
                  now.set_host(events.source().host());
                }
                return now;
              },
          .held = [this] { return half_restored(disk.state().layout()); },
          .hold =
              [this](const Volumes& volumes, const ship::Rollbacks& rollbacks, Callback<> done) {
                as<Serving>()->volumes().hold_for_restore(volumes, rollbacks, std::move(done));
              },
          .release =
              [this](const Volumes& volumes, bool withholds, Callback<> done) {
                as<Serving>()->volumes().release_from_restore(volumes, withholds, std::move(done));
              },
          .prepare = [this](Callback<Status> done) { as<Stopped>()->rebuild(std::move(done)); },
          .take =
              [this](VolumeId volume) {
                if (as<Stopped>() != nullptr) {
                  as<Stopped>()->frontend().withdraw(volume);
                  return as<Stopped>()->frontend().open(volume);
                }
                as<Serving>()->volumes().withdraw(volume);
                return as<Serving>()->frontend().open(volume);
              },
          .store = [this]() -> store::Store& { return disk.store(); },
          .revive =
              [this](const restore::proto::Finish& order, Callback<Status> done) {
                logged_stop_.clear();
                as<Stopped>()->revive(order, std::move(done));
              },
          .committed = [this]() -> auto& { return *disk.state().mutable_carried(); },
          .commit =
              [this](const std::vector<std::string>& names, Callback<> done) {
                as<Serving>()->volumes().commit_carry_back(names, std::move(done));
              },
          .keeper = [this] { return disk.keep_for_carry_back(); },
          .layout = [this]() -> auto& { return disk.state().layout(); },
          .rollback_keeper =
              std::bind_front(keeper_for_a_rollback, std::ref(static_cast<Copy&>(*this)))};
}

Standing Shard::standing() const {
  Standing standing;
  standing.set_epoch(epoch());
  if (last_move().number() != 0) *standing.mutable_owner() = last_move();
  if (const auto promoted = promoted_place_of(*this)) *standing.mutable_promoted() = *promoted;
  standing.set_awaits_rejoin(wire::awaits_rejoin(record, node.site));
  standing.set_feeds_second_copies(wire::feeds_second_copies(record, node.site));
  standing.set_was_not_promoted(!wire::began_with(record.epoch(), shard.name));
  if (site() != wire::Role::kSource || !is_owner()) {
    standing.set_phase(Standing::NOT_THE_SOURCE);
    standing.set_stopped_because(why_second_copy_stopped());
    const NextRole next = next_role(situation());
    standing.set_holds_no_image(!disk.is_opening() &&
                                (next == NextRole::kIdle || next == NextRole::kDeposed));
  } else if (is_serving() && !is_quiesced() && as<Serving>()->volumes().has_settled_files()) {
    standing.set_phase(Standing::SERVING);
    for (const std::string& name : unattached_of(*this)) standing.add_unattached(name);
    for (const ship::proto::Volume& volume : disk.state().layout().volumes()) {
      if (!carry_mark_of(volume.life()).empty()) standing.add_carried(volume.name());
    }
    return standing;
  } else {
    const auto stopped = why_stopped();
    standing.set_has_lost_only_history(stopped && stopped->reason == StopReason::kLostHistory);
    const bool is_lost = disk.is_open() && stopped &&
                         (lacks_writes(stopped->reason) || standing.has_lost_only_history());
    standing.set_phase(is_lost ? Standing::LOST : Standing::NOT_SERVING);
    standing.set_has_nothing_of_the_epoch(disk.state().served_epoch() != epoch() &&
                                          !standing.has_lost_only_history());
    for (const config::Volume& volume : shard.volumes) {
      if (group::was_withheld(record.epoch(), volume)) standing.set_may_be_carried_back(true);
    }
    if (disk.is_half_rebuilt()) {
      *standing.mutable_occupied() = disk.state().rebuild().occupied();
    } else {
      standing.mutable_occupied()->Assign(disk.occupied().begin(), disk.occupied().end());
    }
  }
  standing.set_problem(why_not_serving().message);
  return standing;
}

}  // namespace tidemark::node
