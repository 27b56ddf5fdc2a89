// When certificates end. TLS looks at that only in a handshake, so open connections hide it.
#pragma once

#include <openssl/x509.h>

#include <chrono>
#include <string>

#include "base/result.h"

namespace tidemark::pki {

// Negative once it has expired.
std::chrono::seconds time_left(const X509& certificate);
// The least of the certificates in NAME.crt and ca.crt.
Result<std::chrono::seconds> time_left(const std::string& dir, const std::string& name);

}  // namespace tidemark::pki
