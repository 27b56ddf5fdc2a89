#include "ship/relay.h"

#include <google/protobuf/util/message_differencer.h>

#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kPatience = 1s;
constexpr std::uint64_t kCatchUpWindowBytes = 4 * kMiB;
constexpr std::size_t kCatchUpWindowBatches = 256;
// Past either of these the partner is let go.
constexpr std::uint64_t kMaxPendingBytes = 56 * kMiB;
constexpr std::size_t kMaxPendingBatches = 1536;

}  // namespace

Relay::Relay(env::Env env, Inbox& inbox, RecentChanges& changes, const Terms& terms,
             const std::string& partner, Callback<> on_confirmed)
    : env_(env),
      inbox_(inbox),
      changes_(changes),
      terms_(terms),
      on_confirmed_(std::move(on_confirmed)),
      before_queue_(inbox.newest()),
      patience_(env.loop.timer([this] { on_silence(); })),
      line_(env, terms,
            {[this] { partner_clock_ = {}; },
             [this](proto::ToSource message) { on_message(std::move(message)); },
             [this](const Error& error) { end_session(error); }, [](const wire::Epoch&) {}}) {
  line_.aim_at({partner});
}

const proto::Progress* Relay::confirmed() const {
  return stage_ == Stage::kAttached ? &partner_.durable() : nullptr;
}

void Relay::forward(const Pieces& pieces, ByteView data, const proto::Batch& head) {
  if (stage_ == Stage::kWaiting) return begin_if_ahead();
  if (pending_bytes_ > kMaxPendingBytes ||
      queue_.size() + unconfirmed_.size() > kMaxPendingBatches) {
    if (stage_ != Stage::kGreeting) return line_.hang_up({"it does not keep up"});
    before_queue_.reset();
    return;
  }
  if (stage_ == Stage::kCatchingUp && pieces.list.empty()) return;
  Outgoing& outgoing = queue_.emplace_back(true, Content{pieces.list, Bytes(data)});
  if (stage_ != Stage::kCatchingUp) outgoing.after = head.after();
  outgoing.may_wait = stage_ == Stage::kAttached && head.may_wait();
  pending_bytes_ += data.size();
  pump();
}

void Relay::on_message(proto::ToSource message) {
  if (message.has_ack()) return on_ack(message.ack());
  if (message.has_digests() && catch_up_) {
    return catch_up_->on_digests(std::move(*message.mutable_digests()));
  }
  line_.hang_up({"it sent something unexpected"});
}

void Relay::on_ack(const proto::Ack& ack) {
  partner_ = ack;
  partner_clock_.observe(ack.sent_at(), env_.clock.boot());
  if (stage_ == Stage::kGreeting) return on_first_ack();
  for (; confirmed_count_ < ack.batches_taken() && !unconfirmed_.empty(); ++confirmed_count_) {
    pending_bytes_ -= unconfirmed_.front();
    unconfirmed_.pop_front();
    patience_->cancel();
  }
  if (stage_ == Stage::kAttaching && confirmed_count_ >= attach_count_) {
    stage_ = Stage::kAttached;
    outage_.end(fmt::format("{}: the copy on {} is in step again", terms_.shard, line_.node()));
  }
  pump();
  if (stage_ != Stage::kAttached) return;
  if (is_exact(ack.durable())) changes_.forget_up_to(Lsn{ack.durable().exact().lsn()});
  on_confirmed_();
}

// When the source has only changed copies, the partner lacks just what came during the greeting.
void Relay::on_first_ack() {
  if (before_queue_ && before_queue_->epoch() == terms_.epoch.number() &&
      google::protobuf::util::MessageDifferencer::Equals(*before_queue_, partner_.durable())) {
    stage_ = Stage::kAttaching;
    attach_count_ = queue_.size();
    return pump();
  }
  queue_.clear();
  pending_bytes_ = 0;
  stage_ = Stage::kWaiting;
  begin_if_ahead();
}

void Relay::begin_if_ahead() {
  const proto::Progress& ours = inbox_.newest();
  const proto::Progress& theirs = partner_.durable();
  const std::uint64_t epoch = terms_.epoch.number();
  if (ours.epoch() != epoch) return;
  const bool is_usable = theirs.epoch() == epoch && is_exact(theirs);
  std::optional<backlog::ExtentSet> changes;
  if (google::protobuf::util::MessageDifferencer::Equals(ours, theirs)) {
    changes.emplace();
  } else if (is_usable) {
    if (!is_ahead_of(ours, theirs)) return;
    changes = changes_.since(Lsn{theirs.exact().lsn()});
  }
  behind_ = is_usable ? theirs : proto::Progress{};
  // Its content is about to change, which voids a comparison that the source has made with it.
  if (!is_usable) behind_.set_round(env_.loop.random() | 1U);
  behind_.set_format(kVersion);
  behind_.clear_partial();
  stage_ = Stage::kCatchingUp;
  auto ask = [this](const proto::DigestRequest& request) {
    proto::ToTarget message;
    *message.mutable_digest_request() = request;
    line_.send(wire::pack(message));
  };
  auto on_compared = [this](const Status& compared) {
    compared ? pump() : line_.hang_up(compared.error());
  };
  catch_up_ = std::make_unique<CatchUp>(env_.loop, inbox_.store(), terms_.volumes,
                                        std::move(changes), CatchUp::Events{ask, on_compared});
  pump();
}

void Relay::pump() {
  if (stage_ == Stage::kGreeting) return;
  while (!queue_.empty() && queue_.front().is_ready) {
    send(std::move(queue_.front()));
    queue_.pop_front();
  }
  if (stage_ == Stage::kAttached && !unconfirmed_.empty() && !patience_->is_set()) {
    patience_->set(kPatience);
  }
  if (stage_ != Stage::kCatchingUp) return;
  if (catch_up_->is_done()) {
    stage_ = Stage::kAttaching;
    first_shared_cut_ = inbox_.newest().next_cut();
    send({.after = inbox_.newest(), .attaches = true});
    attach_count_ = confirmed_count_ + unconfirmed_.size();
  } else if (catch_up_->has_content() && pending_bytes_ < kCatchUpWindowBytes &&
             unconfirmed_.size() < kCatchUpWindowBatches) {
    // Its place is kept, so that batches which come during the read are sent after it.
    queue_.push_back({.is_ready = false});
    catch_up_->read([this](Result<Content> content) {
      if (!content) return line_.hang_up(content.error());
      pending_bytes_ += content->data.size();
      queue_.front() = {.content = std::move(*content)};
      pump();
    });
  }
}

void Relay::send(Outgoing outgoing) {
  proto::ToTarget message;
  proto::Batch& batch = *message.mutable_batch();
  for (const backlog::Piece& piece : outgoing.content.pieces) add_piece(batch, piece);
  batch.set_is_catch_up(!outgoing.after || outgoing.attaches);
  batch.set_may_wait(outgoing.may_wait);
  const proto::Progress& ours = inbox_.newest();
  if (!outgoing.after && behind_.has_exact() && reach_of(ours) > reach_of(behind_)) {
    *behind_.mutable_newest() = ours.has_newest() ? ours.newest() : ours.exact();
  }
  proto::Progress& after = *batch.mutable_after() = outgoing.after.value_or(behind_);
  if (after.has_cut()) {
    proto::Moment& date = *after.mutable_cut()->mutable_at_target();
    date = date.boot_id() == env_.clock.boot_id() ? partner_clock_.at_least(Nanos{date.boot_ns()})
                                                  : proto::Moment{};
  }
  if (is_exact(inbox_.durable())) batch.set_relay_exact(inbox_.durable().exact().lsn());
  unconfirmed_.push_back(outgoing.content.data.size());
  line_.send(wire::pack(message, std::move(outgoing.content.data)));
}

void Relay::on_silence() {
  // A partner that is full of cuts which wait for other shards holds nobody back.
  const bool waits_for_commit =
      partner_.is_full() && partner_.durable().next_cut() > partner_.lowest_live_cut();
  if (waits_for_commit) return patience_->set(kPatience);
  line_.hang_up({"it has confirmed nothing for a second"});
}

void Relay::end_session(const Error& error) {
  const bool was_attached = std::exchange(stage_, Stage::kGreeting) == Stage::kAttached;
  catch_up_.reset();
  before_queue_ = inbox_.newest();
  queue_.clear();
  unconfirmed_.clear();
  pending_bytes_ = confirmed_count_ = 0;
  patience_->cancel();
  if (!was_attached) return;
  outage_.begin(fmt::format("{}: going on without the copy on {}: {}", terms_.shard, line_.node(),
                            error.message));
  on_confirmed_();
}

}  // namespace tidemark::ship
