#include "pki/certificate_file.h"

#include <openssl/pem.h>

namespace tidemark::pki {

Result<std::vector<Owned<X509, X509_free>>> read_certificates(const std::string& path) {
  const Owned<BIO, BIO_free> stream(BIO_new_file(path.c_str(), "r"));
  std::vector<Owned<X509, X509_free>> certificates;
  while (stream) {
    Owned<X509, X509_free> next(PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr));
    if (!next) break;
    certificates.push_back(std::move(next));
  }
  const std::string cause = take_openssl_error();  // The end of the file leaves one too.
  if (certificates.empty()) return fail("cannot read {}: {}", path, cause);
  return certificates;
}

}  // namespace tidemark::pki
