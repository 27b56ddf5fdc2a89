// Protobuf messages in files, each with its length and a checksum that is seeded with its place.
#pragma once

#include <google/protobuf/message_lite.h>

#include "env/disk.h"

namespace tidemark::undo {

inline constexpr std::uint64_t kFilePageBytes = 4 * kKiB;
constexpr std::uint64_t whole_pages(std::uint64_t bytes) { return bytes + -bytes % kFilePageBytes; }

// As opposed to a fault in what the disk returned: it may be gone at the next try.
template <typename T>
bool is_disk_error(const Result<T>& result) {
  return !result && result.error().code != 0;
}

// For a read whose failure would cost what cannot be had again.
template <typename Read>
auto insist(Read read) {
  auto result = read();
  for (int tries = 1; tries < 3 && is_disk_error(result); ++tries) result = read();
  return result;
}

Bytes frame(const google::protobuf::MessageLite& message, std::uint64_t at);
// Gives where the frame ends. Blocks.
Result<std::uint64_t> read_frame(env::File& file, std::uint64_t at,
                                 google::protobuf::MessageLite& message,
                                 std::uint64_t most_bytes = 4 * kMiB);

}  // namespace tidemark::undo
