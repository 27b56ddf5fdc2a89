#include "pki/authority.h"

#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/sha.h>

#include <array>

#include "pki/certificate_file.h"

namespace tidemark::pki {
namespace {

Result<std::string> read_private_key(const std::string& path) {
  const Owned<BIO, BIO_free> stream(BIO_new_file(path.c_str(), "r"));
  const int code = stream ? 0 : errno;
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      stream ? PEM_read_bio_PrivateKey(stream.get(), nullptr, nullptr, nullptr) : nullptr);
  unsigned char* bytes = nullptr;
  const int length = key ? i2d_PrivateKey(key.get(), &bytes) : 0;
  if (length <= 0) {
    return std::unexpected(
        Error{fmt::format("cannot read {}: {}", path, take_openssl_error()), code});
  }
  std::string secret(bytes, bytes + length);
  OPENSSL_free(bytes);
  return secret;
}

}  // namespace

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

Result<std::string> marks_secret(const std::string& dir) {
  return read_private_key(fmt::format("{}/{}", dir, kMarksSecret));
}

Result<std::string> secret_of_holder(const std::string& dir, const std::string& name) {
  const auto key = read_private_key(fmt::format("{}/{}.key", dir, name));
  TRY(key);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(key->data()), key->size(), digest.data());
  return std::string(digest.begin(), digest.end());
}

}  // namespace tidemark::pki
