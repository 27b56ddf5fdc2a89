// Any reply is refused, or gives exactly the blocks of the range that was asked for.
#include "base/check.h"
#include "repair/protocol.h"

using namespace tidemark;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  repair::proto::Reply reply;
  if (!reply.ParseFromArray(data, static_cast<int>(size))) return 0;
  const Extent range{VolumeId{1}, store::kBlockBytes, store::kBlockBytes + 9};
  if (const auto row = repair::unpack_row(range, reply, Bytes(reply.id() % (9 * kKiB), 'x'))) {
    CHECK(row->size() == 2);
    for (std::size_t i = 0; i < row->size(); ++i) {
      CHECK((*row)[i].empty() || (*row)[i].size() == repair::block_of(range, i).length);
    }
  }
  if (const auto sums = repair::unpack_sums(range, reply)) CHECK(sums->size() == 2);
  return 0;
}
