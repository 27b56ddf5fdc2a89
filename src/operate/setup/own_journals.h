// A copy of a node's folder may share its journals' blocks, and a write to those would need space.
#pragma once

#include <string>

#include "env/disk.h"

namespace tidemark::setup {

// Reserves each journal again, as far as the disk has room. Blocks.
void own_journals(env::Disk& disk, const std::string& data_dir);

}  // namespace tidemark::setup
