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

// The two volumes of a database move, one after the other. The answers are made up.
class TwoHandovers : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ownership.on_success(begin("data", "east-0", "data@1"))();
  }

  Tenancy& begin(const std::string& volume, const std::string& node, const std::string& name) {
    cluster.run_for(10ms);
    Tenancy& tenancy = ownership.begin_tenancy(1, {volume, volume, {{volume, kMiB, "mail"}}}, node);
    tenancy.names = {name};
    cluster.run_for(10ms);
    return tenancy;
  }

  Cluster cluster;
  std::vector<std::string> reports;
  Ownership ownership{cluster.hosts(), [this](const std::string& one) { reports.push_back(one); }};
};

TEST_F(TwoHandovers, AnHeirsFirstAnswerMayComeAfterTheNextHandoverButNoLaterRequestSucceeds) {
  Tenancy& heir = begin("data", "east-1", "data@2");
  Callback<> late_answer = ownership.on_success(heir);
  ownership.on_success(begin("log", "east-1", "log@2"))();
  ownership.on_success(begin("log", "east-2", "log@3"))();
  cluster.run_for(10ms);
  late_answer();
  EXPECT_THAT(reports, testing::IsEmpty());
  ownership.on_success(heir)();
  EXPECT_THAT(reports, testing::ElementsAre(testing::HasSubstr("east-1 answers for data@2")));
}

TEST_F(TwoHandovers, AnHeirMayNotKeepTheOldOwnersName) {
  ownership.on_success(begin("data", "east-1", "data@1"))();
  EXPECT_THAT(reports, testing::Contains(testing::HasSubstr("east-1 answers for data@1")));
}

}  // namespace
}  // namespace tidemark::simulator
