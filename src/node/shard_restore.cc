// The steps by which a shard whose disk was lost comes to serve again; see restore/restoration.h.
#include <algorithm>

#include "base/rules.h"
#include "node/shard.h"
#include "store/graft.h"

namespace tidemark::node {

using restore::Standing;

namespace {

using Volumes = restore::Service::Volumes;

Volumes half_restored(const ship::proto::Layout& layout) {
  Volumes volumes;
  for (const ship::proto::Volume& volume : layout.volumes()) {
    if (ship::is_being_restored(volume)) volumes.insert(volume_id(volume.name()));
  }
  return volumes;
}

}  // namespace

// As with a change of volumes, nothing that follows reaches the standby before the layout does.
void Shard::hold_for_restore(const Volumes& volumes, Callback<> done) {
  for (ship::proto::Volume& volume : *disk_.state().mutable_layout()->mutable_volumes()) {
    if (!volumes.contains(volume_id(volume.name())) || ship::is_being_restored(volume)) continue;
    volume.add_restores()->set_from(std::to_underlying(disk_.store().durable()) + 1);
  }
  is_changing_volumes_ = true;
  primary_->pause_shipping(role_lifetime_.guard([this, done = std::move(done)]() mutable {
    shown_layout_ = disk_.state().layout();
    announce_layout();
    disk_.save_state(std::move(done));
  }));
}

void Shard::release_from_restore(const Volumes& volumes, bool withholds, Callback<> done) {
  for (ship::proto::Volume& volume : *disk_.state().mutable_layout()->mutable_volumes()) {
    if (!volumes.contains(volume_id(volume.name())) || !ship::is_being_restored(volume)) continue;
    volume.mutable_restores()->rbegin()->set_until(std::to_underlying(disk_.store().durable()));
    if (withholds) volume.set_is_withheld(true);
  }
  announce_layout();
  disk_.save_state(std::move(done));
}

restore::Service::Events Shard::restore_events() {
  return {.standing = [this] { return standing(); },
          .held =
              [this] {
                return rule_holds("hold-half-restored-volumes")
                           ? half_restored(disk_.state().layout())
                           : Volumes{};
              },
          .hold = std::bind_front(&Shard::hold_for_restore, this),
          .release = std::bind_front(&Shard::release_from_restore, this),
          .prepare =
              [this](Callback<Status> done) {
                rebuild_.reset();
                rebuild_ = std::make_unique<Rebuild>(env_, disk_, std::move(done));
              },
          .take =
              [this](VolumeId volume) {
                Frontend& frontend = rebuild_ ? rebuild_->frontend() : *primary_->frontend();
                frontend.withdraw(volume);
                return frontend.open(volume);
              },
          .revive =
              [this](const restore::proto::Finish& order, Callback<Status> done) {
                rebuild_->settle(
                    [this, order, done = std::move(done)]() mutable { done(revive(order)); });
              }};
}

Standing Shard::standing() const {
  Standing standing;
  standing.set_epoch(epoch());
  if (role() != wire::Role::kSource || !is_owner()) {
    standing.set_phase(Standing::NOT_THE_SOURCE);
  } else if (is_serving() && !is_quiesced() && has_settled_files()) {
    standing.set_phase(Standing::SERVING);
    return standing;
  } else {
    const bool is_lost =
        disk_.is_open() && !stopped_because_.empty() && stopped_because_ == disk_.state().lost();
    standing.set_phase(is_lost ? Standing::LOST : Standing::NOT_SERVING);
  }
  standing.set_problem(why_not_serving().message);
  return standing;
}

Status Shard::revive(const restore::proto::Finish& order) {
  const store::Position end = ship::from_wire(order.position());
  rebuild_.reset();
  if (standing().phase() != Standing::LOST) return std::unexpected(why_not_serving());
  if (end.incarnation == 0 || end.lsn == Lsn{}) return fail("no position was named");
  // What an old disk knew of its volumes is of no use, since they are as the standby has them.
  disk_.state().clear_layout();
  proto::ShardState state;
  state.set_format(disk_.state().format());
  *state.mutable_layout() = layout();
  for (ship::proto::Volume& volume : *state.mutable_layout()->mutable_volumes()) {
    // It grows again as it starts.
    const auto size = order.sizes().find(volume.name());
    if (size != order.sizes().end() && size->second < ship::size_of(volume)) {
      volume.mutable_sizes(0)->set_bytes(size->second);
    }
    if (std::ranges::count(order.withheld(), volume.name()) == 0) continue;
    volume.set_is_withheld(true);
    // The standby's two copies may differ where a first copy had not come.
    volume.clear_whole_from();
  }
  *state.mutable_record() = record_;
  state.set_served_epoch(epoch());
  state.set_epoch_begin(std::to_underlying(end.lsn));
  disk_.close();
  const Status grafted = store::graft(env_, disk_.folder(), end, state.SerializeAsString());
  if (grafted) env_.log.info("{}: its disk is restored", shard_.name);
  // It starts as after a restart, on whichever state the disk now has.
  logged_stop_.clear();
  retry_timer_->set(0ns);
  return grafted;
}

}  // namespace tidemark::node
