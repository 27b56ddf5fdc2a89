#include "rejoin/tap.h"

#include "ship/batch.h"
#include "wire/pack.h"

namespace tidemark::rejoin {
namespace {

constexpr std::uint64_t kBatchBytes = 256 * kKiB;
constexpr std::uint64_t kMaxBytesInFlight = 8 * kMiB;
constexpr std::uint64_t kMaxBatchesInFlight = 512;
constexpr Nanos kTrickleDelay = 50ms;  // Usually a cut comes first.
constexpr const char* kTooFarBehind = "its copy fell too far behind during the rejoin";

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

Tap::Tap(env::Env env, ship::Outbox& outbox, ship::Terms terms, std::vector<std::string> copies)
    : env_(env),
      outbox_(outbox),
      volumes_(terms.volumes),
      epoch_(terms.epoch.number()),
      trickle_timer_(env.loop.timer([this] {
        is_trickle_due_ = true;
        pump();
      })),
      reader_(env.loop.worker("tap", env::Priority::kBackground)),
      line_(env, std::move(terms),
            {[this] { copy_clock_ = {}; },
             [this](ship::proto::ToSource message) { on_message(std::move(message)); },
             [this](const Error& error) {
               problem_ = "is not shipping: " + error.message;
               sent_.reset();
               catch_up_.reset();
               in_flight_.clear();
               bytes_in_flight_ = taken_ = 0;
               is_reading_ = false;
               channel_.renew();
             },
             [](const wire::Epoch&) {}}) {  // The node hears of that from its leader.
  outbox_.spare_from(store_.tail());
  line_.aim_at(std::move(copies));
}

bool Tap::can_follow_on(const ship::proto::Progress& held) const {
  return held.epoch() != 0 && held.round() == 0 && !held.has_newest() &&
         Lsn{held.exact().lsn()} >= store_.tail() &&
         store_.has_in_history(ship::from_wire(held.exact()));
}

void Tap::on_message(ship::proto::ToSource message) {
  if (message.has_digests() && catch_up_) {
    return catch_up_->on_digests(std::move(*message.mutable_digests()));
  }
  if (!message.has_ack()) return line_.hang_up({"its copy sent something unexpected"});
  last_ack_ = std::move(*message.mutable_ack());
  on_ack();
}

void Tap::begin_comparison() {
  sent_->set_format(ship::kVersion);
  sent_->set_epoch(epoch_);
  sent_->set_round(sent_->channel());
  sent_->clear_newest();
  sent_->clear_diverged_epoch();
  *sent_->mutable_exact() = ship::to_wire(store_.position(outbox_.settled()));
  auto ask = [this](const ship::proto::DigestRequest& request) {
    ship::proto::ToStandby message;
    *message.mutable_digest_request() = request;
    line_.send(wire::pack(message));
  };
  auto on_compared = [this](const Status& compared) {
    // It must not be destroyed inside its own call.
    env_.loop.post(
        channel_.guard([this, compared] { compared ? pump() : line_.hang_up(compared.error()); }));
  };
  catch_up_ =
      std::make_unique<ship::CatchUp>(env_.loop, ship::Original(store_), volumes_, std::nullopt,
                                      ship::CatchUp::Events{ask, on_compared, &store_.blocks()});
}

void Tap::on_ack() {
  const ship::proto::Progress& held = last_ack_->durable();
  copy_clock_.observe(last_ack_->sent_at(), env_.clock.boot());
  if (!sent_) {
    auto is_ours = [&](const wire::Position& at) {
      return store_.has_in_history(ship::from_wire(at));
    };
    if (held.epoch() == epoch_ &&
        !(is_ours(held.exact()) && (!held.has_newest() || is_ours(held.newest())))) {
      return line_.hang_up({"its copy holds writes that this disk does not"});
    }
    problem_.clear();
    sent_ = held;
    sent_->set_channel(env_.loop.random() | 1U);
    sent_->clear_partial();
    if (!can_follow_on(held)) begin_comparison();
  }
  for (; taken_ < last_ack_->batches_taken() && !in_flight_.empty(); ++taken_) {
    bytes_in_flight_ -= in_flight_.front();
    in_flight_.pop_front();
  }
  const Lsn committed{last_ack_->committed().source_position().lsn()};
  outbox_.spare_from(committed >= store_.tail() ? committed : delivered().value_or(position()));
  sent_->set_next_cut(std::max(sent_->next_cut(), last_ack_->lowest_live_cut()));
  if (sent_->next_cut() > 0) outbox_.gate().raise_number(sent_->next_cut() - 1);
  cuts_.drop_below(last_ack_->lowest_live_cut());
  pump();
}

void Tap::on_complete(const cut::CompleteCut& cut) {
  cuts_.add(cut);
  pump();
}

bool Tap::has_room() const {
  return !last_ack_->is_full() && in_flight_.size() < kMaxBatchesInFlight &&
         bytes_in_flight_ < kMaxBytesInFlight;
}

void Tap::pump() {
  if (!sent_ || is_reading_ || !has_room()) return;
  if (position() < store_.tail()) return line_.hang_up({kTooFarBehind});
  if (catch_up_ && catch_up_->is_done()) {
    catch_up_.reset();
    exact_from_ = store_.head();
  }
  const cut::CompleteCut* cut =
      catch_up_ ? nullptr : cuts_.first_from(std::max(position(), exact_from_), sent_->next_cut());
  const Lsn settled = std::max(outbox_.settled(), position());
  const bool reaches_cut = cut != nullptr && cut->lsn <= settled;
  const Lsn limit = reaches_cut ? cut->lsn : settled;
  if (reaches_cut || limit - position() >= kBatchBytes || (is_trickle_due_ && limit > position())) {
    const Lsn to = store_.boundary_within(position(), limit, kBatchBytes);
    return send_up_to(to, reaches_cut && to == limit ? cut : nullptr);
  }
  if (limit > position() && !trickle_timer_->is_set()) trickle_timer_->set(kTrickleDelay);
  if (catch_up_ && catch_up_->has_content()) send_differences();
}

ship::proto::ToStandby Tap::next_batch() {
  sent_->set_batches(sent_->batches() + 1);
  ship::proto::ToStandby head;
  *head.mutable_batch()->mutable_after() = *sent_;
  is_reading_ = true;
  return head;
}

void Tap::send(env::Message message) {
  is_reading_ = false;
  bytes_in_flight_ += in_flight_.emplace_back(message.body.size());
  line_.send(std::move(message));
  env_.loop.post(channel_.guard([this] { pump(); }));
}

void Tap::send_differences() {
  is_reading_ = true;
  catch_up_->read([this](Result<ship::Content> content) {
    if (!content) return line_.hang_up(content.error());
    ship::proto::ToStandby head = next_batch();
    for (const auto& piece : content->pieces) ship::add_piece(*head.mutable_batch(), piece);
    send(wire::pack(head, std::move(content->data)));
  });
}

void Tap::send_up_to(Lsn to, const cut::CompleteCut* cut) {
  is_trickle_due_ = false;
  trickle_timer_->cancel();
  std::shared_ptr<store::JournalReader> journal = store_.read_journal(position(), to);
  *sent_->mutable_exact() = ship::to_wire(store_.position(to));
  if (!catch_up_ && to >= exact_from_) sent_->clear_round();
  if (cut != nullptr) sent_->set_next_cut(cut->cut.number + 1);
  ship::proto::ToStandby head = next_batch();
  ship::proto::Progress& after = *head.mutable_batch()->mutable_after();
  if (cut != nullptr) *after.mutable_cut() = ship::dated(*cut, env_.clock, copy_clock_);
  reader_->compute([journal = std::move(journal),
                    head]() mutable { return read_batch(*std::exchange(journal, nullptr), head); },
                   channel_.guard([this](Result<env::Message> message) {
                     message ? send(std::move(*message)) : line_.hang_up(message.error());
                   }));
}

std::optional<Lsn> Tap::delivered() const {
  if (!last_ack_ || !can_follow_on(last_ack_->durable())) return std::nullopt;
  return Lsn{last_ack_->durable().exact().lsn()};
}

ship::SenderStatus Tap::status() const {
  ship::SenderStatus status{.is_connected = sent_.has_value(), .problem = problem_};
  if (last_ack_) status.note(*last_ack_, line_, env_.clock);
  return status;
}

}  // namespace tidemark::rejoin
