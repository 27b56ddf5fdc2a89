// A host that sends, but receives nothing.
#include <gtest/gtest.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

// hear-etcd-before-going-alone
TEST(DeafHost, KeepsItsMirrorsAndIsStoodInFor) {
  for (const int past_the_leader : {0, 1}) {
    Site site(1);
    ASSERT_OK(site.start_mirrored());
    const int deaf = site.leader() + past_the_leader;
    site.measure(deaf);
    for (const char* from : {"east", "west"}) site.network().block(from, host(deaf));
    site.world().etcd("east").faults().deaf.insert(host(deaf));
    site.client(deaf).write({0, 0, 512}, false);
    site.run_for(20s);
    EXPECT_EQ(site.key(deaf).state(), mirror::ShardKey::SEALED);
    EXPECT_LT(site.peak_lag(), 15s);
    EXPECT_OK(site.recover());
  }
}

}  // namespace
}  // namespace tidemark::takeover
