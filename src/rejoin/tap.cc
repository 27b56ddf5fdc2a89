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
      trickle_timer_(env.loop.timer([this] {
        is_trickle_due_ = true;
        pump();
      })),
      reader_(env.loop.worker("tap", env::Priority::kBackground)),
      line_(env, std::move(terms),
            {[this] { copy_clock_ = {}; },
             [this](const ship::proto::ToSource& message) { on_message(message); },
             [this](const Error& error) {
               problem_ = "is not shipping: " + error.message;
               sent_.reset();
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

void Tap::on_message(const ship::proto::ToSource& message) {
  if (!message.has_ack()) return line_.hang_up({"its copy sent something unexpected"});
  last_ack_ = message.ack();
  const Lsn committed{last_ack_->committed().source_position().lsn()};
  outbox_.spare_from(committed >= store_.tail() ? committed : delivered());
  copy_clock_.observe(last_ack_->sent_at(), env_.clock.boot());
  if (!sent_) {
    if (!can_follow_on(last_ack_->durable())) return line_.hang_up({kTooFarBehind});
    problem_.clear();
    sent_ = last_ack_->durable();
    sent_->set_channel(env_.loop.random() | 1U);
    sent_->clear_partial();
  }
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
  const ship::proto::Progress& held = last_ack_->durable();
  return !last_ack_->is_full() && sent_->batches() - held.batches() < kMaxBatchesInFlight &&
         position() - Lsn{held.exact().lsn()} < kMaxBytesInFlight;
}

void Tap::pump() {
  if (!sent_ || is_reading_ || !has_room()) return;
  if (position() < store_.tail()) return line_.hang_up({kTooFarBehind});
  const cut::CompleteCut* cut = cuts_.first_from(position(), sent_->next_cut());
  const Lsn settled = std::max(outbox_.settled(), position());
  const bool reaches_cut = cut != nullptr && cut->lsn <= settled;
  const Lsn limit = reaches_cut ? cut->lsn : settled;
  if (reaches_cut || limit - position() >= kBatchBytes || (is_trickle_due_ && limit > position())) {
    const Lsn to = store_.boundary_within(position(), limit, kBatchBytes);
    return send_up_to(to, reaches_cut && to == limit ? cut : nullptr);
  }
  if (limit > position() && !trickle_timer_->is_set()) trickle_timer_->set(kTrickleDelay);
}

void Tap::send_up_to(Lsn to, const cut::CompleteCut* cut) {
  is_trickle_due_ = false;
  trickle_timer_->cancel();
  std::shared_ptr<store::JournalReader> journal = store_.read_journal(position(), to);
  *sent_->mutable_exact() = ship::to_wire(store_.position(to));
  sent_->set_batches(sent_->batches() + 1);
  if (cut != nullptr) sent_->set_next_cut(cut->cut.number + 1);
  ship::proto::ToStandby head;
  ship::proto::Progress& after = *head.mutable_batch()->mutable_after() = *sent_;
  if (cut != nullptr) *after.mutable_cut() = ship::dated(*cut, env_.clock, copy_clock_);
  is_reading_ = true;
  reader_->compute([journal = std::move(journal),
                    head]() mutable { return read_batch(*std::exchange(journal, nullptr), head); },
                   channel_.guard([this](Result<env::Message> message) {
                     is_reading_ = false;
                     if (!message) return line_.hang_up(message.error());
                     line_.send(std::move(*message));
                     pump();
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
