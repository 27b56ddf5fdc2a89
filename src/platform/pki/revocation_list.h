// An X.509 revocation list, for servers that know nothing of a group's own revocations.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace tidemark::pki {

// That of NAME.crt in `dir`, in hex. Verifies nothing.
Result<std::string> serial_in(const std::string& dir, const std::string& name);

// In DER, and signed by `dir`'s authority.
Result<std::string> make_revocation_list(const std::string& dir,
                                         const std::set<std::string>& serials);

}  // namespace tidemark::pki
