// Any list of extents gives a whole number of lines, each of which a set of extents can take.
#include "backlog/extent_set.h"
#include "base/check.h"
#include "rejoin/change_files.h"

using namespace tidemark;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView text(reinterpret_cast<const char*>(data), size);
  const rejoin::Listing listing = rejoin::parse_extents(VolumeId{1}, text);
  CHECK(listing.bytes <= size && (listing.bytes == 0 || text[listing.bytes - 1] == '\n'));
  backlog::ExtentSet set;
  for (const backlog::Piece& piece : listing.pieces) set.add(piece.extent);
  CHECK(set.empty() == listing.pieces.empty());
  return 0;
}
