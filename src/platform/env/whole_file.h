// Small files that are read and written whole. Both calls block.
#pragma once

#include "env/disk.h"

namespace tidemark::env {

// A reader sees the old content or the new, also after a power cut. Makes the folder if need be.
Status replace_file(Disk& disk, const std::string& path, ByteView content);
Result<Bytes> read_file(Disk& disk, const std::string& path, std::uint64_t max_bytes);

}  // namespace tidemark::env
