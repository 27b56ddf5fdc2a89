#include "pki/expiry.h"

#include <openssl/pem.h>

#include "pki/openssl.h"

namespace tidemark::pki {

std::chrono::seconds time_left(const X509& certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(&certificate));
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

Result<std::chrono::seconds> time_left(const std::string& dir, const std::string& name) {
  auto least = std::chrono::seconds::max();
  for (const std::string& path : {fmt::format("{}/{}.crt", dir, name), dir + "/ca.crt"}) {
    const Owned<BIO, BIO_free> stream(BIO_new_file(path.c_str(), "r"));
    int count = 0;
    for (; stream; ++count) {
      const Owned<X509, X509_free> next(PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr));
      if (!next) break;
      least = std::min(least, time_left(*next));
    }
    const std::string cause = take_openssl_error();  // The end of the file leaves one too.
    if (count == 0) return fail("cannot read {}: {}", path, cause);
  }
  return least;
}

}  // namespace tidemark::pki
