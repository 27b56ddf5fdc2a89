// A small file that can be rewritten on a full disk. It is kept twice, with room to grow, and each
// twin is overwritten in place in turn, so a power cut spoils at most one. The calls block.
#pragma once

#include "env/disk.h"

namespace tidemark::notes {

Status write_twins(env::Disk& disk, const std::string& path, ByteView content);
// The newer twin that is intact. Code ENOENT if there is neither. The other may be older, so write
// them again before anything rests on the content.
Result<Bytes> read_twins(env::Disk& disk, const std::string& path);

}  // namespace tidemark::notes
