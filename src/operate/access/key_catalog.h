// The exports as one key sees them. An operator has all. A backup key has the snapshots that it has
// made, which are read-only, and learns nothing of any other name. No other key has any.
#pragma once

#include "nbd/backend.h"
#include "pki/subject.h"

namespace tidemark::access {

Status check_may_use_nbd(const pki::Subject& key);
std::vector<std::string> exports_for(const pki::Subject& key, const nbd::Catalog& all);
Result<std::shared_ptr<nbd::Export>> open_for(const pki::Subject& key, nbd::Catalog& all,
                                              const std::string& name);

}  // namespace tidemark::access
