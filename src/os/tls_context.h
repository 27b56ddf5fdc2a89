// The OpenSSL context of one identity: TLS 1.3, for clients and servers, which presents
// NAME.crt and demands a certificate signed by ca.crt. Whose it must be is the caller's check.
#pragma once

#include <openssl/ssl.h>

#include <string>

#include "base/result.h"
#include "pki/openssl.h"

namespace tidemark::os {

using TlsContext = pki::Owned<SSL_CTX, SSL_CTX_free>;

Result<TlsContext> make_tls_context(const std::string& tls_dir, const std::string& identity);

// A context that follows its files, so that a renewal needs no restart.
class TlsIdentity {
 public:
  static Result<TlsIdentity> load(std::string tls_dir, std::string identity);

  // For a new connection; valid until the next call (SSL_new takes its own reference). While the
  // files are unusable, as in the middle of a copy, this is the last good context.
  SSL_CTX* context();

 private:
  TlsIdentity(std::string tls_dir, std::string identity)
      : tls_dir_(std::move(tls_dir)), identity_(std::move(identity)) {}
  Status refresh();

  std::string tls_dir_;
  std::string identity_;
  std::string stamp_;  // Of the files that context_ was made from.
  TlsContext context_;
};

}  // namespace tidemark::os
