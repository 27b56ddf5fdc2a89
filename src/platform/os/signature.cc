#include "os/signature.h"

#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "pki/openssl.h"

namespace tidemark::os {
namespace {

using Digest = pki::Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

constexpr std::size_t kLengthBytes = 2;

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

unsigned char* raw(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
const unsigned char* raw(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// The same key signs TLS handshakes, which never begin so.
Bytes text_of(ByteView statement) { return "Tidemark statement\n" + Bytes(statement); }

Bytes der_of(const X509* certificate) {
  Bytes der(std::max(i2d_X509(certificate, nullptr), 0), '\0');
  unsigned char* out = raw(der);
  i2d_X509(certificate, &out);
  return der;
}

}  // namespace

Result<Bytes> sign(SSL_CTX& context, ByteView statement) {
  EVP_PKEY* key = SSL_CTX_get0_privatekey(&context);
  Bytes text = text_of(statement);
  Bytes proof(EVP_PKEY_get_size(key), '\0');
  std::size_t length = proof.size();
  const Digest digest(EVP_MD_CTX_new());
  if (!digest || EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), raw(proof), &length, raw(text), text.size()) != 1) {
    return fail("cannot sign: {}", pki::take_openssl_error());
  }
  Bytes signature{static_cast<char>(length >> 8U), static_cast<char>(length)};
  signature += proof.substr(0, length) + der_of(SSL_CTX_get0_certificate(&context));
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&issuers));
  for (int index = 0; index < sk_X509_num(issuers); ++index) {
    signature += der_of(sk_X509_value(issuers, index));
  }
  return signature;
}

Result<Bytes> secret_for(SSL_CTX& context, ByteView purpose) {
  unsigned char* key = nullptr;
  const int length = i2d_PrivateKey(SSL_CTX_get0_privatekey(&context), &key);
  Bytes secret(SHA256_DIGEST_LENGTH, '\0');
  const bool is_made = length > 0 && HMAC(EVP_sha256(), key, length, raw(purpose), purpose.size(),
                                          raw(secret), nullptr) != nullptr;
  OPENSSL_clear_free(key, std::max(length, 0));
  if (!is_made) return fail("cannot derive a secret: {}", pki::take_openssl_error());
  return secret;
}

Result<pki::Subject> signer_of(SSL_CTX& context, ByteView statement, ByteView signature) {
  if (signature.size() < kLengthBytes) return fail("it is not signed");
  const std::size_t length = raw(signature)[0] * 256U + raw(signature)[1];
  const ByteView proof = signature.substr(kLengthBytes, length);
  const ByteView certificates = signature.substr(kLengthBytes + proof.size());

  const pki::Owned<STACK_OF(X509), free_chain> chain(sk_X509_new_null());
  const unsigned char* next = raw(certificates);
  for (const unsigned char* end = next + certificates.size(); chain && next < end;) {
    const pki::Owned<X509, X509_free> certificate(d2i_X509(nullptr, &next, end - next));
    if (!certificate || X509_add_cert(chain.get(), certificate.get(), X509_ADD_FLAG_UP_REF) != 1) {
      return fail("its signature is malformed: {}", pki::take_openssl_error());
    }
  }
  X509* signer = sk_X509_value(chain.get(), 0);
  const pki::Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  if (signer == nullptr || !check ||
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(&context), signer, chain.get()) !=
          1) {
    return fail("its signature names no signer");
  }
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  Bytes text = text_of(statement);
  const Digest digest(EVP_MD_CTX_new());
  const bool is_sound =
      digest && X509_verify_cert(check.get()) == 1 &&
      EVP_DigestVerifyInit(digest.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(signer)) ==
          1 &&
      EVP_DigestVerify(digest.get(), raw(proof), proof.size(), raw(text), text.size()) == 1;
  ERR_clear_error();
  if (!is_sound) return fail("its signature is wrong, or of another authority");
  return pki::read_subject(*signer);
}

}  // namespace tidemark::os
