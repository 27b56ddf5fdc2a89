// One client of NBD over TLS, in the protocol's FORCEDTLS mode. Every call blocks, and fails once
// the client's socket is shut down, which any thread may do.
#pragma once

#include <memory>

#include "os/tls_stream.h"

namespace tidemark::access {

class TlsClient {
 public:
  // `socket` is non-blocking. It and `clock` must outlive this.
  TlsClient(int socket, const env::Clock& clock) : socket_(socket), clock_(clock) {}

  // Greets the client, refuses all its options up to NBD_OPT_STARTTLS, and shakes hands. Gives
  // whose certificate it has shown. Code ECONNABORTED if it only left.
  Result<pki::Subject> secure(SSL_CTX& context, Nanos patience);
  // Carries bytes both ways until either end closes. `inner` leads to a new session, whose own
  // greeting is answered here.
  Status carry(int inner);

 private:
  Status await_starttls();
  Status wait_for(int socket, short event) const;
  Result<Bytes> receive(int socket, std::size_t count) const;
  Status send(int socket, ByteView bytes) const;

  int socket_;
  const env::Clock& clock_;
  Nanos deadline_{};
  Bytes client_flags_;
  std::unique_ptr<os::TlsStream> tls_;
};

}  // namespace tidemark::access
