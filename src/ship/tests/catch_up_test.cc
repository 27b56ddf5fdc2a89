#include "ship/catch_up.h"

#include "store/tests/rig.h"

namespace tidemark::ship {
namespace {

using CatchUpTest = store::StoreTest;
using store::kData;

TEST_F(CatchUpTest, GetsPastDataThatEndsInsideACell) {
  write(kData, 3, "hello");
  sync();
  backlog::ExtentSet changes;
  changes.add({kData, 3, 1000});
  const VolumeSizes volumes{{kData, 8 * kMiB}};
  CatchUp catch_up(machine.env().loop, Original(*store), volumes, std::move(changes), {});
  Bytes data;
  ASSERT_TRUE(wait_for([&](Callback<> done) {
    catch_up.read([&, done = std::move(done)](const Result<Content>& content) mutable {
      data = content.value().data;
      done();
    });
  }));
  EXPECT_TRUE(catch_up.is_done());
  EXPECT_EQ(data, "hello");
}

}  // namespace
}  // namespace tidemark::ship
