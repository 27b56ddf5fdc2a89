// OpenSSL on a non-blocking socket. No call waits. Output gathers in a buffer until flush(), so
// that one system call carries several TLS records.
#pragma once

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

  Result<bool> shake_hands();         // False: flush, and call again once the socket is readable.
  Result<pki::Subject> peer() const;  // After the handshake.

  Result<std::size_t> read(std::span<char> out);  // Zero: wait until the socket is readable.
  bool has_read_ahead() const { return SSL_has_pending(ssl_.get()) == 1; }
  std::uint64_t bytes_heard() const { return BIO_number_read(SSL_get_rbio(ssl_.get())); }
  std::optional<Nanos> arrival() const { return arrivals_.arrival(); }  // Of all read so far.

  Status write(ByteView data);  // Encrypts all of it into the buffer.
  Result<bool> flush();         // False: call again once the socket is writable.
  std::size_t unsent_bytes() const { return unsent_.size() - sent_; }

 private:
  static const BIO_METHOD* method();
  int receive(std::span<char> out);
  Status check_only_waiting(int outcome) const;

  int socket_;
  ArrivalClock arrivals_;
  Bytes unsent_;
  std::size_t sent_ = 0;  // Of unsent_.
  std::uint64_t writes_ = 0;
  pki::Owned<SSL, SSL_free> ssl_;
};

}  // namespace tidemark::os
