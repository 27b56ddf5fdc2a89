// A group's certificate authority, and the certificates that it signs. All are ECDSA P-256, in PEM.
// Each file is replaced atomically and is durable on return. Keys are for their owner only.
#pragma once

#include <chrono>
#include <string>

#include "base/result.h"
#include "pki/subject.h"

namespace tidemark::pki {

inline constexpr std::chrono::days kCertificateLife{5 * 365};

// Makes `dir`, and ca.crt and ca.key in it. Keeps an existing authority.
Status make_authority(const std::string& dir, const std::string& group);

// Writes NAME.crt and NAME.key, fit for a TLS client and a TLS server, signed by `dir`'s authority.
// An existing key is kept, so a renewal replaces one file and no reader sees a mismatched pair.
Status issue(const std::string& dir, const Subject& subject,
             std::chrono::days life = kCertificateLife);

struct Standing {
  Subject subject;
  std::chrono::days life_left;  // Until it or the authority expires, rounded down.
};

// Reads NAME.crt, and fails unless ca.crt vouches for it now. Needs no key.
Result<Standing> inspect(const std::string& dir, const std::string& name);

}  // namespace tidemark::pki
