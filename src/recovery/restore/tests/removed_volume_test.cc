// A database has lost a volume since the snapshot that it is to go back to.
#include <gmock/gmock.h>

#include "restore/tests/damaged.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

// a-removal-has-a-position
TEST(RemovedVolume, OnlyAPointThatHadItIsRefused) {
  Damaged rig(1, 448 * kKiB, [](config::Config& config) {
    config.history.window = 100s;
    config.history.interval = 200ms;
  });
  auto a_point = [&] {
    rig.run_for(2s);
    return inspect::PointName{rig.cluster().desk().env().clock.wall() - 500ms};
  };
  ASSERT_OK(rig.prepare());
  const auto before = a_point();
  ASSERT_OK(rig.reload([](config::Config& file) {
    file.shards.at("s0").volumes.push_back({"s0.index", 256 * kKiB, "split"});
  }));
  const auto with_it = a_point();
  ASSERT_OK(rig.reload([](config::Config& file) { file.shards.at("s0").volumes.pop_back(); }));
  const auto after = a_point();

  EXPECT_THAT(refusal_of(rig.run(with_it)), HasSubstr("--without-volume s0.index"));
  EXPECT_OK(rig.run(before));
  EXPECT_OK(rig.run(after));
  rig.without_volumes = {"s0.index"};
  EXPECT_OK(rig.run(with_it));
}

}  // namespace
}  // namespace tidemark::restore
