#include "backlog/tests/rig.h"
#include "undo/view.h"

namespace tidemark::undo {
namespace {

TEST(View, NeverShowsWhatItsScratchFileHasLost) {
  fake::Disk disk;
  backlog::MemoryImage image;
  const auto log = std::make_shared<UndoLog>(UndoFolder{disk, "/history"}, Spans{}, 1);
  View view(log, log->hold({}, {{VolumeId{}}}),
            [&] { return disk.open("/view", env::OpenMode::kCreate); }, {kMiB, kMiB});
  const Extent extent = backlog::at(0, 6000);
  ASSERT_TRUE(view.write(image, extent, Bytes(6000, 'a')));
  ASSERT_TRUE(view.write(image, backlog::at(4090, 10), Bytes(10, 'b')));
  EXPECT_TRUE(view.read(image, extent) == Bytes(6000, 'a').replace(4090, 10, 10, 'b'));
  disk.flip_bit("/view", 5000);
  EXPECT_FALSE(view.read(image, extent));
  EXPECT_FALSE(view.read(image, extent, store::OnBad::kMark));
}

}  // namespace
}  // namespace tidemark::undo
