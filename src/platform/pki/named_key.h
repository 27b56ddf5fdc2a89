// The keys that `certs issue` gives to people and machines. No etcd admits them, so the nodes see
// all that they do, and a revocation stops all of it.
#pragma once

#include <string>

#include "pki/subject.h"

namespace tidemark::pki {

inline bool is_named(const Subject& key) {
  return key.born_unix_ms != 0 && key.role != Role::kNode;
}

// Reads NAME.crt in `dir`, and verifies nothing.
Result<Subject> subject_in(const std::string& dir, const std::string& name);
bool is_named_in(const std::string& dir, const std::string& name);  // The same.

}  // namespace tidemark::pki
