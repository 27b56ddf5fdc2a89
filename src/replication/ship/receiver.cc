#include "ship/receiver.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/digest_line.h"
#include "ship/original.h"
#include "store/blocks.h"
#include "wire/images.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::ship {
namespace {

constexpr std::size_t kMaxUnpacked = 8;
static_assert(kMaxUnpacked <= dedup::Window::kMostUnstored);
// More than a sender keeps in flight, so only a broken one is ever refused.
constexpr std::uint64_t kMaxArrivedBytes = 64 * kMiB;
constexpr std::size_t kMaxArrivedBatches = 2048;
constexpr std::size_t kMaxProgressBytes = 400;
constexpr std::uint64_t kMostGatheredBytes = 384 * kKiB;  // A cut waits while they are unpacked.
constexpr Nanos kLongestGathering = 30ms;                 // Usually a cut comes first.

std::vector<std::uint64_t> whole_members(const wire::SiteRecord& record) {
  wire::SiteRecord bare;
  *bare.mutable_members() = record.members();
  bare = wire::as_whole(std::move(bare));
  const auto& shards =
      record.members().version() != 0 ? bare.members().shards() : record.epoch().members();
  return {shards.begin(), shards.end()};
}

}  // namespace

Receiver::Receiver(env::Env env, Inbox& inbox, env::Worker& worker, const Terms& terms,
                   Events events)
    : env_(env),
      inbox_(inbox),
      worker_(worker),
      terms_(terms),
      events_(std::move(events)),
      resolver_(env, inbox.store(), [this] { on_inbox_change(); }) {
  // A coarse extent may reach past a volume's size, as far as its file goes.
  for (const auto& [id, size] : terms.volumes)
    bounds_[id] = inbox.store().volume_size(id).value_or(0);
  if (!terms.layout) return;
  for (const std::uint32_t id : terms.layout->removed()) bounds_.emplace(VolumeId{id}, UINT64_MAX);
}

void Receiver::drop_removed_volumes(Batch& batch) const {
  auto is_removed = [this](const backlog::Piece& piece) {
    return !terms_.volumes.contains(piece.extent.volume);
  };
  if (bounds_.size() == terms_.volumes.size()) return;
  if (std::ranges::none_of(batch.pieces.list, is_removed)) return;
  Bytes kept;
  ByteView rest = batch.data;
  for (const backlog::Piece& piece : batch.pieces.list) {
    if (piece.is_zero) continue;
    if (!is_removed(piece)) kept += rest.substr(0, piece.extent.length);
    rest.remove_prefix(piece.extent.length);
  }
  std::erase_if(batch.pieces.list, is_removed);
  batch.pieces.data_bytes = kept.size();
  batch.data = std::move(kept);
}

void Receiver::on_message(proto::ToStandby message, Bytes body) {
  if (acknowledged_ && message.has_batch()) {
    const Status taken = take(std::move(*message.mutable_batch()), std::move(body));
    if (!taken) events_.on_error(taken.error());
  } else if (acknowledged_ && message.has_digest_request()) {
    question_ = Question{std::move(*message.mutable_digest_request()), arrived_count_};
    answer_in_turn();
  } else {
    events_.on_error({"the source sent something unexpected"});
  }
}

// Checksums from before an earlier batch would call a block equal that the batch then changes.
void Receiver::answer_in_turn() {
  if (!question_) return;
  if (appended_ < question_->after_batches && rule_holds("compare-after-earlier-batches")) return;
  const proto::DigestRequest request = std::move(question_->request);
  question_.reset();
  answer(request);
}

void Receiver::answer(const proto::DigestRequest& request) {
  auto reply = [this](Result<proto::Digests> digests) {
    if (!digests) return events_.on_error(digests.error());
    proto::ToSource message;
    *message.mutable_digests() = std::move(*digests);
    events_.send(wire::pack(message));
  };
  if (!request.unvouched().empty()) {
    std::vector<store::FoundBlock> theirs;
    for (const auto& block : request.unvouched()) {
      theirs.push_back({VolumeId{block.volume()}, block.offset(), store::BlockSum{block.sum()}});
    }
    auto on_kept = [reply](const Status& kept) {
      kept ? reply({}) : reply(std::unexpected(kept.error()));
    };
    return inbox_.store().blocks().keep_rivals_of(std::move(theirs), lifetime_.guard(on_kept));
  }
  if (!request.has_changes()) {
    if (!answerer_)
      answerer_.emplace(env_.loop, Original(inbox_.store()).compared(), terms_.volumes);
    return answerer_->answer(request.question(), [reply](Result<compare::proto::Answer> answer) {
      answer ? reply(as_digests(std::move(*answer))) : reply(std::unexpected(answer.error()));
    });
  }
  events_.changes(request.changes(), lifetime_.guard([reply](proto::Changes changes) {
    proto::Digests digests;
    *digests.mutable_changes() = std::move(changes);
    reply(std::move(digests));
  }));
}

Status Receiver::take(proto::Batch head, Bytes body) {
  auto pieces = pieces_of(head, bounds_);
  TRY(pieces);
  const proto::Progress& after = head.after();
  const bool is_of_epoch =
      after.epoch() == terms_.epoch.number() || (head.is_catch_up() && after.epoch() == 0);
  if (after.format() != kVersion || !is_of_epoch || after.ByteSizeLong() > kMaxProgressBytes) {
    return fail("a batch is malformed");
  }
  if (!head.is_compressed() && !head.has_references()) TRY(verify(head, *pieces, body));
  if (after.has_cut()) {
    head.mutable_after()->mutable_cut()->set_unix_ms(unix_ms_of(env_.clock, after.cut()));
  }
  arrived_bytes_ += body.size();
  if (arrived_bytes_ > kMaxArrivedBytes || arrived_.size() >= kMaxArrivedBatches) {
    return fail("the source sent far more than was acknowledged");
  }
  if (head.wants_receipt() && head.after().has_cut() && appended_ + gathered_ < arrived_count_) {
    // Earlier batches wait, perhaps for the disk. This names none, and shows that the copy runs.
    proto::ToSource sign_of_life;
    sign_of_life.set_receipt(0);
    events_.send(wire::pack(sign_of_life));
  }
  ++arrived_count_;
  ++gathered_;
  gathered_bytes_ += pieces->data_bytes;
  const bool waits =
      head.may_wait() && gathered_ < kMaxUnpacked && gathered_bytes_ < kMostGatheredBytes;
  arrived_.push_back({std::move(head), std::move(*pieces), std::move(body)});
  if (!waits) {
    stop_gathering();
  } else if (!gather_timer_->is_set()) {
    gather_timer_->set(kLongestGathering);
  }
  return {};
}

void Receiver::stop_gathering() {
  gather_timer_->cancel();
  gathered_ = gathered_bytes_ = 0;
  on_inbox_change();
}

void Receiver::on_inbox_change() {
  proto::ToSource receipt;
  do {
    while (!unpacked_.empty() && inbox_.has_room(unpacked_.front().pieces)) {
      Batch& batch = unpacked_.front();
      drop_removed_volumes(batch);
      inbox_.append(batch.pieces, batch.data, batch.head.after());
      ++appended_;
      if (batch.head.wants_receipt()) receipt.set_receipt(batch.head.after().batches());
      batch.head.set_may_wait(unpacked_.size() > 1);
      events_.on_batch(batch.pieces, batch.data, batch.head);
      unpacked_.pop_front();
    }
    unpack_more();
  } while (!unpacked_.empty() && inbox_.has_room(unpacked_.front().pieces));
  if (arrived_.empty() && unpacking_ == 0 && unpacked_.empty()) resolver_.note_all_stored();
  answer_in_turn();
  if (receipt.has_receipt()) events_.send(wire::pack(receipt));
  acknowledge();
}

std::uint64_t Receiver::waiting_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto* batches : {&arrived_, &unpacked_}) {
    for (const Batch& batch : *batches) bytes += batch.pieces.data_bytes;
  }
  return bytes;
}

Status Receiver::Batch::unpack(Decompressor& decompressor) {
  if (!is_packed()) return {};
  if (head.is_compressed()) {
    auto plain =
        decompressor.decompress(data, assembly ? assembly->sent_bytes() : pieces.data_bytes);
    TRY(plain);
    data = std::move(*plain);
  }
  if (assembly) {
    auto whole = std::exchange(assembly, nullptr)->run(data);
    TRY(whole);
    data = std::move(*whole);
  }
  return verify(head, pieces, data);
}

void Receiver::unpack_more() {
  for (; admitted_ + gathered_ < arrived_.size() &&
         admitted_ + unpacking_ + unpacked_.size() < kMaxUnpacked;
       ++admitted_) {
    Batch& batch = arrived_[admitted_];
    if (!batch.head.has_references()) continue;
    batch.assembly = resolver_.admit(batch.pieces.list, batch.head.references());
  }
  std::vector<Batch> packed;
  while (admitted_ > 0 && (!arrived_.front().assembly || arrived_.front().assembly->is_ready())) {
    Batch batch = std::move(arrived_.front());
    arrived_.pop_front();
    --admitted_;
    arrived_bytes_ -= batch.data.size();
    if (!batch.is_packed() && unpacking_ == 0) {
      unpacked_.push_back(std::move(batch));
    } else {
      ++unpacking_;
      packed.push_back(std::move(batch));
    }
  }
  if (!packed.empty()) unpack_together(std::move(packed));
}

void Receiver::unpack_together(std::vector<Batch> batches) {
  const bool refers = std::ranges::any_of(
      batches, [](const Batch& batch) { return batch.head.references().gaps_size() > 0; });
  worker_.compute(
      [batches = std::move(batches),
       decompressor = decompressor_]() mutable -> Result<std::vector<Batch>> {
        for (Batch& batch : batches) TRY(batch.unpack(*decompressor));
        return std::move(batches);
      },
      lifetime_.guard([this, refers](Result<std::vector<Batch>> unpacked) {
        if (!unpacked && refers) return refuse_references(unpacked.error());
        if (!unpacked) return events_.on_error(unpacked.error());
        unpacking_ -= unpacked->size();
        std::ranges::move(*unpacked, std::back_inserter(unpacked_));
        on_inbox_change();
      }));
}

void Receiver::refuse_references(const Error& error) {
  proto::ToSource message;
  message.set_reference_failed(true);
  events_.send(wire::pack(message));
  events_.on_error(
      {"a batch that refers to bytes of this copy must be sent again in full: " + error.message});
}

void Receiver::acknowledge() {
  // The first ack must cover all that an earlier channel left in the journal.
  if (!acknowledged_ && !inbox_.is_settled()) return;
  const Commitment& commitment = inbox_.commitment();
  const std::uint64_t lowest_live = wire::lowest_live_number(commitment.record);
  const std::uint64_t committed = inbox_.is_in_step() ? commitment.record.committed().number() : 0;
  const proto::Progress* held = &inbox_.durable();
  if (const proto::Progress* confirmed = events_.confirmed();
      acknowledged_ && confirmed != nullptr) {
    if (confirmed->batches() < held->batches()) held = confirmed;
    if (held->batches() < acknowledged_progress_.batches()) held = &acknowledged_progress_;
  }
  const std::uint64_t taken = appended_ - inbox_.unsynced_batches();
  const bool tells_of_commits = !events_.is_from_partner || committed == 0 || is_full();
  // While a partner confirms, a batch is news only once it has. Neither term of the sum falls.
  const auto news =
      std::tuple(held == &inbox_.durable() ? taken : std::get<0>(*acknowledged_),
                 (tells_of_commits ? lowest_live : 0) + commitment.record.members().version(),
                 tells_of_commits ? committed : UINT64_MAX, is_full(), events_.is_sick());
  const bool moved = held->batches() != acknowledged_progress_.batches();
  if (std::exchange(acknowledged_, news) == news && !moved) return;
  acknowledged_progress_ = *held;

  proto::ToSource message;
  proto::Ack& ack = *message.mutable_ack();
  *ack.mutable_durable() = acknowledged_progress_;
  ack.mutable_durable()->clear_secret();
  ack.set_batches_taken(taken);
  if (inbox_.is_in_step()) *ack.mutable_committed() = *commitment.image;
  if (wire::has_two_images(commitment.record)) {
    *ack.mutable_whole() = commitment.record.members().whole();
    if (const proto::HeldCut* whole = commitment.whole()) *ack.mutable_held_whole() = *whole;
  }
  ack.set_lowest_live_cut(lowest_live);
  ack.set_is_outsider(!wire::is_member(commitment.record, terms_.shard));
  const std::vector<std::uint64_t> members = whole_members(commitment.record);
  if (std::exchange(acknowledged_members_, members) != members) {
    ack.mutable_members()->Assign(members.begin(), members.end());
  }
  if (terms_.layout) {
    for (const std::uint32_t id : terms_.layout->removed()) {
      const auto size = inbox_.store().volume_size(VolumeId{id});
      if (size) (*ack.mutable_unused_files())[id] = *size;
    }
  }
  ack.set_is_full(is_full());
  ack.set_is_sick(events_.is_sick());
  ack.set_is_slow_to_read(resolver_.is_slow());
  if (inbox_.lacks_committed()) *ack.mutable_lacks() = commitment.record.committed();
  if (ack.has_lacks() && ack.is_outsider()) ack.set_outsiders_image(inbox_.image_cut());
  *ack.mutable_sent_at() = moment_of(env_.clock, env_.clock.boot());
  ack.set_store_id(inbox_.store().id());
  events_.send(wire::pack(message));
}

}  // namespace tidemark::ship
