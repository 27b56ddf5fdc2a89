#include "os/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kSliceBytes = 64 * kKiB;  // The work of one turn.
constexpr std::size_t kSmallBytes = 8 * kKiB;   // Cheaper to copy, or to send, than to put off.
constexpr int kFramesOfStream = 4;  // Within one read delay. A question and its sequel are fewer.
constexpr std::size_t kFrameCostBytes = kKiB;  // Counts tiny frames against a slice too.

}  // namespace

Connection::Connection(Transport& transport, Owner& owner)
    : transport_(transport),
      owner_(&owner),
      greeting_timer_(transport.reactor.timer([this] { end({"no greeting came in time"}); })),
      pieces_{encode_preamble()} {
  greeting_timer_->set(transport.greeting_limit);
}

Connection::Connection(Transport& transport, Owner& owner, const config::Node& dialled)
    : Connection(transport, owner) {
  dialled_ = dialled.name;
  socket_ = transport.reactor.socket();
  socket_->connect(dialled.address, [this, address = dialled.address](const Status& connected) {
    if (connected) return start_tls(TlsStream::Side::kDialler);
    end({fmt::format("cannot reach {}:{}: {}", address.host, address.port,
                     connected.error().message)});
  });
}

Connection::Connection(Transport& transport, Owner& owner, std::unique_ptr<Socket> accepted)
    : Connection(transport, owner) {
  socket_ = std::move(accepted);
  // TLS takes far more memory than a socket, so a caller gets it only once it has spoken.
  socket_->when_readable([this] { start_tls(TlsStream::Side::kAcceptor); });
}

void Connection::start_tls(TlsStream::Side side) {
  tls_ = std::make_shared<TlsStream>(transport_.identity.context(), socket_->descriptor(), side,
                                     transport_.clock);
  if (bulk_) tune_for_bulk(socket_->descriptor(), *bulk_);
  shake_hands();
}

void Connection::shake_hands() {
  is_in_handshake_step_ = true;
  auto step = [&tls = *tls_, alive = std::weak_ptr(alive_)] {
    return alive.expired() ? Result<bool>(false) : tls.shake_hands();
  };
  transport_.handshakes->compute(step, [this, alive = std::weak_ptr(alive_), socket = socket_,
                                        tls = tls_](const auto& is_done) {
    if (!alive.expired()) on_handshake_step(is_done);
  });
}

void Connection::on_handshake_step(const Result<bool>& is_done) {
  is_in_handshake_step_ = false;
  const auto is_flushed = tls_->flush();  // After a failure, this sends the alert.
  if (!is_done) return end(is_done.error());
  if (!*is_done) {
    if (!is_flushed) return end(is_flushed.error());
    auto again = [this] { shake_hands(); };
    return *is_flushed ? socket_->when_readable(again) : socket_->when_writable(again);
  }
  if (const Status passed = check_peer(); !passed) {
    if (!dialled_) refuse(passed.error().message);
    return end(passed.error());
  }
  write_in_turn();
  read_in_turn();
}

Status Connection::check_peer() {
  const auto subject = tls_->peer();
  TRY(subject);
  const auto& [group, name, role, hosts] = *subject;
  if (group != transport_.group) {
    return fail("the certificate of '{}' is for group '{}', not '{}'", name, group,
                transport_.group);
  }
  if (role == pki::Role::kEtcd || (dialled_ && role != pki::Role::kNode)) {
    return fail("the certificate of '{}' has the role '{}'", name, pki::role_name(role));
  }
  if (dialled_ && name != *dialled_) {
    return fail("the certificate is that of '{}', not '{}'", name, *dialled_);
  }
  peer_ = {name, role == pki::Role::kOperator};
  return {};
}

void Connection::set_bulk(Congestion congestion) {
  bulk_ = congestion;
  if (tls_) tune_for_bulk(socket_->descriptor(), congestion);
}

void Connection::set_read_delay(Nanos delay) {
  if (delay <= 0ns) return;
  read_delay_ = delay;
  gather_timer_ = transport_.reactor.timer([this] {
    const std::weak_ptr alive = alive_;
    if (is_gathering_ && !is_paused_) read_slice();
    if (!alive.expired()) let_stream_gather();
  });
}

// The kernel reports the end of a connection whatever the low-water mark.
void Connection::let_stream_gather() {
  const bool is_stream = std::exchange(recent_frames_, 0) >= kFramesOfStream;
  if (is_stream) gather_timer_->set(read_delay_);
  if (std::exchange(is_gathering_, is_stream) == is_stream) return;
  const int least_bytes = is_stream ? kSmallBytes : 1;
  setsockopt(socket_->descriptor(), SOL_SOCKET, SO_RCVLOWAT, &least_bytes, sizeof least_bytes);
}

bool Connection::has_heard() {
  if (!tls_) return false;
  if (is_in_handshake_step_) return true;  // The wait is ours, not the peer's.
  if (std::exchange(bytes_heard_, tls_->bytes_heard()) != tls_->bytes_heard()) return true;
  pollfd unread{.fd = socket_->descriptor(), .events = POLLIN};
  return poll(&unread, 1, 0) != 0;
}

void Connection::resume() {
  if (std::exchange(is_paused_, false)) read_in_turn();
}

void Connection::wait_to_read() {
  socket_->when_readable([this] { bulk_ ? read_in_turn() : read_slice(); });
}

void Connection::read_in_turn() {
  transport_.turns.take(lifetime_.guard([this] { read_slice(); }));
}

void Connection::read_slice() {
  const std::weak_ptr alive = alive_;
  for (std::size_t spent = 0;;) {
    if (parser_.state() == FrameParser::State::kHasHeader) {
      is_paused_ = !owner_->admit(*this, parser_.header());
      if (is_paused_) return;
      parser_.admit();
    }
    if (parser_.state() == FrameParser::State::kHasFrame) {
      greeting_timer_.reset();
      if (gather_timer_ && ++recent_frames_ == 1 && !is_gathering_) gather_timer_->set(read_delay_);
      Frame frame = parser_.take();
      frame.message.arrived = tls_->arrival();
      owner_->on_frame(*this, std::move(frame));
      if (alive.expired()) return;
      if (!tls_->has_read_ahead()) return wait_to_read();  // Saves a read that finds nothing.
      spent += kFrameCostBytes;
    }
    if (spent >= kSliceBytes) return read_in_turn();
    const auto count = tls_->read(parser_.space());
    if (!count) return end(count.error());
    if (*count == 0) return wait_to_read();
    if (const Status parsed = parser_.advance(*count); !parsed) return end(parsed.error());
    spent += *count;
  }
}

void Connection::enqueue(Frame frame) {
  if (writing_ == Writing::kBroken) return;
  has_spoken_ |= frame.kind == FrameKind::kMessage;
  auto add = [this](Bytes piece) {
    if (!pieces_.empty() && pieces_.back().size() + piece.size() <= kSmallBytes) {
      pieces_.back() += piece;
    } else if (!piece.empty()) {
      pieces_.push_back(std::move(piece));
    }
  };
  add(encode_header(header_of(frame)));
  add(std::move(frame.message.head));
  add(std::move(frame.message.body));
}

void Connection::flush() {
  if (!is_idle() || pieces_.empty()) return;
  const bool is_small = pieces_.size() == 1 && pieces_.front().size() <= kSmallBytes;
  is_small ? write_slice() : write_in_turn();
}

void Connection::send(Frame frame) {
  enqueue(std::move(frame));
  flush();
}

void Connection::refuse(const std::string& reason) {
  CHECK(!is_in_handshake_step_);
  enqueue({.kind = FrameKind::kRefusal, .message = {reason.substr(0, kMaxControlBytes)}});
  std::ignore = push_slice();
}

void Connection::write_in_turn() {
  writing_ = Writing::kInTurn;
  transport_.turns.take(lifetime_.guard([this] {
    write_slice();
    if (is_idle() || is_blocked()) owner_->on_written(*this);
  }));
}

void Connection::write_slice() {
  const auto is_flushed = push_slice();
  if (!is_flushed) {
    // The reader meets the end as well, after whatever the peer said last, and reports it.
    writing_ = Writing::kBroken;
    shutdown(socket_->descriptor(), SHUT_RDWR);
  } else if (!*is_flushed) {
    writing_ = Writing::kBlocked;
    socket_->when_writable([this] { write_in_turn(); });
  } else if (pieces_.empty()) {
    writing_ = Writing::kIdle;
  } else {
    write_in_turn();
  }
}

// Encrypts more only when the last slice has left. True if this one has too.
Result<bool> Connection::push_slice() {
  for (std::size_t room = tls_->unsent_bytes() == 0 ? kSliceBytes : 0;
       room > 0 && !pieces_.empty();) {
    const ByteView part = ByteView(pieces_.front()).substr(encrypted_, room);
    TRY(tls_->write(part));
    room -= part.size();
    encrypted_ += part.size();
    if (encrypted_ == pieces_.front().size()) {
      pieces_.pop_front();
      encrypted_ = 0;
    }
  }
  return tls_->flush();
}

}  // namespace tidemark::os
