// OpenSSL on a non-blocking socket. No call waits. Output is encrypted a slice at a time, so that
// one system call carries several TLS records. One thread at a time may use it.
#pragma once

#include <deque>
#include <span>

#include "base/units.h"
#include "os/arrival_clock.h"
#include "os/tls_context.h"
#include "pki/subject.h"

namespace tidemark::os {

class TlsStream {
 public:
  enum class Side { kDialler, kAcceptor };

  TlsStream(SSL_CTX* context, int socket, Side side, const env::Clock& clock);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  Result<bool> shake_hands();         // False: push, and call again once the socket is readable.
  Result<pki::Subject> peer() const;  // After the handshake.

  Result<std::size_t> read(std::span<char> out);  // Zero: wait until the socket is readable.
  bool has_read_ahead() const { return SSL_has_pending(ssl_.get()) == 1; }
  std::uint64_t bytes_heard() const { return BIO_number_read(SSL_get_rbio(ssl_.get())); }
  std::optional<Nanos> arrival() const { return arrivals_.arrival(); }  // Of all read so far.
  void stop_timing_arrivals();

  std::size_t packet_bytes() const { return packet_bytes_; }
  void set_packet_bytes(std::size_t most) { packet_bytes_ = most; }
  void enqueue(Bytes piece);
  std::size_t queued_bytes() const { return plain_bytes_ + unsent_.size() - sent_; }
  // Sends what is queued, or about a MiB of it. False: call again once the socket is writable.
  Result<bool> push();
  // The same for `part`, without allocating. Nothing may be queued.
  Result<bool> write(ByteView part);

 private:
  static const BIO_METHOD* method();
  int receive(std::span<char> out);
  Status encrypt_slice();
  Status encrypt(ByteView part);
  Result<bool> flush();
  Status check_only_waiting(int outcome) const;

  int socket_;
  ArrivalClock arrivals_;
  bool times_arrivals_ = true;
  std::deque<Bytes> plain_;
  std::size_t encrypted_ = 0;    // Of the first of them.
  std::size_t plain_bytes_ = 0;  // The rest.
  Bytes unsent_;
  std::size_t sent_ = 0;  // Of unsent_.
  std::size_t packet_bytes_ = SIZE_MAX;
  std::uint64_t writes_ = 0;
  pki::Owned<SSL, SSL_free> ssl_;
};

}  // namespace tidemark::os
