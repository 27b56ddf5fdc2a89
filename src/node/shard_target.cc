// The steps by which a shard stops serving, and comes to receive.
#include "base/rules.h"
#include "node/shard.h"

namespace tidemark::node {
namespace {
constexpr Nanos kEnquiryInterval = 2s;
}

Status Shard::become_target() {
  if (!config_.replicate) return {};
  if (replica_ && replica_->terms().epoch.number() == epoch()) {
    ship::Inbox& inbox = replica_->inbox();
    const std::uint64_t term = inbox.commitment().record.committed().term();
    inbox.on_record(record_);
    // Its caller may be long dead, with cuts on their way that are older than the committed one.
    if (inbox.commitment().record.committed().term() != term && !inbox.is_in_step() &&
        rule_holds("hang-up-on-an-older-term")) {
      door_.hang_up();
    }
    return {};
  }
  if (!disk_.is_open()) TRY(disk_.open());
  proto::ShardState& state = disk_.state();
  if (state.served_epoch() != 0) {
    salvage_.reset();
    if (!remains_) return open_remains();
    if (remains_->is_ready()) rejoin();
    return {};
  }
  leave_role(why_not_serving());
  if (state.record().epoch().number() != epoch() || state.record().deposed()) {
    *state.mutable_record() = record_;
    state.clear_image();
    *state.mutable_layout() = layout();  // A later config must not pass for what the stream held.
    change_role();
    return {};
  }
  TRY(start_replica());
  replica_->inbox().on_record(record_);
  enquiry_timer_->set(kEnquiryInterval);
  events_.on_phase();
  return {};
}

// A site that has lost its etcd and its disks has forgotten that it was promoted. Both sites then
// wait as targets, and neither would ever call the other.
void Shard::ask_the_other_site() {
  enquiry_.reset();
  if (!replica_ || role() != wire::Role::kTarget) return;
  enquiry_timer_->set(kEnquiryInterval);
  if (replica_->is_connected() || !rule_holds("an-uncalled-target-asks-for-the-epoch")) return;
  auto on_higher_epoch = [this](const wire::Epoch& higher) {
    // A disk with that very cut may be an old one, which must not serve on this news alone.
    if (higher.source_site() != node_.site || replica_->inbox().find(higher.parent_cut())) return;
    env_.loop.post(lifetime_.guard([this, higher] { events_.on_higher_epoch(higher); }));
  };
  enquiry_ = std::make_unique<Hearing>(env_, disk_.store(), shard_.name, epoch(),
                                       config_.copies_of(shard_, config_.other_site(node_.site)),
                                       Hearing::Events{[] {}, [] {}, on_higher_epoch});
}

Status Shard::start_replica() {
  TRY(disk_.open_for_new_role());
  const proto::ShardState& state = disk_.state();
  ship::Commitment stored{state.record()};
  if (state.has_image()) stored.image = state.image();

  Replica::Events events;
  events.store = [this](const ship::Commitment& commitment, Callback<> done) {
    *disk_.state().mutable_record() = commitment.record;
    if (commitment.image) {
      *disk_.state().mutable_image() = *commitment.image;
      note_whole_volumes(*commitment.image);
    }
    if (commitment.image && disk_.state().diverged_epoch() != 0) {
      disk_.state().clear_diverged_epoch();
      remains_.reset();
      std::ignore = disk_.remove_backlogs();  // At worst it stays until the next promotion.
    }
    disk_.save_state([this, commitment, done = std::move(done)]() mutable {
      disk_.history().on_stored(commitment, std::move(done));
    });
  };
  events.on_offer = [this] { events_.on_offer(); };
  events.on_settled = [this] {
    if (role() == wire::Role::kSource) settle_soon();
  };
  events.changes = [this](const ship::proto::ChangesRequest& request,
                          Callback<ship::proto::Changes> done) {
    remains_ ? remains_->changes(request, std::move(done)) : done({});
  };
  if (state.diverged_epoch() != 0) {
    auto remains = Remains::open(env_, disk_.store(), disk_.backlog_folder(state.diverged_epoch()),
                                 {}, true, {});
    TRY(remains);
    remains_ = std::move(*remains);
  }

  auto replica = Replica::start(env_, disk_.store(), terms(), other_copy(), std::move(stored),
                                std::move(events));
  TRY(replica);
  replica_ = std::move(*replica);
  return disk_.history().follow(replica_->inbox());
}

Status Shard::fence() {
  if (!disk_.is_open()) return {};
  if (!wire::same(disk_.state().record(), record_) && rule_holds("fence-durably")) {
    leave_role(why_not_serving());
    env_.log.warn("{}: {}", shard_.name, why_not_serving().message);
    *disk_.state().mutable_record() = record_;
    disk_.state().clear_image();
    change_role();
    return {};
  }
  if (disk_.state().served_epoch() == 0) return {};
  if (!remains_) return open_remains();
  if (remains_->is_ready() && !salvage_) {
    salvage_ = std::make_unique<Salvage>(env_, disk_.store(), *remains_, terms());
    events_.on_phase();
  }
  return {};
}

Status Shard::open_remains() {
  leave_role(why_not_serving());
  TRY(disk_.open_for_new_role());
  const proto::ShardState& state = disk_.state();
  auto on_ready = [this](const Status& ready) {
    env_.loop.post(lifetime_.guard([this, ready] { ready ? settle() : stop(ready.error()); }));
  };
  auto remains = Remains::open(env_, disk_.store(), disk_.backlog_folder(state.served_epoch()),
                               Lsn{state.epoch_begin()}, false, on_ready);
  TRY(remains);
  remains_ = std::move(*remains);
  return {};
}

// A note tells the new source that this copy can list its own changes. It must end the journal
// before the state says that the shard is a target.
void Shard::rejoin() {
  store::Store& store = disk_.store();
  proto::ShardState& state = disk_.state();
  if (!rejoin_note_) {
    ship::proto::Progress progress;
    progress.set_format(ship::kVersion);
    progress.set_diverged_epoch(state.served_epoch());
    // An older copy of this disk rejoins with other changes, and must not pass for this one.
    if (rule_holds("each-rejoin-is-new")) progress.set_channel(env_.loop.random());
    if (!store.has_room(progress.ByteSizeLong(), 1)) return;
    rejoin_note_ = store.append_note(progress.SerializeAsString());
    store.request_sync();
  }
  if (store.durable() < *rejoin_note_) return;
  env_.log.info("{}: rejoins as a target of epoch {}", shard_.name, epoch());
  *state.mutable_record() = record_;
  state.set_diverged_epoch(state.served_epoch());
  state.clear_served_epoch();
  state.clear_lost();
  leave_role({});
  change_role();
}

}  // namespace tidemark::node
