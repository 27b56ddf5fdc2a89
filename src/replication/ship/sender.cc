#include "ship/sender.h"

#include <ranges>

#include "base/rules.h"
#include "ship/layout.h"
#include "ship/transmitter.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

// After a reference has failed, so that a standby with bad bytes still gets the link's full speed.
constexpr Nanos kRestFromReferences = 30s;
constexpr std::uint64_t kStepsInProbe = 4;  // Under a cap, where the stream waits to pay for them.
// A link that is down for longer has had an outage. The two ends of a path that fails one way may
// notice that a whole silence limit apart, and then it is dialled again.
constexpr Nanos kLongestRedial = 4s;

}  // namespace

std::uint64_t lowest_wanted_cut(const proto::Ack& ack) {
  const bool may_join = ack.is_outsider() && ack.has_whole() && ack.has_lacks();
  return may_join ? ack.lacks().number() : ack.lowest_live_cut();
}

Sender::Sender(env::Env env, Outbox& outbox, dedup::Finder& finder, bandwidth::Client& pacing,
               Terms terms, Events events)
    : env_(env),
      outbox_(outbox),
      finder_(finder),
      layout_(terms.layout.value_or(proto::Layout{})),
      terms_(without_too_large(std::move(terms))),
      events_(std::move(events)),
      allowance_(pacing, terms_.shard,
                 {[this] { return transmitter_ ? transmitter_->demand() : bandwidth::Demand{}; },
                  [this] {
                    if (transmitter_) transmitter_->pump();
                  }}),
      haste_(env),
      standby_(env, terms_,
               {[this] { on_dial(); },
                [this](proto::ToSource message) { on_message(std::move(message)); },
                [this](const Error& error) { end_session(error); },
                [this](wire::Epoch epoch) { events_.on_higher_epoch(std::move(epoch)); },
                [this] { return outbox_.summary().base; },
                [this](const std::string& volume) { events_.on_fit(volume, true); },
                [this] { return to_wire(outbox_.store().run_ends()); }}) {
  standby_.thin_route().set_meter({[this, &pacing] {
                                     return pacing.cap() == 0
                                                ? UINT64_MAX
                                                : kStepsInProbe * allowance_.step_bytes();
                                   },
                                   [this](std::uint64_t bytes) { allowance_.on_sent(bytes); }});
}

Sender::~Sender() = default;

bool Sender::is_held_by_the_link() const {
  return transmitter_ && transmitter_->is_held_by_the_link();
}

bool Sender::awaits_disk() const {
  return resume_ || (transmitter_ && transmitter_->awaits_disk());
}

void Sender::on_progress() {
  if (transmitter_) transmitter_->pump();
  if (transmitter_ && transmitter_->is_falling_behind()) haste_.hurry();
  if (transmitter_ && !transmitter_->is_standby_full()) {
    standby_.thin_route().look(transmitter_->is_behind(), transmitter_->lacks_a_receipt());
  }
  outbox_.make_room(transmitter_ ? std::optional(transmitter_->position()) : std::nullopt);
}

void Sender::on_dial() { standby_clock_.forget_the_best(); }

void Sender::on_message(proto::ToSource message) {
  if (message.has_digests() && resume_) {
    return resume_->on_digests(std::move(*message.mutable_digests()));
  }
  if (message.reference_failed()) {
    sends_whole_until_ = env_.clock.steady() + kRestFromReferences;
    return;
  }
  if (message.has_receipt() && transmitter_) return transmitter_->on_receipt(message.receipt());
  if (!message.has_ack()) return standby_.hang_up({"the standby sent something unexpected"});
  last_ack_ = std::move(*message.mutable_ack());
  standby_clock_.observe(last_ack_->sent_at(), env_.clock.boot());
  const std::uint64_t wanted = lowest_wanted_cut(*last_ack_);
  if (wanted > 0) outbox_.gate().raise_number(wanted - 1);
  outbox_.cuts().drop_below(wanted);
  if (transmitter_) return on_ack(*last_ack_);
  if (!resume_) begin_resume(*last_ack_);
}

void Sender::begin_resume(const proto::Ack& ack) {
  forget_outage();
  const proto::Progress& held = ack.durable();
  const store::Store& store = outbox_.store();
  // Content of a cycle by reference may be newer than `exact`, so both must be ours.
  const bool is_ours = store.has_in_history(from_wire(held.exact())) &&
                       (!held.has_newest() || store.has_in_history(from_wire(held.newest())));
  if (held.epoch() == terms_.epoch.number() && !is_ours && rule_holds("compare-histories")) {
    last_ack_.reset();
    standby_.hang_up({"the standby holds writes that this disk does not"});
    return events_.on_writes_lost();
  }
  if (held.epoch() == terms_.epoch.number() && held.next_cut() > 0) {
    outbox_.gate().raise_number(held.next_cut() - 1);
  }
  auto ask = [this](const proto::DigestRequest& request) {
    proto::ToStandby message;
    *message.mutable_digest_request() = request;
    standby_.send(wire::pack(message));
  };
  auto done = [this](Result<proto::Progress> start) {
    if (!start) return standby_.hang_up(start.error());
    begin_shipping(std::move(*start));
  };
  resume_ = std::make_unique<Resume>(env_, outbox_, terms_.volumes, terms_.epoch.number(), ack,
                                     Resume::Events{ask, done});
}

void Sender::begin_shipping(proto::Progress start) {
  outage_.end(fmt::format("{}: shipping to {} again", terms_.shard, standby_.node()));
  problem_.clear();
  resume_.reset();
  delivered_ = start;
  first_batch_ = start.batches();
  forget_outage();
  if (!unacknowledged_since_) unacknowledged_since_ = env_.clock.steady();
  auto send = [this](env::Message message, std::uint64_t plain_bytes) {
    shipped_bytes_ += plain_bytes;
    wire_bytes_ += message.head.size() + message.body.size();
    standby_.send(std::move(message));
  };
  const auto volumes = std::views::keys(terms_.volumes);
  auto begin = [volumes = std::set(volumes.begin(), volumes.end()),
                seed = start.channel()](dedup::Finder& finder) {
    finder.begin_channel(volumes, seed);
    return Status{};
  };
  haste_.worker().run(
      [finder = finder_.access(), begin] { std::ignore = finder->use(std::ref(begin)); }, {});
  transmitter_ = std::make_unique<Transmitter>(
      env_, outbox_, allowance_, haste_.worker(), finder_, std::move(start), standby_clock_,
      Transmitter::Events{send, [this](const Error& error) { standby_.hang_up(error); },
                          [this] { return reach(); },
                          std::bind_front(&ThinRoute::note_receipt, &standby_.thin_route()),
                          [this] { on_silence(); }});
  on_ack(*last_ack_);
}

// A change of copy may send a backlog's cycle again, which costs more than the wait.
void Sender::on_silence() {
  if (delivered() >= outbox_.limit()) standby_.suspect_silence();
}

dedup::Reach Sender::reach() const {
  if (env_.clock.steady() < sends_whole_until_) return dedup::Reach::kNothing;
  return last_ack_->is_slow_to_read() ? dedup::Reach::kWindow : dedup::Reach::kVolumes;
}

// A position counts only once it is found in this history: the journal can be cut at no other.
void Sender::on_ack(const proto::Ack& ack) {
  auto is_ours = [this](const wire::Position& position) {
    return outbox_.store().has_in_history(from_wire(position));
  };
  if (ack.durable().batches() > first_batch_) {
    if (Lsn{ack.durable().exact().lsn()} > transmitter_->position() ||
        !is_ours(ack.durable().exact())) {
      return standby_.hang_up({"the standby acknowledged what it was not sent"});
    }
    if (ack.durable().batches() > delivered_->batches()) {
      unacknowledged_since_ = env_.clock.steady();
    }
    delivered_ = ack.durable();
    outbox_.on_delivered(delivery_of(*delivered_));
  }
  const Lsn committed{ack.committed().source_position().lsn()};
  // Its image may be of an earlier epoch or disk.
  if (delivered_->round() == 0 && committed <= Lsn{delivered_->exact().lsn()} &&
      is_ours(ack.committed().source_position())) {
    outbox_.on_committed(committed, !ack.has_whole());
  }
  for (const auto& [id, bytes] : ack.unused_files()) {
    for (const proto::Volume& volume : layout_.volumes()) {
      if (volume.is_too_large() && volume_id(volume.name()) == VolumeId{id} &&
          bytes >= size_of(volume)) {
        events_.on_fit(volume.name(), false);
      }
    }
  }
  transmitter_->on_ack(ack);
}

void Sender::end_session(const Error& error) {
  outage_.begin(
      fmt::format("{}: not shipping to {}: {}", terms_.shard, standby_.node(), error.message));
  problem_ = error.message;
  if (transmitter_) {
    worked_until_.reset();
    if (delivered_->batches() > first_batch_) worked_until_ = env_.clock.steady();
  }
  resume_.reset();
  transmitter_.reset();
  standby_.thin_route().on_stream_end();
  allowance_.on_demand_gone();
}

void Sender::forget_outage() {
  if (worked_until_ && env_.clock.steady() - *worked_until_ > kLongestRedial) {
    unacknowledged_since_.reset();
  }
}

SenderStatus Sender::status() const {
  const Lsn exact = delivered_ ? Lsn{delivered_->exact().lsn()} : outbox_.summary().base;
  const bool owes_marked = resume_ || !delivered_ || delivered_->round() != 0;
  SenderStatus status{
      .is_connected = resume_ || transmitter_,
      .is_standby_full = transmitter_ && transmitter_->is_standby_full(),
      .is_standby_sick = transmitter_ && last_ack_->is_sick(),
      .is_by_reference = exact < outbox_.limit() || (delivered_ && delivered_->round() != 0),
      .compared = resume_ ? resume_->compared() : std::nullopt,
      .is_falling_behind = transmitter_ && transmitter_->is_falling_behind(),
      .is_hurried = haste_.is_on(),
      .problem = resume_ ? "" : problem_,
      .backlog_bytes = outbox_.bytes_after(exact, owes_marked),
      .oldest_waiting_cut = delivered_ ? delivered_->next_cut() : 0,
      .shipped_bytes = shipped_bytes_,
      .wire_bytes = wire_bytes_};
  if (status.is_connected && !status.compared && unacknowledged_since_) {
    status.unacknowledged_for = env_.clock.steady() - *unacknowledged_since_;
  }
  if (last_ack_) status.note(*last_ack_, standby_, env_.clock);
  return status;
}

std::optional<Lsn> Sender::delivered() const {
  if (!delivered_ || delivered_->round() != 0) return std::nullopt;
  return Lsn{delivered_->exact().lsn()};
}

void SenderStatus::note(const proto::Ack& ack, const StandbyLine& line, const env::Clock& clock) {
  is_outsider = ack.is_outsider();
  standby_members = line.members();
  carrier = line.carrier();
  thin_way = line.thin_route().shunned();
  if (ack.has_whole()) {
    const proto::DatedCut& cut = ack.committed().cut();
    newest = {ack.whole(), cut.name().number(), age_of(clock, cut.at_source())};
    if (line.doubts_image()) newest = {ack.whole()};
  }
  standby_lacks_image =
      line.doubts_image() || (ack.has_whole() ? !ack.has_held_whole() : !ack.has_committed());
  if (standby_lacks_image) return;
  const proto::HeldCut& image = ack.has_whole() ? ack.held_whole() : ack.committed();
  committed_cut = image.cut().name().number();
  committed_lsn = image.source_position().lsn();
  lag = age_of(clock, image.cut().at_source());
}

}  // namespace tidemark::ship
