#include "ship/transfer_sender.h"

#include "ship/batch.h"

namespace tidemark::ship {
namespace {

constexpr std::size_t kMostEncoding = 4;

Content without_marks(const Content& content) {
  Content sound;
  ByteView rest = content.data;
  for (const backlog::Piece& piece : content.pieces) {
    if (piece.is_zero) sound.pieces.push_back(piece);
    for (auto at = piece.extent.offset; !piece.is_zero && at < piece.extent.end();) {
      const auto end =
          std::min(piece.extent.end(), (at / store::kBlockBytes + 1) * store::kBlockBytes);
      const ByteView block = rest.substr(0, end - at);
      if (!store::find_mark(piece.extent.volume, at, block)) {
        sound.pieces.push_back(
            {{piece.extent.volume, at, block.size()}, false, store::checksum_of(block)});
        sound.data.append(block);
      }
      rest.remove_prefix(block.size());
      at = end;
    }
  }
  return sound;
}

}  // namespace

TransferSender::TransferSender(env::Env env, const Original& original, Order order,
                               Callback<Status> done)
    : env_(env),
      order_(std::move(order)),
      done_(std::move(done)),
      effort_(env.clock.steady()),
      timer_(env.loop.timer([this] { pump(); })),
      line_(env, transfer_callee(order_.shard, order_.node)),
      catch_up_(env.loop, counting(original), order_.volumes, std::nullopt,
                {[this](const proto::DigestRequest& wanted) {
                   unasked_ = wanted;
                   timer_->set(0ns);
                 },
                 [this](const Status& compared) { compared ? pump() : finish(compared); }}),
      worker_(env.loop.worker("transfer", env::Priority::kBackground)) {}

Original TransferSender::counting(Original original) {
  original.read = [this, read = original.read](const Extent& extent, Callback<Result<Bytes>> done) {
    charge(scan_due_, extent.length);
    read(extent, std::move(done));
  };
  return original;
}

void TransferSender::charge(Nanos& due, std::uint64_t bytes) const {
  // A little may be made up for, since timers are late.
  if (rate_ != 0) due = std::max(due, env_.clock.steady() - 20ms) + time_for(bytes);
}

void TransferSender::pump() {
  if (!done_) return;
  if (catch_up_.is_done() && open_batches_ == 0) return finish({});
  const Nanos now = env_.clock.steady();
  if (unasked_ && now >= scan_due_) ask_digests(*std::exchange(unasked_, std::nullopt));
  Nanos next = unasked_ ? scan_due_ : Nanos::max();
  while (catch_up_.has_content() && encoding_ < kMostEncoding && link_bytes_ < window_.bytes() &&
         open_batches_ < kMostTransferBatches &&
         open_bytes_ + kMaxBatchBytes <= kMostTransferBytes) {
    if (rate_ != 0 && now < send_due_ + time_for(reading_ * kMaxBatchBytes)) {
      next = std::min(next, send_due_ + time_for(reading_ * kMaxBatchBytes));
      break;
    }
    ++reading_;
    ++open_batches_;
    open_bytes_ += kMaxBatchBytes;
    catch_up_.read([this](Result<Content> content) {
      --reading_;
      if (!content) return finish(std::unexpected(content.error()));
      encode(order_.skips_marks ? without_marks(*content) : std::move(*content));
      pump();
    });
  }
  if (next != Nanos::max() && !timer_->is_set()) timer_->set(std::min(next - now, Nanos{10ms}));
}

void TransferSender::ask_digests(const proto::DigestRequest& wanted) {
  proto::TransferRequest request;
  request.set_ticket(order_.ticket);
  *request.mutable_digests() = wanted;
  for (const auto& [id, size] : order_.volumes) {
    (*request.mutable_sizes())[std::to_underlying(id)] = size;
  }
  line_.ask(std::move(request), {}, [this](Result<TransferLine::Answer> answer) {
    if (!answer) return finish(std::unexpected(answer.error()));
    catch_up_.on_digests(std::move(*answer->reply.mutable_digests()));
  });
}

void TransferSender::encode(Content content) {
  struct Job {
    proto::Batch head;
    Bytes body;
    Nanos took{};
  };
  const std::uint64_t plain_bytes = content.data.size();
  charge(send_due_, plain_bytes);
  ++encoding_;
  open_bytes_ -= kMaxBatchBytes - plain_bytes;
  worker_->compute(
      [this, content = std::move(content), level = effort_.zstd_level()]() mutable {
        const Nanos began = env_.clock.steady();
        Job job{.body = std::move(content.data)};
        for (const backlog::Piece& piece : content.pieces) add_piece(job.head, piece);
        job.head.set_is_compressed(compressor_.compress(job.body, level));
        job.took = env_.clock.steady() - began;
        return job;
      },
      [this, plain_bytes](Job job) {
        --encoding_;
        effort_.add_work(job.took, true, env_.clock.steady());
        send(std::move(job.head), std::move(job.body), plain_bytes);
        pump();
      });
}

void TransferSender::send(proto::Batch head, Bytes body, std::uint64_t plain_bytes) {
  proto::TransferRequest bare;
  bare.set_ticket(order_.ticket);
  proto::TransferRequest request = bare;
  *request.mutable_batch() = std::move(head);
  link_bytes_ += body.size();
  auto on_written = [this, plain_bytes](const Result<TransferLine::Answer>& answer) {
    if (!answer) return finish(std::unexpected(answer.error()));
    --open_batches_;
    open_bytes_ -= plain_bytes;
    moved_bytes_ += plain_bytes;
    pump();
  };
  // The window goes by receipts, so that the receiver's syncs do not pass for a queue on the link.
  auto on_received = [this, bytes = body.size(),
                      sent_at = env_.clock.steady()](const Result<TransferLine::Answer>& answer) {
    if (!answer) return finish(std::unexpected(answer.error()));
    const Nanos now = env_.clock.steady();
    window_.add_delivered(bytes, now - sent_at, now);
    link_bytes_ -= bytes;
    pump();
  };
  line_.ask(std::move(request), std::move(body), on_written);
  line_.ask(std::move(bare), {}, on_received);
}

void TransferSender::finish(Status outcome) {
  if (done_) std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tidemark::ship
