#include "takeover/takeover_leader.h"

#include <algorithm>

#include "base/rules.h"
#include "group/needed_config.h"

namespace tidemark::takeover {
namespace {

constexpr Nanos kLookDelay = 10ms;  // Gathers the reports of one event.
constexpr Nanos kLookInterval = 500ms;
// A node that steps aside reports so before its seal has reached etcd.
constexpr Nanos kEagerLookInterval = 40ms;
constexpr Nanos kEagerFor = 200ms;
constexpr Nanos kCalmLookInterval = 5s;
constexpr Nanos kNameAfter = 1500ms;  // A shard that has been absent for less may only be starting.

// While a copy moves, the seal says which of the two others is the heir.
StandIn::Shard as_sealed(StandIn::Shard shard, const mirror::ShardKey& seal) {
  if (shard.extra_copy.empty() || shard.local_copy.empty() ||
      seal.heir_terms().heir() != shard.extra_copy) {
    return shard;
  }
  shard.local_copy = shard.extra_copy;
  if (std::ranges::count(shard.peers, shard.local_copy) == 0)
    shard.peers.push_back(shard.local_copy);
  return shard;
}

}  // namespace

TakeoverLeader::TakeoverLeader(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing,
                               const Group& group, const mirror::proto::Report& own,
                               Callback<const std::string&, const mirror::ShardKey&> on_key)
    : env_(env),
      cuts_(cuts),
      pacing_(pacing),
      group_(group),
      own_(own),
      on_key_(std::move(on_key)),
      timer_(env.loop.timer([this] { look(); })),
      callers_(env.network, mirror::kTakeoverLeaderService,
               {[this](const env::Peer& peer) {
                  return !peer.is_operator && group_.site_nodes.contains(peer.name);
                },
                [this](wire::CallerId caller, mirror::proto::Report report, const Bytes&) {
                  if (report.version() == mirror::kVersion) on_report(caller, std::move(report));
                },
                [this](wire::CallerId caller) {
                  reports_.erase(caller);
                  gather_reports(false);
                }}) {
  own_at_ = env_.clock.steady();
  on_group();
}

// Most reports bring only a new serial, which needs no pass over every shard.
void TakeoverLeader::on_report(wire::CallerId caller, mirror::proto::Report report) {
  if (report.is_answer()) {
    if (reports_.contains(caller)) reports_.at(caller).probed_at.reset();
    return;
  }
  // After a power cut the node's old channel lingers, and would keep its shards present.
  bool replaces = false;
  if (!reports_.contains(caller)) {
    const auto old = std::ranges::find_if(reports_, [&](const auto& other) {
      return callers_.peer(other.first).name == callers_.peer(caller).name;
    });
    replaces = old != reports_.end();
    if (replaces) callers_.drop(reports_.extract(old).key());
  }
  mirror::proto::Report& known = reports_[caller].report;
  const bool is_same = !replaces && std::ranges::equal(known.present(), report.present()) &&
                       std::ranges::equal(known.orphans(), report.orphans()) &&
                       known.silent_for_ns().empty() && report.silent_for_ns().empty();
  reports_[caller] = {std::move(report), env_.clock.steady()};
  is_same ? look_soon() : gather_reports(!replaces);
}

void TakeoverLeader::on_reports() {
  own_at_ = env_.clock.steady();
  gather_reports(true);
}

void TakeoverLeader::gather_reports(bool is_said) {
  std::set<std::string_view> present(own_.present().begin(), own_.present().end());
  orphans_ = {own_.orphans().begin(), own_.orphans().end()};
  silent_since_.clear();
  note_silences(own_, own_at_);
  for (const auto& [caller, heard] : reports_) {
    const mirror::proto::Report& report = heard.report;
    note_silences(report, heard.at);
    present.insert(report.present().begin(), report.present().end());
    orphans_.insert(report.orphans().begin(), report.orphans().end());
  }
  for (auto& [shard, state] : cases_) {
    if (is_said && present.contains(shard) == state.absent_since.has_value()) {
      state.reported_at = env_.clock.steady();
    }
    if (!present.contains(shard)) {
      if (state.absent_since) continue;
      state.absent_since = env_.clock.steady();
      eager_until_ = *state.absent_since + kEagerFor;
      continue;
    }
    state.absent_since.reset();
    state.collector.reset();
    state.stand_in.reset();
  }
  look_soon();
}

const wire::Owner& TakeoverLeader::owner_of(const std::string& shard) const {
  return wire::last_move(group_.shards.at(shard).terms.epoch, shard);
}

void TakeoverLeader::on_group() {
  std::erase_if(cases_, [this](const auto& entry) { return !group_.shards.contains(entry.first); });
  for (auto heard = reports_.begin(); heard != reports_.end();) {
    const wire::CallerId caller = (heard++)->first;
    if (group_.site_nodes.contains(callers_.peer(caller).name)) continue;
    callers_.drop(reports_.extract(caller).key());
  }
  for (const auto& [shard, configured] : group_.shards) {
    Case& state = cases_[shard];
    const mirror::ShardKey& key = state.key.shard_key;
    const bool has_other_owner = wire::same(key.owner(), owner_of(shard)) == state.is_undecided;
    if (has_other_owner) state.collector.reset();
    if (has_other_owner ||
        (state.stand_in && !state.stand_in->follow(as_sealed(configured, key)))) {
      state.stand_in.reset();
    }
  }
  gather_reports(false);
}

void TakeoverLeader::look_soon() {
  if (!std::exchange(has_news_, true) && !is_looking_) timer_->set(kLookDelay);
}

void TakeoverLeader::look() {
  // Its own writes get a higher serial than any that a node has seen, even if etcd went backwards.
  auto note_serials = [this](const mirror::proto::Report& report) {
    for (const auto& [shard, serial] : report.serials()) {
      const auto state = cases_.find(shard);
      if (state == cases_.end()) continue;
      state->second.highest_serial = std::max(state->second.highest_serial, serial);
    }
  };
  note_serials(own_);
  for (const auto& [caller, heard] : reports_) note_serials(heard.report);

  is_looking_ = true;
  has_news_ = false;
  env_.etcd.get_prefix(mirror::kKeyPrefix, lifetime_.guard([this](auto entries) {
    is_looking_ = false;
    const bool is_calm = entries && std::ranges::none_of(cases_, [](const auto& entry) {
                           return entry.second.absent_since.has_value();
                         });
    const Nanos interval = env_.clock.steady() < eager_until_ ? kEagerLookInterval : kLookInterval;
    timer_->set(has_news_ ? kLookDelay : is_calm ? kCalmLookInterval : interval);
    etcd_problem_ = entries ? "" : entries.error().message;
    if (entries) on_keys(std::move(*entries));
  }));
}

void TakeoverLeader::on_keys(std::map<std::string, env::Entry> entries) {
  for (auto& [shard, state] : cases_) {
    const env::Entry& entry = entries[mirror::key_of(shard)];
    if (!state.key.is(entry)) {
      state.collector.reset();
      state.stand_in.reset();
      const auto key = mirror::parse_key(shard, entry);
      state.key = key.value_or(mirror::KeyState{entry});
      state.key_problem = key ? "" : key.error().message;
      state.key_since = env_.clock.steady();
      state.ordered_until = Nanos::min();
      key ? on_key_(shard, key->shard_key)
          : env_.log.error("{}: cannot be taken over, as {}", shard, state.key_problem);
    }
    state.highest_serial = std::max(state.highest_serial, state.key.shard_key.serial());
  }
  for (auto& [shard, state] : cases_) {
    if (state.absent_since) act(shard, state);
  }
  hand_over();
  if (!probe_timer_->is_set()) probe_the_silent();
}

void TakeoverLeader::act(const std::string& shard, Case& absent) {
  mirror::ShardKey shard_key = absent.key.shard_key;
  if (shard_key.epoch() != group_.epoch || shard_key.is_void()) return;
  // A later owner has other peers, and on_group() follows. An earlier one's value is stale.
  // The cuts must not wait for a vote that takes long.
  const bool is_undecided = shard_key.state() == mirror::ShardKey::HANDING_OVER &&
                            wire::is_later(shard_key.owner(), owner_of(shard)) &&
                            env_.clock.steady() - absent.key_since >= kLookInterval;
  if (!wire::same(shard_key.owner(), owner_of(shard)) && !is_undecided) return;
  absent.is_undecided = is_undecided;
  const StandIn::Shard& configured = group_.shards.at(shard);
  const auto orphaned = std::ranges::count_if(
      shard_key.tails(), [this](const auto& tail) { return orphans_.contains(tail.id()); });
  const int needed = rule_holds("no-tail-is-lost") ? shard_key.tails_size() : 1;

  if (shard_key.state() == mirror::ShardKey::MIRRORED &&
      (orphaned >= needed || is_silent_for_too_long(absent))) {
    shard_key.set_state(mirror::ShardKey::TAKING_OVER);
    write(shard, absent, shard_key);
  } else if (shard_key.state() == mirror::ShardKey::TAKING_OVER) {
    if (absent.collector) return seal_if_fenced(shard, absent);
    env_.log.warn("{}: its node is away; taking over from its neighbours", shard);
    absent.collector = std::make_unique<mirror::Collector>(
        env_, shard_key, configured.terms.volumes,
        mirror::Collector::Events{[this, &shard, &absent] { seal_if_fenced(shard, absent); }});
  } else if (mirror::is_sealed(shard_key) && !absent.stand_in) {
    if (absent.config_suits != absent.key.entry.revision) return check_config(shard, absent);
    env_.log.info("{}: its last writes are safe; standing in for its node", shard);
    absent.stand_in = std::make_unique<StandIn>(
        env_, cuts_, pacing_, as_sealed(configured, shard_key), absent.key, [this, &absent] {
          look_soon();
          absent.stand_in.reset();
        });
  }
}

// After a failure, the next look tries again.
void TakeoverLeader::check_config(const std::string& shard, Case& absent) {
  if (std::exchange(absent.is_checking_config, true)) return;
  auto on_checked = [this, &shard, &absent, seal = absent.key.entry.revision](const Status& suits) {
    absent.is_checking_config = false;
    absent.config_problem = suits ? "" : suits.error().message;
    if (!suits || seal != absent.key.entry.revision) return;
    absent.config_suits = seal;
    if (absent.absent_since) act(shard, absent);
  };
  group::check_needed_config(env_.etcd, shard, group_.config, absent.lifetime.guard(on_checked));
}

void TakeoverLeader::seal_if_fenced(const std::string& shard, Case& absent) {
  const mirror::Collector& collector = *absent.collector;
  if (rule_holds("no-tail-is-lost") ? !collector.has_all_tails() : !collector.has_all_answers()) {
    return;
  }
  mirror::ShardKey sealed = absent.key.shard_key;
  sealed.set_state(mirror::ShardKey::SEALED);
  sealed.set_end(std::to_underlying(collector.end()));
  write(shard, absent, sealed);
}

// Whatever the outcome, the next look shows it.
void TakeoverLeader::write(const std::string& shard, Case& absent, mirror::ShardKey next) {
  if (std::exchange(absent.is_writing, true)) return;
  next.set_format(mirror::kVersion);
  absent.key.pass_on_to(next);
  next.set_serial(absent.highest_serial + 1);
  env_.etcd.compare_and_swap(mirror::key_of(shard), absent.key.entry.revision,
                             next.SerializeAsString(),
                             absent.lifetime.guard([this, &absent](const auto&) {
                               absent.is_writing = false;
                               look_soon();
                             }));
}

std::string TakeoverLeader::obstacle_of(const std::string& shard, const Case& absent) const {
  const mirror::ShardKey& shard_key = absent.key.shard_key;
  if (absent.stand_in) return absent.stand_in->obstacle();
  if (!etcd_problem_.empty()) return "etcd failed: " + etcd_problem_;
  if (!absent.key_problem.empty()) return absent.key_problem;
  if (shard_key.is_void() || wire::is_later(owner_of(shard), shard_key.owner())) {
    return "etcd has gone backwards";
  }
  if (shard_key.epoch() != group_.epoch || shard_key.state() == mirror::ShardKey::ALONE) {
    return "it was not mirrored";
  }
  if (absent.collector) return absent.collector->problem();
  if (mirror::is_sealed(shard_key) && !absent.config_problem.empty()) return absent.config_problem;
  for (const mirror::proto::TailName& tail : shard_key.tails()) {
    if (orphans_.contains(tail.id())) continue;
    return fmt::format("its neighbour {} is away, has restarted or still hears from it",
                       tail.node());
  }
  return "the takeover has not finished";
}

std::vector<AbsentShard> TakeoverLeader::absent_shards() const {
  std::vector<AbsentShard> shards;
  for (const auto& [shard, state] : cases_) {
    if (!state.absent_since) continue;
    const bool is_overdue = env_.clock.steady() - *state.absent_since >= kNameAfter;
    if (!state.stand_in && !is_overdue) continue;
    shards.push_back({shard,
                      state.stand_in ? std::optional(state.stand_in->status()) : std::nullopt,
                      is_overdue ? obstacle_of(shard, state) : "",
                      state.stand_in ? state.stand_in->why_local_copy_is_not_current()
                                     : "nobody knows where the shard's writes end",
                      *prospect_of(shard), state.stand_in && state.stand_in->awaits_confirm()});
  }
  return shards;
}

}  // namespace tidemark::takeover
