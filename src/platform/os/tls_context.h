// The OpenSSL context of one identity: TLS 1.3, for clients and servers, which presents
// NAME.crt and demands a certificate signed by ca.crt. Whose it must be is the caller's check.
#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <memory>
#include <string>

#include "base/result.h"
#include "pki/openssl.h"

namespace tidemark::os {

using TlsContext = pki::Owned<SSL_CTX, SSL_CTX_free>;

Result<TlsContext> make_tls_context(const std::string& tls_dir, const std::string& identity);

// A context that follows its files, so that a renewal needs no restart. While the files are
// unusable, as in the middle of a copy, it is the last good one. All of a process that have the
// same files share it, so that channels, etcd's client and what is reported agree. For any thread.
class TlsIdentity {
 public:
  // Fails if the files are unusable, and no other in this process has had good ones.
  static Result<TlsIdentity> load(const std::string& tls_dir, const std::string& identity);

  TlsContext context() const;  // For a new connection.
  Status refresh() const;      // Says why the files are unusable now.
  // Until the first of the context's certificates ends, with the authority's.
  std::chrono::seconds time_left() const;

 private:
  struct Shared;
  explicit TlsIdentity(std::shared_ptr<Shared> shared) : shared_(std::move(shared)) {}

  std::shared_ptr<Shared> shared_;
};

}  // namespace tidemark::os
