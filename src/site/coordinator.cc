#include "site/coordinator.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

constexpr Nanos kReadInterval = 500ms;  // Notices a promotion that was interrupted.
constexpr Nanos kRetryDelay = 50ms;
constexpr Nanos kIsolationLimit = 3s;
constexpr Nanos kDismissalLength = 5s;
constexpr Nanos kJoinPatience = 2s;

}  // namespace

Coordinator::Coordinator(env::Env env, Members members, wire::SiteRecord record,
                         Callback<> on_isolated)
    : env_(env),
      members_(std::move(members)),
      on_isolated_(std::move(on_isolated)),
      record_(std::move(record)),
      reached_at_(env.clock.steady()),
      read_timer_(env.loop.timer([this] { read(); })),
      reach_timer_(env.loop.timer([this] { check_reach(); })),
      callers_(env.network, kService,
               {[this](const env::Peer& peer) { return members_.nodes.contains(peer.name); },
                [this](wire::CallerId caller, proto::Report report, const Bytes&) {
                  on_report(caller, std::move(report));
                },
                [this](wire::CallerId caller) { reports_.erase(caller); }}) {
  read();
  check_reach();
}

void Coordinator::on_report(wire::CallerId caller, proto::Report report) {
  if (rule_holds("take-the-highest-record")) learn(report.record());
  if (has_read_ && !reports_.contains(caller)) callers_.send(caller, wire::pack(record_));
  reports_[caller] = std::move(report);
  decide_soon();
}

void Coordinator::learn(const wire::SiteRecord& record) {
  if (record.epoch().number() > record_.epoch().number()) dismissed_until_.clear();
  if (wire::raise(record_, record) && has_read_) callers_.broadcast(wire::pack(record_));
}

void Coordinator::decide_soon() {
  if (std::exchange(is_decision_posted_, true)) return;
  env_.loop.post(lifetime_.guard([this] {
    is_decision_posted_ = false;
    decide();
  }));
}

bool Coordinator::hears_from(const std::string& node) const {
  return std::ranges::any_of(
      reports_, [&](const auto& entry) { return callers_.peer(entry.first).name == node; });
}

void Coordinator::set_members(Members members) {
  members_ = std::move(members);
  decide_soon();
}

void Coordinator::dismiss(wire::ShardId shard) {
  dismissed_until_[shard] = env_.clock.steady() + kDismissalLength;
  decide_soon();
}

wire::SiteRecord Coordinator::wanted_record() {
  wire::SiteRecord next = record_;
  const wire::Role role = wire::role_of(record_, members_.site);
  if (role == wire::Role::kDeposed) return next;
  if (next.members().version() == 0) {
    for (const std::string& shard : members_.shards) {
      if (wire::is_member(record_, shard)) add_member(next, wire::shard_id(shard));
    }
  }
  std::erase_if(dismissed_until_,
                [now = env_.clock.steady()](const auto& entry) { return entry.second <= now; });
  for (const auto& [shard, until] : dismissed_until_) remove_member(next, shard);

  auto counts = [this](const std::string& shard) {
    return members_.shards.contains(shard) && !dismissed_until_.contains(wire::shard_id(shard));
  };
  Offers offers;
  for (const auto& [caller, report] : reports_) {
    if (report.record().epoch().number() != record_.epoch().number()) continue;
    for (const std::string& shard : report.serving()) {
      if (role == wire::Role::kSource && counts(shard)) add_member(next, wire::shard_id(shard));
    }
    // It has yet to learn which of its cuts are older than the committed one.
    if (report.record().committed().term() != record_.committed().term()) continue;
    for (const proto::Offer& offer : report.offers()) {
      if (!counts(offer.shard())) continue;
      // Of two copies that both think they lead, the one that the source feeds is further on.
      const proto::Offer*& best = offers[wire::shard_id(offer.shard())];
      if (best == nullptr || offer.next_cut() > best->next_cut()) best = &offer;
    }
  }
  if (role != wire::Role::kTarget) return next;
  return next_record(std::move(next), offers, [this] { return may_wait_for_newcomers(); });
}

// Further cuts need not end the wait: members whose journals are full receive none until a commit.
bool Coordinator::may_wait_for_newcomers() {
  const Nanos now = env_.clock.steady();
  const std::uint64_t committed = record_.committed().number();
  if (!wait_ || wait_->after_cut != committed) wait_ = {committed, now + kJoinPatience};
  return now < wait_->until;
}

void Coordinator::decide() {
  if (is_busy_ || !stored_) return;
  const wire::SiteRecord next = wanted_record();
  if (wire::same(next, stored_->record)) return;

  is_busy_ = true;
  auto on_swapped = [this, next](Result<std::optional<env::Revision>> swapped) {
    is_busy_ = false;
    if (!swapped) return on_etcd_failure(swapped.error());
    if (!*swapped) return read();
    stored_ = {next, **swapped};
    read_timer_->set(kReadInterval);
    learn(next);
    decide();
  };
  env_.etcd.compare_and_swap(kRecordKey, stored_->revision, next.SerializeAsString(),
                             lifetime_.guard(on_swapped));
}

void Coordinator::read() {
  if (is_busy_) return;
  is_busy_ = true;
  read_record(env_.etcd, lifetime_.guard([this](const Result<StoredRecord>& stored) {
    is_busy_ = false;
    if (!stored) return on_etcd_failure(stored.error());
    if (!std::exchange(etcd_problem_, {}).empty()) env_.log.info("etcd answers again");
    stored_ = *stored;
    read_timer_->set(kReadInterval);
    learn(stored->record);
    if (!std::exchange(has_read_, true)) callers_.broadcast(wire::pack(record_));
    decide();
  }));
}

void Coordinator::on_etcd_failure(const Error& error) {
  if (etcd_problem_.empty()) env_.log.warn("cannot keep the site record: {}", error.message);
  etcd_problem_ = error.message;
  stored_.reset();
  read_timer_->set(kRetryDelay);
}

void Coordinator::check_reach() {
  reach_timer_->set(kReadInterval);
  const Nanos now = env_.clock.steady();
  // A large site takes a while to call, and resigning would make it start again.
  const bool is_gaining = reports_.size() > std::exchange(reached_, reports_.size());
  if (is_gaining || 2 * reached_ >= members_.nodes.size() || !etcd_problem_.empty())
    reached_at_ = now;
  if (now - reached_at_ >= kIsolationLimit) on_isolated_();
}

}  // namespace tidemark::site
