#include "mirror/link.h"

#include "wire/pack.h"

namespace tidemark::mirror {
namespace {

constexpr std::uint64_t kWindowBytes = 768 * kKiB;  // Keeps each turn of the loop short.
constexpr std::uint64_t kRecentBytes = 24 * kMiB;   // The journal keeps more than this in memory.
// From an answer to the next tick after this. It shows that an idle shard lives, and trims its tail.
constexpr Nanos kPingInterval = 150ms;
constexpr Nanos kLeastLeaseLeft = 1s;
// Another neighbour costs little, and until there is one a takeover would need this silent one.
constexpr int kMostUnansweredTicks = 6;

}  // namespace

bool RunSource::has_records_from(Lsn lsn) const {
  return lsn >= store_.in_memory_from() && store_.head() - lsn <= kRecentBytes;
}

Result<RunSource::Packed> RunSource::run_from(Lsn lsn) {
  if (lsn < store_.tail()) return fail("it fell behind the journal");
  auto run = reader_.read(lsn);
  TRY(run);
  const Lsn end = end_of(*run);
  Bytes body = std::exchange(*run->mutable_data(), {});
  proto::ToKeeper request;
  *request.mutable_run() = std::move(*run);
  return Packed{end, pack(request, std::move(body))};
}

env::Message RunSource::pack(proto::ToKeeper& request, Bytes body) const {
  request.set_trim(std::to_underlying(trim_));
  request.set_durable(std::to_underlying(store_.durable()));
  return wire::pack(request, std::move(body));
}

Link::Link(env::Env env, RunSource& source, const std::string& shard, const std::string& node,
           Callback<> on_change)
    : env_(env),
      source_(source),
      on_change_(std::move(on_change)),
      channel_(
          env.network.connect(node, kKeeperService, kChannel,
                              {[this](const env::Message& ack) { report(on_message(ack)); },
                               [this](const Error& error) { report(std::unexpected(error)); }})) {
  name_.set_node(node);
  name_.set_id(env.loop.random());
  proto::ToKeeper request;
  request.set_version(kTailVersion);
  request.mutable_open()->set_shard(shard);
  request.mutable_open()->set_id(name_.id());
  channel_->send(wire::pack(request));
  ping();
}

void Link::close(const Error& reason) {
  if (std::exchange(channel_, nullptr)) problem_ = reason.message;
}

bool Link::is_sound() const {
  return !is_beyond_recovery() && !releaser_ && unanswered_ticks_ <= kMostUnansweredTicks;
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

void Link::begin_at(Lsn lsn, bool copies_from_disk) {
  copies_from_disk_ = copies_from_disk;
  sent_ = received_ = begin_ = lsn;
  is_copying_ = !source_.has_records_from(lsn);
}

std::optional<Lsn> Link::wants_copy_from() const {
  return is_open() && is_copying_ && *sent_ - received_ < kWindowBytes ? sent_ : std::nullopt;
}

void Link::forward(const proto::Tail& part) {
  if (!is_open() || !is_copying_) return;
  if (part.runs().empty()) return close({"the other neighbour lacks the records to copy"});
  // The tail begins where the other has a run begin. A gap later on is the keeper's to refuse.
  if (!std::exchange(has_forwarded_, true)) received_ = begin_ = Lsn{part.runs(0).begin()};
  proto::ToKeeper request;
  proto::Run& joined = *request.mutable_run();
  joined.set_begin(part.runs(0).begin());
  joined.set_hash(part.runs(0).hash());
  Bytes records;
  for (const proto::Run& run : part.runs()) {
    records += run.data();
    joined.mutable_vouchers()->MergeFrom(run.vouchers());
    joined.set_is_whole(run.is_whole());
  }
  sent_ = Lsn{joined.begin()} + records.size();
  channel_->send(source_.pack(request, std::move(records)));
  is_copying_ = !source_.has_records_from(*sent_);
}

void Link::fetch(Lsn from, Callback<const proto::Tail&> done) {
  on_fetched_ = std::move(done);
  proto::ToKeeper request;
  request.set_fetch_from(std::to_underlying(from));
  channel_->send(wire::pack(request));
}

void Link::pump() {
  if (!is_open() || !sent_ || is_copying_) return;
  const store::Store& store = source_.store();
  while (*sent_ < store.head()) {
    if (*sent_ - received_ >= kWindowBytes) return;
    auto run = source_.run_from(*sent_);
    if (!run) return close(run.error());
    channel_->send(std::move(run->message));
    sent_ = run->end;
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
  const bool is_owed_answer = awaits_pong_ || received_ < sent_.value_or(Lsn{});
  if (is_owed_answer) ++unanswered_ticks_;
  if (!is_open() || awaits_pong_) return;
  // A suspend, or a stall before the answer was read, has used up some of the lease.
  const bool is_lease_ending = leased_until_ < env_.clock.boot() + kLeastLeaseLeft;
  if (is_lease_ending || env_.clock.steady() >= next_ping_) ping();
}

void Link::ping_for_the_round() {
  if (is_open() && !awaits_pong_ && pinged_for_ < source_.round()) ping();
}

void Link::ping() {
  proto::ToKeeper request;
  request.set_ping(true);
  awaits_pong_ = true;
  pinged_at_ = env_.clock.boot();
  pinged_for_ = source_.round();
  channel_->send(source_.pack(request));
}

void Link::report(const Status& outcome) {
  if (!outcome) close(outcome.error());
  if (!is_live()) pump();
  on_change_();
}

Status Link::on_message(const env::Message& message) {
  unanswered_ticks_ = 0;
  const auto ack = wire::unpack<proto::FromKeeper>(message.head);
  if (!ack || Lsn{std::max(ack->received(), ack->end())} > sent_.value_or(Lsn{})) {
    return fail("its answer makes no sense");
  }
  was_refused_ = !ack->refusal().empty();
  if (was_refused_) return fail("{}", ack->refusal());
  if (!ack->complaint().empty()) complaint_ = ack->complaint();
  if (ack->has_tail()) {
    const auto part = wire::unpack<proto::Tail>(message.body);
    if (!part || !on_fetched_) return fail("its answer makes no sense");
    std::exchange(on_fetched_, nullptr)(*part);
    return {};
  }
  keeps_up_ = ack->keeps_up();
  received_ = std::max(received_, Lsn{ack->received()});
  end_ = std::max(end_, Lsn{ack->end()});
  if (ack->is_pong() && std::exchange(awaits_pong_, false)) {
    has_answered_ = true;
    leased_until_ = pinged_at_ + kLease;
    vouched_for_ = pinged_for_;
    next_ping_ = env_.clock.steady() + kPingInterval;
    ping_for_the_round();
  }
  return {};
}

}  // namespace tidemark::mirror
