#include "simulator/tests/restored_etcd.h"

namespace tidemark::simulator {
namespace {

// going-alone-has-a-position
TEST(RestoredEtcd, HandsOverNoIdleShardThatWentAlone) {
  Cluster cluster(1, kMirroredPair);
  ASSERT_OK(forget_that_it_went_alone(cluster, /*has_link=*/true));
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
