// The operator's word that a source site which was down as a whole has not been replaced, and
// perhaps that its etcd has not gone backwards.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

// Refuses if the other site answers and has been promoted. Returns once the shards that waited for
// the word have started. Safe to repeat.
Status confirm(Desk& desk, const std::string& site, bool is_meant, bool trusts_etcd = false);

}  // namespace tidemark::admin
