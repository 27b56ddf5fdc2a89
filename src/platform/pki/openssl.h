// Ownership and errors for OpenSSL's C interface.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace tidemark::pki {

template <auto kFree>
struct Freer {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, auto kFree>
using Owned = std::unique_ptr<T, Freer<kFree>>;

// Empties this thread's queue of OpenSSL errors, and describes the first, which is the cause.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "OpenSSL gave no reason";
}

}  // namespace tidemark::pki
