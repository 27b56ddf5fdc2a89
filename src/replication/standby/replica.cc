#include "standby/replica.h"

#include "base/birth.h"
#include "base/rules.h"
#include "ship/layout.h"
#include "ship/receiver.h"
#include "ship/relay.h"
#include "site/patience.h"
#include "standby/later_cuts.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::standby {
namespace {
constexpr int kOfferedCuts = 64;
constexpr Nanos kPartnerGrace = 500ms;  // A reload or a restart has it away for less.
constexpr Nanos kTimeToGetAConfig = 1500ms;
constexpr Nanos kPartnerGraceWhileSick = 5s;
constexpr Nanos kUncalledDelay = 2s;
constexpr Nanos kMostGreetingDelay = 200ms;
constexpr Nanos kMostStuck = 2s;
constexpr Nanos kReachInterval = 1s;
constexpr Nanos kLeastTurn = 10s;  // The source comes back if the partner is no better.
// A full disk is asked once for all that is still to come, not for the applier's next step. That
// includes the journal's size, which staging leaves free, and a share for indexes and checksums.
std::uint64_t space_to_catch_up(const store::Store& store, std::uint64_t unjournaled_bytes) {
  if (store.space_wanted() == 0) return 0;
  const std::uint64_t bytes = unjournaled_bytes + (store.head() - store.applied());
  return store.space_wanted() + store.capacity() + bytes + bytes / 8;
}

}  // namespace

Replica::Replica(env::Env env, ship::Terms terms, std::string partner, Events events)
    : env_(env),
      terms_(std::move(terms)),
      partner_(std::move(partner)),
      events_(std::move(events)),
      worker_(env.loop.worker("unpack", env::Priority::kBackground)),
      uncalled_(env.loop.timer([this] { lead_if_uncalled(); })),
      grace_(env.loop.timer([this] { end_grace(); })),
      reach_timer_(env.loop.timer([this] { check_reach(); })) {}

Replica::~Replica() = default;

Result<std::unique_ptr<Replica>> Replica::start(env::Env env, store::Store& store,
                                                ship::Terms terms, std::string partner,
                                                ship::Commitment stored, Events events) {
  auto replica =
      std::make_unique<Replica>(env, std::move(terms), std::move(partner), std::move(events));
  Replica* self = replica.get();
  const bool is_local_copy = !stored.takes_cuts;
  auto on_change = [self] {
    if (self->receiver_) self->receiver_->on_inbox_change();
    if (self->tail_reader_) self->tail_reader_->on_room();
    if (self->inbox_->is_settled()) self->events_.on_settled();
  };
  auto on_cuts = [self] {
    if (self->leads_) self->events_.on_offer();
  };
  // Or an earlier one of its name, since a kept cut knows a volume only by that.
  auto has_volume = [self](const ship::proto::HeldCut& cut, VolumeId id) {
    if (!self->terms_.layout) return true;
    const ship::proto::Layout& now = *self->terms_.layout;
    const auto then = ship::layout_at(now, Lsn{cut.source_position().lsn()});
    return std::ranges::any_of(now.volumes(), [&](const ship::proto::Volume& volume) {
      const bool had_a_namesake = volume.born() > known_birth(0);
      return volume_id(volume.name()) == id &&
             (had_a_namesake || ship::find_volume(then, volume.name()) != nullptr);
    });
  };
  auto inbox = ship::Inbox::open(env, store, std::move(stored),
                                 {std::move(self->events_.store), on_change, on_cuts, has_volume});
  TRY(inbox);
  self->inbox_ = std::move(*inbox);
  self->vitals_.emplace(
      env, *self->inbox_,
      ship::Vitals::Events{
          [self] { return self->receiver_ && self->receiver_->is_full(); },
          [self] { return self->receiver_ ? self->receiver_->reading_since() : std::nullopt; },
          [self] { self->on_sick(); },
          [self] {
            if (self->relay_) self->relay_->probe();
          }});
  self->disconnect();
  self->leads_ = self->partner_.empty();
  if (!self->partner_.empty() || is_local_copy) {
    const bool is_this_epoch = self->inbox_->newest().epoch() == self->terms_.epoch.number();
    self->was_exact_ = is_this_epoch && ship::is_exact(self->inbox_->newest());
    self->changes_.emplace(is_this_epoch ? self->inbox_->newest() : ship::proto::Progress{});
  }
  return replica;
}

void Replica::disconnect() {
  tail_reader_.reset();
  receiver_.reset();
  rejoin_relay_.reset();
  is_source_falling_behind_ = false;
  // At random, so that two uncalled copies do not keep displacing each other.
  uncalled_->set(kUncalledDelay + Nanos(env_.loop.random() % kUncalledDelay.count()) / 2);
}

// Copies bring each other in step without the source.
void Replica::lead_if_uncalled() {
  if (receiver_ || leads_) return;
  const bool is_outsider = !wire::is_member(inbox_->commitment().record, terms_.shard);
  const bool has_image = inbox_->is_in_step() || (is_outsider && inbox_->image_cut() != 0);
  has_image && !vitals_->is_sick() ? lead(true) : disconnect();
}

void Replica::on_sick() {
  if (!receiver_) return;
  const bool can_be_relieved = relay_ && relay_->has_sound_partner() &&
                               ((relay_->has_prompt_partner() && !vitals_->is_convalescent()) ||
                                vitals_->stuck_for() >= kMostStuck);
  const bool cannot_greet =
      !partner_.empty() && !receiver_->has_greeted() && vitals_->stuck_for() >= kMostGreetingDelay;
  if (!vitals_->is_sick() || is_from_partner_ || !(can_be_relieved || cannot_greet) ||
      !rule_holds("a-sick-copy-gives-way")) {
    return receiver_->on_inbox_change();
  }
  give_way(vitals_->sickness());
}

void Replica::check_reach() {
  if (!receiver_ || is_from_partner_ || partner_.empty()) return;
  reach_timer_->set(kReachInterval);
  const bool hears_partner = relay_ && (relay_->has_sound_partner() || relay_->has_sick_partner());
  if (!hears_partner && events_.is_cut_off()) return give_way("it is cut off from its site");
  // To a starved copy every partner seems late, and it may finish no greeting.
  if (vitals_->starved_for() >= site::kLongestStall && !(relay_ && relay_->knows_partner_unfit())) {
    give_way(vitals_->sickness());
  }
}

void Replica::give_way(const std::string& reason) {
  lead(false);
  receiver_->refuse({reason, ship::kSick});
}

void Replica::connect(Sender sender, bool is_partner_sick, Callback<env::Message> send,
                      Callback<Error> on_error) {
  const bool is_partner = sender == Sender::kPartner;
  is_from_stand_in_ = sender == Sender::kStandIn;
  is_from_partner_ = is_partner;
  is_relieving_ = is_partner_sick;
  vitals_->watch();
  reach_timer_->set(kLeastTurn);
  if (is_partner) lead(false);
  receiver_ = std::make_unique<ship::Receiver>(
      env_, *inbox_, *worker_, terms_,
      ship::Receiver::Events{
          .send =
              [this, send = std::move(send)](env::Message reply) mutable {
                send(std::move(reply));
                note_standing();
              },
          .on_error = std::move(on_error),
          .on_batch = [this](auto&&... batch) { on_batch(batch...); },
          .confirmed = [this] { return confirmed(); },
          .changes = [this](const auto& request,
                            auto done) { events_.changes(request, std::move(done)); },
          .is_sick = [this] { return vitals_->is_sick() || is_cramped_; },
          .is_from_partner = is_partner});
  if (events_.read_tail) start_tail_reader();
  receiver_->on_inbox_change();
}

void Replica::start_tail_reader() {
  tail_reader_ = std::make_unique<takeover::TailReader>(
      env_.loop, *worker_, terms_.volumes,
      takeover::TailReader::Events{events_.read_tail, [this] { return receiver_->is_full(); },
                                   std::bind_front(&ship::Receiver::on_message, receiver_.get()),
                                   std::bind_front(&ship::Receiver::refuse, receiver_.get())});
}

void Replica::set_cramped(bool is_cramped) {
  if (std::exchange(is_cramped_, is_cramped) != is_cramped && receiver_)
    receiver_->on_inbox_change();
}

void Replica::set_layout(ship::proto::Layout layout) {
  terms_.layout = std::move(layout);
  if (!partner_.empty()) lead(false);  // The next relay greets the partner with it.
}

// A source that only calls to see what a copy holds does not make it lead.
void Replica::lead(bool leads) {
  leads &= !is_extra_;
  if (std::exchange(leads_, leads) == leads) return;
  relay_.reset();
  joiners_relay_.reset();
  if (leads) start_relay();
  events_.on_offer();
}

void Replica::set_copies(std::string partner, std::string joiner, bool is_extra) {
  if (partner_.empty()) return;  // It is about to be opened again.
  const bool has_new_partner = std::exchange(partner_, std::move(partner)) != partner_;
  const bool has_new_joiner = std::exchange(joiner_, std::move(joiner)) != joiner_;
  if (std::exchange(is_extra_, is_extra) && !is_extra && !receiver_) disconnect();
  if (is_extra || !leads_) return lead(false);
  if (has_new_partner) {
    start_relay();
    events_.on_offer();
  } else if (has_new_joiner) {
    start_joiners_relay();
  }
}

void Replica::start_joiners_relay() {
  joiners_relay_.reset();
  if (joiner_.empty()) return joiners_changes_.reset();
  const bool is_this_epoch = inbox_->newest().epoch() == terms_.epoch.number();
  joiners_changes_.emplace(is_this_epoch ? inbox_->newest() : ship::proto::Progress{});
  joiners_relay_ = std::make_unique<ship::Relay>(env_, *inbox_, *joiners_changes_, *vitals_, terms_,
                                                 std::vector{joiner_}, [] {});
  joiners_relay_->pace_the_filling();
}

void Replica::start_grace() {
  grace_->set(vitals_->is_sick() ? kPartnerGraceWhileSick : kPartnerGrace);
  may_extend_grace_ = !vitals_->is_sick();
}

void Replica::end_grace() {
  const bool is_returning = relay_ && relay_->was_turned_away();
  if (std::exchange(may_extend_grace_, false) && is_returning) grace_->set(kTimeToGetAConfig);
  events_.on_offer();
}

void Replica::start_relay() {
  relay_.reset();
  confirmed_cut_.reset();
  std::exchange(is_relieving_, false) ? grace_->cancel() : start_grace();
  relay_ = std::make_unique<ship::Relay>(
      env_, *inbox_, *changes_, *vitals_, terms_, std::vector{partner_},
      [this] { env_.loop.post(lifetime_.guard([this] { on_confirmed(); })); });
  start_joiners_relay();
}

void Replica::on_message(ship::proto::ToStandby message, Bytes body) {
  if (message.has_batch()) {
    source_backlog_bytes_ = message.batch().backlog_bytes();
    is_source_falling_behind_ = message.batch().is_falling_behind();
  }
  if (!is_from_partner_) lead(true);
  vitals_->watch();
  if (tail_reader_) return tail_reader_->on_message(std::move(message), std::move(body));
  if (receiver_) receiver_->on_message(std::move(message), std::move(body));
}

void Replica::set_rejoining_copies(std::vector<std::string> nodes) {
  if (std::exchange(rejoining_copies_, std::move(nodes)) != rejoining_copies_)
    rejoin_relay_.reset();
}

// A stand-in's cut shows that this copy has every write of the owner, and that the owner is silent.
void Replica::relay_to_rejoining_site(const ship::Pieces& pieces, ByteView data,
                                      const ship::proto::Batch& head) {
  if (rejoin_relay_) {
    changes_since_seal_->add(pieces, head.after());
    return rejoin_relay_->forward(pieces, data, head);
  }
  if (!is_from_stand_in_ || rejoining_copies_.empty() || !head.after().has_cut()) return;
  env_.log.info("{}: its owner is away, so this copy ships it for the rejoin", terms_.shard);
  changes_since_seal_.emplace(inbox_->newest());
  rejoin_relay_ = std::make_unique<ship::Relay>(env_, *inbox_, *changes_since_seal_, *vitals_,
                                                terms_, rejoining_copies_, [] {});
}

void Replica::on_batch(const ship::Pieces& pieces, ByteView data, const ship::proto::Batch& head) {
  relay_to_rejoining_site(pieces, data, head);
  if (!changes_) return;
  if (head.is_catch_up()) {
    changes_.emplace(head.after());
  } else {
    changes_->add(pieces, head.after());
  }
  if (partner_.empty()) return changes_->begin_at(Lsn{head.relay_exact()});
  changes_->forget_up_to(Lsn{head.relay_exact()});
  const bool is_exact = ship::is_exact(head.after());
  const bool was_compared = std::exchange(was_exact_, is_exact) && !is_exact;
  if (!relay_) return;
  // That vouches only for this copy: where a first copy has not come, the partner's file differs.
  if (was_compared && rule_holds("compare-the-partner-too")) return start_relay();
  relay_->forward(pieces, data, head);
  if (!joiners_relay_) return;
  if (head.is_catch_up()) {
    joiners_changes_.emplace(head.after());
  } else {
    joiners_changes_->add(pieces, head.after());
  }
  joiners_relay_->forward(pieces, data, head);
}

const ship::proto::Progress* Replica::confirmed() const {
  return relay_ ? relay_->confirmed() : nullptr;
}

void Replica::on_confirmed() {
  if (receiver_) receiver_->on_inbox_change();
  const auto cut = confirmed() == nullptr ? std::nullopt : std::optional(confirmed()->next_cut());
  if (confirmed_cut_ && !cut) start_grace();
  if (std::exchange(confirmed_cut_, cut) != cut) events_.on_offer();
  note_standing();
}

bool Replica::is_full() const {
  return receiver_ && (receiver_->is_full() || (relay_ && relay_->has_full_partner()));
}

// A full copy gets no further cut, so nothing else would bring the leader that news.
void Replica::note_standing() {
  const std::pair standing(is_source_falling_behind_, is_full());
  if (std::exchange(offered_standing_, standing) != standing && leads_ &&
      rule_holds("report-a-full-journal")) {
    events_.on_offer();
  }
}

bool Replica::waits_for_partner() const {
  if (!relay_ || (relay_->has_sick_partner() && !vitals_->is_sick())) return false;
  const bool has_just_lost_it = confirmed_cut_ && confirmed() == nullptr;
  return (grace_->is_set() || has_just_lost_it) && rule_holds("wait-a-moment-for-the-partner");
}

std::optional<site::proto::Offer> Replica::offer() const {
  if (!leads_) return std::nullopt;
  site::proto::Offer offer;
  offer.set_is_falling_behind(is_source_falling_behind_);
  offer.set_shard(terms_.shard);
  if (inbox_->durable().epoch() != terms_.epoch.number()) return offer;
  std::uint64_t next_cut = inbox_->durable().next_cut();
  if (confirmed() != nullptr && rule_holds("commit-waits-for-both-copies")) {
    next_cut = std::min(next_cut, confirmed()->next_cut());
  }
  std::uint64_t first_cut = 0;
  if (waits_for_partner()) {
    if (confirmed() == nullptr) next_cut = 0;
    first_cut = relay_->first_shared_cut();
  }
  for (wire::CutName& cut : inbox_->live_cuts(kOfferedCuts + 1)) {
    if (cut.number() >= next_cut) break;
    if (offer.cuts_size() == kOfferedCuts) {
      add_later_cuts(inbox_->cuts(), cut.number(), next_cut, *offer.mutable_later_cuts());
      next_cut = cut.number();
      break;
    }
    if (cut.number() >= first_cut) *offer.add_cuts() = std::move(cut);
  }
  offer.set_last_cut(inbox_->last_cut());
  // Stale cuts keep the journal full until the floor has passed them.
  offer.set_next_cut(std::max(next_cut, inbox_->stale_below()));
  return offer;
}

std::optional<ship::proto::HeldCut> Replica::describe(const wire::SiteRecord& known,
                                                      admin::proto::ShardStatus& status) const {
  wire::SiteRecord record = inbox_->commitment().record;
  if (known.epoch().number() == record.epoch().number()) wire::raise(record, known);
  auto held = inbox_->find(record.committed());
  status.set_phase(admin::proto::ShardStatus::RECEIVING);
  status.set_is_connected(receiver_ && !is_from_partner_);
  status.set_is_in_step(held.has_value());
  if (held) {
    status.set_committed_cut(record.committed().number());
    if (const auto age = ship::age_of(env_.clock, held->cut().at_standby())) {
      status.set_lag_ns(age->count());
    }
  }
  // Until it has heard of the committed cut's term, it does not know which of its cuts are stale.
  if (held || record.committed().term() == inbox_->commitment().record.committed().term()) {
    for (wire::CutName& cut : inbox_->live_cuts(kOfferedCuts)) {
      *status.add_live_cuts() = std::move(cut);
    }
    if (status.live_cuts_size() == kOfferedCuts) {
      add_later_cuts(inbox_->cuts(), status.live_cuts().rbegin()->number() + 1, UINT64_MAX,
                     *status.mutable_live_cuts());
    }
  }
  status.set_next_cut(inbox_->durable().next_cut());
  // The source counts only what it has not sent. At a full copy the rest waits in memory.
  const std::uint64_t lacked = source_backlog_bytes_ + (receiver_ ? receiver_->waiting_bytes() : 0);
  status.set_backlog_bytes(receiver_ && receiver_->is_full() ? lacked : source_backlog_bytes_);
  status.set_space_wanted_bytes(space_to_catch_up(inbox_->store(), lacked));
  status.set_is_by_reference(inbox_->durable().has_newest() || inbox_->durable().round() != 0);
  status.set_sickness(vitals_->complaint());
  status.set_disk_hangs(vitals_->disk_hangs());
  status.set_is_standby_full(receiver_ && receiver_->is_full());
  if (const auto& image = inbox_->commitment().image) {
    status.set_image_cut(image->cut().name().number());
    *status.mutable_image() = image->cut().name();
    if (const auto age = ship::age_of(env_.clock, image->cut().at_standby())) {
      status.set_image_age_ns(age->count());
    }
  }
  return held ? held : inbox_->commitment().image;
}

}  // namespace tidemark::standby
