#include "mirror/homecoming.h"

#include "base/rules.h"

namespace tidemark::mirror {
namespace {
constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kSyncWait = 5ms;
constexpr Nanos kPatience = 1s;
constexpr Nanos kPatienceWithLostTails = 10s;
}  // namespace

Homecoming::Homecoming(env::Env env, store::Store& store, ship::Terms terms,
                       std::vector<std::string> peers, Events events)
    : env_(env),
      store_(store),
      terms_(std::move(terms)),
      peers_(std::move(peers)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { collector_ ? collect() : read(); })) {
  timer_->set(0ns);
}

void Homecoming::read() {
  env_.etcd.get(key_of(terms_.shard), lifetime_.guard([this](Result<env::Entry> entry) {
    auto key = parse_key(terms_.shard, std::move(entry));
    if (!key) return retry(key.error());
    etcd_problem_.clear();
    on_key(std::move(*key));
  }));
}

void Homecoming::on_key(KeyState key) {
  key_ = std::move(key);
  const Custody& custody = key_.custody;
  if (custody.epoch() < terms_.epoch.number()) {
    key_.custody = alone_after(custody, terms_.epoch.number());
    return claim();
  }
  const bool is_old =
      custody.epoch() > terms_.epoch.number() ||
      (custody.has_durable() && !store_.has_in_history(ship::from_wire(custody.durable())));
  if (is_old && rule_holds("old-disk-does-not-serve")) return finish(events_.on_lost);

  const bool is_sealed = custody.state() == Custody::SEALED;
  const bool is_same_run =
      store_.position(store_.head()).incarnation == custody.durable().incarnation();
  if ((is_sealed && !lacks_sealed_records()) || !rule_holds("fetch-before-serving")) return claim();
  if (!is_same_run) return is_sealed ? finish(events_.on_lost) : claim();
  patient_until_ = env_.clock.steady() + kPatience;
  collector_ = std::make_unique<Collector>(
      env_, custody, open_volumes(),
      Collector::Events{[this] { collect(); },
                        [this](std::vector<Record> records) {
                          fetched_.assign(std::make_move_iterator(records.begin()),
                                          std::make_move_iterator(records.end()));
                          collect();
                        }});
  if (rule_holds("a-removed-neighbour-is-lost")) collector_->give_up_all_but(peers_);
  collect();
}

// The records may be older than the removal of their volume.
ship::VolumeSizes Homecoming::open_volumes() const {
  ship::VolumeSizes volumes = terms_.volumes;
  if (!terms_.layout || !rule_holds("put-back-a-removed-volumes-writes")) return volumes;
  for (const std::uint32_t id : terms_.layout->removed()) {
    if (const auto size = store_.volume_size(VolumeId{id})) volumes[VolumeId{id}] = *size;
  }
  return volumes;
}

bool Homecoming::lacks_sealed_records() const {
  const Custody& custody = key_.custody;
  // A stand-in names no hash, and this end may be older than the journal's tail.
  return custody.state() == Custody::SEALED && custody.end() > custody.durable().lsn() &&
         !store_.has_in_history({custody.durable().incarnation(), Lsn{custody.end()}});
}

void Homecoming::on_store_progress() {
  if (collector_ && !fetched_.empty()) collect();
}

void Homecoming::collect() {
  if (awaits_store_) return;
  if (store_.head() < collector_->durable() && rule_holds("old-disk-does-not-serve")) {
    return finish(events_.on_lost);
  }
  put_back();
  if (awaits_store_ || !fetched_.empty() || collector_->fetch(store_.head())) return;

  const bool has_heard_all = collector_->has_all_answers();
  if (lacks_sealed_records()) return await_tails();
  const Nanos patience = patient_until_ - env_.clock.steady();
  if (!has_heard_all && patience > 0ns) return timer_->set(patience);
  collector_.reset();
  timer_->cancel();
  if (!std::exchange(is_putting_back_, false)) return claim();
  env_.log.info("{}: got its last writes back from its neighbours", terms_.shard);
  store_.truncate(store_.head(), lifetime_.guard([this] { claim(); }));
}

// A neighbour that has lost its copy may only have started on the wrong disk.
void Homecoming::await_tails() {
  if (!collector_->has_all_answers()) return stranded_at_.reset();
  if (collector_->has_all_tails()) return finish(events_.on_lost);
  const Nanos now = env_.clock.steady();
  stranded_at_ = stranded_at_.value_or(now + kPatienceWithLostTails);
  if (now < *stranded_at_ && rule_holds("wait-for-a-lost-tail")) {
    return timer_->set(*stranded_at_ - now);
  }
  Callback<> event = [this, why = collector_->problem()] { events_.on_stranded(why); };
  finish(event);
}

void Homecoming::put_back() {
  if (fetched_.empty()) return;
  if (!std::exchange(is_putting_back_, true)) {
    awaits_store_ = true;
    store_.resume_incarnation(key_.custody.durable().incarnation(), lifetime_.guard([this] {
      awaits_store_ = false;
      collect();
    }));
    return;
  }
  for (; !fetched_.empty(); fetched_.pop_front()) {
    const Record& record = fetched_.front();
    if (!store_.has_room(record.payload.size(), 1)) return store_.request_sync();
    if (record.kind == store::RecordKind::kWrite) {
      store_.append_write(record.extent.volume, record.extent.offset, record.payload);
    } else if (record.kind == store::RecordKind::kZero) {
      store_.append_zero(record.extent);
    } else {
      store_.append_note(record.payload);
    }
  }
}

// Also replaces ALONE: a swap of the last run's may still be on its way.
void Homecoming::claim() {
  // If the store stayed open, a power cut could still take records that a stand-in has shipped.
  if (store_.durable() < store_.head()) {
    store_.request_sync();
    return timer_->set(kSyncWait);
  }
  Custody next = alone_after(key_.custody, terms_.epoch.number());
  *next.mutable_durable() = ship::to_wire(store_.position(store_.durable()));
  auto on_swapped = [this](Result<std::optional<env::Revision>> swapped) {
    if (!swapped) return retry(swapped.error());
    *swapped ? finish(events_.on_home) : read();
  };
  env_.etcd.compare_and_swap(key_of(terms_.shard), key_.entry.revision, next.SerializeAsString(),
                             lifetime_.guard(on_swapped));
}

void Homecoming::retry(const Error& error) {
  etcd_problem_ = error.message;
  timer_->set(kRetryDelay);
}

void Homecoming::finish(Callback<>& event) {
  collector_.reset();
  timer_->cancel();
  event();
}

std::string Homecoming::problem() const {
  if (!etcd_problem_.empty()) {
    return "waits for etcd to confirm that its disk is current: " + etcd_problem_;
  }
  if (!collector_ || !lacks_sealed_records() || collector_->problem().empty()) return "";
  return fmt::format(
      "a power cut took writes that the standby may hold, and {}. Start that node again, on its "
      "own disk{}",
      collector_->problem(),
      terms_.layout && !terms_.layout->removed().empty()
          ? ". If a volume has left this shard's config since, put it back for one start"
          : "");
}

}  // namespace tidemark::mirror
