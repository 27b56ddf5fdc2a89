#include "repair/settlement.h"

#include <algorithm>

namespace tidemark::repair {
namespace {

constexpr std::uint64_t kPieceBytes = 128 * kKiB;
constexpr Nanos kPause = 5ms;
constexpr Nanos kRetryDelay = 1s;

}  // namespace

Settlement::Settlement(const Copy& copy, Peers& peers, const Extent& range, Callback<> done)
    : copy_(copy),
      peers_(peers),
      range_(range),
      left_(range),
      done_(std::move(done)),
      timer_(copy.env.loop.timer([this] { step(); })) {
  timer_->set(0ns);
}

void Settlement::step() {
  lifetime_.renew();
  canvass_.reset();
  if (!range_.lies_within(copy_.store.volume_size(range_.volume).value_or(0))) {
    return std::exchange(done_, {})();  // The volume has been removed.
  }
  const Standing standing = copy_.standing();
  if (std::exchange(epoch_, standing.epoch) != standing.epoch) left_ = range_;
  const bool serves = copy_.whole_size(range_.volume) >= range_.end();
  const std::optional<Lsn> held = serves ? copy_.store.durable() : copy_.received(epoch_);
  if (!held) return timer_->set(kRetryDelay);
  if (left_.length == 0)
    return *held >= journaled_ ? std::exchange(done_, {})() : timer_->set(kPause);
  // A resend may leave blocks out, and says so only if that is all of them.
  const Extent piece{left_.volume, left_.offset,
                     std::min(left_.length, serves ? kPieceBytes : store::kBlockBytes)};
  serves ? rewrite(piece) : ask_to_resend(piece, *held);
}

void Settlement::rewrite(const Extent& piece) {
  auto on_read = [this, piece, since = copy_.store.head()](const Result<Bytes>& content) {
    // A write that came meanwhile may cover only a part of its block.
    if (!content || !copy_.store.changed_since(piece, since).empty() ||
        copy_.whole_size(piece.volume) < piece.end() || !copy_.has_room_for(2 * piece.length)) {
      return timer_->set(kRetryDelay);
    }
    copy_.rewrite(piece, row_of(piece, *content), since);
    pass(piece, copy_.store.head());
  };
  copy_.store.read(piece, lifetime_.guard(on_read), store::OnBad::kMark);
}

void Settlement::ask_to_resend(const Extent& piece, Lsn received) {
  proto::Request request;
  request.mutable_resend()->set_epoch(epoch_);
  request.mutable_resend()->set_lsn(std::to_underlying(received));
  const auto resent = std::make_shared<Lsn>();
  auto use = [resent](const Line::Answer& answer, Callback<bool> then) {
    *resent = Lsn{answer.reply.resent_lsn()};
    then(true);
  };
  canvass_.emplace(copy_.env.loop, peers_, piece, std::move(request), use,
                   [this, piece, resent](bool) {
                     *resent == Lsn{} ? timer_->set(kRetryDelay) : pass(piece, *resent);
                   });
}

void Settlement::pass(const Extent& piece, Lsn journaled) {
  left_ = {left_.volume, piece.end(), left_.end() - piece.end()};
  journaled_ = journaled;
  timer_->set(kPause);
}

}  // namespace tidemark::repair
