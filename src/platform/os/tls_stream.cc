#include "os/tls_stream.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kReadAheadBytes = 64 * kKiB;
constexpr std::size_t kSliceBytes = 256 * kKiB;
constexpr int kSlicesPerPush = 4;  // Nothing is read meanwhile.
// One AES-GCM key is good for 2^24 records (RFC 8446, 5.5), which a busy stream sends in minutes.
constexpr std::uint64_t kWritesPerKey = 1 << 14;

std::optional<Nanos> stamp_of(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return std::chrono::seconds(stamp.tv_sec) + Nanos(stamp.tv_nsec);
}

}  // namespace

// A BIO that reads from the socket of the stream in its data pointer, and appends to its buffer.
const BIO_METHOD* TlsStream::method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tidemark");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsStream*>(BIO_get_data(bio))->unsent_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      const int count = static_cast<TlsStream*>(BIO_get_data(bio))->receive({data, data + size});
      BIO_clear_retry_flags(bio);
      if (count < 0 && errno == EAGAIN) BIO_set_retry_read(bio);
      if (count == 0) BIO_set_flags(bio, BIO_FLAGS_IN_EOF);
      return count;
    });
    BIO_meth_set_ctrl(method, [](BIO* bio, int command, long, void*) -> long {
      if (command == BIO_CTRL_EOF) return BIO_test_flags(bio, BIO_FLAGS_IN_EOF) != 0 ? 1 : 0;
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsStream::receive(std::span<char> out) {
  if (!times_arrivals_) {
    return static_cast<int>(TEMP_FAILURE_RETRY(recv(socket_, out.data(), out.size(), 0)));
  }
  iovec part{out.data(), out.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  arrivals_.before_read();
  const ssize_t count = TEMP_FAILURE_RETRY(recvmsg(socket_, &header, 0));
  if (count > 0) arrivals_.after_read(stamp_of(header), std::cmp_less(count, out.size()));
  return static_cast<int>(count);
}

TlsStream::TlsStream(SSL_CTX* context, int socket, Side side, const env::Clock& clock)
    : socket_(socket), arrivals_(clock), ssl_(SSL_new(context)) {
  const int yes = 1;
  setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &yes, sizeof yes);
  BIO* bio = BIO_new(method());
  CHECK(ssl_ && bio);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_default_read_buffer_len(ssl_.get(), kReadAheadBytes);
  // Frames carry their length, so an end without notice cannot pass off half a message.
  SSL_set_options(ssl_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  (side == Side::kDialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

void TlsStream::stop_timing_arrivals() {
  const int no = 0;
  setsockopt(socket_, SOL_SOCKET, SO_TIMESTAMPNS, &no, sizeof no);
  times_arrivals_ = false;
}

Result<bool> TlsStream::shake_hands() {
  ERR_clear_error();
  const int outcome = SSL_do_handshake(ssl_.get());
  if (outcome != 1) TRY(check_only_waiting(outcome));
  return outcome == 1;
}

Result<pki::Subject> TlsStream::peer() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return fail("no certificate was shown");
  return pki::read_subject(*certificate);
}

Result<std::size_t> TlsStream::read(std::span<char> out) {
  if (ERR_peek_error() != 0) ERR_clear_error();  // Another's error would pass for ours.
  std::size_t count = 0;
  const int outcome = SSL_read_ex(ssl_.get(), out.data(), out.size(), &count);
  if (outcome == 1) return count;
  TRY(check_only_waiting(outcome));
  return 0;
}

void TlsStream::enqueue(Bytes piece) {
  plain_bytes_ += piece.size();
  plain_.push_back(std::move(piece));
}

// Encrypts more only when the last slice has left.
Result<bool> TlsStream::push() {
  for (int slices = 0; slices < kSlicesPerPush && queued_bytes() > 0; ++slices) {
    if (unsent_.empty()) TRY(encrypt_slice());
    if (auto has_left = flush(); !has_left || !*has_left) return has_left;
  }
  return true;
}

Result<bool> TlsStream::write(ByteView part) {
  TRY(encrypt(part));
  return flush();
}

Status TlsStream::encrypt(ByteView part) {
  if (++writes_ % kWritesPerKey == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), part.data(), part.size(), &count) == 1) return {};
  return fail("TLS: {}", pki::take_openssl_error());
}

Status TlsStream::encrypt_slice() {
  for (std::size_t room = kSliceBytes; room > 0 && !plain_.empty();) {
    const ByteView part = ByteView(plain_.front()).substr(encrypted_, room);
    TRY(encrypt(part));
    room -= part.size();
    plain_bytes_ -= part.size();
    encrypted_ += part.size();
    if (encrypted_ == plain_.front().size()) {
      plain_.pop_front();
      encrypted_ = 0;
    }
  }
  return {};
}

Result<bool> TlsStream::flush() {
  // MSG_EOR keeps the kernel from joining two parts, also when it sends them again.
  const int flags = MSG_NOSIGNAL | (packet_bytes_ == SIZE_MAX ? 0 : MSG_EOR);
  while (sent_ < unsent_.size()) {
    const ByteView part = ByteView(unsent_).substr(sent_, packet_bytes_);
    const ssize_t count = TEMP_FAILURE_RETRY(send(socket_, part.data(), part.size(), flags));
    if (count < 0 && errno != EAGAIN) return fail("{}", std::generic_category().message(errno));
    if (count > 0) sent_ += count;
    if (std::cmp_less(count, part.size())) return false;
  }
  unsent_.clear();
  sent_ = 0;
  return true;
}

Status TlsStream::check_only_waiting(int outcome) const {
  const int code = errno;
  const int kind = SSL_get_error(ssl_.get(), outcome);
  if (kind == SSL_ERROR_WANT_READ) return {};
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string cause = pki::take_openssl_error();
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED) {
    return fail("its certificate is refused: {}",
                X509_verify_cert_error_string(SSL_get_verify_result(ssl_.get())));
  }
  if (kind == SSL_ERROR_SSL) return fail("TLS: {}", cause);
  if (kind == SSL_ERROR_SYSCALL && code != 0) {
    return fail("{}", std::generic_category().message(code));
  }
  return fail("closed by the peer");
}

}  // namespace tidemark::os
