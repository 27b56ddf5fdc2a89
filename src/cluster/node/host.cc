#include "node/host.h"

#include <algorithm>
#include <cerrno>

#include "base/join.h"
#include "config/change.h"
#include "group/cut_off.h"
#include "group/marks.h"
#include "group/rebuilds.h"
#include "node/config_checks.h"
#include "node/healing.h"
#include "node/local_copies.h"
#include "node/mover.h"
#include "node/rack_changes.h"
#include "node/strays.h"
#include "notes/etcd_note.h"
#include "status/locks.h"

namespace tidemark::node {

Host::Host(env::Env env, config::Config& config, group::Seat seat, Events events)
    : env_(env),
      config_(config),
      events_(std::move(events)),
      keeper_(env, std::move(seat), *this) {}

void Host::shut_down(Callback<> done) {
  if (!node_) return done();
  auto one_done = join(2, [done = std::move(done)](const Status&) mutable { done(); });
  healing_->announce_stop(one_done);
  node_->shut_down(one_done);
}

void Host::stop_serving() {
  if (node_) node_->shut_down([] {});
}

void Host::consult(const group::proto::Request& request, bool is_operator,
                   Callback<group::proto::Reply> done) {
  if (!node_ || node_->is_stopping()) return done({});
  healing_->consult(request, is_operator, std::move(done));
}

std::vector<std::string> Host::names() const {
  return node_ ? node_->names() : std::vector<std::string>{};
}

Result<std::shared_ptr<nbd::Export>> Host::open(const std::string& name) {
  if (node_) return node_->open(name);
  return std::unexpected(Error{"the node waits for the group's config: see its log", EAGAIN});
}

Result<std::vector<std::string>> Host::check_disks(const config::Config& config) {
  return check_last_volumes(env_.disk, as_it_fits(config), keeper_.seat().self());
}

std::set<std::string> Host::missing_files(const config::Config& config) {
  return find_missing_files(env_.disk, as_it_fits(config), keeper_.seat().self());
}

void Host::learn_nodes(const config::Config& config) {
  config_.nodes.insert(config.nodes.begin(), config.nodes.end());
}

void Host::read_served_epochs(Callback<Epochs> done) {
  const std::string prefix = notes::note_key_of("");
  env_.etcd.get_prefix(prefix, [prefix, done = std::move(done)](const auto& entries) mutable {
    if (!entries) return done({});
    Epochs epochs;
    for (const auto& [key, entry] : *entries) {
      const auto note = wire::unpack<mirror::proto::StoredNote>(entry.value);
      if (note) epochs[key.substr(prefix.size())] = note->epoch();
    }
    done(std::move(epochs));
  });
}

config::Config Host::as_it_fits(config::Config config) const {
  if (!config.nodes.contains(name())) return config;
  config::keep_own_part(config, keeper_.seat().config, name());
  return without(find_unfit(env_.disk, nullptr, config, name()), config);
}

void Host::run_on(config::Document document) {
  document_ = std::move(document);
  unfit_ = *prepared_;
  follow_document();
  if (node_) tend_moves();
  if (node_) healing_->follow_config();
  if (strays_) strays_->look_soon();
}

void Host::follow_document() {
  config::Config next = document_.config;
  config::keep_own_part(next, keeper_.seat().config, name());
  if (!node_) unfit_ = find_unfit(env_.disk, nullptr, next, name());
  for (const UnfitVolume& volume : unfit_) env_.log.error("{}", volume.problem);
  next = without(unfit_, std::move(next));
  if (!node_) {
    config::overwrite(config_, std::move(next));
    if (!events_.begin(config_)) return;
    auto describe = [this](admin::proto::NodeStatus& status) {
      status.mutable_fitness()->set_config_problem(keeper_.problem());
      status.mutable_fitness()->set_misses_the_other_site(keeper_.misses_the_other_site());
      status.mutable_fitness()->set_shows_mandates(true);
      events_.describe(status);
      if (strays_) strays_->describe(status);
      if (healing_) healing_->describe(status);
      describe_unfit(unfit_, keeper_.seat().self().site, status);
    };
    auto is_too_large = [this](const std::string& volume) {
      return std::ranges::count(unfit_, volume, &UnfitVolume::name) > 0;
    };
    node_ = std::make_unique<Node>(env_, config_, name(), keeper_,
                                   Node::Events{describe, events_.make_room, is_too_large});
    auto on_order = [this](const group::Roster& rebuild) {
      env_.log.warn("gives the order to {}", group::describe_rebuild(rebuild));
      events_.note_order(rebuild.warrant(), group::describe_rebuild(rebuild),
                         rebuild.stage() == group::Roster::DONE ? "done" : "begun");
    };
    healing_ = std::make_shared<Healing>(env_, config_, config_.nodes.at(name()), *node_,
                                         keeper_.rosters(), on_order);
    return events_.after_change();
  }
  events_.before_change();
  if (strays_) strays_->close();
  node_->drop_shards_not_in(next);
  const config::Config before = config_;
  config::overwrite(config_, std::move(next));
  node_->follow_config(before);
  events_.after_change();
}

group::Follower::Standing Host::standing() const {
  if (!node_) return {.is_busy = true};
  const site::Membership* membership = node_->membership();
  return {
      .record = node_->record(),
      .is_informed = membership != nullptr && membership->is_informed(),
      .leads = membership != nullptr && membership->leader() == name(),
      .is_busy = node_->is_stopping() || node_->is_reloading() || (strays_ && strays_->is_busy())};
}

Result<Host::Rehearsal> Host::rehearse(config::Document next) {
  if (!node_ || node_->is_stopping()) return fail("it is stopping");
  auto change = config::find_change(document_, next);
  TRY(change);
  const group::Rosters& known = keeper_.rosters().all();
  group::seat(next.config,
              group::keep_copies(config_, known, node_->record().epoch(), next.config));
  group::seat(next.config, known);
  // Until the group has a config, this node's file may be the wrong one.
  if (group::is_accepted(keeper_.edition().version())) TRY(check_homes(config_, next.config));
  TRY(group::check_spares_the_drained(config_, next.config, known));
  for (const auto& [other, unused] : config_.nodes) {
    if (next.config.nodes.contains(other)) continue;
    if (other == name() || node_->membership()->knows_to_be_running(other)) {
      return fail("{} still runs: stop it before you remove it", other);
    }
  }
  if (!config::has_same_own_part(config_, next.config, name())) {
    return fail(
        "it takes replication.enabled and its own addresses and folders from the file on its "
        "host, when it starts, and they differ: stop it, change them there too, and reload");
  }
  // Only the leader hears from every node.
  const auto is_away = [this](const std::string& node) {
    return standing().leads && !node_->membership()->knows_to_be_running(node);
  };
  const auto is_down = [&](const std::string& shard, const std::string& owner) {
    if (owner != name()) return is_away(owner);
    const admin::proto::NodeStatus status = node_->status({});
    return std::ranges::none_of(status.shards(), [&](const admin::proto::ShardStatus& own) {
      return own.name() == shard && own.phase() == admin::proto::ShardStatus::SERVING;
    });
  };
  const std::string& site = config_.nodes.at(name()).site;
  TRY(check_peers(config_, next.config, site, node_->record(), is_away));
  TRY(check_second_copies(config_, next.config, site, node_->record(), is_down));
  auto check_room = check(next.config, true);
  TRY(check_room);
  TRY(events_.veto(next.config));
  group::proto::Changes changes;
  changes.mutable_changes()->Assign(change->changes.begin(), change->changes.end());
  changes.mutable_removals()->Assign(change->removals.begin(), change->removals.end());
  changes.mutable_removed_shards()->Assign(change->removed_shards.begin(),
                                           change->removed_shards.end());
  changes.mutable_removed_volumes()->Assign(change->removed_volumes.begin(),
                                            change->removed_volumes.end());
  for (const auto& [shard_name, shard] : document_.config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (std::ranges::count(change->removed_volumes, volume.name) == 0) continue;
      (*changes.mutable_database_of())[volume.name] = volume.database;
    }
  }
  changes.set_removes_from_a_shard(change->removes_from_a_shard);
  for (const auto& [other, entry] : document_.config.nodes) {
    if (!next.config.nodes.contains(other)) {
      changes.add_removals(fmt::format(
          "take your word that {} is off: if it is only out of reach, it may serve on", other));
    } else if (other != name() && next.config.nodes.at(other).address != entry.address &&
               node_->membership()->knows_to_be_running(other)) {
      changes.add_removals(group::cutting_off(other));
    }
  }
  add_copies_given_up(config_, next.config, node_->record(), changes);
  add_local_copies_given_up(config_, next.config, node_->record().epoch(), changes);
  add_shared_racks(config_, next.config, changes);
  add_local_copies(config_, next.config, node_->record().epoch(), changes);
  for (const auto& [shard, unused] : config_.shards) {
    const auto written = node_->drill_ended_by(next.config, shard);
    if (!written) continue;
    const std::string line = fmt::format("end the drill of shard {} on {}", shard, name());
    *written == 0 ? changes.add_changes(line)
                  : changes.add_removals(line + ", and discard what was written to it");
  }
  add_adopters(config_, next.config, changes);
  add_hosts_of_namesakes(config_, next.config, keeper_.edition(), node_->record().epoch(), changes);
  return Rehearsal{std::move(changes), std::move(*check_room)};
}

void Host::give_way_to(const config::Config& later) {
  if (node_) node_->withdraw(superseded_volumes(config_, later, name()));
}

Result<Host::DiskJob> Host::prepare(config::Document next, bool is_settled) {
  if (!is_settled) TRY(events_.veto(next.config));
  return check(next.config, false);
}

Result<Host::DiskJob> Host::check(config::Config& next, bool is_dry_run) const {
  config::keep_own_part(next, config_, name());
  TRY(check_harmless(config_, next, name(), node_->status({}), !is_dry_run));
  TRY(status::check_spares_locks(config_, next, name(), node_->status({}), !is_dry_run));
  TRY(events_.check(next));
  const bool receives =
      wire::role_of(node_->record(), config_.nodes.at(name()).site) != wire::Role::kSource;
  return [&disk = env_.disk, running = config_, next, node = name(), is_dry_run, receives,
          epoch = node_->record().epoch(), known = unfit_, prepared = prepared_,
          held = keeper_.edition()]() -> Status {
    if (is_dry_run) TRY(check_returning_shards(disk, running, next, held, epoch, node));
    const UnfitVolumes unfit = find_unfit(disk, &running, next, node);
    for (const UnfitVolume& volume : unfit) {
      if (is_dry_run && std::ranges::count(known, volume) == 0) return fail("{}", volume.problem);
    }
    if (!is_dry_run) *prepared = unfit;
    if (is_dry_run && receives) TRY(check_new_files(disk, running, next, node));
    if (is_dry_run) TRY(check_new_local_copies(disk, running, next, epoch, node));
    return make_room(disk, running, without(unfit, next), node, is_dry_run);
  };
}

void Host::retire(const group::Edition& edition) {
  if (!node_ || node_->membership() == nullptr) return;
  const wire::Members& members = node_->record().members();
  for (const auto* ids : {&members.shards(), &members.whole().left_behind()}) {
    for (const std::uint64_t id : *ids) {
      if (std::ranges::count(edition.retired(), id) > 0) node_->dismiss(wire::ShardId{id});
    }
  }
}

// A promotion may have left volumes as they were at its cut.
void Host::take_again() {
  const admin::proto::NodeStatus status = node_->status({});
  auto lacks_volumes = [](const auto& shard) { return shard.pending_volumes_size() > 0; };
  if (status.record().epoch().source_site() == config_.nodes.at(name()).site &&
      std::ranges::any_of(status.shards(), lacks_volumes)) {
    follow_document();
  }
}

void Host::follow_rosters() {
  if (!node_ || node_->is_stopping()) return;
  tend_moves();
  if (!strays_ || strays_->is_busy()) return;
  config::Config next = config_;
  group::reseat(next, keeper_.edition().rosters(), keeper_.rosters().all());
  auto seats = [](const auto& shard) -> const auto& { return shard.second.seats; };
  if (std::ranges::equal(next.shards, config_.shards, {}, seats, seats)) return;
  events_.before_change();
  strays_->close();
  node_->drop_shards_not_in(next);
  const config::Config before = config_;
  for (auto& [name, shard] : config_.shards) {
    document_.config.shards.at(name).seats = shard.seats = next.shards.at(name).seats;
  }
  node_->follow_rosters(before);
  events_.after_change();
}

void Host::tend_moves() {
  auto has_roster = [](const auto& shard) {
    return std::ranges::any_of(shard.second.seats, [](auto& one) { return one.second.version; });
  };
  if (mover_ ||
      (keeper_.rosters().all().all().empty() && std::ranges::none_of(config_.shards, has_roster))) {
    return;
  }
  const config::Node& self = config_.nodes.at(name());
  auto record = [this]() -> const wire::SiteRecord& { return node_->record(); };
  strays_ = std::make_shared<Strays>(env_, config_, self, record);
  auto on_tick = [this, followed = std::uint64_t{0}]() mutable {
    const std::uint64_t checksum = keeper_.rosters().checksum();
    if (!strays_->is_busy() && std::exchange(followed, checksum) != checksum) follow_rosters();
  };
  auto on_end = [this](const group::Roster& move) {
    if (!move.is_unasked()) return;
    events_.note_order(move.warrant(), group::describe_rebuild(move),
                       move.stage() == group::Roster::DONE ? "done" : "undone");
  };
  mover_ = std::make_shared<Mover>(
      env_, config_, self.site, keeper_.rosters(),
      Mover::Events{record, [this] { return !node_->is_stopping() && standing().leads; }, on_tick,
                    on_end});
}

}  // namespace tidemark::node
