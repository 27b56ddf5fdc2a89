// What the status says of a shard that has no stand-in, and for which no node answers.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Not;

TEST(StartingShard, IsNeitherStoodInForNorCalledAway) {
  Site site(1);
  for (int index = 0; index < kHosts; ++index) site.hosts().start(host(index));
  site.run_for(4s);  // They wait for the standby.
  const status::SiteStatus& status = site.fresh_status("east");
  EXPECT_THAT(status.problems, Each(Not(HasSubstr("is away"))));
  EXPECT_THAT(status.problems, Each(Not(HasSubstr("stands in"))));
  int starting = 0;
  for (const auto& [node, answer] : site.console("east").answers().nodes) {
    for (const auto& one : answer.shards()) {
      starting += one.phase() == admin::proto::ShardStatus::STARTING;
      EXPECT_FALSE(one.is_stand_in()) << one.name();
    }
  }
  EXPECT_EQ(starting, kHosts);
}

}  // namespace
}  // namespace tidemark::takeover
