#include "notes/receipts.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::notes {
namespace {

using mirror::proto::Receipt;

constexpr Nanos kBeat = mirror::kLease / 3;
constexpr Nanos kTick = 50ms;
constexpr Nanos kPatienceWithAPeer = 100ms;
constexpr Nanos kPatienceWithTheSite = 500ms;
constexpr Nanos kTimeToObject = 500ms;  // For a new channel, also across the link.

Nanos asked_at(const Receipt& receipt) { return Nanos{receipt.asked_at_ns()}; }

}  // namespace

Receipts::Receipts(env::Env env, NoteClient& peers, EtcdNote& etcd, Events events)
    : env_(env),
      peers_(peers),
      etcd_(etcd),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { tick(); })),
      round_timer_(env.loop.timer([this] { tell(); })) {}

void Receipts::set_site(Site site) {
  site_ = std::move(site);
  etcd_.set_awaits_receipts(site_.has_other_machines);
  if (copies_) copies_->aim_at(site_.copies);
}

bool Receipts::is_excused() const {
  return !site_.has_other_machines || !rule_holds("an-unmirrored-host-awaits-a-receipt") ||
         events_.operators_word_at() >= std::max(near_until_, far_until_);
}

bool Receipts::goes_by_the_clock() const { return !site_.has_peers || far_until_ != Nanos::min(); }

Lsn Receipts::answerable() const {
  return goes_by_the_clock() || is_excused() ? Lsn{UINT64_MAX} : noted_;
}

bool Receipts::check_lease(mirror::Round round) {
  if (is_ended_) return false;
  await(round);
  return is_excused() ||
         ((vouched_ >= round || goes_by_the_clock()) && !has_lapsed(env_.clock.boot()));
}

bool Receipts::does_the_standby_object() const {
  return copies_ && std::ranges::count(copies_->statements(), Word::kLacks, &Statement::word) > 0;
}

Receipt Receipts::request_for(const mirror::proto::Note& note, Nanos now) const {
  Receipt request;
  request.set_lsn(note.position().lsn());
  request.set_round(std::to_underlying(wanted_round_));
  request.set_asked_at_ns(now.count());
  return request;
}

void Receipts::tell() {
  if (!std::exchange(has_begun_, true)) watch_closely();
  if (!site_.has_peers || is_ended_) return;
  const Nanos now = env_.clock.boot();
  mirror::proto::Note note = events_.note();
  Receipt request = request_for(note, now);
  asked_round_ = wanted_round_;
  round_timer_->cancel();
  peers_owe_since_ = peers_owe_since_.value_or(now);
  site_owes_since_ = site_owes_since_.value_or(now);
  peers_.tell(std::move(note), std::move(request));
  watch_closely();
}

void Receipts::await(Lsn lsn) {
  if (lsn <= wanted_lsn_ || !site_.has_peers) return;
  wanted_lsn_ = lsn;
  ask_etcd(env_.clock.boot());
}

// Requests that wait together share a question.
void Receipts::await(mirror::Round round) {
  if (round <= wanted_round_ || !site_.has_peers) return;
  wanted_round_ = round;
  if (vouched_ >= asked_round_ && !round_timer_->is_set()) round_timer_->set(0ns);
  ask_etcd(env_.clock.boot());
}

void Receipts::watch_closely() {
  if (!std::exchange(is_watching_, true)) timer_->set(kTick);
}

void Receipts::tick() {
  if (is_ended_) return;
  const Nanos now = env_.clock.boot();
  is_watching_ = false;
  if (now >= next_beat_) {
    next_beat_ = now + kBeat;
    tell();
    if (site_.has_other_machines) site_owes_since_ = site_owes_since_.value_or(now);
    if (is_site_prompt_) copies_.reset();
    if (copies_) {
      const mirror::proto::Note note = events_.note();
      copies_->tell(note, request_for(note, now));
    }
  }
  step();
  if (has_lapsed(now) && site_.has_other_machines && is_excused()) events_.on_progress();
  if (site_owes_since_ || is_waiting()) watch_closely();
  if (!is_watching_) timer_->set(next_beat_ - now);
}

void Receipts::step() {
  if (!has_begun_ || is_ended_ || !site_.has_other_machines) return;
  const Nanos now = env_.clock.boot();
  take_from_etcd(now);
  ask_etcd(now);
  if (site_owes_since_ && now - *site_owes_since_ >= kPatienceWithTheSite) ask_standby(now);
}

bool Receipts::are_peers_late(Nanos now) const {
  return !peers_.is_anyone_listening() || are_peers_slow_ ||
         (peers_owe_since_ && now - *peers_owe_since_ >= kPatienceWithAPeer);
}

void Receipts::ask_etcd(Nanos now) {
  const bool is_needed = is_waiting() || site_owes_since_;
  if (is_needed && are_peers_late(now) && now >= etcd_counts_from_.value_or(now)) {
    etcd_.ask_for_receipt(wanted_round_);
  }
}

void Receipts::ask_standby(Nanos now) {
  if (!std::exchange(is_site_prompt_, false) && copies_) return;
  if (!copies_)
    copies_ = events_.ask_copies([this](const Receipt& receipt) { take_from_standby(receipt); });
  const mirror::proto::Note note = events_.note();
  copies_->tell(note, request_for(note, now));
}

void Receipts::take_from_peer(const Receipt& receipt) {
  const Nanos now = env_.clock.boot();
  if (asked_at(receipt) >= peers_heard_up_to_) {
    peers_heard_up_to_ = asked_at(receipt);
    are_peers_slow_ = now - asked_at(receipt) >= kPatienceWithAPeer;
    peers_owe_since_.reset();
  }
  take_from_near(receipt, now);
}

// After an absence the shard may have been restored elsewhere, and etcd have forgotten that. The
// other witnesses first get the time to say so.
void Receipts::take_from_etcd(Nanos now) {
  const std::optional<Receipt>& last = etcd_.receipt();
  if (!last || now >= asked_at(*last) + mirror::kLease) return;
  const bool is_news = asked_at(*last) > etcd_heard_up_to_ || Lsn{last->lsn()} > noted_ ||
                       mirror::Round{last->round()} > vouched_;
  if (!is_news) return;
  if (has_lapsed(now) && !is_excused() && rule_holds("others-may-object-to-etcd")) {
    if (!etcd_counts_from_ || now >= *etcd_counts_from_ + mirror::kLease) {
      etcd_counts_from_ = now + kTimeToObject;
      site_owes_since_ = site_owes_since_.value_or(now);
      peers_.redial_the_silent();
      if (copies_) copies_->redial_the_silent();
      ask_standby(now);
      watch_closely();
    }
    if (now < *etcd_counts_from_) return;
  }
  etcd_heard_up_to_ = asked_at(*last);
  take_from_near(Receipt(*last), now);
}

void Receipts::take_from_near(const Receipt& receipt, Nanos now) {
  const Nanos until = asked_at(receipt) + mirror::kLease;
  if (until >= near_until_) site_owes_since_.reset();
  near_until_ = std::max(near_until_, until);
  is_site_prompt_ = now - asked_at(receipt) < kPatienceWithTheSite;
  if (is_site_prompt_) far_until_ = Nanos::min();
  take(receipt);
}

void Receipts::take_from_standby(const Receipt& receipt) {
  if (is_site_prompt_) return;
  far_until_ = std::max(far_until_, asked_at(receipt) + mirror::kLease);
  take(receipt);
}

void Receipts::take(const Receipt& receipt) {
  noted_ = std::max(noted_, Lsn{receipt.lsn()});
  vouched_ = std::max(vouched_, mirror::Round{receipt.round()});
  const Nanos now = env_.clock.boot();
  if (!has_lapsed(now)) etcd_counts_from_.reset();
  if (wanted_round_ > asked_round_ && vouched_ >= asked_round_) round_timer_->set(0ns);
  if (is_waiting()) {
    peers_owe_since_ = peers_owe_since_.value_or(now);
    site_owes_since_ = site_owes_since_.value_or(now);
    watch_closely();
  }
  events_.on_progress();
}

}  // namespace tidemark::notes
