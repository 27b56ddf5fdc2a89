#include "site/coordinator.h"

#include <algorithm>
#include <ranges>

#include "base/rules.h"
#include "site/fitness.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

constexpr Nanos kReadInterval = 500ms;  // Notices a promotion that was interrupted.
constexpr Nanos kRetryDelay = 50ms;
constexpr Nanos kIsolationLimit = 3s;
constexpr Nanos kDismissalLength = 5s;
constexpr Nanos kJoinPatience = 2s;
constexpr Nanos kWarningInterval = 60s;

bool commits(const wire::SiteRecord& record, const wire::SiteRecord& next) {
  return next.committed().number() > record.committed().number();
}

}  // namespace

Coordinator::Coordinator(env::Env env, Members members, wire::SiteRecord record,
                         Callback<> on_isolated, Judge judge)
    : env_(env),
      members_(std::move(members)),
      on_isolated_(std::move(on_isolated)),
      judge_(std::move(judge)),
      record_(std::move(record)),
      reached_at_(env.clock.steady()),
      read_timer_(env.loop.timer([this] { read(); })),
      reach_timer_(env.loop.timer([this] { check_reach(); })),
      callers_(env.network, kService,
               {[this](const env::Peer& peer) { return members_.nodes.contains(peer.name); },
                [this](wire::CallerId caller, proto::Report report, const Bytes&) {
                  on_report(caller, std::move(report));
                },
                [this](wire::CallerId caller) { reports_.erase(caller); }}),
      continuity_(env, [this](bool is_first, Callback<bool> on_marked) {
        is_break_the_first_ = is_first;
        on_marked_ = std::move(on_marked);
        decide_soon();
      }) {
  read();
  check_reach();
}

void Coordinator::on_report(wire::CallerId caller, proto::Report report) {
  if (rule_holds("take-the-highest-record")) learn(report.record());
  if (has_read_ && !reports_.contains(caller)) callers_.send(caller, wire::pack(record_));
  reports_[caller] = std::move(report);
  decide_soon();
}

Verdict Coordinator::learn(const wire::SiteRecord& record) {
  if (const Verdict verdict = judge_(record_, record); verdict != Verdict::kAllowed) return verdict;
  if (record.epoch().number() > record_.epoch().number()) {
    dismissed_until_.clear();
    detaches_.clear();
    stragglers_ = {};
  } else if (record.members().version() > record_.members().version()) {
    note_changes(record);
  }
  if (wire::raise(record_, record) && has_read_) callers_.broadcast(wire::pack(record_));
  return Verdict::kAllowed;
}

void Coordinator::note_changes(const wire::SiteRecord& next) {
  for (const std::string& shard : members_.shards) {
    const wire::ShardId id = wire::shard_id(shard);
    const bool was_behind = wire::is_left_behind(record_, id);
    if (!was_behind && wire::is_left_behind(next, id)) {
      env_.log.warn("{} brings no cut, so commits leave it behind", shard);
    } else if (was_behind && wire::is_member(next, shard)) {
      env_.log.info("{} has caught up, and is part of the commits again", shard);
      stragglers_.note_rejoined(id, env_.clock.steady());
    }
  }
}

void Coordinator::decide_soon() {
  if (std::exchange(is_decision_posted_, true)) return;
  env_.loop.post(lifetime_.guard([this] {
    is_decision_posted_ = false;
    decide();
  }));
}

Followers Coordinator::followers_of(const std::string& leader) const {
  Followers followers;
  for (const auto& [caller, report] : reports_) {
    const std::string& node = callers_.peer(caller).name;
    if (node != leader && members_.nodes.contains(node)) followers.add(node, report);
  }
  return followers;
}

void Coordinator::retire_for(const std::string& successor) {
  is_retired_ = true;
  reach_timer_->cancel();
  proto::Beat beat;
  beat.set_successor(successor);
  for (const auto& [caller, report] : reports_) {
    if (report.wants_beats()) callers_.send(caller, {.body = beat.SerializeAsString()});
  }
}

void Coordinator::beat(double usual_stalling, const std::string& likely_successor) {
  proto::Beat beat;
  for (const auto& [caller, report] : reports_) {
    beat.set_likely_successor(report.has_fitness() ? likely_successor : "");
    beat.set_stands_last(stalls_far_more(report.fitness().stalling(), usual_stalling));
    if (report.wants_beats()) callers_.send(caller, {.body = beat.SerializeAsString()});
  }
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

void Coordinator::note_detach(wire::ShardId shard, std::uint64_t cut) {
  detaches_[shard] = cut;
  decide_soon();
}

void Coordinator::settle_detaches(wire::SiteRecord& next) const {
  for (const auto& [shard, cut] : detaches_) wire::note_detach_at_standby(next, shard, cut);
}

void Coordinator::settle_refills(wire::SiteRecord& next) const {
  const wire::SiteRecord& stored = stored_.value();
  // A record that enters an epoch or a rejoin counts from zero.
  const bool would_drop_the_mark = wire::is_refilled(stored) && !wire::is_refilled(record_);
  const bool may_be_old = on_marked_ && rule_holds("a-restarted-etcd-proves-nothing");
  if (may_be_old || would_drop_the_mark || wire::has_forgotten(stored, record_)) {
    return wire::note_refill(next);
  }
  if (!wire::is_refilled(record_)) return;
  std::set<std::string> unheard = members_.nodes;
  for (const auto& [caller, report] : reports_) {
    if (report.record().refills() == record_.refills() &&
        report.record().epoch().number() == record_.epoch().number()) {
      unheard.erase(callers_.peer(caller).name);
    }
  }
  if (unheard.empty()) next.set_refills(record_.refills() + 1);
}

bool Coordinator::is_site_upgraded() const {
  std::set<std::string> others = members_.nodes;
  for (const auto& [caller, report] : reports_) {
    if (report.record_format() >= wire::kRecordFormat) others.erase(callers_.peer(caller).name);
  }
  return others.empty();
}

wire::SiteRecord Coordinator::wanted_record() {
  wire::SiteRecord next = record_;
  if (next.format() < wire::kRecordFormat && is_site_upgraded()) {
    next.set_format(wire::kRecordFormat);
  }
  settle_refills(next);
  const wire::Role role = wire::role_of(record_, members_.site);
  if (role == wire::Role::kDeposed) return next;
  if (next.members().version() == 0) {
    const wire::Epoch& epoch = record_.epoch();
    auto is_named = [&](const std::string& shard) { return epoch.owners().contains(shard); };
    // An epoch of 0.1.0 does not say which shards there were.
    const bool names_all = std::ranges::all_of(members_.shards, [&](const std::string& shard) {
      return is_named(shard) || !wire::began_with(epoch, shard);
    });
    for (const std::string& shard : members_.shards) {
      // A standby's first commit ends its image from before a rejoin, so it needs every shard of
      // that image, also one that the promoted cut left out.
      const bool is_of_old_image = role == wire::Role::kStandby && (is_named(shard) || !names_all);
      if (is_of_old_image || wire::is_member(record_, shard)) {
        add_member(next, wire::shard_id(shard));
      }
    }
  }
  if (role == wire::Role::kSource) settle_detaches(next);
  std::erase_if(dismissed_until_,
                [now = env_.clock.steady()](const auto& entry) { return entry.second <= now; });
  for (const auto& [shard, until] : dismissed_until_) {
    if (role == wire::Role::kStandby && is_the_last(next, shard)) continue;
    remove_member(next, shard);
    give_up_on(next, shard);
  }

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
    if (wire::has_two_images(record_) && !report.keeps_cuts()) continue;
    for (const proto::Offer& offer : report.offers()) {
      if (!counts(offer.shard())) continue;
      // A copy that has been replaced may not have heard so.
      if (const auto copies = members_.copies.find(offer.shard());
          copies != members_.copies.end() &&
          std::ranges::count(copies->second, callers_.peer(caller).name) == 0) {
        continue;
      }
      // Of two copies that both think they lead, the one that the source feeds is further on.
      const proto::Offer*& best = offers[wire::shard_id(offer.shard())];
      if (best == nullptr || offer.next_cut() > best->next_cut()) best = &offer;
    }
  }
  if (wire::feeds_second_copies(record_, members_.site)) {
    return next_record_of_second_copies(std::move(next), offers);
  }
  if (role != wire::Role::kStandby) return next;
  next = next_at_standby(next, offers);
  wire::remember_detached(record_, members_.shards, next);
  wire::settle_images(record_, members_.databases, next);
  return next;
}

// Commands that detach at once may each count on the other's shard to stay.
bool Coordinator::is_the_last(const wire::SiteRecord& record, wire::ShardId shard) const {
  std::vector<wire::ShardId> in_the_image;
  for (const std::string& name : members_.shards) {
    const wire::ShardId id = wire::shard_id(name);
    if (wire::is_member(record, name) || wire::is_left_behind(record, id))
      in_the_image.push_back(id);
  }
  return in_the_image == std::vector{shard} && rule_holds("keep-the-last-member");
}

// A commit that lacks a shard must leave every copy able to go back. Otherwise all are waited for.
wire::SiteRecord Coordinator::next_at_standby(const wire::SiteRecord& record,
                                              const Offers& offers) {
  wire::SiteRecord next = next_given_room(record, offers);
  auto is_covered = [&](std::uint64_t id) {
    return std::ranges::binary_search(next.members().shards(), id);
  };
  const auto cramped = std::ranges::find_if(offers, [&](const auto& entry) {
    return entry.second->lacks_room_to_keep() && is_covered(std::to_underlying(entry.first));
  });
  if (!commits(record, next) || cramped == offers.end() ||
      std::ranges::all_of(next.members().whole().left_behind(), is_covered) ||
      !rule_holds("commit-only-with-room-to-go-back")) {
    return next;
  }
  if (const Nanos now = env_.clock.steady(); now >= next_warning_at_) {
    next_warning_at_ = now + kWarningInterval;
    env_.log.warn("commits wait for every shard: {} has no room to keep the whole image",
                  cramped->second->shard());
  }
  std::vector<wire::ShardId> behind;
  for (const std::uint64_t id : record.members().whole().left_behind()) {
    behind.push_back(wire::ShardId{id});
  }
  return next_with(behind, record, offers);
}

// As if those were members.
wire::SiteRecord Coordinator::next_with(const std::vector<wire::ShardId>& late,
                                        const wire::SiteRecord& record, const Offers& offers) {
  wire::SiteRecord next = record;
  for (const wire::ShardId shard : late) add_member(next, shard);
  next = next_record(std::move(next), offers, [this] { return may_wait_for_newcomers(); });
  if (!commits(record, next)) *next.mutable_members() = record.members();
  return next;
}

wire::SiteRecord Coordinator::next_given_room(const wire::SiteRecord& record,
                                              const Offers& offers) {
  if (const auto late = stragglers_.to_gather(record, offers, env_.clock.steady()); !late.empty()) {
    return next_with(late, record, offers);
  }
  wire::SiteRecord next = next_record(record, offers, [this] { return may_wait_for_newcomers(); });
  if (commits(record, next) || record.committed().number() == 0) return next;
  // With every member removed, others become members only with a cut that they hold.
  if (record.members().shards().empty()) {
    *next.mutable_members() = record.members();
    return next;
  }
  if (!std::ranges::all_of(std::views::values(reports_), &proto::Report::keeps_cuts)) return next;
  const auto stragglers = stragglers_.find(record, offers, env_.clock.steady());
  if (stragglers.empty() || std::ssize(stragglers) == record.members().shards_size()) return next;
  wire::SiteRecord partial = record;
  for (const wire::ShardId shard : stragglers) leave_behind(partial, shard);
  partial = next_record(std::move(partial), offers, [] { return false; });
  return commits(record, partial) ? partial : next;
}

// Further cuts need not end the wait: members whose journals are full receive none until a commit.
bool Coordinator::may_wait_for_newcomers() {
  const Nanos now = env_.clock.steady();
  const std::uint64_t committed = record_.committed().number();
  if (!wait_ || wait_->after_cut != committed) wait_ = {committed, now + kJoinPatience};
  return now < wait_->until;
}

void Coordinator::decide() {
  if (is_retired_ || is_busy_ || !stored_.is_known() || is_stored_in_doubt_) return;
  // An empty etcd has no old keys. If it is not a new one, the nodes' records show that.
  if (on_marked_ && is_break_the_first_ && found_no_record_)
    std::exchange(on_marked_, {})(is_inherited_);
  const wire::SiteRecord next = wanted_record();
  // Reads pass while etcd's space alarm refuses every write, so they alone prove nothing.
  auto note_success = [this] {
    if (std::exchange(has_failed_, false)) env_.log.info("etcd answers again");
  };
  const wire::SiteRecord& stored = stored_.value();
  if (wire::same(next, stored) && next.format() <= stored.format()) return note_success();
  is_busy_ = true;
  stored_.swap_in_its_format(
      next, [this, note_success, marks = on_marked_ != nullptr](wire::Swap outcome) {
        if (marks && outcome == wire::Swap::kDone) std::exchange(on_marked_, {})(is_inherited_);
        if (stored_.is_known()) note_success();
        on_etcd_answer();
      });
}

void Coordinator::read() {
  if (std::exchange(is_busy_, true)) return;
  stored_.read([this](const Status&) { on_etcd_answer(); });
}

void Coordinator::on_etcd_answer() {
  is_busy_ = false;
  read_timer_->set(stored_.is_known() ? kReadInterval : kRetryDelay);
  if (!stored_.is_known()) {
    if (!std::exchange(has_failed_, true)) {
      env_.log.warn("cannot keep the site record: {}", stored_.problem());
    }
    return;
  }
  if (!has_read_) is_inherited_ = stored_.value().format() < wire::kRecordFormat;
  is_inherited_ &= stored_.value().has_epoch();
  is_stored_in_doubt_ = learn(stored_.value()) == Verdict::kInDoubt;
  if (is_stored_in_doubt_) return;
  if (!std::exchange(has_read_, true)) {
    found_no_record_ = !stored_.value().has_epoch();
    callers_.broadcast(wire::pack(record_));
  }
  decide();
}

void Coordinator::check_reach() {
  reach_timer_->set(kReadInterval);
  const Nanos now = env_.clock.steady();
  // A large site takes a while to call, and resigning would make it start again.
  const bool is_gaining = reports_.size() > std::exchange(reached_, reports_.size());
  if (is_gaining || 2 * reached_ >= members_.nodes.size() || has_failed_) reached_at_ = now;
  if (now - reached_at_ >= kIsolationLimit) on_isolated_();
}

}  // namespace tidemark::site
