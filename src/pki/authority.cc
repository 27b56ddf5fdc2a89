#include "pki/authority.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>

#include "pki/certificate_file.h"

namespace tidemark::pki {

Result<std::set<std::string>> authority_fingerprints(const std::string& dir) {
  const auto certificates = read_certificates(dir + "/ca.crt");
  TRY(certificates);
  std::set<std::string> fingerprints;
  for (const auto& certificate : *certificates) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    if (X509_pubkey_digest(certificate.get(), EVP_sha256(), digest.data(), nullptr) != 1) {
      return fail("cannot use {}/ca.crt: {}", dir, take_openssl_error());
    }
    fingerprints.insert(fmt::format("{:02x}", fmt::join(digest, "")));
  }
  return fingerprints;
}

}  // namespace tidemark::pki
