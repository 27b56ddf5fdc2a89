#include "node/shard.h"

#include <cerrno>

namespace tidemark::node {

using admin::proto::ShardStatus;

Shard::Shard(env::Env env, const config::Config& config, const config::Node& node,
             const config::Shard& shard, Events events)
    : env_(env),
      config_(config),
      node_(node),
      shard_(shard),
      events_(std::move(events)),
      disk_(
          env, config, node, shard, [this] { on_store_progress(); },
          [this](const Error& error) { stop(error); }),
      record_(wire::first_record(config.first_source)),
      retry_timer_(env.loop.timer([this] { retry(); })),
      door_(env, config, node, shard,
            {[this]() -> const wire::Epoch& { return record_.epoch(); },
             [this]() -> Result<Replica*> {
               if (replica_ && role() == wire::Role::kTarget) return replica_.get();
               return std::unexpected(why_not_serving());
             },
             [this](wire::Epoch epoch) { events_.on_higher_epoch(std::move(epoch)); },
             [this](const ship::proto::Layout& layout) { return take_layout(layout); }}) {
  // A second copy takes no disk space until its site is a target.
  if (shard.home.at(node.site) == node.name || disk_.exists()) open_disk();
}

void Shard::open_disk() {
  if (const Status opened = disk_.open(); !opened) return stop(opened.error());
  if (!disk_.state().lost().empty()) stop({disk_.state().lost()});
}

void Shard::retry() {
  stopped_because_.clear();
  is_changing_role_ = false;
  open_disk();
  settle();
}

Shard::~Shard() { leave_role({"the node is stopping", ESHUTDOWN}); }

bool Shard::is_owner() const {
  return wire::owner_of(record_.epoch(), shard_.name, shard_.home.at(node_.site)) == node_.name;
}

void Shard::leave_epoch(const wire::SiteRecord& record) {
  record_ = record;
  if (primary_) primary_->note_the_end();
  if (primary_ || rebuild_) leave_role(why_not_serving());
}

void Shard::follow(const wire::SiteRecord& record, bool is_informed) {
  record_ = record;
  is_informed_ = is_informed;
  settle();
}

void Shard::settle_soon() {
  env_.loop.post(lifetime_.guard([this] { settle(); }));
}

void Shard::settle() {
  if (is_changing_role_) return;
  // What an old disk lacked matters only to the epoch that it was to serve.
  const proto::ShardState& state = disk_.state();
  if (!state.lost().empty() && stopped_because_ == state.lost() &&
      state.record().epoch().number() < epoch()) {
    stopped_because_.clear();
    disk_.state().clear_lost();
  }
  if (role() == wire::Role::kSource && config_.replicate && state.has_record()) {
    events_.source().station().set_lost(shard_.name,
                                        is_owner() && !state.lost().empty() && !is_stranded_);
  }
  note_an_heir();
  if (!stopped_because_.empty()) return;
  // A new disk takes no role on the config's word alone: the group may be in any epoch by now.
  if (!state.has_record() && !is_informed_ && config_.replicate) return;

  const Status outcome = role() == wire::Role::kSource    ? become_source()
                         : role() == wire::Role::kDeposed ? fence()
                                                          : become_target();
  if (!outcome) stop(outcome.error());
}

void Shard::change_role() {
  is_changing_role_ = true;
  disk_.save_state(lifetime_.guard([this] {
    // In a turn of its own, since settling may reopen the store.
    env_.loop.post(lifetime_.guard([this] {
      is_changing_role_ = false;
      settle();
      events_.on_phase();
    }));
  }));
}

void Shard::leave_role(const Error& reason) {
  restore_.leave();
  rebuild_.reset();
  door_.hang_up();
  enquiry_.reset();
  role_lifetime_.renew();
  copiers_.clear();
  growing_.clear();
  unannounced_ = 0;
  is_changing_volumes_ = false;
  shown_layout_.reset();
  if (disk_.is_open()) disk_.history().leave(reason);
  if (primary_) primary_->close(reason);
  if (std::exchange(primary_, nullptr)) events_.on_offer();
  salvage_.reset();
  if (std::exchange(replica_, nullptr)) events_.on_offer();
  remains_.reset();
  rejoin_note_.reset();
  // Also when a new epoch ends the primary that a shut-down was waiting for.
  if (!on_stopped_ || std::exchange(is_draining_, true)) return;
  disk_.store().request_sync();
  env_.loop.post(lifetime_.guard([this] { on_store_progress(); }));
}

void Shard::stop(const Error& reason) {
  if (std::exchange(logged_stop_, reason.message) != reason.message) {
    env_.log.error("{}: stopped: {}", shard_.name, reason.message);
  }
  if (reason.code == ENOSPC) retry_timer_->set(1s);
  stopped_because_ = reason.message;
  if (primary_) primary_->note_the_end();
  leave_role({reason.message, EIO});
  events_.on_phase();
  if (on_stopped_) std::exchange(on_stopped_, {})();
}

void Shard::on_store_progress() {
  if (primary_) primary_->on_store_progress();
  if (rebuild_) rebuild_->on_store_progress();
  if (replica_) replica_->inbox().on_store_progress();
  if (remains_ && !replica_ && role() == wire::Role::kTarget) settle_soon();
  if (is_draining_ && on_stopped_ && disk_.store().durable() == disk_.store().head()) {
    std::exchange(on_stopped_, {})();
  }
}

void Shard::shut_down(Callback<> done) {
  const bool has_nothing_to_do = !stopped_because_.empty() || !disk_.is_open();
  stopped_because_ = "the node is stopping";
  retry_timer_->cancel();
  if (has_nothing_to_do) return done();
  on_stopped_ = std::move(done);
  role_lifetime_.renew();
  copiers_.clear();
  auto drain = lifetime_.guard([this] { leave_role({stopped_because_, ESHUTDOWN}); });
  primary_ ? primary_->shut_down(drain) : drain();
}

bool Shard::is_settled() const {
  if (!stopped_because_.empty()) return true;
  if (is_changing_role_) return false;
  if (role() == wire::Role::kTarget) return replica_ != nullptr;
  if (role() == wire::Role::kDeposed) return !remains_ || remains_->is_ready();
  return !is_owner() || (is_serving() && growing_.empty() && unannounced_ == 0);
}

Error Shard::why_not_serving() const {
  if (role() == wire::Role::kDeposed) {
    return {fmt::format("site {} is fenced, since {} was promoted to epoch {}", node_.site,
                        record_.epoch().source_site(), epoch()),
            EPERM};
  }
  if (!stopped_because_.empty()) return {stopped_because_, EIO};
  if (role() == wire::Role::kTarget && replica_) {
    return {fmt::format("site {} is the standby: promote it first", node_.site), EPERM};
  }
  if (role() == wire::Role::kSource && !is_owner()) {
    return {fmt::format("another node serves shard {}: see `tidemark exports`", shard_.name),
            EPERM};
  }
  if (is_quiesced()) return {fmt::format("site {} is being switched over", node_.site), ESHUTDOWN};
  return {fmt::format("shard {} is starting", shard_.name), EAGAIN};
}

bool Shard::is_exported_here() const {
  if (role() == wire::Role::kSource) return is_owner();
  return salvage_ || shard_.home.at(node_.site) == node_.name;
}

proto::Testimony Shard::testify(std::uint64_t asked_epoch) const {
  proto::Testimony testimony;
  *testimony.mutable_epoch() = record_.epoch();
  const bool receives = role() == wire::Role::kTarget && epoch() == asked_epoch;
  const bool can_look = replica_ && replica_->terms().epoch.number() == asked_epoch;
  testimony.set_is_complete(!receives || can_look);
  if (!can_look) return testimony;
  const ship::proto::Progress& held = replica_->inbox().durable();
  auto add = [&](const wire::Position& position) {
    mirror::proto::Note& note = *testimony.add_held();
    note.set_epoch(held.epoch());
    *note.mutable_position() = position;
  };
  add(held.exact());
  if (held.has_newest()) add(held.newest());
  return testimony;
}

std::optional<site::proto::Offer> Shard::offer() const {
  if (!replica_ || replica_->terms().epoch.number() != epoch()) return std::nullopt;
  return replica_->offer();
}

std::optional<ShardStatus> Shard::status(const wire::SiteRecord& known) const {
  if (role() == wire::Role::kSource && !is_owner()) return std::nullopt;
  // A copy that slept through the deposed epoch has only an earlier one's writes.
  const bool has_last_writes = remains_ && disk_.state().served_epoch() + 1 == epoch() &&
                               disk_.state().ceded_epoch() + 1 != epoch();
  const bool is_fenced = role() == wire::Role::kDeposed && stopped_because_.empty();
  if (is_fenced && !has_last_writes) return std::nullopt;
  ShardStatus status;
  status.set_name(shard_.name);
  if (is_fenced) {
    status.set_phase(remains_->is_ready() ? ShardStatus::FENCED : ShardStatus::STARTING);
    status.set_wrote_until_fenced(disk_.state().quiesced_epoch() != disk_.state().served_epoch());
  } else if (!stopped_because_.empty()) {
    status.set_phase(ShardStatus::STOPPED);
    status.set_problem(stopped_because_);
    // A source that cannot serve says nothing against the standby's copy.
    status.set_is_in_step(role() == wire::Role::kSource);
  } else if (primary_) {
    primary_->describe(status);
    describe_volumes(Lsn{UINT64_MAX}, status);
    const bool is_durable = is_quiesced() && !is_changing_role_;
    if (is_durable && status.phase() == ShardStatus::SERVING)
      status.set_phase(ShardStatus::QUIESCED);
  } else if (replica_ && replica_->terms().epoch.number() == epoch()) {
    status.set_pledged_cut(disk_.history().pledged_cut());
    if (const auto held = replica_->describe(known, status)) {
      describe_volumes(Lsn{held->source_position().lsn()}, status);
    }
  }
  if (!disk_.is_open()) return status;
  const store::Store& store = disk_.store();
  status.set_journaled_bytes(std::to_underlying(store.head()));
  status.set_journal_used_bytes(store.head() - store.tail());
  status.set_journal_capacity_bytes(store.capacity());
  status.set_staged_bytes(store.staged_bytes());
  status.set_space_wanted_bytes(store.space_wanted());
  return status;
}

}  // namespace tidemark::node
