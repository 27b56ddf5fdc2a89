#include "node/primary.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "node/backlog_status.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

// Cuts usually ask for a sync sooner. Without them, plain writes must still ship and be applied.
constexpr Nanos kSyncDelay = 100ms;
constexpr Nanos kEtcdIntervalPerShard = 15ms;           // Bounds etcd's load.
constexpr std::uint64_t kTailBytesPerNode = 24 * kMiB;  // At each of its neighbours.
constexpr Nanos kShortestWitnessInterval = 100ms;
constexpr std::size_t kNotebooks = 2;
constexpr Nanos kNoteGapAlone = 5ms;
constexpr Nanos kNoteGapMirrored = 250ms;  // The tails say more, unless etcd forgets them.

Nanos etcd_interval(const config::Config& config, Nanos shortest) {
  return std::max<Nanos>(shortest, kEtcdIntervalPerShard * std::ssize(config.shards));
}

// The site's other nodes, from the next by name on.
std::vector<std::string> peers_of(const SourceSite& site) {
  std::vector<std::string> others = site.config().nodes_of(site.node().site);
  std::ranges::rotate(others, std::ranges::find(others, site.node().name));
  others.erase(others.begin());
  return others;
}

std::vector<std::string> notebooks_of(const SourceSite& site) {
  std::vector<std::string> peers = peers_of(site);
  peers.resize(std::min(peers.size(), kNotebooks));
  return peers;
}

}  // namespace

Primary::Primary(env::Env env, store::Store& store, Events events)
    : env_(env),
      store_(store),
      events_(std::move(events)),
      gate_([this] { return guard_ ? guard_->answerable() : store_.written(); }),
      sync_timer_(env.loop.timer([this] { store_.request_sync(); })) {}

Primary::~Primary() { close({"the node is stopping", ESHUTDOWN}); }

Result<std::unique_ptr<Primary>> Primary::start(env::Env env, store::Store& store, SourceSite& site,
                                                const Options& options, Events events) {
  auto primary = std::make_unique<Primary>(env, store, std::move(events));
  Primary* self = primary.get();
  const config::Config& config = site.config();
  self->site_ = &site;
  self->terms_ = terms_of(options.shard, site.epoch());
  self->target_nodes_ = self->target_nodes();
  auto outbox = ship::Outbox::open(env, store, self->gate_,
                                   {.folder = options.backlog_folder,
                                    .save_bytes = config.save_size,
                                    .random = env.loop.random()},
                                   options.epoch_begin);
  TRY(outbox);
  self->outbox_ = std::move(*outbox);
  self->seek_clearance(options);
  self->on_store_progress();
  return primary;
}

std::unique_ptr<Primary> Primary::start_unreplicated(env::Env env, store::Store& store) {
  auto primary = std::make_unique<Primary>(env, store, Events{});
  primary->frontend_ = std::make_shared<Frontend>(store, nullptr);
  primary->on_store_progress();
  return primary;
}

std::vector<std::string> Primary::target_nodes() const {
  const config::Config& config = site_->config();
  return config.copies_of(config.shards.at(terms_.shard), config.other_site(site_->node().site));
}

void Primary::follow_config() {
  if (site_ == nullptr) return;
  const config::Config& config = site_->config();
  peer_notes_->aim_at(notebooks_of(*site_));
  if (guard_) guard_->set_options(guard_options());
  if (witness_) witness_->set_interval(etcd_interval(config, kShortestWitnessInterval));
  outbox_->with_chain(
      [bytes = config.save_size](backlog::Chain& chain, store::Image&) {
        chain.set_save_bytes(bytes);
        return Status{};
      },
      [](const Status&) {});
  const auto former_targets = std::exchange(target_nodes_, target_nodes());
  if (sender_ && former_targets != target_nodes_) start_sender();
}

void Primary::seek_clearance(const Options& options) {
  std::vector<std::string> peers = notebooks_of(*site_);
  peer_notes_ = std::make_unique<mirror::NoteLines>(
      env_, store_, terms_.shard, terms_.epoch.number(), peers,
      mirror::NoteLines::Events{[this] { clearance_->decide(); },
                                [this](const std::string& node) { clearance_->refuse(node); }});
  auto on_cleared = [this, past = options.past] {
    if (past != Clearance::Past::kJustPromoted) return come_home();
    on_home();
    serve();
  };
  clearance_ = std::make_unique<Clearance>(
      env_, store_, *peer_notes_,
      Clearance::Options{.shard = terms_.shard,
                         .folder = options.folder,
                         .record = wire::record_entering(terms_.epoch, site_->node().site),
                         .peers = std::move(peers),
                         .copies = target_nodes_,
                         .past = options.past,
                         .is_newcomer = options.is_newcomer},
      Clearance::Events{on_cleared, [this](const std::string& who) { events_.on_lost(who); },
                        [this](const wire::Epoch& higher) { events_.on_higher_epoch(higher); }});
}

void Primary::come_home() {
  homecoming_ = std::make_unique<mirror::Homecoming>(
      env_, store_, terms_, peers_of(*site_),
      mirror::Homecoming::Events{[this] { on_home(); }, [this] { events_.on_lost("etcd"); },
                                 [this](const std::string& why) { events_.on_stranded(why); }});
}

// What was never answerable may lie past a seal, and a restore goes on from the seal.
Lsn Primary::reached() const { return std::min(store_.durable(), guard_->answerable()); }

void Primary::on_home() {
  guard_ = std::make_unique<mirror::Guard>(
      env_, store_, guard_options(),
      mirror::Guard::Events{
          [this] { return sender_ ? sender_->delivered() : std::nullopt; },
          [this] { on_answerable(); }, [this] { set_present(frontend_ && guard_->is_present()); },
          [this](const mirror::Custody& key) { site_->station().note_key(terms_.shard, key); }});
  witness_ = std::make_unique<Witness>(env_, store_, terms_.shard, terms_.epoch.number(),
                                       etcd_interval(site_->config(), kShortestWitnessInterval),
                                       Witness::Events{[this] { return reached(); },
                                                       [this] {
                                                         serve();
                                                         events_.on_noted();
                                                       },
                                                       [this] { events_.on_lost("etcd"); }});
}

mirror::Guard::Options Primary::guard_options() const {
  const config::Config& config = site_->config();
  const config::Node& node = site_->node();
  const std::uint64_t shards_here =
      std::ranges::count(config.shards, node.name, [&](const auto& entry) {
        return wire::owner_of(terms_.epoch, entry.first, entry.second.home.at(node.site));
      });
  return {.neighbours = {terms_.shard, peers_of(*site_), config.mirrors},
          .epoch = terms_.epoch.number(),
          .tail_bytes = kTailBytesPerNode / std::max<std::uint64_t>(shards_here, 1),
          .read_interval = etcd_interval(config, 1s)};
}

cut::GateEvents Primary::gate_events() {
  return {.head = [this] { return store_.head(); },
          .on_marked = [this] { store_.request_sync(); },
          .on_complete =
              [this](const cut::CompleteCut& cut) {
                if (on_cut_) on_cut_(cut);
                outbox_->cuts().add(cut);
                if (sender_) sender_->on_progress();
              },
          .on_decided =
              [this] {
                if (sender_) sender_->on_progress();
              }};
}

void Primary::serve() {
  if (frontend_ || is_sealing_) return;
  frontend_ = std::make_shared<Frontend>(store_, &gate_, guard_.get());
  set_present(guard_->is_present());
  on_answerable();
  events_.on_serving();
}

void Primary::set_present(bool is_present) {
  if (is_present == gate_.is_joined()) return;
  if (!is_present) {
    gate_.leave();
    sender_.reset();
    return site_->station().set_present(terms_.shard, false);
  }
  site_->station().set_present(terms_.shard, true);
  start_sender();
  gate_.join(site_->cuts().join(terms_.shard, gate_events()));
}

void Primary::set_terms(ship::Terms terms) {
  terms_ = std::move(terms);
  if (sender_) start_sender();
}

void Primary::pause_shipping(Callback<> done) {
  if (!guard_) return done();
  auto pause = [this, done = std::move(done)]() mutable {
    if (is_sealing_) return;
    is_paused_ = true;
    sender_.reset();
    guard_->mirror_after(store_.head());
    done();
  };
  rule_holds("change-volumes-alone") ? guard_->go_alone(std::move(pause)) : pause();
}

void Primary::resume_shipping() {
  is_paused_ = false;
  owes_note_ = true;
  append_owed_note();
  if (gate_.is_joined()) start_sender();
}

// Also an idle shard's cuts must get past the change.
void Primary::append_owed_note() {
  if (!owes_note_ || is_sealing_ || !store_.has_room(0, 1)) return;
  owes_note_ = false;
  store_.append_note({});
  store_.request_sync();
}

void Primary::start_sender() {
  sender_.reset();
  if (is_paused_) return;
  sender_ = std::make_unique<ship::Sender>(
      env_, *outbox_, site_->pacing(), terms_,
      ship::Sender::Events{[this](wire::Epoch epoch) { events_.on_higher_epoch(std::move(epoch)); },
                           [this] { events_.on_lost("the standby"); }});
  sender_->aim_at(target_nodes_);
}

void Primary::on_store_progress() {
  append_owed_note();
  if (homecoming_) homecoming_->on_store_progress();
  if (guard_) guard_->on_store_progress();
  on_answerable();
  if (store_.durable() < store_.head() && !sync_timer_->is_set()) sync_timer_->set(kSyncDelay);
  if (!outbox_ && store_.durable() - store_.scheduled() >= std::min(store_.capacity() / 8, kMiB)) {
    store_.set_apply_limit(store_.durable());
  }
}

void Primary::on_answerable() {
  // Before the replies, so that a kill right after one finds the note on its way.
  if (guard_ && (frontend_ || is_sealing_)) {
    peer_notes_->tell(reached(), guard_->is_mirrored() ? kNoteGapMirrored : kNoteGapAlone);
  }
  if (frontend_) frontend_->on_store_progress();
  if (sender_) {
    sender_->on_progress();
  } else if (outbox_) {
    outbox_->make_room(std::nullopt);
  }
}

void Primary::shut_down(Callback<> done) {
  const Error reason{"the node is stopping", ESHUTDOWN};
  if (!sender_) {
    close(reason);
    return env_.loop.post(std::move(done));
  }
  is_sealing_ = true;
  // The witness goes on: a kill during the wait must find the last writes noted in etcd.
  if (frontend_) std::exchange(frontend_, nullptr)->close(reason);
  guard_->seal(std::move(done));
}

void Primary::note_the_end() {
  if (witness_) witness_->note_the_end();
}

void Primary::close(const Error& reason) {
  if (frontend_) std::exchange(frontend_, nullptr)->close(reason);
  set_present(false);
  witness_.reset();
  guard_.reset();
  homecoming_.reset();
  clearance_.reset();
  peer_notes_.reset();
}

void Primary::describe(admin::proto::ShardStatus& status) const {
  status.set_phase(frontend_ ? admin::proto::ShardStatus::SERVING
                             : admin::proto::ShardStatus::STARTING);
  if (!outbox_) return;
  status.set_is_in_step(true);
  describe_backlog(*outbox_, status);
  if (frontend_) status.set_exposure(guard_->exposure());
  if (sender_) {
    describe_shipping(sender_->status(), status);
  } else if (is_paused_) {
    status.set_problem("is not shipping while its volumes change");
    status.set_backlog_bytes(store_.head() - outbox_->limit());
  } else if (frontend_) {
    status.set_problem("cannot answer writes until it reaches a neighbour or etcd");
  } else if (witness_ && !witness_->problem().empty()) {
    status.set_problem("waits for etcd to confirm that its disk is current: " +
                       witness_->problem());
  } else if (homecoming_) {
    status.set_problem(homecoming_->problem());
  } else if (clearance_ && !guard_) {
    status.set_problem(clearance_->problem());
  }
}

}  // namespace tidemark::node
