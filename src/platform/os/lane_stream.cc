#include "os/lane_stream.h"

#include <sys/socket.h>

#include <cstring>

#include "base/unfilled.h"
#include "os/tcp_flow.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kRecordBytes = 16 * kKiB;  // The most that one read of TLS gives.
constexpr std::uint64_t kMostFrameBytes = 4 * kMiB;
constexpr std::uint64_t kMostWaitingBytes = 16 * kMiB;  // For the socket, and for the loop.
constexpr std::uint64_t kFrameCostBytes = kKiB;         // Counts tiny frames against that too.

}  // namespace

LaneStream::LaneStream(Means means, std::unique_ptr<Socket> socket, std::shared_ptr<TlsStream> tls,
                       Events events, env::LaneEvents lane_events)
    : clock_(means.clock),
      reactor_(means.reactor),
      crew_(means.crew),
      socket_(std::move(socket)),
      descriptor_(socket_->descriptor()),
      tls_(std::move(tls)),
      respond_(std::exchange(lane_events.respond, nullptr)),
      packet_bytes_(tls_->packet_bytes()),
      bytes_heard_(tls_->bytes_heard()),
      heard_at_(clock_.steady()),
      events_(std::make_shared<Callbacks>(std::move(events), std::move(lane_events))) {
  tls_->stop_timing_arrivals();
  tune_for_a_lane(descriptor_);
  if (tls_->queued_bytes() > 0) note_push(false);
  if (!respond_) {
    reactor_.set_awaited(descriptor_, true);
    reactor_.post([this, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) read_answers();
    });
    return;
  }
  const auto thread = means.threads.least_busy();
  thread_ = thread.value_or(nullptr);
  const Status started =
      thread ? thread_->add(descriptor_, *this) : std::unexpected(thread.error());
  if (started) return;
  thread_ = nullptr;
  errands_.end = started.error();
  call_the_loop();
}

LaneStream::~LaneStream() {
  reactor_.set_awaited(descriptor_, false);
  if (thread_ != nullptr) thread_->remove(descriptor_);
}

std::unique_lock<std::mutex> LaneStream::lock() const {
  return thread_ != nullptr ? thread_->lock() : std::unique_lock<std::mutex>();
}

void LaneStream::stop_answering() {
  const auto held = lock();
  respond_ = nullptr;
  errands_.wants_attention = false;
}

// The events come last, since they may destroy the stream.
void LaneStream::read_answers() {
  is_read_due_ = is_lent_;
  if (is_lent_) return;
  const std::weak_ptr alive = alive_;
  const Next next = read_some();
  if (next == Next::kWait) socket_->when_readable([this] { read_answers(); });
  if (next == Next::kAgain) {
    reactor_.post([this, alive] {
      if (!alive.expired()) read_answers();
    });
  }
  const auto events = events_;
  for (std::size_t at = 0; at < answers_.size();) {
    const ByteView rest = ByteView(answers_).substr(at);
    const std::size_t bytes = read_header(rest).head_bytes;
    at += FrameHeader::kBytes + bytes;
    events->on_answer(rest.substr(FrameHeader::kBytes, bytes));
    if (alive.expired()) return;
  }
  answers_.clear();
}

LaneStream::Next LaneStream::read_some() {
  const Result<bool> has_more = read_frames();
  if (tls_->bytes_heard() != bytes_heard()) {
    bytes_heard_.store(tls_->bytes_heard(), std::memory_order_relaxed);
    heard_at_.store(clock_.steady(), std::memory_order_relaxed);
  }
  if (has_more) return *has_more ? Next::kAgain : Next::kWait;
  errands_.end = has_more.error();
  call_the_loop();
  return Next::kNever;
}

// Until a frame is whole. True if more may have come that the socket no longer shows.
Result<bool> LaneStream::read_frames() {
  while (true) {
    if (in_.size() < filled_ + kRecordBytes) resize_unfilled(in_, filled_ + kRecordBytes);
    const auto count = tls_->read(std::span(in_).subspan(filled_));
    TRY(count);
    if (*count == 0) return false;
    filled_ += *count;
    const auto has_taken = take_whole_frames();
    TRY(has_taken);
    if (*has_taken) return tls_->has_read_ahead();
  }
}

Result<bool> LaneStream::take_whole_frames() {
  ByteView rest(in_.data(), filled_);
  while (rest.size() >= FrameHeader::kBytes) {
    const FrameHeader header = read_header(rest);
    const bool is_bulky = header.kind == FrameKind::kLane || header.kind == FrameKind::kMessage;
    if (header.payload_bytes() > (is_bulky ? kMostFrameBytes : kMaxControlBytes)) {
      return fail("the peer sent a frame of {} bytes on a lane", header.payload_bytes());
    }
    const ByteView payload = rest.substr(FrameHeader::kBytes);
    if (payload.size() < header.payload_bytes()) break;
    TRY(take(header, payload.substr(0, header.head_bytes),
             payload.substr(header.head_bytes, header.body_bytes)));
    rest = payload.substr(header.payload_bytes());
  }
  if (rest.size() == filled_) return false;
  if (!rest.empty()) std::memmove(in_.data(), rest.data(), rest.size());
  filled_ = rest.size();
  return true;
}

Status LaneStream::take(const FrameHeader& header, ByteView head, ByteView body) {
  if (header.kind != FrameKind::kLane) {
    errands_.frame_bytes += kFrameCostBytes + header.payload_bytes();
    if (errands_.frame_bytes > kMostWaitingBytes) return fail("the peer sends too fast");
    errands_.frames.push_back({header.kind, header.number, {Bytes(head), Bytes(body)}});
    call_the_loop();
  } else if (thread_ == nullptr) {
    append_header(answers_, header);
    answers_ += head;
  } else if (respond_) {
    const env::LaneReply reply = respond_(head, body);
    if (!reply.answer.empty()) write(reply.answer, {});
    errands_.wants_attention |= reply.wants_attention;
    if (reply.wants_attention) call_the_loop();
  }
  return {};
}

void LaneStream::send_frame(ByteView head, ByteView body) {
  const auto held = lock();
  write(head, body);
}

void LaneStream::write(ByteView head, ByteView body) {
  if (is_broken_) return;
  out_.clear();
  append_header(out_, {FrameKind::kLane, 0, static_cast<std::uint32_t>(head.size()),
                       static_cast<std::uint32_t>(body.size())});
  out_ += head;
  if (!is_lent_ && tls_->queued_bytes() == 0 && body.size() < least_job_bytes(reactor_)) {
    out_ += body;
    return note_push(tls_->write(out_));
  }
  Bytes piece;
  piece.reserve(out_.size() + body.size());
  enqueue(std::move(piece.append(out_).append(body)));
  push();
}

void LaneStream::send_encoded(std::vector<Bytes> pieces, std::size_t packet_bytes) {
  const auto held = lock();
  if (is_broken_) return;
  packet_bytes_ = packet_bytes;
  for (Bytes& piece : pieces) enqueue(std::move(piece));
  push();
}

void LaneStream::enqueue(Bytes piece) {
  is_lent_ ? held_back_.push_back(std::move(piece)) : tls_->enqueue(std::move(piece));
}

void LaneStream::push() {
  if (is_lent_ || is_broken_) return;
  if (is_blocked_) return note_push(false);
  tls_->set_packet_bytes(packet_bytes_);
  if (thread_ == nullptr && tls_->queued_bytes() >= least_job_bytes(reactor_)) return push_in_job();
  note_push(tls_->push());
}

// The descriptor must be closed on the loop, so `done` holds it and not `work`.
void LaneStream::push_in_job() {
  is_lent_ = true;
  auto done = [this, alive = std::weak_ptr(alive_), open = socket_->keep_open(),
               tls = tls_](const Result<bool>& is_unblocked) {
    if (alive.expired()) return;
    is_lent_ = false;
    note_push(is_unblocked);
    for (Bytes& piece : std::exchange(held_back_, {})) enqueue(std::move(piece));
    // Reading comes first, or a steady sender would never hear its peer.
    if (is_read_due_) read_answers();
    if (!alive.expired()) push();
  };
  crew_.compute([&tls = *tls_] { return tls.push(); }, std::move(done));
}

void LaneStream::note_push(const Result<bool>& is_unblocked) {
  if (!is_unblocked || tls_->queued_bytes() > kMostWaitingBytes) {
    // The reader meets the end as well, after whatever the peer said last, and reports it.
    is_broken_ = true;
    shutdown(descriptor_, SHUT_RDWR);
  } else if (tls_->queued_bytes() > 0 && !std::exchange(is_blocked_, true)) {
    call_the_loop();
  }
}

void LaneStream::call_the_loop() {
  if (std::exchange(errands_.is_posted, true)) return;
  reactor_.post([this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) run_errands();
  });
}

void LaneStream::run_errands() {
  auto held = lock();
  Errands due = std::exchange(errands_, {});
  const bool is_blocked = is_blocked_ && !is_broken_;
  held = {};
  if (is_blocked) {
    socket_->when_writable([this] {
      const auto held_again = lock();
      is_blocked_ = false;
      push();
    });
  }
  const std::weak_ptr alive = alive_;
  const auto events = events_;
  if (due.wants_attention) events->on_attention();
  for (Frame& frame : due.frames) {
    if (!alive.expired()) events->on_frame(std::move(frame));
  }
  if (due.end && !alive.expired()) events->on_end(std::move(*due.end));
}

}  // namespace tidemark::os
