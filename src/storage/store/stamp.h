// The file `owner` in a store's folder, which says in which group and data folder the store was
// made. It is a copy of the *pattern*, a file beside the stores' folders; see setup/stamp.h.
#pragma once

#include "env/disk.h"

namespace tidemark::store {

inline constexpr const char* kStamp = "owner";
inline constexpr const char* kStampPattern = ".store-owner";

Result<Bytes> read_stamp(env::Disk& disk, const std::string& path);  // Blocks.
std::string last_line_of_stamp(std::string_view rest);               // Has their checksum.
std::string make_stamp(std::string_view owner_lines, std::string_view folder_id);
std::string folder_id_in(std::string_view stamp);  // Empty if that is damaged.

// Before a store is opened or made: stamps its folder if there is a pattern, and refuses one from
// another data folder. Blocks.
Status claim(env::Disk& disk, const std::string& folder);

}  // namespace tidemark::store
