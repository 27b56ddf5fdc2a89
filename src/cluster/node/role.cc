#include "node/role.h"

#include "base/rules.h"
#include "env/faults.h"
#include "group/placement.h"
#include "node/layouts.h"
#include "ship/outbox.h"
#include "wire/members.h"

namespace tidemark::node {

Copy::Copy(env::Env world, const config::Config& group, const config::Node& self,
           const config::Shard& configured, Events listeners)
    : env(world),
      config(group),
      node(self),
      shard(configured),
      events(std::move(listeners)),
      disk(
          env, config, node, shard, [this] { on_store_progress(); },
          [this](const Error& error) { fail_with(error); },
          [this] { return standing_for_mending(); }, events.keepers),
      record(wire::first_record(config.first_source)) {}

bool Copy::is_owner() const {
  return group::Placement(config, record.epoch(), shard).owner() == node.name;
}

bool Copy::is_local_copy() const {
  const std::string lasting = group::Placement(config, record.epoch(), shard).lasting_copy();
  return lasting == node.name || (!lasting.empty() && site() == wire::Role::kSource && is_extra());
}

bool Copy::is_extra() const {
  return config::seats_of(shard, node.site).extra == node.name && !is_owner();
}

std::string Copy::other_copy() const { return config.partner_of(shard, node); }

ship::proto::Layout Copy::layout() const {
  return disk.state().has_layout() ? disk.state().layout() : first_layout(shard);
}

ship::Terms Copy::terms() const {
  return ship::terms_of(shard.name, disk.state().record().epoch(), layout());
}

backlog::Wanted Copy::backlog_to_ship(std::uint64_t of_epoch, Lsn epoch_begin) const {
  return ship::Outbox::wants(disk.store(),
                             {.folder = disk.backlog_folder(of_epoch),
                              .save_bytes = config.save_size,
                              .spool_bytes = config.spool_size,
                              .random = env.loop.random()},
                             epoch_begin);
}

void Copy::learn_soon(const wire::Epoch& higher) {
  env.loop.post(lifetime_.guard([this, higher] { events.on_higher_epoch(higher); }));
}

bool Copy::take_store() {
  if (disk.take()) return true;
  reopen();
  return false;
}

std::optional<backlog::Folder> Copy::take_store_with(const backlog::Wanted& wanted) {
  auto found = disk.take_backlog(wanted);
  if (!found && !disk.is_taken()) {
    await_backlog(wanted);
    return std::nullopt;
  }
  return take_store() ? std::move(found) : std::nullopt;
}

void Copy::fail_with(const Error& error) {
  stop({env::is_shortage(error) ? StopReason::kFullDisk : StopReason::kFault, error.message});
}

void Copy::give_up_as_lost(const std::string& who_knows) {
  proto::ShardState& state = disk.state();
  state.set_lost(fmt::format(
      "its disk is old or empty: {} knows of writes that it lacks. It will not serve, and the "
      "standby's image is left alone. Put the right disk back, {}",
      who_knows,
      wire::feeds_second_copies(record, node.site)
          ? "or run `tidemark restore`"
          : "run `tidemark restore`, or promote the standby"));
  *state.mutable_record() = record;
  state.clear_image();
  disk.save_state([] {});
  stop({StopReason::kLostDisk, state.lost()});
  settle_soon();
}

// The owner's disk may be gone, or a handover may have left no owner, and no copy can tell.
void Copy::keep_unclaimed_writes(const wire::Epoch& entered) {
  const wire::SiteRecord& stored = disk.state().record();
  const wire::Role role = wire::role_of(stored, node.site);
  if (!disk.state().has_record() || role == wire::Role::kStandby ||
      disk.state().served_epoch() != 0 || disk.store().head() == Lsn{}) {
    return;
  }
  const std::uint64_t left = stored.epoch().number() - (role == wire::Role::kDeposed ? 1 : 0);
  const bool may_have_lost_writes = left + (entered.is_planned() ? 1 : 0) < entered.number();
  const bool was_fed = config.source_copies > 1 || wire::feeds_second_copies(stored, node.site);
  if (may_have_lost_writes && was_fed && rule_holds("keep-the-writes-of-a-deposed-copy")) {
    disk.keep_unpromoted(left, disk.store().head());
  }
}

void Copy::give_up_image(const wire::Epoch& entered) {
  keep_unclaimed_writes(entered);
  proto::ShardState& state = disk.state();
  const wire::SiteRecord& stored = state.record();
  const std::uint64_t cut = state.image().cut().name().number();
  const std::uint64_t left = std::min(stored.epoch().number(), entered.number() - 1);
  auto is_withheld = [&](const auto& volume) { return wire::withholds(entered, volume.name); };
  // Only one term's cuts are known to follow each other. Another's may be of a foreign disk.
  const bool precedes = cut < entered.parent_cut().number() &&
                        state.image().cut().name().term() == entered.parent_cut().term();
  const bool may_have_more = !wire::is_member(stored, shard.name) ||
                             !wire::began_with(entered, shard.name) ||
                             std::ranges::any_of(shard.volumes, is_withheld) ||
                             (left + 1 == entered.number() && cut != 0 && !precedes);
  // A rejoin has its own guard.
  const bool holds_data = disk.store().head() != Lsn{} && state.diverged_epoch() == 0;
  if (may_have_more && holds_data) {
    disk.keep_unpromoted(left, state.has_image() ? Lsn{state.image().lsn()} : disk.store().head());
  }
  state.clear_image();
}

std::optional<ship::proto::HeldCut> Role::mark_end_of(std::uint64_t epoch) {
  if (!mark_) {
    ship::proto::Progress progress;
    progress.set_format(ship::kVersion);
    progress.set_diverged_epoch(epoch);
    // An older copy of this disk rejoins with other changes, and must not pass for this one.
    if (rule_holds("each-rejoin-is-new")) progress.set_channel(copy_.env.loop.random());
    if (!store().has_room(progress.ByteSizeLong(), 1)) return std::nullopt;
    mark_ = store().append_note(progress.SerializeAsString());
  }
  if (store().durable() < *mark_) return std::nullopt;
  ship::proto::HeldCut image;
  *image.mutable_cut()->mutable_name() = wire::end_of_epoch(epoch);
  image.set_lsn(std::to_underlying(*mark_));
  return image;
}

void Role::describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const {
  if (!copy_.last_words) return;
  wire::SiteRecord record = copy_.record;
  if (known.epoch().number() == copy_.epoch()) wire::raise(record, known);
  copy_.last_words->repeat(record, copy_.env.clock.boot(), status);
}

bool Idle::is_settled() const {
  return copy_.site() == wire::Role::kSource ? !copy_.is_owner()
                                             : copy_.site() == wire::Role::kDeposed;
}

void Switching::read_backlog(const backlog::Wanted& wanted, Callback<Status> done) {
  copy_.disk.read_backlog(wanted, lifetime_.guard(std::move(done)));
}

void Switching::store_state(Callback<> done) {
  copy_.disk.save_state(lifetime_.guard([this, done = std::move(done)]() mutable {
    copy_.env.loop.post(lifetime_.guard(std::move(done)));
  }));
}

}  // namespace tidemark::node
