// When certificates end. TLS looks at that only in a handshake, so open connections hide it.
#pragma once

#include <openssl/x509.h>

#include <chrono>

namespace tidemark::pki {

// Negative once it has expired.
std::chrono::seconds time_left(const X509& certificate);

}  // namespace tidemark::pki
