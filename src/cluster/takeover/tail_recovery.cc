#include "takeover/tail_recovery.h"

#include "base/rules.h"
#include "mirror/trail.h"
#include "notes/note_client.h"
#include "ship/voucher.h"
#include "takeover/tail_legacy.h"

namespace tidemark::takeover {
namespace {

constexpr Nanos kRetryDelay = 200ms;
constexpr Nanos kSyncWait = 5ms;
constexpr Nanos kPatience = 1s;
constexpr Nanos kStandInsTurn = 400ms;
constexpr Nanos kPatienceWithLostTails = 10s;

bool leaves_a_legacy(const mirror::ShardKey& key, std::uint64_t epoch) {
  if (key.epoch() != epoch || key.is_void() || key.tails().empty()) return false;
  return key.state() == mirror::ShardKey::HANDING_OVER
             ? rule_holds("an-heir-ships-the-old-tails")
             : key.state() == mirror::ShardKey::SEALED &&
                   rule_holds("an-owner-takes-its-cuts-back");
}

}  // namespace

TailRecovery::TailRecovery(env::Env env, store::Store& store, const std::string& folder,
                           ship::Terms terms, std::vector<std::string> peers, Events events)
    : env_(env),
      store_(store),
      terms_(std::move(terms)),
      peers_(std::move(peers)),
      events_(std::move(events)),
      key_(env.etcd, mirror::key_of(terms_.shard), mirror::kVersion),
      timer_(env.loop.timer([this] { collector_ ? collect() : read(); })),
      last_secret_(env, folder, terms_.secret, [this] { read(); }) {}

TailRecovery::~TailRecovery() = default;

bool TailRecovery::is_own(const mirror::ShardKey& key) const {
  return wire::same(mirror::owner_in(key, terms_.epoch.number()), owner());
}

void TailRecovery::read() {
  key_.read([this](const Status&) { on_key(); });
}

void TailRecovery::on_key() {
  if (!key_.is_known()) return timer_->set(kRetryDelay);
  const mirror::ShardKey& shard_key = key_.value();
  has_heard_its_tails_ = false;
  if (wire::is_later(mirror::owner_in(shard_key, terms_.epoch.number()), owner())) {
    if (shard_key.state() == mirror::ShardKey::HANDING_OVER) {
      events_.on_proposed_heir(shard_key);
      return timer_->set(kRetryDelay);
    }
    finish();
    return events_.on_superseded(shard_key.owner());
  }
  mirror::proto::Note note;
  note.set_epoch(shard_key.epoch());
  *note.mutable_position() = shard_key.durable();
  // An earlier owner's disk may have had more than it answered.
  const bool says_something =
      (shard_key.has_durable() && is_own(shard_key)) || shard_key.epoch() > terms_.epoch.number();
  if (says_something && notes::weigh(note, store_, terms_.epoch.number()) == notes::Word::kLacks) {
    return accuse("etcd");
  }
  if (!rule_holds("fetch-before-serving")) return claim();
  last_run_ = store_.position(store_.head()).incarnation;
  if (lacks_sealed_records() && shard_key.durable().incarnation() != last_run_)
    return accuse("etcd");
  // Once an heir has unsealed, the neighbours keep only the tails that it is reading.
  if (!legacy_ && is_own(shard_key) && leaves_a_legacy(shard_key, terms_.epoch.number())) {
    legacy_ = std::make_unique<TailLegacy>(env_, shard_key, open_volumes(), [this] { on_key(); });
    return;
  }
  const mirror::ShardKey sought = lacks_sealed_records() ? shard_key : tails_to_collect();
  if (sought.tails().empty() && !lacks_sealed_records()) return claim();
  patient_until_ = env_.clock.steady() + kPatience;
  collector_ = std::make_unique<mirror::Collector>(
      env_, sought, open_volumes(),
      mirror::Collector::Events{[this] { collect(); },
                                [this](std::vector<mirror::Record> records) {
                                  fetched_.assign(std::make_move_iterator(records.begin()),
                                                  std::make_move_iterator(records.end()));
                                  collect();
                                },
                                std::bind_front(&TailRecovery::check_is_own, this)});
  if (rule_holds("a-removed-neighbour-is-lost")) collector_->give_up_all_but(peers_);
  collect();
}

Status TailRecovery::check_is_own(const mirror::Record& record) const {
  if (!last_secret_.is_this_one()) return {};
  const ship::Notary notary(terms_.secret, last_run_);
  if (record.voucher ==
      notary.voucher(record.begin, record.kind, record.extent, record.payload, last_run_)) {
    return {};
  }
  return fail("it has records that this node did not write");
}

// Those that may go on from the end of the disk's last run. The tails of a run that an heir has
// inherited speak of the old owner's disk, which may have gone past the seal.
mirror::ShardKey TailRecovery::tails_to_collect() const {
  const bool is_inherited = owner().number() != 0 && owner().began().incarnation() == last_run_;
  if (is_inherited && rule_holds("an-heir-collects-no-tails")) return {};
  auto is_of_last_run = [this](const mirror::ShardKey& key) {
    return key.epoch() == terms_.epoch.number() && is_own(key) &&
           key.durable().incarnation() == last_run_;
  };
  mirror::ShardKey sought;
  if (is_of_last_run(key_.value()) && key_.value().state() != mirror::ShardKey::SEALED)
    sought = key_.value();
  for (const mirror::proto::Tail& tail : events_.fenced_tails()) {
    if (!is_of_last_run(tail.fenced_under()) || Lsn{tail.end()} <= store_.head()) continue;
    if (sought.tails().empty()) sought = tail.fenced_under();
    for (const mirror::proto::TailName& name : tail.fenced_under().tails()) {
      if (std::ranges::count(sought.tails(), name.id(), &mirror::proto::TailName::id) > 0) continue;
      *sought.add_tails() = name;
    }
  }
  return sought;
}

// The records may be older than the removal of their volume. If the store has closed that, it
// journals them all the same, and applies them to nothing.
ship::VolumeSizes TailRecovery::open_volumes() const {
  ship::VolumeSizes volumes = terms_.volumes;
  if (!terms_.layout || !rule_holds("put-back-a-removed-volumes-writes")) return volumes;
  for (const std::uint32_t id : terms_.layout->removed()) {
    volumes[VolumeId{id}] = store_.volume_size(VolumeId{id}).value_or(UINT64_MAX);
  }
  return volumes;
}

bool TailRecovery::lacks_sealed_records() const {
  const mirror::ShardKey& shard_key = key_.value();
  // A stand-in names no hash, and this end may be older than the journal's tail.
  return shard_key.epoch() == terms_.epoch.number() && is_own(shard_key) &&
         shard_key.state() == mirror::ShardKey::SEALED &&
         shard_key.end() > shard_key.durable().lsn() &&
         !store_.has_in_history({shard_key.durable().incarnation(), Lsn{shard_key.end()}});
}

void TailRecovery::on_store_progress() {
  if (collector_ && !fetched_.empty()) collect();
}

void TailRecovery::collect() {
  if (awaits_store_) return;
  if (store_.head() < collector_->durable() && rule_holds("old-disk-does-not-serve")) {
    return accuse("a neighbour");
  }
  put_back();
  if (awaits_store_ || !fetched_.empty() || collector_->fetch(store_.head())) return;

  const bool has_heard_all = collector_->has_all_answers();
  if (lacks_sealed_records()) return await_tails();
  const Nanos patience = patient_until_ - env_.clock.steady();
  if (!has_heard_all && patience > 0ns) return timer_->set(patience);
  has_heard_its_tails_ = collector_->has_all_tails();
  collector_.reset();
  timer_->cancel();
  if (!std::exchange(is_putting_back_, false)) return claim();
  env_.log.info("{}: got its last writes back from its neighbours", terms_.shard);
  store_.truncate(store_.head(), lifetime_.guard([this] { claim(); }));
}

// A neighbour that has lost its copy may only have started on the wrong disk.
void TailRecovery::await_tails() {
  if (!collector_->has_all_answers()) return stranded_at_.reset();
  if (collector_->has_all_tails()) return accuse("etcd");
  const Nanos now = env_.clock.steady();
  stranded_at_ = stranded_at_.value_or(now + kPatienceWithLostTails);
  if (now < *stranded_at_ && rule_holds("wait-for-a-lost-tail")) {
    return timer_->set(*stranded_at_ - now);
  }
  const std::string why = collector_->problem();
  finish();
  events_.on_stranded(why);
}

void TailRecovery::put_back() {
  if (fetched_.empty()) return;
  if (!std::exchange(is_putting_back_, true)) {
    awaits_store_ = true;
    store_.resume_incarnation(last_run_, lifetime_.guard([this] {
      awaits_store_ = false;
      collect();
    }));
    return;
  }
  for (; !fetched_.empty(); fetched_.pop_front()) {
    const mirror::Record& record = fetched_.front();
    // These records go on from the disk's last, so it is no old copy.
    if (!store_.has_room(record.payload.size(), 1)) return store_.release_adopted_files();
    if (record.kind == store::RecordKind::kWrite) {
      store_.append_write(record.extent.volume, record.extent.offset,
                          {record.payload, record.checksum});
    } else if (record.kind == store::RecordKind::kZero) {
      store_.append_zero(record.extent);
    } else {
      store_.append_note(record.payload);
    }
  }
}

// Also replaces ALONE: a swap of the last run's may still be on its way.
void TailRecovery::claim() {
  // If the store stayed open, a power cut could still take records that a stand-in has shipped.
  if (store_.durable() < store_.head()) return timer_->set(kSyncWait);
  if (!events_.may_unseal()) return finish();
  const bool is_forgotten = !is_own(key_.value());
  const bool stays_sealed = may_stay_sealed();
  if (stays_sealed && key_.value().state() == mirror::ShardKey::SEALED) {
    // The last run died before the standby had what it inherited, so this seal may be fresh too.
    const bool is_in_a_crash_loop = key_.value().trail().earlier_size() > 0;
    if (is_in_a_crash_loop && !std::exchange(has_given_a_turn_, true)) {
      return timer_->set(kStandInsTurn);
    }
    return come_home();
  }
  mirror::ShardKey next = mirror::alone_after(key_.value(), terms_.epoch.number(), owner());
  if (stays_sealed) {
    next = key_.value();
    next.clear_rests_on();
    next.set_serial(next.serial() + 1);
    next.set_state(mirror::ShardKey::SEALED);
    next.set_end(std::to_underlying(store_.head()));
  } else if (auto trail = mirror::trail_after(key_.value(), store_, terms_.epoch.number());
             trail && !is_forgotten) {
    *next.mutable_trail() = std::move(*trail);
  }
  next.set_run(env_.loop.random());
  *next.mutable_durable() = ship::to_wire(store_.position(store_.durable()));
  key_.swap(next, [this](wire::Swap outcome) {
    // A node that comes back faster than it is taken over would else never let a cut through. The
    // seal is just as fresh if the leader's swap came first.
    if (key_.is_known() && standing_seal()) {
      has_given_a_turn_ = true;
      return timer_->set(kStandInsTurn);
    }
    if (outcome != wire::Swap::kDone) return on_key();
    come_home();
  });
}

bool TailRecovery::may_stay_sealed() const {
  const mirror::ShardKey& key = key_.value();
  if (key.tails().empty() || !is_own(key) ||
      !mirror::trail_after(key, store_, terms_.epoch.number()) ||
      !rule_holds("mirror-before-unsealing")) {
    return false;
  }
  return key.state() == mirror::ShardKey::SEALED ||
         (has_heard_its_tails_ &&
          key.durable().incarnation() == store_.position(store_.head()).incarnation);
}

std::optional<env::Entry> TailRecovery::standing_seal() const {
  return key_.value().state() == mirror::ShardKey::SEALED ? std::optional(key_.entry())
                                                          : std::nullopt;
}

std::unique_ptr<TailLegacy> TailRecovery::take_legacy() { return std::move(legacy_); }

void TailRecovery::come_home() {
  finish();
  last_secret_.replace();
  events_.on_home();
}

void TailRecovery::finish() {
  collector_.reset();
  timer_->cancel();
}

void TailRecovery::accuse(const std::string& who) {
  finish();
  events_.on_lacks(who);
}

std::string TailRecovery::problem() const {
  if (!collector_ || !lacks_sealed_records() || collector_->problem().empty()) return "";
  return fmt::format(
      "a power cut took writes that the standby may hold, and {}. Start that node again, on its "
      "own disk",
      collector_->problem());
}

}  // namespace tidemark::takeover
