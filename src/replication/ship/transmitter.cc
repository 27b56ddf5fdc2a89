#include "ship/transmitter.h"

#include <ranges>

#include "bandwidth/horizon.h"
#include "base/rules.h"
#include "ship/sender.h"
#include "wire/extents.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr std::size_t kMaxEncoding = 4;  // Each pins its part of the journal.
// A channel outlasts a stall of the standby. If the link has died, all that it takes is sent again.
constexpr Nanos kLongestWithoutReceipt = 1s;
constexpr std::size_t kMaxBatchesInFlight = 1024;
constexpr std::size_t kMostUpdates = 256;  // On top of those. A backlog then has terabytes.
constexpr std::uint64_t kMaxBytesInFlight = 48 * kMiB;
constexpr std::uint64_t kMaxPlainBytesInFlight = 48 * kMiB;  // A relay holds them unpacked.
// Of a backlog, and then they double. A shard that shows no work for 3 s is left behind, and the
// link may have become thin since the last channel.
constexpr std::uint64_t kFirstBatchBytes = 16 * kKiB;
constexpr std::uint64_t kOutsiderLeadCuts = 1024;
constexpr Nanos kSilenceMargin = 25ms;
constexpr Nanos kHeldMemory = 5s;
constexpr Nanos kTrickleDelay = 50ms;  // Usually a cut comes first.

Status take_out_references(Draft& draft, dedup::Finder& finder, dedup::Reach reach) {
  std::vector<backlog::Piece> pieces;
  pieces.reserve(wire::count_of(draft.head.pieces()));
  TRY(wire::for_each_extent(draft.head.pieces(), [&](const Extent& extent, bool is_zero) {
    pieces.push_back({extent, is_zero});
    return Status{};
  }));
  if (auto references = finder.take_out(pieces, draft.data, reach)) {
    *draft.head.mutable_references() = std::move(*references);
  }
  return {};
}

Result<env::Message> read_and_compress(Draft& draft, env::Loan<dedup::Finder>::Access& finder,
                                       dedup::Reach reach, Compressor& compressor, int level) {
  TRY(draft.read_journal());
  draft.bytes = draft.data.size();
  TRY(finder.use([&](dedup::Finder& lent) { return take_out_references(draft, lent, reach); }));
  draft.head.set_is_compressed(compressor.compress(draft.data, level));
  proto::ToStandby head;
  *head.mutable_batch() = std::move(draft.head);
  return wire::pack(head, std::move(draft.data));
}

}  // namespace

Transmitter::Transmitter(env::Env env, Outbox& outbox, bandwidth::Allowance& allowance,
                         env::Worker& worker, const env::Loan<dedup::Finder>& finder,
                         proto::Progress start, const PeerClock& standby_clock, Events events)
    : env_(env),
      allowance_(allowance),
      worker_(worker),
      finder_(finder),
      events_(std::move(events)),
      store_(outbox.store()),
      feed_(outbox, std::move(start)),
      horizon_(std::make_unique<bandwidth::Horizon>()),
      standby_clock_(standby_clock),
      effort_(env.clock.steady()),
      slowness_(env.clock.boot(), feed_.waiting_bytes()),
      trickle_timer_(env.loop.timer([this] {
        is_trickle_due_ = true;
        pump();
      })) {}

Transmitter::~Transmitter() = default;

void Transmitter::pump() {
  horizon_->note_written(std::to_underlying(store_.head()), env_.clock.steady());
  while (may_start_batch()) {
    is_trickle_due_ = false;
    trickle_timer_->cancel();
    auto on_draft = [this](Result<std::optional<Draft>> draft) {
      if (!draft) return events_.on_error(draft.error());
      if (!*draft) return pump();
      encode(std::move(**draft));
    };
    const std::uint64_t room =
        std::min(allowance_.room_bytes(on_link_bytes()), kMaxBytesInFlight - in_flight_bytes_);
    const std::uint64_t step = std::min(allowance_.step_bytes(), room_before_horizon());
    if (drafted_bytes_ < kMaxBatchBytes && feed_.is_behind() &&
        rule_holds("a-backlog-begins-small")) {
      feed_.next(std::min(step, std::max(drafted_bytes_, kFirstBatchBytes)), on_draft);
    } else {
      feed_.next(step, on_draft, room);
    }
  }
  if (has_outgrown_its_word()) encode(feed_.without_data());
  slowness_.note(encoding_ > 0 || feed_.awaits_disk(), env_.clock.boot(),
                 [this] { return feed_.waiting_bytes(); });
}

// A full standby gets no data, and asks for space by the backlog that the last batch told of.
bool Transmitter::has_outgrown_its_word() const {
  return is_standby_full_ && in_flight_.size() < kMaxBatchesInFlight + kMostUpdates &&
         feed_.supply() != Feed::Supply::kNothing &&
         feed_.waiting_bytes() > told_backlog_bytes_ + told_backlog_bytes_ / 16 + kMiB;
}

Nanos Transmitter::unreceived_for() const {
  return received_ < in_flight_.size() ? env_.clock.steady() - in_flight_[received_].sent_at : 0ns;
}

bool Transmitter::lacks_a_receipt() const { return unreceived_for() > kLongestWithoutReceipt; }

bool Transmitter::are_acks_prompt() const {
  return least_round_trip_ &&
         std::max(last_ack_took_, unreceived_for()) <= *least_round_trip_ + *least_round_trip_ / 4;
}

// On a link with room, late receipts come from busy hosts, and waiting for them would only add to
// the lag. The leader puts a longer backlog in order.
std::uint64_t Transmitter::room_before_horizon() {
  if (!allowance_.is_nearly_full()) return UINT64_MAX;
  const bool is_all_received = encoding_ == 0 && received_ == in_flight_.size();
  const std::uint64_t room = horizon_->room(std::to_underlying(feed_.position()), unreceived_for());
  if (room == UINT64_MAX || (room == 0 && is_all_received) || feed_.is_behind()) return UINT64_MAX;
  return room;
}

bool Transmitter::may_start_batch() {
  if (lacks_a_receipt()) return false;
  if (is_standby_full_ || encoding_ >= kMaxEncoding || in_flight_.size() >= kMaxBatchesInFlight ||
      in_flight_bytes_ >= kMaxBytesInFlight || in_flight_plain_bytes_ >= kMaxPlainBytesInFlight) {
    return false;
  }
  const Feed::Supply supply = feed_.supply();
  if (supply == Feed::Supply::kNothing) return false;
  if (supply == Feed::Supply::kNoData) return true;
  if (supply == Feed::Supply::kTrickle && !is_trickle_due_) {
    if (!trickle_timer_->is_set()) trickle_timer_->set(kTrickleDelay);
    return false;
  }
  if (room_before_horizon() == 0) return false;
  if (allowance_.may_send(on_link_bytes())) return true;
  if (encoding_ == 0) held_by_the_link_at_ = env_.clock.steady();
  return false;
}

bool Transmitter::is_held_by_the_link() const {
  return held_by_the_link_at_ > env_.clock.steady() - kHeldMemory;
}

void Transmitter::encode(Draft draft) {
  if (draft.cut) {
    *draft.head.mutable_after()->mutable_cut() = dated(*draft.cut, env_.clock, standby_clock_);
    slowness_.note_cut(draft.cut->not_before);
  }
  told_backlog_bytes_ = draft.head.backlog_bytes();
  draft.head.set_is_falling_behind(is_falling_behind());
  const std::uint64_t batches = draft.head.after().batches();
  const bool is_calm = allowance_.is_open() && !feed_.is_behind();
  draft.head.set_may_wait(is_calm && !draft.cut);
  draft.head.set_wants_receipt(!is_calm || !are_acks_prompt());
  // Only a cut is answered while the standby's disk stalls.
  const bool wants_receipt = draft.head.wants_receipt() && draft.cut;
  const Lsn end{draft.head.after().exact().lsn()};
  const std::uint64_t reserved = draft.bytes;
  ++encoding_;
  drafted_bytes_ += reserved;
  in_flight_bytes_ += reserved;
  auto shared = std::make_shared<Draft>(std::move(draft));
  auto took = std::make_shared<Nanos>();
  worker_.compute(
      [=, finder = finder_.access(), reach = events_.reach(), compressor = compressor_,
       level = effort_.zstd_level(), &clock = env_.clock] {
        const Nanos began = clock.steady();
        auto message = read_and_compress(*shared, *finder, reach, *compressor, level);
        *took = clock.steady() - began;
        return message;
      },
      lifetime_.guard([=, this](Result<env::Message> message) {
        effort_.add_work(*took, feed_.is_behind(), env_.clock.steady());
        --encoding_;
        in_flight_bytes_ -= reserved;
        if (!message) return events_.on_error(message.error());
        send(std::move(*message), {.batches = batches,
                                   .plain_bytes = shared->bytes,
                                   .end = end,
                                   .wants_receipt = wants_receipt});
        pump();
      }));
  env_.loop.post(lifetime_.guard([this] { pump(); }));
}

void Transmitter::send(env::Message message, InFlight batch) {
  batch.bytes = message.head.size() + message.body.size();
  batch.sent_at = env_.clock.steady();
  in_flight_.push_back(batch);
  in_flight_bytes_ += batch.bytes;
  in_flight_plain_bytes_ += batch.plain_bytes;
  allowance_.on_sent(batch.bytes);
  message.is_backlog = feed_.is_behind();
  events_.send(std::move(message), batch.plain_bytes);
  if (batch.wants_receipt && !silence_timer_->is_set()) check_silence();
}

// An ack is no measure, as it waits for two disks. A copy that has spoken since a batch can have
// reached it owes no further sign of life for that one.
void Transmitter::check_silence() {
  if (!least_round_trip_ || is_standby_full_) return;
  const auto owed =
      std::ranges::find_if(in_flight_ | std::views::drop(received_), [&](const InFlight& batch) {
        return batch.wants_receipt && batch.sent_at + *least_round_trip_ > heard_at_;
      });
  if (owed == in_flight_.end()) return;
  const Nanos patience = *least_round_trip_ * 3 / 2 + kSilenceMargin;
  const Nanos left = std::max(owed->sent_at, heard_at_) + patience - env_.clock.steady();
  silence_timer_->set(left > 0ns ? left : patience);
  if (left <= 0ns) events_.on_silence();
}

void Transmitter::note_received(std::uint64_t batches) {
  heard_at_ = env_.clock.steady();
  for (; received_ < in_flight_.size() && in_flight_[received_].batches <= batches; ++received_) {
    if (lacks_a_receipt()) held_by_the_link_at_ = env_.clock.steady();
    const InFlight& batch = in_flight_[received_];
    received_bytes_ += batch.bytes;
    const Nanos round_trip = env_.clock.steady() - batch.sent_at;
    least_round_trip_ = std::min(round_trip, least_round_trip_.value_or(round_trip));
    horizon_->note_received(std::to_underlying(batch.end), round_trip, env_.clock.steady());
    allowance_.on_delivered(batch.bytes, round_trip);
    events_.on_receipt(batch.bytes, round_trip);
  }
}

void Transmitter::on_receipt(std::uint64_t batches) {
  note_received(batches);
  pump();
}

void Transmitter::on_ack(const proto::Ack& ack) {
  feed_.skip_cuts_below(lowest_wanted_cut(ack));
  feed_.on_delivered(ack.durable().batches());
  if (ack.is_full() && !is_standby_full_) allowance_.on_demand_gone();
  is_standby_full_ = ack.is_full();
  is_outsider_ = ack.is_outsider();
  note_received(ack.durable().batches());
  while (!in_flight_.empty() && in_flight_.front().batches <= ack.durable().batches()) {
    const InFlight& done = in_flight_.front();
    last_ack_took_ = env_.clock.steady() - done.sent_at;
    in_flight_bytes_ -= done.bytes;
    in_flight_plain_bytes_ -= done.plain_bytes;
    received_bytes_ -= done.bytes;
    --received_;
    in_flight_.pop_front();
  }
  pump();
}

bandwidth::Demand Transmitter::demand() const {
  // What a full standby has not acknowledged waits in its memory, not on the link.
  if (is_standby_full_) return {};
  // No commit waits for a shard that is still to join, so it takes what the others leave.
  const std::uint64_t lead = is_outsider_ ? kOutsiderLeadCuts : 0;
  return {feed_.next_cut_number() + lead, feed_.waiting_bytes(), on_link_bytes(),
          feed_.is_behind()};
}

}  // namespace tidemark::ship
