#include "pki/expiry.h"

#include "pki/certificate_file.h"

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
    const auto certificates = read_certificates(path);
    TRY(certificates);
    for (const auto& certificate : *certificates) least = std::min(least, time_left(*certificate));
  }
  return least;
}

}  // namespace tidemark::pki
