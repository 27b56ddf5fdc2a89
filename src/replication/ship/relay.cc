#include "ship/relay.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/rules.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kPatience = 350ms;
constexpr Nanos kPatienceWhileSick = 5s;  // The delay may then be this copy's own.
constexpr Nanos kPrompt = 100ms;
constexpr Nanos kLendAfter = 500ms;
constexpr std::uint64_t kCatchUpWindowBytes = 32 * kMiB;  // With what is being read.
constexpr std::size_t kCatchUpWindowBatches = 256;
// Past either of these the partner is let go.
constexpr std::uint64_t kMaxPendingBytes = 56 * kMiB;
constexpr std::size_t kMaxPendingBatches = 1536;

// What changed since the committed cut stays listed, so that the cut can be lent.
Lsn forgettable(const proto::Progress& held, const Inbox& inbox) {
  const auto& image = inbox.commitment().image;
  return Lsn{std::min(held.exact().lsn(), image ? image->source_position().lsn() : UINT64_MAX)};
}

bool is_where_acked(proto::Progress ours, const proto::Progress& acked) {
  ours.clear_secret();
  return google::protobuf::util::MessageDifferencer::Equals(ours, acked);
}

// What a partner holds while it catches up. Unless its position stays true, it has none. The round
// then voids a comparison that the source has made with it.
proto::Progress left_at(proto::Progress theirs, bool stays_true, env::Loop& loop) {
  if (!stays_true) {
    theirs.Clear();
    theirs.set_round(loop.random() | 1U);
  }
  theirs.set_format(kVersion);
  theirs.clear_partial();
  return theirs;
}

}  // namespace

Relay::Relay(env::Env env, Inbox& inbox, RecentChanges& changes, const Vitals& vitals,
             const Terms& terms, std::vector<std::string> partners, Callback<> on_confirmed)
    : env_(env),
      inbox_(inbox),
      changes_(changes),
      vitals_(vitals),
      terms_(terms),
      on_confirmed_(std::move(on_confirmed)),
      before_queue_(inbox.newest()),
      patience_(env.loop.timer([this] { check_partner(); })),
      lend_timer_(
          env.loop.timer([this] { stage_ == Stage::kLending ? end_lending() : lend_if_wanted(); })),
      line_(env, terms,
            {[this] { partner_clock_ = {}; },
             [this](proto::ToSource message) { on_message(std::move(message)); },
             [this](const Error& error) { end_session(error); }, [](const wire::Epoch&) {}}) {
  line_.aim_at(std::move(partners));
}

const proto::Progress* Relay::confirmed() const {
  return stage_ == Stage::kAttached ? &partner_.durable() : nullptr;
}

void Relay::forward(const Pieces& pieces, ByteView data, const proto::Batch& head) {
  if (stage_ == Stage::kWaiting) return begin_if_ahead(true);
  if (stage_ == Stage::kLending) return;  // The catching up that follows sends it.
  if (pending_bytes_ > kMaxPendingBytes ||
      queue_.size() + unconfirmed_.size() > kMaxPendingBatches) {
    if (stage_ != Stage::kGreeting) return line_.hang_up({"it does not keep up"});
    before_queue_.reset();
    return;
  }
  if (stage_ == Stage::kCatchingUp && pieces.list.empty()) return;
  Outgoing& outgoing = queue_.emplace_back(true, Content{pieces.list, Bytes(data)});
  if (stage_ != Stage::kCatchingUp) outgoing.after = head.after();
  outgoing.may_wait = head.may_wait();
  pending_bytes_ += data.size();
  pump();
}

void Relay::probe() {
  if (stage_ != Stage::kAttached || !queue_.empty() || !unconfirmed_.empty()) return;
  proto::Batch head;
  *head.mutable_after() = inbox_.newest();
  head.mutable_after()->clear_cut();
  forward({}, {}, head);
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
  if (stage_ == Stage::kWaiting) return begin_if_ahead(false);
  for (; confirmed_count_ < ack.batches_taken() && !unconfirmed_.empty(); ++confirmed_count_) {
    pending_bytes_ -= unconfirmed_.front().bytes;
    unconfirmed_.pop_front();
  }
  if (pace_) pace_->on_confirmed(confirmed_count_);
  if (stage_ == Stage::kAttaching && confirmed_count_ >= attach_count_ &&
      patience_left() > kPatience / 2 && (!ack.is_sick() || vitals_.is_sick())) {
    stage_ = Stage::kAttached;
    is_partner_late_ = was_turned_away_ = false;
    outage_.end(fmt::format("{}: the copy on {} is in step again", terms_.shard, line_.node()));
  }
  pump();
  if (stage_ != Stage::kAttached) return;
  if (is_exact(ack.durable())) changes_.forget_up_to(forgettable(ack.durable(), inbox_));
  if (ack.has_lacks() && !lend_timer_->is_set()) lend_timer_->set(kLendAfter);
  on_confirmed_();
}

// When the source has only changed copies, the partner lacks just what came during the greeting.
void Relay::on_first_ack() {
  if (before_queue_ && before_queue_->epoch() == terms_.epoch.number() &&
      is_where_acked(*before_queue_, partner_.durable())) {
    stage_ = Stage::kAttaching;
    attach_count_ = queue_.size();
    return on_ack(proto::Ack(partner_));
  }
  queue_.clear();
  pending_bytes_ = 0;
  stage_ = Stage::kWaiting;
  begin_if_ahead(false);
}

// Between two histories an lsn says nothing. The one that goes on, and is committed, wins.
bool Relay::may_overwrite(const proto::Progress& theirs, bool is_fed) const {
  const proto::Progress& ours = inbox_.newest();
  if (is_ahead_of(ours, theirs)) {
    return changes_.has_passed(theirs) || is_fed || !partner_.has_committed() ||
           !rule_holds("no-uncalled-copy-ends-another-history");
  }
  return is_fed && is_exact(ours) && inbox_.is_in_step() && partner_.has_lacks() &&
         ours.exact().incarnation() != theirs.exact().incarnation() &&
         !changes_.has_passed(theirs) && rule_holds("the-committed-history-wins");
}

void Relay::begin_if_ahead(bool is_fed) {
  const proto::Progress& ours = inbox_.newest();
  const proto::Progress& theirs = partner_.durable();
  if (ours.epoch() != terms_.epoch.number()) return;
  const bool is_level = is_where_acked(ours, theirs);
  const bool is_usable = theirs.epoch() == ours.epoch() && is_exact(theirs);
  if (is_usable && !is_level && !may_overwrite(theirs, is_fed)) return;
  stage_ = Stage::kCatchingUp;
  if (!is_level) return catch_up_from(theirs, Original(inbox_.store()));
  behind_ = left_at(theirs, is_usable, env_.loop);
  begin_catch_up(Original(inbox_.store()), backlog::ExtentSet{});
}

void Relay::catch_up_from(const proto::Progress& theirs, const Original& original) {
  const bool is_shared =
      theirs.epoch() == terms_.epoch.number() && is_exact(theirs) &&
      (changes_.has_passed(theirs) || !rule_holds("compare-a-partner-of-another-history"));
  behind_ = left_at(theirs, is_shared, env_.loop);
  begin_catch_up(original, is_shared ? changes_.since(Lsn{theirs.exact().lsn()}) : std::nullopt);
}

void Relay::lend_if_wanted() {
  const auto& image = inbox_.commitment().image;
  const bool has_later_image = partner_.has_outsiders_image() && !inbox_.is_in_step() &&
                               partner_.outsiders_image() < inbox_.image_cut() &&
                               rule_holds("lend-an-outsiders-image");
  if (stage_ != Stage::kAttached || !partner_.has_lacks() ||
      !(inbox_.is_in_step() || has_later_image))
    return;
  const bool stands_still =
      (has_later_image || wire::cut_of(partner_.lacks()) == wire::cut_of(image->cut().name())) &&
      inbox_.store().imaged() == Lsn{image->lsn()} && is_exact(inbox_.newest());
  if (!stands_still) return lend_timer_->set(kLendAfter);
  if (!rule_holds("lend-the-committed-cut")) return;
  stage_ = Stage::kLending;
  lent_ = image;
  on_confirmed_();
  catch_up_from(at_lent_cut(), Original(inbox_.store(), Lsn{image->lsn()}));
}

proto::Progress Relay::at_lent_cut() const {
  proto::Progress progress;
  progress.set_format(kVersion);
  progress.set_epoch(terms_.epoch.number());
  *progress.mutable_exact() = lent_->source_position();
  progress.set_next_cut(lent_->cut().name().number() + 1);
  return progress;
}

void Relay::end_lending() {
  proto::Progress at_cut = at_lent_cut();
  *at_cut.mutable_cut() = lent_->cut();
  at_cut.set_is_committed(partner_.has_outsiders_image());
  send({.after = at_cut, .attaches = true});
  stage_ = Stage::kCatchingUp;
  catch_up_from(at_lent_cut(), Original(inbox_.store()));
}

void Relay::begin_catch_up(const Original& original, std::optional<backlog::ExtentSet> changes) {
  auto ask = [this](const proto::DigestRequest& request) {
    proto::ToStandby message;
    *message.mutable_digest_request() = request;
    line_.send(wire::pack(message));
  };
  auto on_compared = [this](const Status& compared) {
    compared ? pump() : line_.hang_up(compared.error());
  };
  catch_up_ =
      std::make_unique<CatchUp>(env_.loop, original, terms_.volumes, std::move(changes),
                                CatchUp::Events{ask, on_compared, &inbox_.store().blocks()});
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
  if (stage_ != Stage::kCatchingUp && stage_ != Stage::kLending) return;
  if (catch_up_->is_done()) {
    // It must not be destroyed inside its own call.
    if (stage_ == Stage::kLending) return lend_timer_->set(0ns);
    stage_ = Stage::kAttaching;
    first_shared_cut_ = inbox_.newest().next_cut();
    send({.after = inbox_.newest(), .attaches = true});
    attach_count_ = confirmed_count_ + unconfirmed_.size();
  }
  while (catch_up_->has_content() && pending_bytes_ < kCatchUpWindowBytes &&
         unconfirmed_.size() < kCatchUpWindowBatches && (!pace_ || pace_->begin())) {
    // Its place is kept, so that batches which come during the read are sent after it.
    queue_.push_back({.is_ready = false});
    pending_bytes_ += kMaxBatchBytes;
    catch_up_->read([this](Result<Content> content) {
      if (!content) return line_.hang_up(content.error());
      pending_bytes_ -= kMaxBatchBytes - content->data.size();
      if (pace_) pace_->on_read(confirmed_count_ + unconfirmed_.size() + 1);
      queue_.front() = {.content = std::move(*content)};
      pump();
    });
  }
}

void Relay::send(Outgoing outgoing) {
  proto::ToStandby message;
  proto::Batch& batch = *message.mutable_batch();
  for (const backlog::Piece& piece : outgoing.content.pieces) add_piece(batch, piece);
  batch.set_may_wait(outgoing.may_wait);
  batch.set_is_catch_up(!outgoing.after || outgoing.attaches);
  const proto::Progress& ours = inbox_.newest();
  if (!outgoing.after && behind_.has_exact() && reach_of(ours) > reach_of(behind_)) {
    *behind_.mutable_newest() = ours.has_newest() ? ours.newest() : ours.exact();
  }
  proto::Progress& after = *batch.mutable_after() = outgoing.after.value_or(behind_);
  if (!outgoing.after || outgoing.attaches) after.set_secret(ours.secret());
  if (after.has_cut()) {
    proto::Moment& date = *after.mutable_cut()->mutable_at_standby();
    date = date.boot_id() == env_.clock.boot_id() ? partner_clock_.at_least(Nanos{date.boot_ns()})
                                                  : proto::Moment{};
  }
  if (is_exact(inbox_.durable())) {
    batch.set_relay_exact(std::to_underlying(forgettable(inbox_.durable(), inbox_)));
  }
  unconfirmed_.push_back({outgoing.content.data.size(), env_.clock.steady()});
  line_.send(wire::pack(message, std::move(outgoing.content.data)));
}

bool Relay::has_prompt_partner() const {
  return stage_ == Stage::kAttached &&
         (unconfirmed_.empty() || env_.clock.steady() - unconfirmed_.front().sent_at < kPrompt);
}

bool Relay::knows_partner_unfit() const {
  if (stage_ == Stage::kGreeting) return false;
  return partner_.is_sick() || (stage_ != Stage::kAttached && stage_ != Stage::kAttaching);
}

Nanos Relay::patience_left() const {
  const Nanos patience = vitals_.is_sick() ? kPatienceWhileSick : kPatience;
  if (unconfirmed_.empty()) return patience;
  return unconfirmed_.front().sent_at + patience - env_.clock.steady();
}

void Relay::check_partner() {
  if (stage_ != Stage::kAttached || unconfirmed_.empty()) return;
  // A partner that is full of cuts which wait for other shards holds nobody back.
  const bool waits_for_commit =
      partner_.is_full() && partner_.durable().next_cut() > partner_.lowest_live_cut();
  if (waits_for_commit) return patience_->set(kPatience / 2);
  if (patience_left() > 0ns) return patience_->set(std::min(patience_left(), kPatience));
  is_partner_late_ = true;
  stage_ = Stage::kAttaching;
  go_on_alone("it does not keep up");
}

void Relay::go_on_alone(const std::string& why) {
  outage_.begin(
      fmt::format("{}: going on without the copy on {}: {}", terms_.shard, line_.node(), why));
  on_confirmed_();
}

void Relay::end_session(const Error& error) {
  const bool was_attached = stage_ == Stage::kAttached;
  was_turned_away_ |= std::exchange(stage_, Stage::kGreeting) != Stage::kGreeting && !was_attached;
  catch_up_.reset();
  if (pace_) pace_the_filling();
  before_queue_ = inbox_.newest();
  queue_.clear();
  unconfirmed_.clear();
  pending_bytes_ = confirmed_count_ = 0;
  patience_->cancel();
  lend_timer_->cancel();
  is_partner_late_ = false;
  if (was_attached) go_on_alone(error.message);
}

}  // namespace tidemark::ship
