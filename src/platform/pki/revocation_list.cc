#include "pki/revocation_list.h"

#include <openssl/pem.h>

#include "pki/certificate_file.h"

namespace tidemark::pki {
namespace {

using Number = Owned<BIGNUM, BN_free>;

bool add_entry(X509_CRL& list, const std::string& hex, ASN1_TIME& now) {
  BIGNUM* parsed = nullptr;
  const auto digits = static_cast<std::size_t>(BN_hex2bn(&parsed, hex.c_str()));
  const Number number(parsed);
  if (!number || digits != hex.size()) return false;
  const Owned<ASN1_INTEGER, ASN1_INTEGER_free> serial(BN_to_ASN1_INTEGER(number.get(), nullptr));
  Owned<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return serial && entry && X509_REVOKED_set_serialNumber(entry.get(), serial.get()) &&
         X509_REVOKED_set_revocationDate(entry.get(), &now) &&
         X509_CRL_add0_revoked(&list, entry.release());
}

}  // namespace

Result<std::string> serial_in(const std::string& dir, const std::string& name) {
  const auto certificates = read_certificates(fmt::format("{}/{}.crt", dir, name));
  TRY(certificates);
  const Number number(
      ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificates->front().get()), nullptr));
  char* const hex = number ? BN_bn2hex(number.get()) : nullptr;
  if (hex == nullptr) return fail("cannot use {}/{}.crt: {}", dir, name, take_openssl_error());
  std::string serial(hex);
  OPENSSL_free(hex);
  return serial;
}

Result<std::string> make_revocation_list(const std::string& dir,
                                         const std::set<std::string>& serials) {
  const auto certificates = read_certificates(dir + "/ca.crt");
  TRY(certificates);
  const X509* const authority = certificates->front().get();
  const Owned<BIO, BIO_free> stream(BIO_new_file((dir + "/ca.key").c_str(), "r"));
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      stream ? PEM_read_bio_PrivateKey(stream.get(), nullptr, nullptr, nullptr) : nullptr);
  const Owned<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  const Owned<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  const auto failure = [&] {
    return fail("cannot make a revocation list in {}: {}", dir, take_openssl_error());
  };
  if (!key || !list || !now) return failure();
  for (const std::string& serial : serials) {
    if (!add_entry(*list, serial, *now)) return fail("cannot revoke the serial {:?}", serial);
  }
  if (!X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) ||
      !X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority)) ||
      !X509_CRL_set1_lastUpdate(list.get(), now.get()) ||
      !X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority)) ||
      X509_CRL_sign(list.get(), key.get(), EVP_sha256()) <= 0) {
    return failure();
  }
  unsigned char* bytes = nullptr;
  const int length = i2d_X509_CRL(list.get(), &bytes);
  if (length <= 0) return failure();
  std::string encoded(bytes, bytes + length);
  OPENSSL_free(bytes);
  return encoded;
}

}  // namespace tidemark::pki
