// The oracle's stale clients, against an old owner that wakes out of everyone's reach.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kSleep = 12s;

// Gives the oracle's verdict. With `answers`, it is told of an answer of the old owner's.
Status sleep_through_a_handover(void (fake::Clock::*upset)(Nanos), bool answers = false) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2, .move_after = 1s});
  TRY(cluster.start(kLight));
  TRY(cluster.await("mirrors", [&] { return first_shard_of(cluster, "east-0").is_mirrored(); }));
  TRY(cluster.catch_up());
  fake::Machine& owner = cluster.machine("east-0");
  Ownership& ownership = cluster.oracle().ownership();
  Tenancy& stale = ownership.begin_tenancy(1, cluster.hosts().parts().begin()->second, "east-0");
  owner.pause();
  (owner.clock().*upset)(kSleep);
  cluster.network().isolate("east-0");
  cluster.world().etcd("east").faults().unreachable_from.insert("east-0");
  cluster.run_for(kSleep);
  if (ownership.changes_of_owner() != 1) return fail("it was not handed over");
  owner.resume();
  ownership.pester("east-0");
  if (answers) ownership.on_success(stale)();
  cluster.run_for(5s);
  return cluster.oracle().verdict();
}

// answer-under-a-lease
TEST(StaleClients, GetNoAnswerFromAnOldOwnerThatWasSuspended) {
  EXPECT_OK(sleep_through_a_handover(&fake::Clock::suspend));
}

// a-read-asks-a-neighbour
TEST(StaleClients, GetNoAnswerFromAnOldOwnerWhoseClocksAllStoodStill) {
  EXPECT_OK(sleep_through_a_handover(&fake::Clock::freeze));
}

TEST(StaleClients, ExposeAnOldOwnerThatAnswers) {
  const Status verdict = sleep_through_a_handover(&fake::Clock::freeze, true);
  ASSERT_FALSE(verdict);
  EXPECT_THAT(verdict.error().message, testing::HasSubstr("east-0 answers for s0.log"));
}

}  // namespace
}  // namespace tidemark::simulator
