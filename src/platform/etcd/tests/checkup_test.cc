#include "etcd/checkup.h"

#include <gmock/gmock.h>

namespace tidemark::etcd {
namespace {

using testing::HasSubstr;

std::string obstacle_after(const std::vector<std::uint64_t>& terms) {
  Elections elections;
  Condition condition;
  for (const std::uint64_t term : terms) {
    condition = {.do_most_answer = true};
    EXPECT_TRUE(add_status(fmt::format(R"({{"header":{{}},"leader":"7","raftTerm":"{}"}})", term),
                           condition));
    elections.judge(condition);
  }
  return condition.obstacle();
}

TEST(Condition, ACorruptionAlarmIsAnObstacle) {
  Condition condition{.do_most_answer = true};
  ASSERT_TRUE(add_status(R"({"header":{},"leader":"7","errors":["memberID:7 alarm:CORRUPT "]})",
                         condition));
  EXPECT_TRUE(condition.obstacle().contains("corruption alarm"));
}

TEST(Elections, AFewAreNoObstacle) {
  EXPECT_EQ(obstacle_after({9, 9, 9}), "");
  EXPECT_EQ(obstacle_after({2, 3, 3, 4, 4, 9, 9, 9}), "");
}

TEST(Elections, WithoutEndAreNamedThoughEachLookFindsALeader) {
  EXPECT_THAT(obstacle_after({2, 3, 4, 4, 6, 7, 8}), HasSubstr("cannot keep a leader"));
  EXPECT_EQ(obstacle_after({2, 3, 4, 4, 6, 7, 8, 8, 8, 8, 8}), "");
}

TEST(Elections, MembersThatRunAreNotSaidToBeStopped) {
  EXPECT_THAT(Condition{.do_most_answer = true}.obstacle(), HasSubstr("disks are too slow"));
  EXPECT_THAT(Condition{}.obstacle(), HasSubstr("start its members"));
}

}  // namespace
}  // namespace tidemark::etcd
