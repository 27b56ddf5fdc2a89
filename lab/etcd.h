// Each site's three etcd members, with mutual TLS between them and to their clients.
#pragma once

#include "lab/layout.h"
#include "lab/process.h"

namespace tidemark::lab {

// Call once a member's data is gone. A member that forgot its votes may not come back under its
// old identity, unless the whole cluster starts afresh.
Status note_wiped(const Layout& layout, const Member& member);
bool needs_new_identity(const Layout& layout, const Member& member);

// The command that starts a member. If it needs a new identity, this first replaces the old one in
// the cluster, for which the other two must be running.
Result<std::vector<std::string>> prepare_etcd(const Layout& layout, const Member& member);

// How often `key` was written.
Result<std::int64_t> count_writes(const Layout& layout, Site site, const std::string& key);

}  // namespace tidemark::lab
