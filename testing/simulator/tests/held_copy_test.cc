// The oracle's reader of disks must see what the store shows.
#include "simulator/held_copy.h"

#include "node/state.pb.h"
#include "store/tests/rig.h"

namespace tidemark::simulator {
namespace {

using store::kBlockBytes;
using store::kData;
using store::pattern;

using HeldCopy = store::StoreTest;

TEST_F(HeldCopy, AStagedExtentThatWasReplacedCutsNoCellOfAMark) {
  const auto stage = [&](std::uint64_t offset, ByteView data) {
    const Lsn written = write(kData, offset, data);
    for (int count = 0; count < 8; ++count) {
      store->set_spill_limit(write(store::kLog, 0, pattern(9, 128 * kKiB)));
    }
    ASSERT_TRUE(wait_until([&] { return store->applied() >= written; }));
  };
  const Bytes block = pattern(1, kBlockBytes);
  write(kData, 0, store::bad_mark({kData, 0, kBlockBytes}));
  drain();
  stage(58, block.substr(58));
  stage(0, block);

  node::proto::ShardState state;
  state.mutable_image()->mutable_cut()->mutable_name()->set_number(1);
  state.mutable_image()->set_lsn(std::to_underlying(store->append_note("cut")));
  sync();
  save_state(state.SerializeAsString());
  const Part part{.volumes = {{.name = "data", .size = kBlockBytes}}};
  EXPECT_TRUE(read_held_cut(disk, "/shard", part, state.image().cut().name()) == block);
}

}  // namespace
}  // namespace tidemark::simulator
