// A PEM file of certificates.
#pragma once

#include <openssl/x509.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "pki/openssl.h"

namespace tidemark::pki {

// Fails if it has none.
Result<std::vector<Owned<X509, X509_free>>> read_certificates(const std::string& path);

}  // namespace tidemark::pki
