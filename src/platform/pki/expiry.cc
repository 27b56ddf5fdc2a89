#include "pki/expiry.h"

namespace tidemark::pki {

std::chrono::seconds time_left(const X509& certificate) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(&certificate));
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

}  // namespace tidemark::pki
