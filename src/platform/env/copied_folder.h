// Whoever copies a folder need not sync it, so what it holds may not yet outlast a power cut.
#pragma once

#include "env/disk.h"

namespace tidemark::env {

// Syncs all that is in the folder, unless that was done for this very copy of it. The file "synced"
// tells: it holds its own identity, which no copy of it shares. Blocks.
Status sync_if_copied(Disk& disk, const std::string& folder);

}  // namespace tidemark::env
