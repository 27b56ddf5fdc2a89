// Tells one group's authority from another's.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace tidemark::pki {

// The SHA-256, in hex, of each public key in ca.crt. A renewed certificate keeps its own.
Result<std::set<std::string>> authority_fingerprints(const std::string& dir);

}  // namespace tidemark::pki
