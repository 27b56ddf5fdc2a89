#include "takeover/local_feed.h"

#include "base/rules.h"
#include "ship/batch.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

constexpr std::uint64_t kBatchBytes = 256 * kKiB;
constexpr std::uint64_t kMaxBytesInFlight = 8 * kMiB;
constexpr std::uint64_t kMaxHeadStartInFlight = 2 * kMiB;  // Records queue behind it.
constexpr std::uint64_t kMaxBatchesInFlight = 512;
constexpr Nanos kTrickleDelay = 50ms;  // Each batch costs the copy's disk a flush.
constexpr Nanos kLongestCurrentLag = 2s;
// Of a copy that the journal has passed. The tails would else grow for one that takes nothing.
constexpr Nanos kLongestStandstill = 10s;

Result<env::Message> read_batch(store::JournalReader& journal, ship::proto::ToStandby head) {
  Bytes data;
  TRY(journal.for_each([&](const store::Record& record, ByteView payload) {
    if (record.kind == store::RecordKind::kNote) return;
    ship::add_piece(*head.mutable_batch(),
                    {record.extent, record.kind == store::RecordKind::kZero, record.checksum});
    data += payload;
  }));
  return wire::pack(head, std::move(data));
}

}  // namespace

LocalFeed::LocalFeed(env::Env env, ship::Outbox& outbox, ship::Terms terms, Aim aim, Events events)
    : env_(env),
      outbox_(outbox),
      volumes_(terms.volumes),
      in_first_copy_(in_first_copy(terms)),
      epoch_(terms.epoch.number()),
      aim_(std::move(aim)),
      events_(std::move(events)),
      trickle_timer_(env.loop.timer([this] {
        is_trickle_due_ = true;
        pump();
      })),
      reader_(env.loop.worker("local", env::Priority::kBackground)),
      line_(env, std::move(terms),
            {[this] { copy_clock_ = {}; },
             [this](ship::proto::ToSource message) { on_message(std::move(message)); },
             [this](const Error& error) { on_close(error); },
             [](const wire::Epoch&) {}}) {  // The node hears of that from its leader.
  outbox_.spare_from(store_.tail());
  line_.aim_at({aim_.node});
}

void LocalFeed::on_close(const Error& error) {
  problem_ = error.message;
  if (sent_) carry_until_ = std::max(carry_until_, std::min(position(), store_.head()));
  sent_.reset();
  catch_up_.reset();
  head_start_.reset();
  reads_.clear();
  batch_ends_.clear();
  in_flight_.clear();
  bytes_in_flight_ = taken_ = 0;
  is_reading_ = false;
  channel_.renew();
}

bool LocalFeed::is_ours(const ship::proto::Progress& held) const {
  return store_.has_in_history(ship::from_wire(held.exact())) &&
         (!held.has_newest() || store_.has_in_history(ship::from_wire(held.newest())));
}

bool LocalFeed::is_whole(const ship::proto::Progress& held) const {
  return held.epoch() == epoch_ && held.round() == 0 && !held.has_newest() && is_ours(held);
}

void LocalFeed::on_message(ship::proto::ToSource message) {
  if (message.has_digests() && catch_up_) {
    return catch_up_->on_digests(std::move(*message.mutable_digests()));
  }
  if (message.has_digests() && head_start_) {
    return head_start_->on_digests(std::move(*message.mutable_digests()));
  }
  if (!message.has_ack()) return line_.hang_up({"its copy sent something unexpected"});
  last_ack_ = std::move(*message.mutable_ack());
  on_ack();
}

void LocalFeed::ask_digests(const ship::proto::DigestRequest& request) {
  ship::proto::ToStandby message;
  *message.mutable_digest_request() = request;
  line_.send(wire::pack(message));
}

void LocalFeed::begin_comparison() {
  sent_->set_format(ship::kVersion);
  sent_->set_epoch(epoch_);
  sent_->set_round(sent_->channel());
  sent_->clear_newest();
  sent_->clear_diverged_epoch();
  *sent_->mutable_exact() = ship::to_wire(store_.position(outbox_.settled()));
  auto on_compared = [this](const Status& compared) {
    // It must not be destroyed inside its own call.
    env_.loop.post(
        channel_.guard([this, compared] { compared ? pump() : line_.hang_up(compared.error()); }));
  };
  catch_up_ = std::make_unique<ship::CatchUp>(
      env_.loop, ship::Original(store_), volumes_, std::nullopt,
      ship::CatchUp::Events{std::bind_front(&LocalFeed::ask_digests, this), on_compared,
                            &store_.blocks()});
}

Status LocalFeed::begin_channel(const ship::proto::Progress& held) {
  const bool is_strange = held.epoch() == epoch_ && !is_ours(held);
  if (is_strange && (aim_.sends_cuts || !events_.is_shipping())) {
    return fail("its copy holds writes that this disk does not");
  }
  if (!aim_.sends_cuts) {
    // A restore that gave writes up claims every position of the eras before.
    const bool is_from_before =
        held.epoch() == epoch_ && ship::era_of(ship::reach_of(held)) < ship::era_of(store_.head());
    ship::proto::ToStandby message;
    message.mutable_follow()->set_committed(std::to_underlying(events_.committed()));
    message.mutable_follow()->set_is_foreign(is_strange || is_from_before);
    *message.mutable_follow()->mutable_run_ends() = ship::to_wire(store_.run_ends());
    line_.send(wire::pack(message));
  }
  sent_ = held;
  sent_->set_channel(env_.loop.random() | 1U);
  sent_->clear_partial();
  if (!is_whole(held) || position() < store_.tail()) {
    begin_comparison();
  } else if (!in_first_copy_.empty()) {
    head_start_.emplace(
        env_.loop, store_, in_first_copy_,
        HeadStart::Events{std::bind_front(&LocalFeed::ask_digests, this), [this] { pump_soon(); }});
  }
  needs_from_ = position();
  return {};
}

void LocalFeed::on_ack() {
  copy_clock_.observe(last_ack_->sent_at(), env_.clock.boot());
  if (!sent_) {
    const Status begun = begin_channel(last_ack_->durable());
    if (!begun) return line_.hang_up(begun.error());
  }
  for (; taken_ < last_ack_->batches_taken() && !in_flight_.empty(); ++taken_) {
    bytes_in_flight_ -= in_flight_.front().body_bytes;
    needs_from_ = in_flight_.front().end;
    in_flight_.pop_front();
    taken_at_ = env_.clock.steady();
  }
  const Lsn committed{last_ack_->committed().source_position().lsn()};
  spare_from(aim_.sends_cuts && committed >= store_.tail() ? committed : needs_from_);
  if (aim_.sends_cuts) {
    sent_->set_next_cut(std::max(sent_->next_cut(), last_ack_->lowest_live_cut()));
    if (sent_->next_cut() > 0) outbox_.gate().raise_number(sent_->next_cut() - 1);
  }
  cuts_.drop_below(aim_.sends_cuts ? last_ack_->lowest_live_cut() : sent_->next_cut());
  pump();
}

void LocalFeed::on_complete(const cut::CompleteCut& cut, bool is_viewed) {
  if (aim_.sends_cuts || is_viewed) cuts_.add(cut);
}

bool LocalFeed::has_room_for_a_body() const {
  return !last_ack_->is_full() &&
         bytes_in_flight_ + reads_.size() * kBatchBytes < kMaxBytesInFlight;
}

void LocalFeed::time_the_copy() {
  if (needs_from_ < awaited_) return;
  awaited_ = outbox_.settled();
  awaited_since_ = env_.clock.steady();
}

void LocalFeed::plan_batches() {
  while (!batch_ends_.empty() && batch_ends_.front() <= position()) batch_ends_.pop_front();
  auto planned = [this] { return batch_ends_.empty() ? position() : batch_ends_.back(); };
  if (planned() < store_.tail()) batch_ends_.push_back(store_.tail());
  for (const Lsn settled = outbox_.settled(); planned() + kBatchBytes < settled;) {
    batch_ends_.push_back(store_.boundary_within(planned(), settled, kBatchBytes));
  }
}

// On the copy's node, if the next batch may name its records.
std::optional<HeldTail> LocalFeed::usable_tail() const {
  const std::optional<HeldTail> tail = events_.tail_on(aim_.node);
  if (!tail || position() < std::max(tail->begin, carry_until_)) return std::nullopt;
  // What the applier has taken may soon leave the journal, so that waits for no mirror.
  const bool is_leaving = position() >= store_.tail() && position() < store_.scheduled();
  return is_leaving && tail->end <= position() ? std::nullopt : tail;
}

void LocalFeed::pump() {
  if (!sent_) return;
  time_the_copy();
  plan_batches();
  if (is_reading_) return;
  const std::optional<HeldTail> tail = usable_tail();
  const bool has_left_journal = position() < store_.tail();
  const bool stands_still =
      env_.clock.steady() - std::max(taken_at_, awaited_since_) > kLongestStandstill;
  if (has_left_journal && (!tail || stands_still)) {
    return line_.hang_up({"its copy fell too far behind"});
  }
  if (in_flight_.size() >= kMaxBatchesInFlight || position() - needs_from_ >= store_.capacity()) {
    return;
  }
  if (catch_up_ && catch_up_->is_done()) {
    catch_up_.reset();
    exact_from_ = store_.head();
  }
  const cut::CompleteCut* cut =
      catch_up_ ? nullptr : cuts_.first_from(std::max(position(), exact_from_), sent_->next_cut());
  const Lsn answerable =
      rule_holds("a-local-copy-takes-only-answerable-writes") ? outbox_.settled() : store_.head();
  const Lsn unread = reads_.empty() ? store_.head() : reads_.front();
  const Lsn wanted = std::clamp(answerable, position(), cut != nullptr ? cut->lsn : unread);
  const bool is_urgent = position() < store_.scheduled();
  const Lsn limit = tail ? std::clamp(tail->end, position(), wanted) : wanted;
  const bool reaches_cut = cut != nullptr && cut->lsn == limit;
  // Also an idle shard's copy must learn that it is exact, and that its owner has found it so.
  const bool owes_word =
      !catch_up_ && (sent_->round() != 0 ? limit >= exact_from_ : taken_ + in_flight_.size() == 0);
  const bool is_due = reaches_cut || owes_word || limit - position() >= kBatchBytes ||
                      ((is_trickle_due_ || is_urgent) && limit > position());
  if (is_due && (tail || has_room_for_a_body())) {
    const Lsn to = has_left_journal ? std::min(batch_ends_.front(), limit)
                                    : store_.boundary_within(position(), limit, kBatchBytes);
    return send_up_to(to, reaches_cut && to == limit ? cut : nullptr, tail);
  }
  if (wanted > position() && !trickle_timer_->is_set()) trickle_timer_->set(kTrickleDelay);
  while (catch_up_ && catch_up_->has_content() && has_room_for_a_body()) send_differences();
  if (head_start_ && has_room_for_a_body() && bytes_in_flight_ < kMaxHeadStartInFlight &&
      !is_unwell()) {
    if (auto content = head_start_->take(answerable)) send_content(std::move(*content));
  }
}

void LocalFeed::pump_soon() {
  env_.loop.post(channel_.guard([this] { pump(); }));
}

ship::proto::ToStandby LocalFeed::next_batch() {
  sent_->set_batches(sent_->batches() + 1);
  ship::proto::ToStandby head;
  *head.mutable_batch()->mutable_after() = *sent_;
  if (!aim_.sends_cuts) {
    // A comparison sends what differs there, which is not all that changed.
    const Lsn compared_to = rule_holds("no-list-across-a-comparison") ? exact_from_ : Lsn{};
    head.mutable_batch()->set_relay_exact(
        std::to_underlying(std::max(events_.committed(), compared_to)));
  }
  return head;
}

void LocalFeed::send(env::Message message) {
  in_flight_.push_back({position(), message.body.size()});
  bytes_in_flight_ += message.body.size();
  line_.send(std::move(message));
  pump_soon();
}

// Such a batch may overtake records that are being read, and claim them. That counts for nothing,
// since it has `round` set, and only a batch after both clears that.
void LocalFeed::send_differences() {
  reads_.push_back(store_.head());
  catch_up_->read([this](Result<ship::Content> content) {
    reads_.pop_front();
    content ? send_content(std::move(*content)) : line_.hang_up(content.error());
  });
}

void LocalFeed::send_content(ship::Content content) {
  ship::proto::ToStandby head = next_batch();
  for (const auto& piece : content.pieces) ship::add_piece(*head.mutable_batch(), piece);
  send(wire::pack(head, std::move(content.data)));
}

void LocalFeed::send_up_to(Lsn to, const cut::CompleteCut* cut,
                           const std::optional<HeldTail>& tail) {
  is_trickle_due_ = false;
  trickle_timer_->cancel();
  const Lsn from = position();
  *sent_->mutable_exact() = ship::to_wire(store_.position(to));
  if (!catch_up_ && to >= exact_from_) sent_->clear_round();
  if (cut != nullptr) sent_->set_next_cut(cut->cut.number + 1);
  ship::proto::ToStandby head = next_batch();
  ship::proto::Progress& after = *head.mutable_batch()->mutable_after();
  if (cut != nullptr) *after.mutable_cut() = ship::dated(*cut, env_.clock, copy_clock_);
  if (to == from) return send(wire::pack(head));
  if (tail) {
    head.mutable_batch()->mutable_in_tail()->set_id(tail->id);
    head.mutable_batch()->mutable_in_tail()->set_begin(std::to_underlying(from));
    return send(wire::pack(head));
  }
  std::shared_ptr<store::JournalReader> journal = store_.read_journal(from, to);
  is_reading_ = true;
  reader_->compute([journal = std::move(journal),
                    head]() mutable { return read_batch(*std::exchange(journal, nullptr), head); },
                   channel_.guard([this](Result<env::Message> message) {
                     is_reading_ = false;
                     message ? send(std::move(*message)) : line_.hang_up(message.error());
                   }));
}

std::optional<Lsn> LocalFeed::delivered() const {
  if (!last_ack_ || !is_whole(last_ack_->durable())) return std::nullopt;
  const Lsn held{last_ack_->durable().exact().lsn()};
  // What is on its way need not be in the journal any more.
  return held >= store_.tail() || held == needs_from() ? std::optional(held) : std::nullopt;
}

bool LocalFeed::is_catching_up() const {
  return sent_ && (sent_->round() != 0 || taken_ == 0 || !delivered());
}

std::string LocalFeed::why_not_current() const {
  if (!sent_) return problem_.empty() ? aim_.node + " has not answered yet" : problem_;
  if (is_catching_up()) return "it is catching up";
  const bool is_late =
      needs_from_ < awaited_ && env_.clock.steady() - awaited_since_ > kLongestCurrentLag;
  return is_late ? "its disk is slow or full" : "";
}

ship::SenderStatus LocalFeed::status() const {
  ship::SenderStatus status{.is_connected = sent_.has_value()};
  if (!sent_ && !problem_.empty()) status.problem = "is not shipping: " + problem_;
  if (last_ack_) status.note(*last_ack_, line_, env_.clock);
  return status;
}

}  // namespace tidemark::takeover
