#include "takeover/guard.h"

#include <algorithm>

#include "base/check.h"
#include "base/rules.h"
#include "ship/voucher.h"
#include "site/continuity.h"

namespace tidemark::takeover {
namespace {

constexpr Nanos kSealingTick = 10ms;
constexpr Nanos kRetryDelay = 50ms;
constexpr Nanos kVoteReadInterval = 100ms;  // Writes wait meanwhile.
constexpr Nanos kLongestWait = 250ms;       // For either neighbour. Then it goes alone.
constexpr Nanos kLongestCatchUp = 2s;    // For one that takes records which were answered already.
constexpr Nanos kShortHandedLimit = 1s;  // To find a new neighbour. Then it goes alone.
constexpr Nanos kLongestSealedStart = 500ms;  // To find neighbours. Then it unseals alone.
constexpr Nanos kLeastTimeBehind = 2s;        // So that a load near the bound does not flap.
constexpr Nanos kLongestSleep = 560ms;   // A starved node that wakes less often misses its cuts.
constexpr Nanos kLongestUnshipped = 5s;  // By a starved node, while a neighbour keeps up.
constexpr Nanos kPromptlyShipped = 1s;
constexpr Nanos kLongestDrain = 3s;
constexpr Nanos kShortDrain = 500ms;  // If an heir can ship the rest.
constexpr Nanos kLongestSealing = 5s;
constexpr std::uint64_t kMostPinnedLagBytes = 16 * kMiB;
constexpr std::size_t kMostInDoubt = 16;  // Past it, no new neighbours are proposed.
constexpr const char* kBarUntilClaimed = "its owner had yet to hear that it still owns it";

Lsn end_of(const mirror::Links& links) {
  Lsn end{};
  for (const auto& link : links) end = std::max(end, link->end());
  return end;
}

std::size_t count_open(const mirror::Links& links) {
  return std::ranges::count_if(links, [](const auto& link) { return link->is_open(); });
}

std::size_t count_sound(const mirror::Links& links) {
  return std::ranges::count_if(links, [](const auto& link) { return link->is_sound(); });
}

// Whether a key that names these could be taken over, so that writes must wait for them.
bool binds(const mirror::Links& links) {
  return !links.empty() && std::ranges::none_of(links, &mirror::Link::is_released);
}

bool names_an_heir(const mirror::ShardKey& key) {
  return !key.heir_terms().heir().empty() &&
         (key.heir_terms().bar().empty() || key.heir_terms().bar_ends_with_rejoin());
}

// A promoted shard that may answer writes its key at once, and notes that as if it had won a claim:
// no handover can come from an earlier value. Its third voter may be gone with the other site.
bool lacks_its_first_key(const mirror::ShardKey& key, const Guard::Options& options) {
  return options.epoch > 1 && key.epoch() < options.epoch && !options.poll.voters.empty() &&
         rule_holds("a-promotion-is-a-claim");
}

// An etcd that went back may hide a handover to an earlier heir, of which a new one knows nothing.
// So only an owner that may answer passes the right to inherit to another node.
mirror::proto::HeirTerms next_heir_terms(mirror::proto::HeirTerms wanted,
                                         const mirror::ShardKey& last, bool may_answer) {
  const mirror::proto::HeirTerms& named = last.heir_terms();
  const bool is_named = named.heir() == wanted.heir() && named.bar() != kBarUntilClaimed;
  if (!may_answer && !is_named && !wanted.heir().empty() &&
      rule_holds("only-an-owner-that-answers-names-a-new-heir")) {
    wanted.set_bar(kBarUntilClaimed);
    wanted.clear_bar_ends_with_rejoin();
    wanted.clear_bar_is_inherited();
  }
  return wanted;
}

// The copy that stays has the layout, and passes it on to the new one.
bool has_only_moved_a_copy(const Guard::Options& before, const Guard::Options& now) {
  return before.layout == now.layout &&
         std::ranges::find_first_of(before.standby_nodes, now.standby_nodes) !=
             before.standby_nodes.end();
}

// How long `holds` has been true, which `since` remembers.
Nanos lasted(std::optional<Nanos>& since, bool holds, Nanos now) {
  since = holds ? since.value_or(now) : std::optional<Nanos>();
  return now - since.value_or(now);
}

}  // namespace

Guard::Guard(env::Env env, store::Store& store, cut::Budget& budget, Options options, Events events)
    : env_(env),
      store_(store),
      options_(std::move(options)),
      events_(std::move(events)),
      run_(env.loop.random()),
      run_begin_(store.head()),
      neighbours_(env, store, budget, options_.neighbours, [this] { on_link_change(); }),
      answerable_(store.head()),
      key_(env.etcd, mirror::key_of(options_.neighbours.shard), mirror::kVersion),
      pulse_(env,
             [this] {
               neighbours_.tick();
               step();
             }),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
  doubt_title();
}

void Guard::doubt_title() {
  claim_.reset();
  has_title_ = !events_.may_have_an_heir() || !rule_holds("claim-before-answering");
}

// A handover goes by the voters that the key names, so new ones are asked only once it does.
void Guard::tend_claim() {
  const std::vector<std::string>& voters = options_.poll.voters;
  if (claim_ || voters.empty() || !adopted_ || is_displaced_ || sealing_since_) return;
  if (has_title_ && lacks_its_first_key(key_.value(), options_)) return;
  const mirror::proto::HeirTerms& named = key_.value().heir_terms();
  if (!registered_.empty() && (named.heir() != voters[1] || named.third() != voters[2])) return;
  auto on_holds = [this] {
    has_title_ = true;
    timer_->set(0ns);
  };
  auto on_won = [this](mirror::proto::Win win) {
    won_ = std::move(win);
    won_among_ = options_.poll.voters;
  };
  claim_ = std::make_unique<Claim>(
      env_, options_.poll, key_.entry().revision,
      Claim::Events{[this] { return !has_title_; },
                    [this] { return has_title_ && has_lease(false); }, events_.has_operators_word,
                    on_holds, on_won, std::ref(events_.on_superseded)});
}

// The leader leaves the run as it is. An etcd that went back shows an earlier run, and serial.
bool Guard::is_by_another_run(const mirror::ShardKey& key) const {
  return adopted_ && key.epoch() == options_.epoch && key.serial() > serial_ && !key.is_void() &&
         key.run() != run_ && key.run() != adopted_->shard_key.run() &&
         rule_holds("give-way-to-another-run");
}

bool Guard::is_superseded() const {
  if (is_claimed_) return true;
  return wire::is_later(mirror::owner_in(key_.value(), options_.epoch), options_.owner) &&
         rule_holds("only-the-owner-unseals");
}

bool Guard::may_be_handed_over() const {
  return has_named_an_heir_ &&
         (is_displaced_ || binds(registered_) || std::ranges::any_of(in_doubt_, binds));
}

bool Guard::has_settled_voters() const {
  return !won_among_.empty() && has_title_ && !is_displaced_ && !sealing_since_ &&
         in_doubt_.empty() &&
         (registered_.empty() || key_.value().heir_terms().heir() == won_among_[1]);
}

void Guard::begin_under(const env::Entry& seal) {
  CHECK(key_.take(seal));
  adopt();
  is_present_ = false;
  sealed_until_ = pulse_.running_time() + kLongestSealedStart;
}

bool Guard::mirrors_before_unsealing() const {
  return sealed_until_ > pulse_.running_time() && trail_ && neighbours_.obstacle().empty();
}

void Guard::set_options(Options options) {
  if (options.terms != options_.terms && !has_only_moved_a_copy(options_, options)) {
    trail_.reset();
    terms_since_ = store_.head();
  }
  if (options.poll.voters != options_.poll.voters) {
    claim_.reset();
    won_among_.clear();
  }
  has_title_ |= options.poll.voters.empty();
  options_ = std::move(options);
  neighbours_.set_options(options_.neighbours);
}

void Guard::go_alone(Callback<> done) {
  on_alone_ = std::move(done);
  changed_at_ = Lsn{UINT64_MAX};
  trail_.reset();
  timer_->set(0ns);
}

void Guard::on_store_progress() {
  // While etcd is away it cannot go alone. A tail then loses its front, which a takeover notices.
  const std::uint64_t head = std::to_underlying(store_.head());
  const Lsn oldest{head - std::min(head, options_.tail_bytes / 4 * 5)};
  const Lsn trim = std::max(delivered_to_all(), std::min(oldest, store_.durable()));
  trimmed_ = std::max(trimmed_, trim);
  neighbours_.pump(trim);
  if (sealed_until_) timer_->set(0ns);
  advance();
}

// However large a burst is, one link of each value can follow it. Writes wait for that one anyway.
// Another that is close behind keeps its records too, or it would have to read them from the disk.
void Guard::pin_unsent() {
  Lsn pinned{UINT64_MAX};
  const std::uint64_t close_behind = std::min(kMostPinnedLagBytes, store_.capacity() / 16);
  auto pin_for = [&](const mirror::Links& links) {
    std::optional<Lsn> furthest;
    for (const auto& link : links) furthest = std::max(furthest, link->sent());
    for (const auto& link : links) {
      const std::optional<Lsn> sent = link->sent();
      if (sent && *furthest - *sent <= (link->is_late() ? 0 : close_behind)) {
        pinned = std::min(pinned, *sent);
      }
    }
  };
  pin_for(registered_);
  std::ranges::for_each(in_doubt_, pin_for);
  store_.pin_from(pinned);
}

bool Guard::advance() {
  pin_unsent();
  if (is_displaced_ && rule_holds("unseal-before-answering")) return false;
  if (!has_title_) return false;
  Lsn limit = store_.durable();
  auto wait_for = [&](const mirror::Links& links) {
    if (binds(links) && (rule_holds("alone-before-answering") || count_open(links) > 0)) {
      limit = std::min(limit, end_of(links));
    }
  };
  wait_for(registered_);
  wait_for(proposed_);
  std::ranges::for_each(in_doubt_, wait_for);
  const bool has_regained_lease = is_lease_awaited_ && has_lease();
  if (has_regained_lease) is_lease_awaited_ = false;
  if (limit <= answerable_) return has_regained_lease;
  answerable_ = limit;
  waiting_since_.reset();
  return true;
}

// By one link of every value that the key may have.
bool Guard::is_granted(const auto& grants) const {
  auto grant = [&](const mirror::Links& all) {
    return !binds(all) || std::ranges::any_of(all, grants);
  };
  return grant(registered_) && std::ranges::all_of(in_doubt_, grant);
}

bool Guard::has_lease(bool needs_open_link) const {
  if (!rule_holds("answer-under-a-lease")) return true;
  if (is_displaced_ || sealing_since_) return false;
  // A machine whose clocks were frozen learns of that first by its closed links.
  return is_granted([&, now = env_.clock.boot()](const auto& link) {
    return (link->is_open() || !needs_open_link) && now < link->leased_until();
  });
}

bool Guard::check_lease(mirror::Round round) {
  auto vouches = [round](const auto& link) { return link->vouched_for() >= round; };
  const bool has_it =
      (is_granted(vouches) || !rule_holds("a-read-asks-a-neighbour")) && has_lease() && has_title_;
  is_lease_awaited_ |= !has_it;
  return has_it;
}

void Guard::on_link_change() {
  const mirror::Links& links = neighbours_.all();
  const bool is_steady = links.size() == registered_.size() && count_sound(links) == links.size() &&
                         count_open(registered_) == links.size() && proposed_.empty() &&
                         !neighbours_.are_silent();
  if (!is_steady) return step();
  if (advance()) events_.on_answerable();
}

mirror::Links Guard::needed_links() const {
  mirror::Links needed = registered_;
  needed.insert(needed.end(), proposed_.begin(), proposed_.end());
  for (const mirror::Links& links : in_doubt_)
    needed.insert(needed.end(), links.begin(), links.end());
  return needed;
}

void Guard::step() {
  pulse_.keep_going();
  if (on_sealed_ && !timer_->is_set()) timer_->set(kSealingTick);
  const auto delivered = events_.delivered();
  const bool has_delivered = delivered && std::exchange(last_delivered_, delivered) != delivered;
  disk_.look(pulse_.running_time(), events_.stuck_at() && !has_delivered,
             is_displaced_ && !sealing_since_);
  close_unsound_links();
  follow_standby();
  release_if_etcd_fails();
  watch_backlog();
  watch_shipping();
  watch_starvation();
  const Lsn begin = rule_holds("mirror-from-the-standby") ? new_tails_begin() : store_.durable();
  const bool may_mirror = !behind_until_ && (!is_displaced_ || mirrors_before_unsealing()) &&
                          !is_aside_ && !sealing_since_;
  neighbours_.tend(may_mirror ? std::optional(begin) : std::nullopt, needed_links());
  tend_claim();
  sealing_since_ ? step_sealing() : change_key();
  const bool is_alone = !is_displaced_ && needed_links().empty() && neighbours_.all().empty();
  if (on_alone_ && is_alone) env_.loop.post(lifetime_.guard(std::exchange(on_alone_, {})));
  const bool has_advanced = advance();
  watch_waiting();
  if (has_advanced) events_.on_answerable();
}

// A link never reopens, so one that writes may rest on stays until the key has let it go.
void Guard::close_unsound_links() {
  const mirror::Links needed = needed_links();
  for (const auto& link : neighbours_.all()) {
    if (std::ranges::count(needed, link) == 0) link->close_if_unsound();
  }
}

// The key cannot be changed, so the next failure would stop the writes. A neighbour's word that its
// tail is gone unfenced rules a takeover out, just as ALONE would.
void Guard::release_if_etcd_fails() {
  const bool fails = !key_.problem().empty();
  const Nanos failed_for = lasted(etcd_fails_since_, fails, pulse_.running_time());
  if (!fails || is_displaced_ || sealing_since_ || pulse_.is_starved()) return;
  auto release = [&](const mirror::Links& links) {
    const auto lost = std::ranges::count_if(links, &mirror::Link::is_beyond_recovery);
    if (!binds(links) || (lost == 0 && links.size() > 1)) return;
    // An everyday stall of etcd must not cost a tail that is of use, or cannot be made again.
    const bool is_cheap = lost > 0 && (is_replaceable() || count_open(links) == 0);
    if (is_cheap || failed_for >= site::kLongestStall)
      std::ranges::for_each(links, &mirror::Link::release);
  };
  release(registered_);
  std::ranges::for_each(in_doubt_, release);
}

// Without the last tail of a backlog there would be no mirrors until the standby has caught up.
bool Guard::is_replaceable() const { return neighbours_.has_records_from(tails_begin()); }

Lsn Guard::delivered() const {
  const std::optional<Lsn> told = events_.delivered();
  if (!trail_) return told.value_or(Lsn{});
  return std::max(told ? told : trail_->delivered(), rested_to_).value_or(Lsn{});
}

Lsn Guard::delivered_to_all() const {
  if (!rule_holds("tails-wait-for-the-local-copy")) return delivered();
  return std::min(delivered(), events_.local_copy_needs().value_or(Lsn{UINT64_MAX}));
}

std::optional<HeldTail> Guard::tail_on(const std::string& node) const {
  for (const auto& link : neighbours_.all()) {
    if (link->name().node() != node || !link->is_live() || !link->is_sound()) continue;
    return HeldTail{link->name().id(), std::max(link->begin(), trimmed_), link->end()};
  }
  return std::nullopt;
}

Lsn Guard::tails_begin() const {
  return trail_ ? std::max(trail_->end(), delivered()) : delivered();
}

// A local copy that is behind the standby could else not be brought to a seal.
Lsn Guard::new_tails_begin() const {
  const std::optional<Lsn> needed = events_.local_copy_needs();
  const bool is_at_hand =
      needed && trail_ &&
      *needed >= std::max({trimmed_, run_begin_, trail_->floor(), rested_to_.value_or(Lsn{})}) &&
      neighbours_.has_records_from(*needed);
  return is_at_hand && rule_holds("tails-begin-at-the-local-copy")
             ? std::min(*needed, tails_begin())
             : tails_begin();
}

// A stand-in tells the standby no terms. So a new trail begins only once that has a record of this
// run, and of its last change.
void Guard::follow_standby() {
  const std::optional<Lsn> told = events_.delivered();
  auto begin_trail = [this](Lsn floor) {
    mirror::proto::Trail fresh;
    fresh.set_terms(options_.terms);
    fresh.set_floor(std::to_underlying(floor));
    take_trail(std::move(fresh));
  };
  if (trail_) rest_on_the_heir(told);
  if (trail_ && !rested_to_ && (events_.is_compared() || (told && *told <= trail_->floor()))) {
    trail_.reset();
  }
  const Lsn floor = changed_at_.value_or(run_begin_);
  if (!trail_ && told > floor) begin_trail(floor);
  // The standby may not have heard of the terms, so it must lack a record before the tails.
  const Lsn heirs_floor =
      rule_holds("only-the-heir-ships-past-a-change") ? std::max(floor, terms_since_) : Lsn{};
  if (!trail_ && events_.heir_has() > heirs_floor) {
    begin_trail(heirs_floor);
    rested_to_ = events_.heir_has();
  }
  if (trail_ && (told || rested_to_)) trail_->note_delivered(delivered());
}

// While tails cannot reach back to the standby, they hold only what the heir lacks. Once they
// could, they keep their front, and the standby comes up to it.
void Guard::rest_on_the_heir(std::optional<Lsn> told) {
  if (told >= rested_to_) rested_to_.reset();
  const std::optional<Lsn> heirs = events_.heir_has();
  if (heirs <= trail_->floor()) return;
  // The trail may have rested on the heir before a restart.
  if (const auto front = trail_->delivered(); told && told < front) {
    rested_to_ = std::max(rested_to_, front);
  }
  const bool awaits_earlier_tails =
      trail_->earlier_tails() > 0 && pulse_.running_time() - trail_since_ < kShortHandedLimit;
  if (events_.is_compared() || (!awaits_earlier_tails && !can_tails_reach_the_standby())) {
    rested_to_ = std::max(rested_to_, heirs);
  }
}

bool Guard::can_tails_reach_the_standby() const {
  const std::optional<Lsn> held =
      last_delivered_ || rested_to_ ? last_delivered_ : trail_->delivered();
  const std::uint64_t reach = options_.tail_bytes / (rested_to_ ? 2 : 1);
  if (held <= trail_->floor() || store_.head() - *held > reach) return false;
  auto has_the_front = [begin = tails_begin()](const auto& link) {
    return link->is_live() && link->begin() <= begin;
  };
  return tails_begin() >= store_.tail() || std::ranges::any_of(neighbours_.all(), has_the_front);
}

void Guard::take_trail(mirror::proto::Trail trail) {
  rested_to_.reset();
  trail_since_ = pulse_.running_time();
  trail_ = std::make_unique<mirror::Trail>(env_, std::move(trail), ship::VolumeSizes{},
                                           [this] { timer_->set(0ns); });
}

void Guard::inherit_trail(const mirror::ShardKey& key) {
  auto trail = mirror::trail_after(key, store_, options_.epoch);
  if (!trail || trail->terms() != options_.terms || Lsn{trail->floor()} < changed_at_ ||
      !rule_holds("keep-earlier-tails")) {
    return;
  }
  const Lsn known = delivered();
  const std::optional<Lsn> rested_to = trail_ ? rested_to_ : std::nullopt;
  take_trail(std::move(*trail));
  rested_to_ = rested_to;
  if (known > trail_->floor()) trail_->note_delivered(known);
}

void Guard::watch_backlog() {
  const Nanos now = env_.clock.steady();
  const std::uint64_t backlog = store_.head() - delivered();
  // The key names its tails' incarnation by a durable record, which must be of this run.
  if (!trail_ || !trail_->delivered() || store_.durable() <= run_begin_) {
    behind_until_ = behind_until_.value_or(now);
  } else if (backlog > options_.tail_bytes) {
    behind_until_ = now + kLeastTimeBehind;
    trail_->forget_earlier_tails();
  } else if (behind_until_ && now >= *behind_until_ && backlog <= options_.tail_bytes / 2) {
    behind_until_.reset();
  }
}

void Guard::watch_shipping() {
  const Nanos now = env_.clock.steady();
  if (events_.delivered().value_or(Lsn{}) >= unshipped_) {
    if (now - unshipped_since_ < kPromptlyShipped) has_links_backlog_ = false;
    unshipped_ = answerable_;
    unshipped_since_ = now;
  } else if (now - unshipped_since_ >= site::kLongestStall && count_open(registered_) > 0 &&
             std::ranges::none_of(registered_, &mirror::Link::keeps_up)) {
    has_links_backlog_ = true;
  }
  if (now - unshipped_since_ < kPromptlyShipped && events_.is_shipping()) events_.on_keeping_up();
}

// A node that is too starved to ship may wake too often to be taken for dead, and too seldom to
// finish a call to etcd. So it only hangs up, and the leader does the rest.
void Guard::watch_starvation() {
  lasted(starved_since_, pulse_.is_starved(), env_.clock.steady());
  const bool is_unwell = is_aside_ ? pulse_.is_starved() || was_just_away() : is_too_starved();
  const bool goes_aside = is_unwell && binds(registered_) && !sealing_since_;
  if (std::exchange(is_aside_, goes_aside) || !goes_aside) return;
  env_.log.warn("{}: its processor is starved; stepping aside", options_.neighbours.shard);
  neighbours_.close_all({"its own node was starved"});
}

// A large write may take longer than any fixed time to cross. Only a mirror that the key names is
// worth that wait: a host with a slow network would otherwise take on mirrors that slow every
// write.
bool Guard::is_a_tail_gaining(Nanos waited) const {
  const Nanos lately = env_.clock.steady() - kLongestWait;
  return std::ranges::any_of(registered_, [&](const auto& link) {
    return link->is_open() && link->end() <= answerable_ && link->grown_at() > lately &&
           (link->received() > answerable_ || waited < kLongestCatchUp);
  });
}

void Guard::watch_waiting() {
  const Nanos now = pulse_.running_time();
  if (sealing_since_) return;
  const bool is_cut_off = binds(registered_) && count_open(registered_) == 0;
  const Nanos waited = lasted(waiting_since_, is_cut_off || answerable_ < store_.durable(), now);
  // After a long wait it may have been taken over. If its own silence closed both links, a
  // stand-in is probably at work already.
  const bool was_missed = is_cut_off && (!is_present_ || was_just_away());
  const bool is_present = !is_displaced_ && !is_aside_ && !was_missed &&
                          (waited < site::kLongestStall || is_a_tail_gaining(waited));
  if (std::exchange(is_present_, is_present) != is_present) events_.on_presence();
}

// A takeover needs every tail that the key names. So a lost one is struck out at once, and the
// other serves by itself while a second is sought.
mirror::Links Guard::wanted_links() {
  const Nanos now = pulse_.running_time();
  // A starved node's wait is its own, and it will need its mirrors to be taken over.
  const Nanos waited = now - waiting_since_.value_or(now);
  const bool has_waited = waited >= kLongestWait && !is_a_tail_gaining(waited);
  // A crash while it is alone would cost the tails of a backlog, so those get the longer wait.
  const bool is_early = neighbours_.are_silent() && (is_replaceable() || registered_.empty());
  const bool is_stuck = (has_waited || is_early) && !pulse_.is_starved();
  const bool may_mirror = !behind_until_ &&
                          (is_displaced_ ? mirrors_before_unsealing() : !is_stuck) &&
                          key_.problem().empty() && neighbours_.obstacle().empty();
  mirror::Links links = may_mirror ? neighbours_.best() : mirror::Links{};
  const Nanos short_handed =
      lasted(short_handed_since_, links.empty() && !registered_.empty() && is_replaceable(), now);
  if (links.empty() && may_mirror && short_handed < kShortHandedLimit) {
    if (count_open(registered_) > 0 && !rule_holds("strike-out-a-lost-tail")) return registered_;
    std::ranges::copy_if(registered_, std::back_inserter(links), &mirror::Link::is_sound);
  }
  return links;
}

bool Guard::is_key_outdated() const {
  if (has_title_ && lacks_its_first_key(key_.value(), options_)) return true;
  if (key_.value().won().SerializeAsString() != won_.SerializeAsString()) return true;
  if (registered_.empty()) return false;
  if (trail_ && key_.value().trail().terms() != options_.terms) return true;
  const auto wanted =
      next_heir_terms(events_.heir_terms(), key_.value(), has_title_ && has_lease(false));
  return key_.entry().revision == doubted_at_ ||
         key_.value().heir_terms().SerializeAsString() != wanted.SerializeAsString();
}

void Guard::change_key() {
  const Nanos now = env_.clock.steady();
  if (is_superseded()) {
    // The voters may yet refuse that handover.
    const bool is_open = key_.value().state() == mirror::ShardKey::HANDING_OVER && !is_claimed_;
    const Nanos read_at = next_read_ - options_.read_interval + kVoteReadInterval;
    if (is_open && !is_busy_ && now >= read_at) read();
    return;
  }
  const mirror::Links wanted = wanted_links();
  const bool holds_spent_tails =
      key_.value().trail().earlier_size() > (trail_ ? trail_->earlier_tails() : 0);
  const bool is_settled =
      is_aside_ || (in_doubt_.empty() && !is_displaced_ && wanted == registered_ &&
                    !holds_spent_tails && !is_key_outdated());
  proposed_ = is_settled || is_busy_ || in_doubt_.size() >= kMostInDoubt ? mirror::Links{} : wanted;

  if (is_busy_ || now < next_call_) return;
  if (!key_.is_known() || (is_settled && now >= next_read_)) return read();
  if (is_settled) return step_aside_if_stuck();
  if (!proposed_.empty()) {
    // The standby may hold all before a seal, so no later one may lie before it.
    const Lsn sealed = is_displaced_ ? std::min(Lsn{key_.value().end()}, store_.head()) : Lsn{};
    if (end_of(proposed_) >= std::max(answerable_, sealed))
      write(mirror::ShardKey::MIRRORED, std::exchange(proposed_, {}));
    return;
  }
  if (mirrors_before_unsealing()) return;
  // To unseal ends the stand-in, and a sick node would take long to ship again.
  if (is_displaced_ && (pulse_.is_starved() || was_just_away() || !disk_.has_recovered())) return;
  // The standby may hold all before a seal, so a power cut must not take that from this disk.
  if (is_displaced_ && store_.durable() < std::min(Lsn{key_.value().end()}, store_.head())) {
    return timer_->set(kSealingTick);
  }
  // A node that has just come back may go again, and nobody could stand in on ALONE.
  if (is_displaced_ && !sealed_until_ && key_.value().state() == mirror::ShardKey::SEALED &&
      Lsn{key_.value().end()} <= store_.head() && rule_holds("return-to-mirrors-at-once")) {
    sealed_until_ = pulse_.running_time() + kLongestSealedStart;
    if (mirrors_before_unsealing()) return timer_->set(0ns);
  }
  // If it is this node that hears nobody, it would not hear of the swap either. It would then
  // answer no write, and nobody could take over.
  if (binds(registered_) && !is_hearing_etcd_ && rule_holds("hear-etcd-before-going-alone")) {
    return read();
  }
  write(mirror::ShardKey::ALONE, {});
}

// A new channel or a backlog needs the disk. A stand-in does not, and the shard will soon answer no
// write anyway, so it seals itself and stands aside as if it had been taken over.
void Guard::step_aside_if_stuck() {
  if (!disk_.hangs() || !rule_holds("hung-disk-steps-aside")) return;
  // An heir could take the writes that wait here.
  const auto end =
      has_named_an_heir_ && disk_.holds_writes() ? events_.answered_up_to() : events_.stuck_at();
  // With no mirrors, only this disk has what the standby lacks, and it may yet give that.
  if (!end || (!binds(registered_) && last_delivered_.value_or(*end) < *end)) return;
  is_displaced_ = true;
  write(mirror::ShardKey::SEALED, registered_, *end);
}

void Guard::seal(mirror::ShardKey::Cause cause, Callback<> done) {
  cause_ = cause;
  on_sealed_ = std::move(done);
  sealing_since_ = env_.clock.steady();
  proposed_.clear();
  timer_->set(0ns);
}

void Guard::step_sealing() {
  if (!on_sealed_) return;
  const Nanos now = env_.clock.steady();
  const bool is_sealed = key_.value().state() == mirror::ShardKey::SEALED;
  if (is_sealed || is_displaced_ || now - *sealing_since_ >= kLongestSealing) {
    return env_.loop.post(std::exchange(on_sealed_, {}));
  }
  const bool is_draining = delivered_to_all() < store_.head() || rests_on_the_heir();
  const bool is_heir_ready =
      cause_ == mirror::ShardKey::MOVE && events_.heir_has() == store_.head();
  if (is_busy_ || now < next_call_ || store_.durable() < store_.head() ||
      (is_draining && now - *sealing_since_ < (is_heir_ready ? kShortDrain : kLongestDrain))) {
    return;
  }
  if (!key_.is_known()) return read();
  write(mirror::ShardKey::SEALED, is_draining ? registered_ : mirror::Links{}, store_.head());
}

void Guard::read() {
  is_busy_ = true;
  key_.read([this](const Status&) { on_etcd_answer(); });
  if (!registered_.empty() && rule_holds("write-a-doubted-key-anew")) read_doubt();
}

// Nobody could stand in on such a key, so it is written anew.
void Guard::read_doubt() {
  auto note = [this, written_at = key_.entry().revision](const Result<site::Doubt>& doubt) {
    if (doubt && doubt->covers(written_at)) doubted_at_ = written_at;
    // With a new claim, it will need no voter until the next break.
    if (doubt && claim_ && has_title_ && doubt->is_unbroken_since(written_at) &&
        !doubt->is_unbroken_since(claim_->made_at())) {
      claim_.reset();
    }
  };
  site::read_noted_doubt(env_.etcd, lifetime_.guard(note));
}

void Guard::write(mirror::ShardKey::State state, mirror::Links links, Lsn end) {
  mirror::ShardKey next = mirror::alone_after({}, options_.epoch, options_.owner);
  next.set_serial(serial_ + 1);
  next.set_run(run_);
  next.set_state(state);
  if (won_.claim() != 0 || won_.revision() != 0) *next.mutable_won() = won_;
  *next.mutable_durable() = ship::to_wire(store_.position(store_.durable()));
  if (state != mirror::ShardKey::ALONE) {
    next.set_mandate(
        ship::Notary(options_.neighbours.secret, next.durable().incarnation()).mandate());
    if (auto heir_terms = events_.heir_terms(); !heir_terms.heir().empty()) {
      // One that seals itself has only just stopped answering.
      auto is_leased = [now = env_.clock.boot()](auto& link) { return now < link->leased_until(); };
      const bool is_sure =
          state == mirror::ShardKey::SEALED ? is_granted(is_leased) : has_lease(false);
      *next.mutable_heir_terms() =
          next_heir_terms(std::move(heir_terms), key_.value(), has_title_ && is_sure);
    }
  }
  if (state == mirror::ShardKey::SEALED && next.has_heir_terms()) next.set_cause(cause_);
  has_named_an_heir_ |= names_an_heir(next);
  next.set_end(std::to_underlying(end));
  for (const auto& link : links) *next.add_tails() = link->name();
  if (trail_) {
    *next.mutable_trail() = trail_->for_key(store_);
    next.mutable_trail()->set_terms(options_.terms);
  }
  if (std::ranges::count(in_doubt_, links) == 0) in_doubt_.push_back(std::move(links));

  is_busy_ = true;
  key_.swap(next, [this](wire::Swap) { on_etcd_answer(); });
}

// The key has left its last revision, so no swap from there can still succeed.
void Guard::adopt() {
  const mirror::ShardKey& shard_key = key_.value();
  const mirror::Links known = needed_links();
  const bool was_mirrored = !registered_.empty();
  const bool had_lease = has_lease(false);  // The death of its last neighbour holds up no write.
  const bool is_of_this_owner =
      wire::same(mirror::owner_in(shard_key, options_.epoch), options_.owner);
  if (is_of_this_owner && is_by_another_run(shard_key) && !std::exchange(is_claimed_, true)) {
    events_.on_claimed();
  }
  has_named_an_heir_ = names_an_heir(shard_key);
  registered_.clear();
  in_doubt_.clear();
  proposed_.clear();
  if (std::exchange(sealed_until_, std::nullopt)) waiting_since_.reset();
  for (const mirror::proto::TailName& name : shard_key.tails()) {
    const auto link =
        std::ranges::find(known, name.id(), [](auto& one) { return one->name().id(); });
    if (link != known.end()) registered_.push_back(*link);
  }
  const bool is_own = shard_key.run() == run_ && shard_key.serial() > serial_ &&
                      !shard_key.is_void() && std::ssize(registered_) == shard_key.tails_size() &&
                      (shard_key.state() == mirror::ShardKey::MIRRORED ||
                       (shard_key.state() == mirror::ShardKey::SEALED && sealing_since_));
  is_displaced_ = !is_own && shard_key.state() != mirror::ShardKey::ALONE &&
                  shard_key.epoch() >= options_.epoch;
  is_displaced_ |= !is_of_this_owner || is_claimed_;
  if (!is_own) registered_.clear();
  // A revision says nothing across a value that may be from a backup.
  if (is_displaced_ || shard_key.run() != run_ || shard_key.serial() <= serial_) {
    claim_.reset();
    won_ = shard_key.epoch() == options_.epoch ? shard_key.won() : mirror::proto::Win{};
  }
  if (!is_displaced_ && !had_lease && !sealing_since_) doubt_title();
  if (has_title_ && !is_displaced_ && shard_key.run() == run_ && won_.claim() == 0 && adopted_ &&
      lacks_its_first_key(adopted_->shard_key, options_)) {
    won_.set_revision(std::to_underlying(key_.entry().revision));
  }
  if ((is_displaced_ || !adopted_) && is_of_this_owner) inherit_trail(shard_key);
  serial_ = std::max(serial_, shard_key.serial());
  adopted_ = {key_.entry(), shard_key};
  events_.on_key(shard_key);

  const std::string& shard = options_.neighbours.shard;
  if (is_displaced_) {
    if (!is_superseded())
      env_.log.warn("{}: the site has taken over its key; taking it back", shard);
    neighbours_.close_all({"it was fenced"});
  } else if (was_mirrored == registered_.empty() && !sealing_since_) {
    env_.log.info("{}: {}", shard, was_mirrored ? exposure() : "is mirrored");
  }
}

void Guard::on_etcd_answer() {
  is_busy_ = false;
  if (key_.is_known() && !(adopted_ && adopted_->is(key_.entry()))) adopt();
  const Nanos now = env_.clock.steady();
  next_read_ = now + options_.read_interval;
  if (!key_.is_known()) {
    next_call_ = now + kRetryDelay;
    sealed_until_.reset();  // It has its time again when it is back.
  }
  is_hearing_etcd_ = key_.is_known();
  step();
  is_hearing_etcd_ = false;
}

bool Guard::is_mirrored() const { return binds(registered_) && in_doubt_.empty(); }

bool Guard::rests_on_tails() const { return binds(registered_); }

std::string Guard::sickness() const {
  if (pulse_.is_starved()) return "its processor is starved";
  return disk_.hangs() || (is_displaced_ && !disk_.has_recovered()) ? "its disk hangs" : "";
}

bool Guard::is_too_starved() const {
  const Nanos now = env_.clock.steady();
  if (!starved_since_ || now - *starved_since_ < site::kLongestStall) return false;
  return pulse_.last_gap() >= kLongestSleep || events_.is_left_behind() ||
         (now - unshipped_since_ >= kLongestUnshipped && !has_links_backlog_ &&
          !events_.is_held_by_the_link() &&
          std::ranges::any_of(registered_, &mirror::Link::keeps_up));
}

std::string Guard::obstacle_after_a_loss() const {
  if (const std::string why = why_not_mirrored(); !why.empty()) return "it " + why;
  if (!binds(registered_) || is_key_outdated()) return "its key in etcd is not up to date";
  if (!claim_ || claim_->reaches(options_.poll.voters.back())) return "";
  return fmt::format("its third voter, {}, does not answer", options_.poll.voters.back());
}

std::string Guard::exposure() const {
  if (std::string why = why_not_mirrored(); !why.empty()) return why;
  const std::size_t site_nodes = options_.neighbours.candidates.size();
  const bool is_short_handed = registered_.size() == 1 && site_nodes > 2;
  return is_short_handed ? "has one neighbour only, as " + neighbours_.last_failure() : "";
}

std::string Guard::why_not_mirrored() const {
  const Lsn begin = tails_begin();
  if (!registered_.empty() && count_sound(registered_) == registered_.size() && !behind_until_) {
    if (rests_on_the_heir() && !events_.heir_has()) {
      return "is mirrored only back to its local copy, which could not take its place now";
    }
    if (trail_ && trail_->earlier_tails() > 0 &&
        std::ranges::all_of(registered_, [&](const auto& link) { return link->begin() > begin; })) {
      return "is not mirrored, as no neighbour in reach has its writes from before it started";
    }
    return "";
  }
  std::string reason = neighbours_.obstacle();
  if (reason.empty() && behind_until_) {
    reason = trail_ && trail_->delivered() && store_.durable() > run_begin_
                 ? "the standby is further behind than neighbours can hold"
                 : "the standby has not caught up since it started";
  }
  if (reason.empty() && !key_.problem().empty()) reason = "etcd failed: " + key_.problem();
  if (reason.empty() && begin < store_.tail() &&
      std::ranges::none_of(neighbours_.all(), &mirror::Link::is_live)) {
    reason = "the standby lacks writes that neither the journal nor a neighbour still has";
  }
  if (reason.empty()) reason = neighbours_.last_failure();
  return "is not mirrored, as " + (reason.empty() ? "it is looking for neighbours" : reason);
}

}  // namespace tidemark::takeover
