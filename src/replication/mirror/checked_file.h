// Small files that are written and read whole, and end in a checksum. The file calls block.
#pragma once

#include <string>

#include "env/disk.h"

namespace tidemark::mirror {

Bytes with_checksum(Bytes content);
std::optional<ByteView> without_checksum(ByteView file);  // None if it is damaged or incomplete.

// In place, so a power cut during the call can leave it incomplete.
Status write_file(env::Disk& disk, const std::string& path, ByteView content);
Result<Bytes> read_file(env::Disk& disk, const std::string& path, std::uint64_t max_bytes);

}  // namespace tidemark::mirror
