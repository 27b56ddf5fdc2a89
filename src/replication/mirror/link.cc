#include "mirror/link.h"

#include "mirror/tail_cuts.h"
#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kWindowBytes = 768 * kKiB;  // Keeps each turn of the loop short.
// For each tick, while the neighbour's disk is behind. Not nothing, or one that hangs would stop
// the writes: its memory fills, and it complains.
constexpr std::uint64_t kRationBytes = 512 * kKiB;
constexpr std::uint64_t kRecentBytes = 24 * kMiB;  // The journal keeps more than this in memory.
// From an answer to the next tick after this. A ping shows that an idle shard lives, and trims its
// tail. Runs do both, so a busy one pings only to hear the keeper's loop.
constexpr Nanos kPingInterval = 150ms;
constexpr Nanos kBusyPingInterval = 1s;
constexpr Nanos kLeastLeaseLeft = 1s;
// Another neighbour costs little, and until there is one a takeover would need this silent one.
constexpr int kMostUnansweredTicks = 6;
constexpr const char* kNonsense = "its answer makes no sense";

}  // namespace

bool RunSource::has_records_from(Lsn lsn) const {
  return lsn >= store_.in_memory_from() && store_.head() - lsn <= kRecentBytes;
}

ByteView RunSource::head_of(const Run* run) {
  RunHead head{.trim = trim_, .durable = store_.durable(), .round = round_};
  if (run != nullptr) {
    head.kind = run->is_whole ? RunHead::Kind::kWhole : RunHead::Kind::kEndsInAWrite;
    head.begin = run->begin;
    head.hash = run->hash;
  }
  head_ = bytes_of(head);
  if (run != nullptr) head_ += run->vouchers;
  return head_;
}

env::Message RunSource::ping(std::uint64_t& next_cut) const {
  proto::ToKeeper request;
  request.set_ping(true);
  request.set_trim(std::to_underlying(trim_));
  request.set_durable(std::to_underlying(store_.durable()));
  if (cuts_ != nullptr) next_cut = tell_cuts(*cuts_, store_, next_cut, request);
  return wire::pack(request);
}

Link::Link(env::Env env, RunSource& source, const std::string& shard, const std::string& node,
           Callback<> on_change)
    : env_(env),
      source_(source),
      on_change_(std::move(on_change)),
      lane_(std::make_unique<env::Lane>(
          env.loop, env.network.connect(node, kKeeperService, kChannel, {}),
          env::ChannelEvents{[this](const env::Message& answer) { report(on_message(answer)); },
                             [this](const Error& error) { report(std::unexpected(error)); }})) {
  name_.set_node(node);
  name_.set_id(env.loop.random());
  proto::ToKeeper request;
  request.set_version(kLaneVersion);
  request.mutable_open()->set_shard(shard);
  request.mutable_open()->set_id(name_.id());
  lane_->channel().send(wire::pack(request));
  ping();
}

void Link::close(const Error& reason) {
  if (std::exchange(lane_, nullptr)) problem_ = reason.message;
}

bool Link::is_sound() const {
  return !is_beyond_recovery() && !releaser_ && unanswered_ticks() <= kMostUnansweredTicks;
}

void Link::close_if_unsound() {
  if (!is_open() || is_sound()) return;
  was_refused_ = !complaint_.empty();
  close({was_refused_ ? complaint_ : "it does not answer"});
}

void Link::release() {
  if (releaser_) return;
  auto ask = [this] {
    proto::ToKeeper request;
    request.set_version(kTailVersion);
    request.set_release(name_.id());
    releaser_->send(wire::pack(request));
  };
  auto on_answer = [this](const env::Message& message) {
    const auto answer = wire::unpack<proto::FromKeeper>(message.head);
    releaser_->aim_at("");
    is_released_ = answer && answer->is_released();
    if (is_released_) report(fail("its copy was given up"));
  };
  releaser_ = std::make_unique<env::Dialer>(env_, kKeeperService, kChannel,
                                            env::Dialer::Events{ask, on_answer});
  releaser_->aim_at(name_.node());
}

bool Link::may_send() const {
  return *sent_ - received_ < kWindowBytes && (!is_pressed_ || *sent_ < rationed_to_);
}

std::optional<Lsn> Link::wants_copy_from() const {
  return sent() && has_left_memory() && may_send() ? sent_ : std::nullopt;
}

void Link::forward(const proto::Run& run) {
  if (!is_open()) return;
  const Run view = view_of(run);
  send(&view);
}

void Link::forward(const proto::Tail& part) {
  // The other tail may have lost its front since a new one was told where to begin.
  if (sent_ == begin_ && !is_live() && !part.runs().empty()) {
    begin_at(std::max(begin_, Lsn{part.runs(0).begin()}));
  }
  const auto run = join_runs(part, *sent_);
  run ? forward(*run) : close(run.error());
}

void Link::fetch(Lsn from, Callback<const proto::Tail&> done) {
  on_fetched_ = std::move(done);
  proto::ToKeeper request;
  request.set_fetch_from(std::to_underlying(from));
  lane_->channel().send(wire::pack(request));
}

void Link::pump() {
  if (!is_open() || !sent_) return;
  const store::Store& store = source_.store();
  while (*sent_ < store.head()) {
    if (!may_send() || has_left_memory()) return;
    const auto run = source_.run_from(*sent_);
    if (!run) return close(run.error());
    send(&*run);
  }
  if (*sent_ >= live_from_) return;
  live_from_ = *sent_;
  if (received_ != *sent_ || end_ == *sent_) return;
  // An idle shard has nothing to send, yet its tail must say where it ends.
  const Run empty{.begin = *sent_};
  send(&empty);
}

void Link::send(const Run* run) {
  lane_->send_frame(source_.head_of(run), run != nullptr ? run->records : ByteView());
  asked_for_ = source_.round();
  if (run != nullptr) sent_ = run->end();
}

// The neighbour's lane may be sound while its loop, which a fence needs, is not.
void Link::tick() {
  rationed_to_ = sent_.value_or(Lsn{}) + kRationBytes;
  if (received_ < sent_.value_or(Lsn{}) || vouched_for_ < asked_for_) ++unacked_ticks_;
  if (awaits_pong_ && received_ >= pinged_after_) ++unponged_ticks_;
  if (!is_open() || awaits_pong_) return;
  // A suspend, or a stall before the answer was read, has used up some of the lease.
  const bool is_lease_ending = leased_until_ < env_.clock.boot() + kLeastLeaseLeft;
  const bool is_due =
      env_.clock.steady() >= next_ping_ || env_.clock.boot() - pinged_at_ >= kBusyPingInterval;
  if (is_lease_ending || is_due) ping();
}

void Link::ask_for_the_round() {
  if (!is_open() || !has_answered_ || asked_for_ == source_.round()) return;
  if (vouched_for_ < asked_alone_for_) return;
  send(nullptr);
  asked_alone_for_ = asked_for_;
}

void Link::ping() {
  awaits_pong_ = true;
  pinged_at_ = env_.clock.boot();
  pinged_after_ = sent_.value_or(Lsn{});
  lane_->channel().send(source_.ping(next_cut_));
}

void Link::report(const Status& outcome) {
  if (!outcome) close(outcome.error());
  if (!is_live()) pump();
  on_change_();
}

Status Link::on_message(const env::Message& message) {
  unponged_ticks_ = 0;
  const auto answer = wire::unpack<proto::FromKeeper>(message.head);
  if (!answer) return fail("{}", kNonsense);
  was_refused_ = !answer->refusal().empty();
  if (was_refused_) return fail("{}", answer->refusal());
  if (!answer->complaint().empty()) complaint_ = answer->complaint();
  if (answer->has_tail()) {
    const auto part = wire::unpack<proto::Tail>(message.body);
    if (!part || !on_fetched_) return fail("{}", kNonsense);
    std::exchange(on_fetched_, nullptr)(*part);
    return {};
  }
  keeps_up_ = answer->keeps_up();
  is_pressed_ = answer->is_pressed();
  if (!answer->is_pong() || !std::exchange(awaits_pong_, false)) return {};
  if (!std::exchange(has_answered_, true)) {
    lane_->open({.on_answer = [this](ByteView ack) { report(on_ack(ack)); }});
  }
  leased_until_ = pinged_at_ + kLease;
  next_ping_ = env_.clock.steady() + kPingInterval;
  return {};
}

Status Link::on_ack(ByteView bytes) {
  ++acks_;
  unacked_ticks_ = 0;
  if (bytes.size() != sizeof(Ack)) return fail("{}", kNonsense);
  const auto ack = from_bytes<Ack>(bytes);
  if (std::max(ack.received, ack.end) > sent_.value_or(Lsn{}) || ack.round > asked_for_) {
    return fail("{}", kNonsense);
  }
  if (ack.received > received_) {
    grown_at_ = env_.clock.steady();
    next_ping_ = grown_at_ + kPingInterval;
  }
  received_ = std::max(received_, ack.received);
  end_ = std::max(end_, ack.end);
  vouched_for_ = std::max(vouched_for_, ack.round);
  return {};
}

}  // namespace tidemark::mirror
