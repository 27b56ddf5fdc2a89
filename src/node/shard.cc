#include "node/shard.h"

#include <cerrno>

#include "base/rules.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr std::uint32_t kStateFormat = 1;

std::set<std::string> as_set(const std::vector<std::string>& names) {
  return {names.begin(), names.end()};
}

}  // namespace

Shard::Shard(env::Env env, const config::Config& config, const config::Node& node,
             const config::Shard& shard, Events events)
    : env_(env),
      config_(config),
      node_(node),
      shard_(shard),
      events_(std::move(events)),
      record_(wire::first_record(config.first_source)),
      door_(env, shard.name, as_set(config.nodes_of(config.other_site(node.site))),
            {[this]() -> const wire::Epoch& { return record_.epoch(); },
             [this]() -> Result<Replica*> {
               if (replica_ && wire::role_of(record_, node_.site) == wire::Role::kTarget) {
                 return replica_.get();
               }
               return std::unexpected(why_not_serving());
             },
             [this](wire::Epoch epoch) { events_.on_higher_epoch(std::move(epoch)); }}) {
  if (const Status opened = open_store(); !opened) {
    stopped_because_ = opened.error().message;
    env_.log.error("{}: {}", shard_.name, stopped_because_);
  }
}

Shard::~Shard() { leave_role({"the node is stopping", ESHUTDOWN}); }

std::string Shard::folder() const { return node_.data_dir + "/shards/" + shard_.name; }

Status Shard::open_store() {
  store::Options options{.folder = folder(),
                         .owner = fmt::format("{}/{}/{}", config_.group, node_.site, shard_.name),
                         .journal_size = config_.journal_size};
  for (const config::Volume& volume : shard_.volumes) {
    const auto path = volume.paths.find(node_.name);
    options.volumes.push_back(
        {volume.name, volume.size, path == volume.paths.end() ? "" : path->second});
  }
  auto store = store::Store::open(env_, std::move(options));
  TRY(store);
  if (!(*store)->state().empty()) {
    if (!state_.ParseFromString((*store)->state())) return fail("its state cannot be parsed");
    TRY(wire::check_format("its state", state_.format(), kStateFormat));
  }
  state_.set_format(kStateFormat);
  stopped_because_ = state_.lost();
  store_ = std::move(*store);
  store_->set_events({[this] { on_store_progress(); }, lifetime_.guard([this](const Error& error) {
                        env_.loop.post(lifetime_.guard([this, error] { stop(error); }));
                      })});
  return {};
}

void Shard::leave_epoch(const wire::SiteRecord& record) {
  record_ = record;
  if (primary_) leave_role(why_not_serving());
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
  const wire::Role role = wire::role_of(record_, node_.site);
  const std::uint64_t epoch = record_.epoch().number();
  if (!stopped_because_.empty() || is_changing_role_) return;
  // A new disk takes no role on the config's word alone: the group may be in any epoch by now.
  if (!state_.has_record() && !is_informed_ && config_.replicate) return;

  Status outcome;
  if (role == wire::Role::kSource) {
    outcome = become_source();
  } else if (role == wire::Role::kDeposed) {
    fence();
  } else if (replica_ && replica_->terms().epoch.number() == epoch) {
    replica_->inbox().on_record(record_);
  } else if (config_.replicate) {
    leave_role(why_not_serving());
    if (state_.record().epoch().number() != epoch) {
      *state_.mutable_record() = record_;
      state_.clear_image();
    }
    outcome = start_replica();
    if (outcome) replica_->inbox().on_record(record_);
  }
  if (!outcome) stop(outcome.error());
}

Status Shard::become_source() {
  if (primary_) return {};
  const std::uint64_t epoch = record_.epoch().number();
  if (state_.served_epoch() == epoch) {
    return config_.replicate ? start_primary(false) : start_unreplicated();
  }
  if (epoch == 1) {
    *state_.mutable_record() = record_;
    state_.set_served_epoch(epoch);
    is_changing_role_ = true;
    save([this] {
      is_changing_role_ = false;
      settle();
    });
    return {};
  }
  if (!replica_ && state_.has_record()) TRY(start_replica());
  if (!replica_) return fail("its disk is empty, but the site was promoted: it will not serve");
  door_.hang_up();
  if (replica_->inbox().is_settled()) promote();
  return {};
}

Status Shard::start_replica() {
  ship::Commitment stored{state_.record()};
  if (state_.has_image()) stored.image = state_.image();
  auto store = [this](const ship::Commitment& commitment, Callback<> done) {
    *state_.mutable_record() = commitment.record;
    if (commitment.image) *state_.mutable_image() = *commitment.image;
    save(std::move(done));
  };
  auto on_settled = [this] {
    if (wire::role_of(record_, node_.site) == wire::Role::kSource) settle_soon();
  };
  auto replica =
      Replica::start(env_, *store_, terms_of(config_, shard_, state_.record().epoch()),
                     std::move(stored), {store, [this] { events_.on_offer(); }, on_settled});
  TRY(replica);
  replica_ = std::move(*replica);
  return {};
}

// Until the last step is durable, a restart finds the cut again and repeats the others.
void Shard::promote() {
  const wire::CutName& cut = record_.epoch().parent_cut();
  auto held = replica_->inbox().find(cut);
  if (!held && !rule_holds("serve-only-the-promoted-cut"))
    held = replica_->inbox().commitment().image;
  leave_role({});
  if (!held) {
    return stop(
        {fmt::format("its disk does not hold cut {}, where epoch {} begins: it will not serve",
                     cut.number(), record_.epoch().number())});
  }
  is_changing_role_ = true;
  *state_.mutable_record() = record_;
  *state_.mutable_image() = *held;
  const Lsn end{held->lsn()};
  auto on_truncated = [this, end] {
    state_.set_served_epoch(state_.record().epoch().number());
    state_.set_epoch_begin(std::to_underlying(end));
    state_.clear_image();
    save([this] {
      is_changing_role_ = false;
      if (state_.served_epoch() != record_.epoch().number()) return settle();
      if (const Status started = start_primary(true); !started) stop(started.error());
    });
  };
  save([this, end, on_truncated] {
    store_->set_apply_limit(end);
    store_->truncate(end, lifetime_.guard(on_truncated));
  });
}

Status Shard::start_primary(bool is_known_current) {
  const std::uint64_t epoch = record_.epoch().number();
  const std::string backlog = folder() + "/backlog";
  // What was kept for an earlier epoch is of no use in this one.
  if (is_known_current) TRY(env_.disk.remove(backlog));
  auto later = [this](auto act) {
    return [this, act](auto news) {
      env_.loop.post(lifetime_.guard([act, news = std::move(news)] { act(news); }));
    };
  };
  auto primary =
      Primary::start(env_, *store_, events_.source(),
                     {shard_, fmt::format("{}/epoch-{}", backlog, epoch), Lsn{state_.epoch_begin()},
                      is_known_current},
                     {[this] { events_.on_phase(); },
                      later([this](const wire::Epoch& higher) { events_.on_higher_epoch(higher); }),
                      later([this](const std::string& evidence) { give_up_as_lost(evidence); })});
  TRY(primary);
  primary_ = std::move(*primary);
  return {};
}

Status Shard::start_unreplicated() {
  // What changes from now on is not tracked, so the next replicated run must compare.
  TRY(env_.disk.remove(folder() + "/backlog"));
  TRY(env_.disk.sync_folder(folder()));
  primary_ = Primary::start_unreplicated(env_, *store_);
  return {};
}

void Shard::fence() {
  leave_role(why_not_serving());
  if (wire::same(state_.record(), record_)) return;
  env_.log.warn("{}: {}", shard_.name, why_not_serving().message);
  *state_.mutable_record() = record_;
  if (rule_holds("fence-durably")) save([] {});
}

void Shard::leave_role(const Error& reason) {
  door_.hang_up();
  if (primary_) primary_->close(reason);
  primary_.reset();
  if (std::exchange(replica_, nullptr)) events_.on_offer();
}

void Shard::stop(const Error& reason) {
  env_.log.error("{}: stopped: {}", shard_.name, reason.message);
  stopped_because_ = reason.message;
  leave_role({reason.message, EIO});
  events_.on_phase();
  if (on_stopped_) std::exchange(on_stopped_, {})();
}

void Shard::give_up_as_lost(const std::string& evidence) {
  if (!primary_) return;
  state_.set_lost(fmt::format(
      "its disk is old or empty: {} knows of writes that it lacks. It will not serve, and the "
      "standby's image is left alone. Put the right disk back, or promote the standby",
      evidence));
  save([] {});
  stop({state_.lost()});
}

void Shard::save(Callback<> done) {
  store_->save_state(state_.SerializeAsString(), lifetime_.guard(std::move(done)));
}

void Shard::on_store_progress() {
  if (primary_) primary_->on_store_progress();
  if (replica_) replica_->inbox().on_store_progress();
  if (is_draining_ && on_stopped_ && store_->durable() == store_->head())
    std::exchange(on_stopped_, {})();
}

void Shard::shut_down(Callback<> done) {
  if (!stopped_because_.empty()) return done();
  stopped_because_ = "the node is stopping";
  on_stopped_ = std::move(done);
  auto drain = lifetime_.guard([this] {
    leave_role({stopped_because_, ESHUTDOWN});
    is_draining_ = true;
    store_->request_sync();
    on_store_progress();
  });
  primary_ ? primary_->shut_down(drain) : drain();
}

bool Shard::is_settled() const {
  if (!stopped_because_.empty()) return true;
  if (wire::role_of(record_, node_.site) != wire::Role::kSource) return !is_changing_role_;
  return primary_ && primary_->frontend() != nullptr;
}

Error Shard::why_not_serving() const {
  const wire::Epoch& epoch = record_.epoch();
  const wire::Role role = wire::role_of(record_, node_.site);
  if (role == wire::Role::kDeposed) {
    return {fmt::format("site {} is fenced, since {} was promoted to epoch {}", node_.site,
                        epoch.source_site(), epoch.number()),
            EPERM};
  }
  if (!stopped_because_.empty()) return {stopped_because_, EIO};
  if (role == wire::Role::kTarget && replica_) {
    return {fmt::format("site {} is the standby: promote it first", node_.site), EPERM};
  }
  return {fmt::format("shard {} is starting", shard_.name), EAGAIN};
}

Result<std::shared_ptr<nbd::Export>> Shard::open(VolumeId volume) {
  if (!primary_ || primary_->frontend() == nullptr) return std::unexpected(why_not_serving());
  return primary_->frontend()->open(volume);
}

std::optional<site::proto::Offer> Shard::offer() const {
  if (!replica_ || replica_->terms().epoch.number() != record_.epoch().number()) return {};
  return replica_->offer();
}

admin::proto::ShardStatus Shard::status(const wire::SiteRecord& known) const {
  admin::proto::ShardStatus status;
  status.set_name(shard_.name);
  if (wire::role_of(record_, node_.site) == wire::Role::kDeposed) {
    status.set_phase(admin::proto::ShardStatus::FENCED);
  } else if (!stopped_because_.empty()) {
    status.set_phase(admin::proto::ShardStatus::STOPPED);
    status.set_problem(stopped_because_);
    // A source that cannot serve says nothing against the standby's copy.
    status.set_is_in_step(wire::role_of(record_, node_.site) == wire::Role::kSource);
  } else if (primary_) {
    primary_->describe(status);
  } else if (offer()) {
    replica_->describe(known, status);
  }
  if (!store_) return status;
  status.set_journaled_bytes(std::to_underlying(store_->head()));
  status.set_journal_used_bytes(store_->head() - store_->tail());
  status.set_journal_capacity_bytes(store_->capacity());
  status.set_staged_bytes(store_->staged_bytes());
  status.set_space_wanted_bytes(store_->space_wanted());
  return status;
}

}  // namespace tidemark::node
