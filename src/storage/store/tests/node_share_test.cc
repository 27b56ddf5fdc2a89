#include "store/node_share.h"

#include <gtest/gtest.h>

namespace tidemark::store {
namespace {

TEST(NodeShare, ThoseWithAClaimDivideThePool) {
  NodeShare::Pool pool{120};
  NodeShare one(pool);
  NodeShare idle(pool);
  one.claim(true);
  one.claim(true);
  EXPECT_EQ(one.size(), 120);
  EXPECT_EQ(idle.size(), 60);
  {
    NodeShare other(pool);
    other.claim(true);
    EXPECT_EQ(one.size(), 60);
  }
  EXPECT_EQ(one.size(), 120);
}

}  // namespace
}  // namespace tidemark::store
