// The file "compared" in a shard's folder: what repair/first_comparison.h has done, and what it
// still owes. The calls block.
#pragma once

#include "config/config.h"
#include "env/disk.h"
#include "repair/repair.pb.h"

namespace tidemark::repair {

Status save(env::Disk& disk, const std::string& folder, proto::Compared compared);
// Begins again if the store has blocks without checksums, if a file was trusted, or if what is
// stored cannot tell where copies may still differ.
proto::Compared load_or_begin(env::Disk& disk, const std::string& folder,
                              const std::vector<config::Volume>& volumes, bool has_unknown_blocks);
Status note_trust(env::Disk& disk, const std::string& folder);  // For the next load_or_begin().

}  // namespace tidemark::repair
