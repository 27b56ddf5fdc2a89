#include "node/primary.h"

#include <cerrno>

namespace tidemark::node {
namespace {
// Cuts usually ask for a sync sooner. Without them, plain writes must still ship and be applied.
constexpr Nanos kSyncDelay = 100ms;
constexpr Nanos kWitnessIntervalPerShard = 15ms;  // Bounds etcd's load.
}  // namespace

Primary::Primary(env::Env env, store::Store& store, Events events)
    : env_(env),
      store_(store),
      events_(std::move(events)),
      sync_timer_(env.loop.timer([this] { store_.request_sync(); })) {}

Primary::~Primary() { close({"the node is stopping", ESHUTDOWN}); }

Result<std::unique_ptr<Primary>> Primary::start(env::Env env, store::Store& store, SourceSite& site,
                                                const Options& options, Events events) {
  auto primary = std::make_unique<Primary>(env, store, std::move(events));
  Primary* self = primary.get();
  const config::Config& config = site.config();
  const ship::Terms terms = terms_of(config, options.shard, site.epoch());
  self->target_nodes_ = config.copies_of(options.shard, config.other_site(site.node().site));
  self->gate_ = site.cuts().join(terms.shard, self->gate_events());
  auto outbox = ship::Outbox::open(env, store, *self->gate_,
                                   {.folder = options.backlog_folder,
                                    .save_bytes = config.save_size,
                                    .random = env.loop.random()},
                                   options.epoch_begin);
  TRY(outbox);
  self->outbox_ = std::move(*outbox);
  self->sender_ = std::make_unique<ship::Sender>(
      env, *self->outbox_, site.pacing(), terms,
      ship::Sender::Events{
          [self](wire::Epoch epoch) { self->events_.on_higher_epoch(std::move(epoch)); },
          [self] { self->events_.on_lost("the standby"); }});
  self->witness_ = std::make_unique<Witness>(
      env, store, terms.shard, terms.epoch.number(),
      std::max<Nanos>(1s, kWitnessIntervalPerShard * std::ssize(config.shards)),
      Witness::Events{[self] { self->serve(); }, [self] { self->events_.on_lost("etcd"); }});
  if (options.is_known_current) self->serve();
  self->on_store_progress();
  return primary;
}

std::unique_ptr<Primary> Primary::start_unreplicated(env::Env env, store::Store& store) {
  auto primary = std::make_unique<Primary>(env, store, Events{});
  primary->frontend_ = std::make_shared<Frontend>(store, nullptr);
  primary->on_store_progress();
  return primary;
}

cut::GateEvents Primary::gate_events() {
  return {.head = [this] { return store_.head(); },
          .on_marked = [this] { store_.request_sync(); },
          .on_complete =
              [this](const cut::CompleteCut& cut) {
                outbox_->cuts().add(cut);
                sender_->on_progress();
              },
          .on_decided =
              [this] {
                if (sender_) sender_->on_progress();
              }};
}

void Primary::serve() {
  if (frontend_) return;
  frontend_ = std::make_shared<Frontend>(store_, gate_.get());
  sender_->aim_at(target_nodes_);
  events_.on_serving();
}

void Primary::on_store_progress() {
  if (frontend_) frontend_->on_store_progress();
  if (store_.durable() < store_.head() && !sync_timer_->is_set()) sync_timer_->set(kSyncDelay);
  if (sender_) {
    sender_->on_progress();
  } else if (store_.durable() - store_.scheduled() >= std::min(store_.capacity() / 8, kMiB)) {
    store_.set_apply_limit(store_.durable());
  }
}

void Primary::shut_down(Callback<> done) {
  close({"the node is stopping", ESHUTDOWN});
  env_.loop.post(std::move(done));
}

void Primary::close(const Error& reason) {
  if (frontend_) std::exchange(frontend_, nullptr)->close(reason);
  sender_.reset();
}

void Primary::describe(admin::proto::ShardStatus& status) const {
  status.set_phase(frontend_ ? admin::proto::ShardStatus::SERVING
                             : admin::proto::ShardStatus::STARTING);
  if (!sender_) return;
  const ship::SenderStatus sending = sender_->status();
  if (!frontend_ && !witness_->problem().empty()) {
    status.set_problem("waits for etcd to confirm that its disk is current: " +
                       witness_->problem());
  } else if (!sending.problem.empty()) {
    status.set_problem("is not shipping: " + sending.problem);
  }
  status.set_is_connected(sending.is_connected);
  status.set_is_in_step(!sending.target_lacks_image);
  status.set_committed_cut(sending.committed_cut);
  if (sending.lag) status.set_lag_ns(sending.lag->count());
  status.set_next_cut(sending.oldest_waiting_cut);
  status.set_backlog_bytes(sending.backlog_bytes);
  status.set_is_by_reference(sending.is_by_reference);
  status.set_is_target_full(sending.is_target_full);
  if (sending.compared) status.set_compared(*sending.compared);
  status.set_shipped_bytes(sending.shipped_bytes);
  status.set_wire_bytes(sending.wire_bytes);
  status.set_saved_bytes(outbox_->summary().saved_bytes);
}

}  // namespace tidemark::node
