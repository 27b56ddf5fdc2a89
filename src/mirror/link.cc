#include "mirror/link.h"

#include "mirror/run.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kCatchUpWindowBytes = 512 * kKiB;  // Keeps each turn of the loop short.
constexpr std::uint64_t kMaxQueuedBytes = 48 * kMiB;       // Past it the link closes.
constexpr Nanos kPingInterval = 1s;  // Also trims the tail of a shard that has gone idle.
constexpr int kEagerPings = 8;
constexpr int kMostSlowPings = 48;  // In a row. All but the eager ones are a tick apart.

}  // namespace

Result<const RunSource::Packed*> RunSource::run_from(Lsn lsn) {
  if (last_ && last_->begin == lsn) return &*last_;
  if (lsn < store_.tail()) return fail("it fell behind the journal");
  auto run = read_run(store_, lsn);
  TRY(run);
  const Lsn end = end_of(*run);
  Bytes body = std::exchange(*run->mutable_data(), {});
  proto::ToKeeper request;
  *request.mutable_run() = std::move(*run);
  last_ = {lsn, end, pack(request, std::move(body))};
  return &*last_;
}

env::Message RunSource::pack(proto::ToKeeper& request, Bytes body) const {
  request.set_trim(std::to_underlying(trim_));
  request.set_durable(std::to_underlying(store_.durable()));
  return wire::pack(request, std::move(body));
}

Link::Link(env::Env env, RunSource& source, const std::string& shard, const std::string& node,
           Nanos longest_round_trip, Callback<> on_change)
    : env_(env),
      source_(source),
      longest_round_trip_(longest_round_trip),
      on_change_(std::move(on_change)),
      channel_(
          env.network.connect(node, kKeeperService, kChannel,
                              {[this](const env::Message& ack) { report(on_message(ack)); },
                               [this](const Error& error) { report(std::unexpected(error)); }})) {
  name_.set_node(node);
  name_.set_id(env.loop.random());
  proto::ToKeeper request;
  request.set_version(kVersion);
  request.mutable_open()->set_shard(shard);
  request.mutable_open()->set_id(name_.id());
  channel_->send(wire::pack(request));
  ping();
}

void Link::close(const Error& reason) {
  if (std::exchange(channel_, nullptr)) problem_ = reason.message;
}

void Link::pump() {
  if (!is_open() || !sent_) return;
  const store::Store& store = source_.store();
  while (*sent_ < store.written()) {
    if (*sent_ < live_from_ && *sent_ - received_ >= kCatchUpWindowBytes) return;
    if (channel_->queued_bytes() > kMaxQueuedBytes) return close({"it does not keep up"});
    const auto run = source_.run_from(*sent_);
    if (!run) return close(run.error());
    channel_->send((*run)->message);
    sent_ = (*run)->end;
  }
  if (*sent_ >= live_from_) return;
  live_from_ = *sent_;
  if (received_ != *sent_ || end_ == *sent_) return;
  // An idle shard has nothing to send, yet its tail must say where it ends.
  proto::ToKeeper request;
  request.mutable_run()->set_begin(std::to_underlying(*sent_));
  channel_->send(source_.pack(request));
}

void Link::tick() {
  if (is_open() && !pinged_at_ && env_.clock.steady() >= next_ping_) ping();
}

void Link::ping() {
  proto::ToKeeper request;
  request.set_ping(true);
  pinged_at_ = env_.clock.steady();
  channel_->send(source_.pack(request));
}

void Link::report(const Status& outcome) {
  if (!outcome) close(outcome.error());
  if (!is_live()) pump();
  on_change_();
}

Status Link::on_message(const env::Message& message) {
  const auto ack = wire::unpack<proto::FromKeeper>(message.head);
  if (!ack || Lsn{std::max(ack->received(), ack->end())} > sent_.value_or(Lsn{})) {
    return fail("its answer makes no sense");
  }
  if (!ack->refusal().empty()) return fail("{}", ack->refusal());
  received_ = std::max(received_, Lsn{ack->received()});
  end_ = std::max(end_, Lsn{ack->end()});
  if (ack->is_pong() && pinged_at_) on_pong();
  return {};
}

void Link::on_pong() {
  const Nanos now = env_.clock.steady();
  if (now - *std::exchange(pinged_at_, std::nullopt) <= longest_round_trip_) {
    is_fast_ = true;
    slow_pings_ = 0;
    next_ping_ = now + kPingInterval;
  } else if (++slow_pings_ < kEagerPings) {
    ping();
  }
}

bool Link::is_too_slow() const { return slow_pings_ >= kMostSlowPings; }

}  // namespace tidemark::mirror
