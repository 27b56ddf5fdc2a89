#include "access/starttls.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "nbd/handshake.h"

namespace tidemark::access {
namespace {

using nbd::Option;
using nbd::OptionReply;

constexpr std::size_t kGreetingBytes = 18;
constexpr std::size_t kOptionHeaderBytes = 16;
constexpr std::size_t kSliceBytes = 256 * kKiB;
constexpr int kLastRepliesMs = 10'000;  // For the client to take, once its session has ended.

std::unexpected<Error> gone() {
  return std::unexpected(Error{"the client has left", ECONNABORTED});
}

bool would_wait(ssize_t count) { return count < 0 && (errno == EAGAIN || errno == EINTR); }

// From the client to the session.
class Inward {
 public:
  bool is_blocked() const { return !rest_.empty(); }

  // False if it has to wait.
  Result<bool> step(os::TlsStream& tls, int inner) {
    if (rest_.empty()) {
      TRY(end_);
      std::size_t filled = 0;
      do {
        const auto count = tls.read(std::span(buffer_).subspan(filled));
        if (!count) end_ = std::unexpected(count.error());
        if (!count || *count == 0) break;
        filled += *count;
      } while (filled < buffer_.size() && tls.has_read_ahead());
      rest_ = ByteView(buffer_).substr(0, filled);
      if (filled == 0) return !end_;
    }
    const ssize_t count = ::send(inner, rest_.data(), rest_.size(), MSG_NOSIGNAL);
    if (would_wait(count)) return false;
    if (count < 0) return gone();
    rest_.remove_prefix(count);
    return true;
  }

 private:
  Bytes buffer_ = Bytes(kSliceBytes, '\0');
  ByteView rest_;
  Status end_;
};

// From the session to the client. Bytes leave `inner` only once they are in the client's socket, so
// that the session can tell when the client has confirmed them.
class Outward {
 public:
  bool is_blocked() const { return is_blocked_; }

  Result<bool> step(os::TlsStream& tls, int inner) {
    if (peeked_ == 0 && tls.queued_bytes() == 0) {
      const ssize_t count = ::recv(inner, buffer_.data(), buffer_.size(), MSG_PEEK);
      if (would_wait(count)) return false;
      if (count <= 0) return gone();
      peeked_ = count;
      TRY(tls.write(ByteView(buffer_).substr(0, peeked_)));
    }
    const auto has_left = tls.push();
    TRY(has_left);
    is_blocked_ = !*has_left;
    if (is_blocked_) return false;
    if (peeked_ == 0) return true;
    const ssize_t count = ::recv(inner, buffer_.data(), peeked_, 0);
    if (std::cmp_not_equal(count, std::exchange(peeked_, 0))) return gone();
    return true;
  }

 private:
  Bytes buffer_ = Bytes(kSliceBytes, '\0');
  std::size_t peeked_ = 0;
  bool is_blocked_ = false;
};

}  // namespace

Result<pki::Subject> TlsClient::secure(SSL_CTX& context, Nanos patience) {
  deadline_ = clock_.steady() + patience;
  TRY(await_starttls());
  tls_ = std::make_unique<os::TlsStream>(&context, socket_, os::TlsStream::Side::kAcceptor, clock_);
  tls_->stop_timing_arrivals();
  while (true) {
    const auto is_done = tls_->shake_hands();
    const auto has_left = tls_->push();  // After a failure, this sends the alert.
    TRY(is_done);
    if (*is_done) return tls_->peer();
    TRY(has_left);
    TRY(wait_for(socket_, *has_left ? POLLIN : POLLOUT));
  }
}

// It never reads ahead, so nothing that was sent in the clear can pass for part of the session.
Status TlsClient::await_starttls() {
  constexpr std::uint16_t kFlags = nbd::kFixedNewstyle | nbd::kNoZeroes;
  TRY(send(socket_, nbd::Packed(nbd::kGreetingMagic, nbd::kOptionMagic, kFlags).view()));
  const auto flags = receive(socket_, sizeof(std::uint32_t));
  TRY(flags);
  client_flags_ = *flags;
  if ((nbd::Unpacker(client_flags_).number<std::uint32_t>() | nbd::kNoZeroes) != kFlags) {
    return fail("it is no NBD client that can use TLS");
  }
  while (true) {
    const auto header = receive(socket_, kOptionHeaderBytes);
    TRY(header);
    nbd::Unpacker fields(*header);
    const auto magic = fields.number<std::uint64_t>();
    const auto option = fields.number<Option>();
    const auto length = fields.number<std::uint32_t>();
    if (magic != nbd::kOptionMagic || length > nbd::kMaxOptionBytes) {
      return fail("an option is malformed");
    }
    TRY(receive(socket_, length));
    auto reply = [&](OptionReply type, ByteView text = {}) {
      const auto size = static_cast<std::uint32_t>(text.size());
      return send(socket_, nbd::Packed(nbd::kOptionReplyMagic, option, type, size) + text);
    };
    if (option == Option::kExportName) return fail("it asks for an export without TLS");
    if (option == Option::kAbort) {
      TRY(reply(OptionReply::kAck));
      return gone();
    }
    if (option == Option::kStartTls && length == 0) return reply(OptionReply::kAck);
    TRY(option == Option::kStartTls
            ? reply(OptionReply::kInvalid, "this option takes no data")
            : reply(OptionReply::kTlsRequired, "this port needs TLS, and a key of the group"));
  }
}

Status TlsClient::carry(int inner) {
  TRY(receive(inner, kGreetingBytes));
  TRY(send(inner, client_flags_));
  Inward in;
  Outward out;
  for (bool has_session = true;;) {
    const auto has_sent = out.step(*tls_, inner);
    TRY(has_sent);
    const auto has_received = in.step(*tls_, inner);
    TRY(has_received);
    if (*has_sent || *has_received) continue;
    auto events = [](bool reads, bool writes) {
      return static_cast<short>((reads ? POLLIN : 0) | (writes ? POLLOUT : 0));
    };
    std::array ends{pollfd{socket_, events(!in.is_blocked(), out.is_blocked())},
                    pollfd{has_session ? inner : -1, events(!out.is_blocked(), in.is_blocked())}};
    const int ready = ::poll(ends.data(), ends.size(), has_session ? -1 : kLastRepliesMs);
    auto has_closed = [](const pollfd& end) { return (end.revents & (POLLHUP | POLLERR)) != 0; };
    if (ready == 0 || has_closed(ends[0])) return gone();
    has_session &= !has_closed(ends[1]);
  }
}

Status TlsClient::wait_for(int socket, short event) const {
  const Nanos left = deadline_ - clock_.steady();
  pollfd end{socket, event};
  if (left > 0ns && ::poll(&end, 1, static_cast<int>(left / 1ms) + 1) != 0) return {};
  return fail("the handshake took too long");
}

Result<Bytes> TlsClient::receive(int socket, std::size_t count) const {
  Bytes bytes(count, '\0');
  for (std::size_t filled = 0; filled < count;) {
    TRY(wait_for(socket, POLLIN));
    const ssize_t more = ::recv(socket, bytes.data() + filled, count - filled, 0);
    if (would_wait(more)) continue;
    if (more <= 0) return gone();
    filled += more;
  }
  return bytes;
}

Status TlsClient::send(int socket, ByteView bytes) const {
  while (!bytes.empty()) {
    TRY(wait_for(socket, POLLOUT));
    const ssize_t count = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (would_wait(count)) continue;
    if (count < 0) return gone();
    bytes.remove_prefix(count);
  }
  return {};
}

}  // namespace tidemark::access
