#include "node/stopped.h"

#include <algorithm>

#include "base/life.h"
#include "group/withheld.h"
#include "node/layouts.h"
#include "node/promoted_place.h"
#include "store/copying.h"
#include "store/graft.h"
#include "wire/members.h"

namespace tidemark::node {

Stopped::Stopped(Copy& copy, Stop stop)
    : Role(copy),
      stop_(std::move(stop)),
      retry_timer_(copy.env.loop.timer([this] { copy_.reopen(); })) {
  copy_.last_words.reset();
  if (stop_.reason == StopReason::kFullDisk) retry_timer_->set(1s);
}

void Stopped::leave(const Error&) {
  lifetime_.renew();
  is_rebuilding_ = false;
  primary_.reset();
  on_rest_ = {};
}

void Stopped::rebuild(Callback<Status> on_ready) {
  leave({});
  is_rebuilding_ = true;
  if (state().lost().empty()) state().set_lost("it is half rebuilt: run `tidemark restore`");
  copy_.disk.begin_rebuild();
  auto on_opened = [this, on_ready = std::move(on_ready)](const Status& opened) mutable {
    if (opened && copy_.disk.take())
      primary_ = source::Primary::start_unreplicated(copy_.env, store());
    on_ready(opened);
  };
  copy_.disk.save_state(lifetime_.guard([this, on_opened = std::move(on_opened)]() mutable {
    // What changes from now on is not tracked, so the chain must vouch for nothing.
    copy_.reopen(copy_.disk.backlog_removal(), lifetime_.guard(std::move(on_opened)));
  }));
}

void Stopped::on_store_progress() {
  if (primary_) store().set_apply_limit(store().durable());
  if (primary_ && !store::should_hold_copy_back(store())) primary_->on_store_progress();
  if (on_rest_ && store().may_be_grafted()) {
    copy_.env.loop.post(lifetime_.guard(std::exchange(on_rest_, {})));
  }
}

void Stopped::revive(const restore::proto::Finish& order, Callback<Status> done) {
  on_rest_ = [this, order, done = std::move(done)]() mutable { graft(order, std::move(done)); };
  store().set_apply_limit(store().durable());
  on_store_progress();
}

void Stopped::graft(const restore::proto::Finish& order, Callback<Status> done) {
  const store::Position end = ship::from_wire(order.position());
  leave({});
  if (!copy_.is_owner()) return done(std::unexpected(copy_.why_not_serving()));
  if (end.incarnation == 0 || end.lsn == Lsn{}) return done(fail("no position was named"));
  // What an old disk knew of its volumes is of no use, since they are as the standby has them.
  proto::ShardState revived;
  revived.set_format(state().format());
  *revived.mutable_layout() = first_layout(copy_.shard);
  for (ship::proto::Volume& volume : *revived.mutable_layout()->mutable_volumes()) {
    const auto life = order.lives().find(volume.name());
    volume.set_life(life != order.lives().end() ? life->second : new_life(copy_));
    const auto sector = order.sector_bytes().find(volume.name());
    volume.set_sector_bytes(sector != order.sector_bytes().end()
                                ? sector->second
                                : adopted_sector_bytes(copy_, volume.name()));
    // It grows again as it starts.
    const auto size = order.sizes().find(volume.name());
    if (size != order.sizes().end() && size->second < ship::size_of(volume)) {
      volume.mutable_sizes(0)->set_bytes(size->second);
    }
    if (std::ranges::count(order.withheld(), volume.name()) == 0) continue;
    volume.set_is_withheld(true);
    if (order.mixed_by().contains(volume.name())) {
      *volume.mutable_mixed_by() = order.mixed_by().at(volume.name());
    }
    const bool was_withheld =
        group::was_withheld(copy_.record.epoch(), *configured_as(copy_.shard, volume.name()));
    const bool is_unattached =
        std::ranges::count(order.blank(), volume.name()) > 0 ||
        (was_withheld && std::ranges::count(order.unserved(), volume.name()) > 0);
    if (is_unattached) {
      revived.add_unattached(volume.name());
      (*revived.mutable_carried())[volume.name()] = false;
    }
    std::string marks(was_withheld && !is_unattached ? kKeptLife : "");
    if (const auto whole = order.carried().find(volume.name()); whole != order.carried().end()) {
      marks += whole->second ? kCarriedLife : kMixedLife;
    }
    if (!marks.empty()) volume.set_life(new_life(copy_) + marks);
    // The standby's two copies may differ where a first copy had not come.
    volume.clear_whole_from();
  }
  auto place = promoted_place_of(copy_);
  if (order.has_promoted()) restore::raise(place, order.promoted());
  if (place) *revived.mutable_promoted() = *place;
  *revived.mutable_record() = copy_.record;
  revived.set_served_epoch(copy_.epoch());
  // A promoted shard may lose its disk before etcd has ever heard of it.
  if (copy_.epoch() > 1) revived.set_unnoted_epoch(copy_.epoch());
  revived.set_epoch_begin(std::to_underlying(end.lsn));
  auto graft = [env = copy_.env, shard = copy_.shard.name, folder = copy_.disk.folder(), end,
                state = revived.SerializeAsString()]() -> Status {
    TRY(store::graft(env, folder, end, state));
    env.log.info("{}: its disk is restored", shard);
    return {};
  };
  copy_.reopen(graft, std::move(done));
}

}  // namespace tidemark::node
