// Whether a file or device that is to be adopted is blank. Blocks.
#pragma once

#include "env/disk.h"

namespace tidemark::store {

// By a sample of a few MiB, which has its beginning. What cannot be read counts as data.
bool holds_data(env::Disk& disk, const std::string& path);

}  // namespace tidemark::store
