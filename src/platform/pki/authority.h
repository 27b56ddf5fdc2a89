// Tells one group's authority from another's.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace tidemark::pki {

// The SHA-256, in hex, of each public key in ca.crt. A renewed certificate keeps its own.
Result<std::set<std::string>> authority_fingerprints(const std::string& dir);

// A file that only the group's nodes have, beside their keys.
inline constexpr const char* kMarksSecret = "marks.secret";
// Its bytes, however the file is laid out. Fails with ENOENT if there is none.
Result<std::string> marks_secret(const std::string& dir);
// A secret that follows from NAME.key, and tells nothing of it.
Result<std::string> secret_of_holder(const std::string& dir, const std::string& name);

}  // namespace tidemark::pki
