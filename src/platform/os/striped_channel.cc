#include "os/striped_channel.h"

#include <algorithm>

namespace tidemark::os {
namespace {

// Silence is counted in ticks, not read off a clock: a loop that was paused counts just one.
constexpr int kTicksPerSilenceLimit = 4;
// On a congested link TCP may back one stripe off for seconds while the others flow. Closing the
// channel for that would throw away all that is under way.
constexpr int kTicksPerStuckStripe = 5 * kTicksPerSilenceLimit;
constexpr int kTicksPerBacklog = 4;  // Each change of algorithm makes TCP learn the link again.
constexpr Nanos kShortestTick = 1ms;
// Above zero, since TCP opens its window only for a sender that fills it.
constexpr Nanos kPromptWait = 5ms;
constexpr std::size_t kPromptStripes = 6;         // The rest are for a link too lossy for those.
constexpr std::uint64_t kBatchBytes = 64 * kKiB;  // Small messages that waited go out together.
// So do a bulk channel's, while TCP can send them promptly. Each write is a job and two turns of
// the loop, and a stream that got one for each message would fall behind when the loop is busy.
constexpr std::uint64_t kPromptBatchBytes = 1 * kMiB;

}  // namespace

Status take_introduction(Transport& transport, const env::Peer& peer, const Frame& frame) {
  if (transport.introducer == nullptr || peer.guest != env::Peer::Guest::kNo) return {};
  return transport.introducer->meet(peer, frame.number == 0 ? ByteView() : frame.message.body);
}

StripedChannel::StripedChannel(Transport& transport, StripeLimits limits, Hello hello,
                               env::Peer peer)
    : transport_(transport),
      limits_(limits),
      hello_(std::move(hello)),
      peer_(std::move(peer)),
      events_(std::make_shared<env::ChannelEvents>()),
      arrivals_(limits.reorder_bytes),
      beat_(transport.beats.join(transport.reactor)),
      ticker_(transport.reactor.timer([this] { tick(); })) {
  set_ticker();
}

void StripedChannel::set_ticker() {
  const Nanos tick = std::max(silence_limit() / kTicksPerSilenceLimit, kShortestTick);
  ticker_->set(beat_->round(tick, transport_.clock.steady()));
}

void StripedChannel::dial(const config::Node& node, bool waits_its_turn) {
  waits_its_turn_ = waits_its_turn;
  dialled_ = node;
  dial_up_to(1);
}

ByteView StripedChannel::introduction() const {
  if (transport_.introducer == nullptr || peer_.guest != env::Peer::Guest::kNo) return {};
  return transport_.introducer->introduction();
}

void StripedChannel::introduce(Stripe& stripe, FrameKind kind, Bytes head) {
  stripe.introduction = introduction();
  stripe.connection->send({kind, 1, {std::move(head), stripe.introduction}});
}

void StripedChannel::dial_up_to(std::size_t stripes) {
  while (stripes_.size() < stripes) {
    hello_.set_joins(!stripes_.empty());
    Owner& owner = *this;
    introduce(
        add_stripe(std::make_unique<Connection>(transport_, owner, *dialled_), !hello_.joins()),
        FrameKind::kHello, hello_.SerializeAsString());
  }
}

void StripedChannel::accept(std::unique_ptr<Connection> connection) {
  connection->hand_to(*this);
  connection->set_read_delay(Nanos(hello_.read_delay_ns()));
  introduce(add_stripe(std::move(connection), true), FrameKind::kWelcome);
  dispatch();
}

StripedChannel::Stripe& StripedChannel::add_stripe(std::unique_ptr<Connection> connection,
                                                   bool may_carry) {
  if (hello_.bulk()) connection->set_bulk(congestion_of(stripes_.size()));
  return stripes_.emplace_back(std::move(connection), may_carry);
}

Congestion StripedChannel::congestion_of(std::size_t stripe) const {
  return stripe < kPromptStripes && backlog_ticks_ == 0 ? Congestion::kPrompt : Congestion::kEven;
}

void StripedChannel::set_backlog_ticks(int ticks) {
  if ((std::exchange(backlog_ticks_, ticks) == 0) == (ticks == 0)) return;
  for (std::size_t i = 0; i < stripes_.size(); ++i)
    stripes_[i].connection->set_bulk(congestion_of(i));
}

std::vector<StripedChannel::Stripe>::iterator StripedChannel::stripe_of(
    const Connection& connection) {
  return std::ranges::find(stripes_, &connection,
                           [](const Stripe& stripe) { return stripe.connection.get(); });
}

bool StripedChannel::can_widen() const {
  return hello_.bulk() && stripes_.size() < limits_.most_stripes;
}

void StripedChannel::set_events(env::ChannelEvents events) {
  events_ = std::make_shared<env::ChannelEvents>(std::move(events));
}

void StripedChannel::send(env::Message message) {
  if (!open_) return;
  const std::uint64_t bytes = size_of(message);
  if (bytes > env::kMaxMessageBytes) {
    return close_soon(
        {fmt::format("a message has {} bytes; the limit is {}", bytes, env::kMaxMessageBytes)});
  }
  if (message.is_backlog && hello_.bulk()) set_backlog_ticks(kTicksPerBacklog);
  queue_bytes_ += bytes;
  queue_.push_back(std::move(message));
  dispatch();
}

std::uint64_t StripedChannel::queued_bytes() const {
  std::uint64_t bytes = queue_bytes_;
  for (const Stripe& stripe : stripes_) bytes += stripe.writing_bytes;
  return bytes;
}

bool StripedChannel::is_taken() const {
  return !stripes_.empty() && stripes_.front().connection->is_established();
}

// The peer chose the options of an accepted channel.
void StripedChannel::open_lane(env::LaneEvents events) {
  if (!open_) return;
  if (hello_.bulk()) return close_soon({"a bulk channel has no lane"});
  stripes_.front().connection->open_lane(std::move(events));
  stripes_.front().writing_bytes = 0;
  dispatch();
}

LaneStream* StripedChannel::lane() const {
  return stripes_.empty() ? nullptr : stripes_.front().connection->lane();
}

void StripedChannel::send_frame(ByteView head, ByteView body) {
  if (lane() != nullptr) lane()->send_frame(head, body);
}

void StripedChannel::stop_answering() {
  if (lane() != nullptr) lane()->stop_answering();
}

// The first that is prompt, so that the later ones take only what the earlier cannot. A backlog
// waits for any that is not blocked: spread thinly, it would leave in bursts and overflow the link.
StripedChannel::Choice StripedChannel::choose_stripe(std::uint64_t bytes) {
  Choice best;
  for (Stripe& stripe : stripes_) {
    if (!stripe.may_carry || stripe.connection->is_blocked()) continue;
    if (!hello_.bulk() || backlog_ticks_ > 0) return {&stripe, 0ns};
    const Nanos wait = stripe.connection->flow().wait_for(stripe.writing_bytes + bytes);
    if (wait < best.wait) best = {&stripe, wait};
    if (wait <= kPromptWait) break;
  }
  return best;
}

void StripedChannel::dispatch() {
  while (!queue_.empty()) {
    const auto [stripe, wait] = choose_stripe(size_of(queue_.front()));
    const bool can_write = stripe != nullptr && stripe->connection->is_idle();
    if (can_write) write_to(*stripe);
    if (wait <= kPromptWait) late_bytes_ = 0;
    widen_if_backed_up(stripe == nullptr ? queue_bytes_ : 0);
    if (!can_write) return;
  }
}

void StripedChannel::write_to(Stripe& stripe) {
  if (stripe.introduction != introduction()) introduce(stripe, FrameKind::kWelcome);
  std::uint64_t bytes = 0;
  std::uint64_t framing = 0;
  const auto may_take = [&](std::uint64_t total) {
    return total <= kBatchBytes ||
           (hello_.bulk() && backlog_ticks_ == 0 && total <= kPromptBatchBytes &&
            stripe.connection->flow().wait_for(total) <= kPromptWait);
  };
  do {
    bytes += size_of(queue_.front());
    framing += FrameHeader::kBytes;
    stripe.connection->enqueue({FrameKind::kMessage, next_number_++, std::move(queue_.front())});
    queue_.pop_front();
  } while (!queue_.empty() && may_take(bytes + framing + size_of(queue_.front())));
  queue_bytes_ -= bytes;
  late_bytes_ += bytes;
  stripe.connection->flush();
  if (!stripe.connection->is_idle()) stripe.writing_bytes = bytes;
}

void StripedChannel::widen_if_backed_up(std::uint64_t stuck_bytes) {
  if (!can_widen() || late_bytes_ + stuck_bytes < limits_.backlog_bytes) return;
  if (!std::ranges::all_of(stripes_, &Stripe::may_carry)) return;
  late_bytes_ = 0;
  const std::size_t wanted = std::min(stripes_.size() * 2, limits_.most_stripes);
  if (dialled_) return dial_up_to(wanted);
  if (std::exchange(asked_stripes_, wanted) == wanted) return;
  stripes_.front().connection->send({.kind = FrameKind::kWiden, .number = wanted});
}

void StripedChannel::on_written(Connection& to) {
  if (to.is_idle()) stripe_of(to)->writing_bytes = 0;
  dispatch();
}

bool StripedChannel::admit(Connection& /*from*/, const FrameHeader& header) {
  return header.kind != FrameKind::kMessage ||
         arrivals_.admit(header.number, header.payload_bytes());
}

void StripedChannel::on_frame(Connection& from, Frame frame) {
  if (frame.kind == FrameKind::kRefusal) return on_end(from, {"refused: " + frame.message.head});
  if (frame.kind == FrameKind::kKeepAlive) return from.watch_the_path();
  if (frame.kind == FrameKind::kWelcome && (dialled_ || frame.number != 0)) {
    const Status met = take_introduction(transport_, peer_, frame);
    if (!met) return close(met.error());
    if (dialled_ && transport_.gate != nullptr) transport_.gate->note_heard_by(*dialled_);
    stripe_of(from)->may_carry = true;
    return dispatch();
  }
  if (frame.kind == FrameKind::kWiden && dialled_ && hello_.bulk()) {
    return dial_up_to(std::min(frame.number, limits_.most_stripes));
  }
  if (frame.kind == FrameKind::kMessage && stripe_of(from)->may_carry) {
    return receive(frame.number, std::move(frame.message));
  }
  close({fmt::format("a frame of kind {} is out of place", std::to_underlying(frame.kind))});
}

void StripedChannel::receive(std::uint64_t number, env::Message message) {
  if (const Status pushed = arrivals_.push(number, std::move(message)); !pushed) {
    return close(pushed.error());
  }
  const auto open = while_open();
  while (auto due = arrivals_.pop()) {
    for (Stripe& stripe : stripes_) stripe.connection->resume();
    const auto events = events_;
    if (events->on_message) events->on_message(std::move(*due));
    if (open.expired()) return;
  }
}

void StripedChannel::tick() {
  set_ticker();
  set_backlog_ticks(std::max(backlog_ticks_ - 1, 0));
  auto is_paused = [](const Stripe& stripe) { return stripe.connection->is_paused(); };
  if (std::ranges::all_of(stripes_, is_paused)) return close({"the peer skipped a message"});
  for (Stripe& stripe : stripes_) {
    Connection& connection = *stripe.connection;
    if (!connection.has_spoken() && connection.is_idle())
      connection.send({.kind = FrameKind::kKeepAlive});
    // A hung peer's kernel still accepts connections, so a later one's wait is no sign of life.
    const bool is_queued = waits_its_turn_ && stripes_.size() == 1 && connection.awaits_greeting();
    const bool is_excused = connection.is_paused() || is_queued;
    stripe.silent_ticks = connection.has_heard() || is_excused ? 0 : stripe.silent_ticks + 1;
    connection.watch_the_path();
  }
  const auto [liveliest, quietest] =
      std::ranges::minmax_element(stripes_, {}, &Stripe::silent_ticks);
  const bool is_peer_silent = liveliest->silent_ticks >= kTicksPerSilenceLimit;
  if (is_peer_silent) return close({fmt::format("silent for {} s", to_seconds(silence_limit()))});
  const auto heard_at = liveliest->connection->heard_at();
  if (liveliest->silent_ticks == kTicksPerSilenceLimit - 1 && heard_at) {
    // The last tick comes when the limit is up, and not up to a tick after that.
    ticker_->set(std::max(*heard_at + silence_limit() - transport_.clock.steady(), kShortestTick));
  }
  if (quietest->silent_ticks < kTicksPerStuckStripe) return;
  on_end(*quietest->connection, {"one of its connections is stuck"});
}

void StripedChannel::on_end(Connection& ended, Error error) {
  const auto stripe = stripe_of(ended);
  if (stripe->may_carry) return close(std::move(error));
  stripes_.erase(stripe);  // If the peer did use it, the peer closes the channel.
}

void StripedChannel::drop_everything() {
  open_.reset();
  ticker_->cancel();
  stripes_.clear();
  queue_.clear();
  queue_bytes_ = 0;
  arrivals_ = ReorderBuffer(0);
}

void StripedChannel::close_soon(Error error) {
  drop_everything();
  transport_.reactor.post(lifetime_.guard([this, error = std::move(error)] { close(error); }));
}

void StripedChannel::close(Error error) {
  const auto stuck =
      std::ranges::find_if(stripes_, &Connection::loses_large_packets, &Stripe::connection);
  if (stuck != stripes_.end()) {
    error.message += fmt::format("; the path loses large packets, so the next carry {} bytes",
                                 stuck->connection->limit_later_packets());
  }
  drop_everything();
  error.message =
      fmt::format("channel '{}' with {}: {}", hello_.service(), peer_.name, error.message);
  const auto events = events_;
  if (events->on_close) events->on_close(std::move(error));
}

}  // namespace tidemark::os
