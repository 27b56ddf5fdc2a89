#include "site/membership.h"

#include "env/spare.h"
#include "site/fitness.h"
#include "site/hearsay.h"
#include "site/patience.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {
constexpr Nanos kSilencePerNode = 6ms;  // Bounds the keep-alives that the leader handles.
// A promotion that was interrupted must not stop commits for long.
constexpr Nanos kFreezeLength = 10s;
// Nodes that vote in one round freeze within 4 s of each other, and an epoch spreads in under 1 s.
constexpr Nanos kSureFreezeLength = 5s;
constexpr Nanos kLongestReportDelay = 25ms;
// After a stall of the whole site, the followers' news of theirs may only be waiting to be read.
constexpr Nanos kTimeToReadReports = 500us;
constexpr Nanos kTimeToRetire = 1s;
constexpr Nanos kTimeToCallAheadPerNode = 10ms;
constexpr std::size_t kChannelsToASourcesLeader = 4;
// Of a whole site. A node has room for a few more callers that have sent no hello, for 10 s.
constexpr std::size_t kMostSpares = 240;
constexpr Nanos kSparesLife = 5s;

env::ChannelOptions channel_for(const Members& members) {
  return {.silence_limit = std::max(kLongestStall, kSilencePerNode * std::ssize(members.nodes))};
}

std::optional<std::uint64_t> slowest_next_cut(const proto::Report& report) {
  std::optional<std::uint64_t> least;
  for (const proto::Offer& offer : report.offers()) {
    if (!wire::is_member(report.record(), offer.shard())) continue;
    least = std::min(least.value_or(UINT64_MAX), offer.next_cut());
  }
  return least;
}
}  // namespace

Membership::Membership(env::Env env, std::string node, Members members, wire::SiteRecord record,
                       Events events)
    : env_(env),
      node_(std::move(node)),
      members_(std::move(members)),
      record_(std::move(record)),
      events_(std::move(events)),
      report_timer_(env.loop.timer([this] { report(); })),
      retired_timer_(env.loop.timer([this] { retired_.reset(); })),
      thaw_timer_(env.loop.timer([this] {
        if (std::exchange(is_frozen_, false)) leader_.redial(0ns);
      })),
      resign_timer_(env.loop.timer([this] { resign_if_unfit(); })),
      spares_timer_(env.loop.timer([this] { spares_.clear(); })),
      stalls_(std::make_unique<StallMeter>(env, [this] { report(); })),
      leader_(
          env, kService, channel_for(members_),
          {[this] { report(); }, [this](const env::Message& message) { on_announcement(message); },
           [this](const Error&) { election_.suspect_leader(); }}),
      election_(env, node_, members_.nodes.size(),
                {[this](const std::string& leader) { follow(leader); },
                 [this] { leader_.has_answered() ? report() : keep_up_without_leader(); },
                 [this] { beat(); }}),
      hearsay_(std::make_unique<Hearsay>(env, node_, members_.nodes, election_, leader_)) {}

Membership::~Membership() = default;

bool Membership::is_cut_off() const {
  return (election_.lacks_etcd() && (leader() == node_ || !leader_.has_answered())) ||
         hearsay_->pleads_in_vain();
}

std::string Membership::problem() const {
  if (coordinator_ && !coordinator_->etcd_problem().empty()) return coordinator_->etcd_problem();
  if (leader().empty()) return "knows no leader: is the site's etcd running?";
  if (!leader_.has_answered()) return fmt::format("cannot reach the leader, {}", leader());
  return "";
}

void Membership::set_members(Members members) {
  members_ = std::move(members);
  election_.set_site_size(members_.nodes.size());
  leader_.set_options(channel_for(members_));
  if (coordinator_) coordinator_->set_members(members_);
  if (members_.nodes.contains(elected_) == leader().empty()) follow(elected_);
}

void Membership::follow(const std::string& leader) {
  elected_ = leader;
  likely_successor_.clear();
  resign_timer_->cancel();
  coordinator_.reset();
  if (leader == node_) {
    env_.log.info("leading site {}", members_.site);
    retired_.reset();
    stalls_->begin_term();
    if (!leader_.node().empty()) hearsay_->tell_predecessor(leader_.node());
    coordinator_ = std::make_unique<Coordinator>(
        env_, members_, record_, [this] { election_.make_way(); }, events_.judge);
  }
  leader_.aim_at(members_.nodes.contains(leader) ? leader : "");
  events_.on_leader();
}

void Membership::beat() {
  if (!coordinator_) return;
  const Nanos now = env_.clock.steady();
  const Followers followers = coordinator_->followers_of(node_);
  const double paid = stalls_->weigh(followers.usual_stalling());
  const std::string likely =
      paid >= 0.5 && is_unfit(followers) ? followers.fittest(likely_successor_) : "";
  if (std::exchange(likely_successor_, likely) != likely) likely_since_ = now;
  coordinator_->beat(followers.usual_stalling(), likely);
  if (election_.makes_way()) return;
  if (paid >= 1 && now >= likely_since_ + kTimeToCallAheadPerNode * std::ssize(members_.nodes)) {
    resign_timer_->set(kTimeToReadReports);
  }
  if (events_.on_beat && !election_.is_stalling()) events_.on_beat();
}

bool Membership::is_unfit(const Followers& followers) {
  return followers.would_lead_better(stalls_->stalling()) &&
         (election_.is_stalling() || !events_.is_standing_in || !events_.is_standing_in());
}

void Membership::resign_if_unfit() {
  const Followers followers = coordinator_->followers_of(node_);
  if (!is_unfit(followers)) return;
  env_.log.warn("giving up the lead: it stalls for {:.0f}% of the time, where {:.0f}% is usual",
                100 * stalls_->stalling(), 100 * followers.usual_stalling());
  resign();
}

// Handshakes are most of what a change of leader costs, so they are done under the old one.
void Membership::call_ahead(const std::string& node) {
  if (!spares_.empty() && spares_.front()->peer().name == node) return;
  spares_.clear();
  const bool is_standby = wire::role_of(record_, members_.site) == wire::Role::kStandby;
  const std::size_t count =
      std::min(is_standby ? 1 : kChannelsToASourcesLeader, kMostSpares / members_.nodes.size());
  while (spares_.size() < count) {
    spares_.push_back(env_.network.connect(node, env::kSpareService, {}, {}));
  }
  spares_timer_->set(kSparesLife);
}

void Membership::resign() {
  if (!coordinator_) return;
  const std::string successor = coordinator_->followers_of(node_).fittest(likely_successor_);
  if (successor.empty()) return election_.make_way();
  retired_ = std::move(coordinator_);
  retired_->retire_for(successor);
  retired_timer_->set(kTimeToRetire);
  follow_successor(successor);
}

void Membership::follow_successor(const std::string& successor) {
  stalls_->note_change();
  election_.hear_of_choice(successor);
}

void Membership::on_beat(const Bytes& body) {
  proto::Beat beat;
  if (body == "starved" || !beat.ParseFromString(body)) return election_.suspect_leader();
  if (members_.nodes.contains(beat.successor())) return follow_successor(beat.successor());
  election_.hear_beat(beat.stands_last());
  if (members_.nodes.contains(beat.likely_successor())) call_ahead(beat.likely_successor());
}

void Membership::on_announcement(const env::Message& message) {
  election_.set_standby(wire::role_of(record_, members_.site) == wire::Role::kStandby);
  if (message.head.empty()) return on_beat(message.body);
  const auto record = wire::parse_record(message.head);
  if (!record || events_.judge(record_, *record) != Verdict::kAllowed) return leader_.redial(1s);
  thaw_for(*record);
  if (is_kept_out(*record)) return;
  const bool is_news = !std::exchange(is_informed_, true);
  if (record->refills() != record_.refills()) offers_changed();  // The leader waits to hear it.
  if (wire::raise(record_, *record) || is_news) events_.on_record();
}

bool Membership::is_kept_out(const wire::SiteRecord& record) const {
  const bool is_of_this_epoch = record.epoch().number() <= record_.epoch().number();
  return is_frozen_ || (passes_ && is_of_this_epoch && passes_(record));
}

void Membership::thaw_for(const wire::SiteRecord& record) {
  if (record.epoch().number() <= record_.epoch().number()) return;
  is_frozen_ = false;
  passes_ = nullptr;
}

void Membership::learn(const wire::SiteRecord& record) {
  if (events_.judge(record_, record) != Verdict::kAllowed) return;
  thaw_for(record);
  if (!wire::raise(record_, record)) return;
  events_.on_record();
  reported_next_cut_.reset();
  offers_changed();
}

bool Membership::knows_to_be_running(const std::string& node) const {
  return (leader() == node && leader_.has_answered()) ||
         (coordinator_ && coordinator_->hears_from(node));
}

void Membership::dismiss(wire::ShardId shard) {
  if (coordinator_) coordinator_->dismiss(shard);
}

void Membership::note_detach(wire::ShardId shard, std::uint64_t cut) {
  if (coordinator_) coordinator_->note_detach(shard, cut);
}

void Membership::consult_etcd(Callback<> done) {
  auto on_record = [this, done = std::move(done)](const Result<StoredRecord>& stored) mutable {
    if (stored && stored->exists() && !is_kept_out(stored->record)) {
      has_read_etcd_ = true;
      learn(stored->record);
    }
    done();
  };
  read_record(env_.etcd, lifetime_.guard(std::move(on_record)));
}

// The leader may have committed cuts that this node's copies lack. Until the node knows that, it
// offers an image that a promotion would refuse.
void Membership::keep_up_without_leader() {
  if (leader().empty()) return;
  if (wire::role_of(record_, members_.site) == wire::Role::kStandby) consult_etcd([] {});
}

void Membership::freeze_commits() {
  is_frozen_ = true;
  frozen_at_ = env_.clock.boot();
  has_allowed_release_ = false;
  thaw_timer_->set(kFreezeLength);
  offers_changed();
}

bool Membership::is_surely_frozen() const {
  return is_frozen_ && env_.clock.boot() - frozen_at_ <= kSureFreezeLength;
}

bool Membership::may_commit_soon() const {
  return has_allowed_release_ || (!election_.lacks_etcd() && !is_surely_frozen());
}

void Membership::hold_commits(std::function<bool(const wire::SiteRecord&)> passes) {
  passes_ = std::move(passes);
  offers_changed();
}

void Membership::release_commits() {
  if (std::exchange(passes_, nullptr)) leader_.redial(0ns);
}

bool Membership::allow_release() {
  has_allowed_release_ = !is_surely_frozen();
  return has_allowed_release_;
}

void Membership::offers_changed() {
  if (std::exchange(is_report_posted_, true)) return;
  env_.loop.post(lifetime_.guard([this] {
    is_report_posted_ = false;
    report_if_urgent();
  }));
}

proto::Report Membership::make_report() {
  proto::Report report;
  *report.mutable_record() = record_;
  report.set_wants_beats(true);
  report.set_keeps_cuts(true);
  report.set_record_format(wire::kRecordFormat);
  if (const std::optional<Nanos> read_time = election_.etcd_read_time()) {
    report.mutable_fitness()->set_etcd_read_us(std::clamp<Nanos>(*read_time, 0s, 1min) / 1us);
  }
  report.mutable_fitness()->set_stalling(stalls_->stalling());
  if (!is_frozen_ && !passes_) events_.fill_report(report);
  return report;
}

void Membership::report() { send(make_report()); }

// No cut can commit before the slowest shard offers it, and each report costs the leader a pass
// over every shard of the site.
void Membership::report_if_urgent() {
  const proto::Report report = make_report();
  if (!reported_next_cut_ || slowest_next_cut(report) != reported_next_cut_) return send(report);
  if (!report_timer_->is_set()) report_timer_->set(kLongestReportDelay);
}

void Membership::send(const proto::Report& report) {
  report_timer_->cancel();
  stalls_->note_reported();
  reported_next_cut_ = slowest_next_cut(report);
  leader_.send(wire::pack(report));
}

}  // namespace tidemark::site
