#include "os/scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <future>

namespace tidemark::os {
namespace {

// Of a new thread that the operator has made 3 nicer.
std::pair<int, int> policy_and_niceness_as(env::Priority priority) {
  return std::async(std::launch::async,
                    [=] {
                      setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 3);
                      schedule_as(priority);
                      return std::pair(sched_getscheduler(0), getpriority(PRIO_PROCESS, 0));
                    })
      .get();
}

TEST(Scheduling, OnlyLeisurelyWorkGetsLessThanTheOperatorChose) {
  const int own = getpriority(PRIO_PROCESS, 0);
  const int chosen = std::min(own + 3, 19);
  using enum env::Priority;
  EXPECT_EQ(policy_and_niceness_as(kUrgent), std::pair(SCHED_OTHER, chosen));
  EXPECT_EQ(policy_and_niceness_as(kBackground), std::pair(SCHED_BATCH, chosen));
  EXPECT_EQ(policy_and_niceness_as(kLeisurely), std::pair(SCHED_BATCH, std::min(chosen + 10, 19)));
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), own);
}

}  // namespace
}  // namespace tidemark::os
