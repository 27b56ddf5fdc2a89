// A group's certificate authority, and the certificates that it signs. All are ECDSA P-256, in PEM.
// Each file is replaced atomically and is durable on return. Keys are for their owner only.
#pragma once

#include <chrono>
#include <string>

#include "base/result.h"
#include "pki/subject.h"

namespace tidemark::pki {

inline constexpr std::chrono::days kCertificateLife{5 * 365};

// Makes `dir`, and ca.crt, ca.key and the secret of marks in it. Keeps those that exist.
Status make_authority(const std::string& dir, const std::string& group);

// Makes an authority under `dir`'s own, unless it exists, and gives the path of its certificate.
// A server that trusts only that certificate admits only the holders that it signs.
Result<std::string> make_issuer(const std::string& dir, const std::string& group,
                                const std::string& issuer);

// Writes NAME.crt and NAME.key, fit for a TLS client and a TLS server. `dir`'s authority signs, or
// else `issuer`, whose certificate then follows in NAME.crt. An existing key is kept, so a renewal
// replaces one file and no reader sees a mismatched pair.
Status issue(const std::string& dir, const Subject& subject,
             std::chrono::days life = kCertificateLife, const std::string& issuer = {});

struct Standing {
  Subject subject;
  std::chrono::days life_left;  // Until it or the authority expires, rounded down.
};

// Reads NAME.crt, and fails unless ca.crt vouches for it now. Needs no key.
Result<Standing> inspect(const std::string& dir, const std::string& name);

}  // namespace tidemark::pki
