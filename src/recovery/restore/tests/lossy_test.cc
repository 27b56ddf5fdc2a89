// Answered writes died with the disk, so some databases go back to the committed cut.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "restore/tests/rig.h"

namespace tidemark::restore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::set<std::string> kGoingBack{"s1.log", "s1.data", "s2.data"};

class Lossy : public testing::TestWithParam<int> {
 protected:
  // The other hosts go on writing after the loss, so they are well past the cut.
  void SetUp() override {
    ASSERT_OK(rig.cluster().start());
    rig.run_for(1s);
    old = rig.cluster().machine("east-1").disk().snapshot();
    rig.run_for(2s);
  }
  void lose(const fake::Disk::Snapshot* disk = nullptr) {
    rig.lose_disk("east-1", disk);
    rig.run_for(2s);
    rig.stop_clients();
    const auto committed = rig.committed();
    ASSERT_OK(committed);
    at_cut = *committed;
  }
  // Every whole cut on the way must hold those volumes as they were.
  Status run_checked(const std::function<bool()>& is_done) {
    Status verdict;
    TRY(rig.await("a step", [&] {
      const auto committed = rig.committed();
      for (const std::string& volume : kGoingBack) {
        if (committed && committed->at(volume) == at_cut.at(volume)) continue;
        verdict = committed ? fail("a cut has other content in {}", volume)
                            : std::unexpected(committed.error());
      }
      return !verdict || is_done();
    }));
    return verdict;
  }
  Status run_checked_for(Nanos time) {
    fake::World& world = rig.cluster().world();
    return run_checked([&, end = world.now() + time] { return world.now() >= end; });
  }
  // After a detach, the standby then has no matching image of the split database.
  void lose_kept_cuts() {
    for (const char* node : {"west-0", "west-1"}) {
      rig.cluster().machine(node).kill();
      ASSERT_OK(rig.cluster().machine(node).disk().remove(simulator::folder_of("s2") + "/kept"));
      rig.hosts().restore(node, rig.cluster().machine(node).disk().snapshot());
    }
    // Only now, or one would copy the other's.
    for (const char* node : {"west-0", "west-1"}) rig.hosts().start(node);
    rig.run_for(4s);
  }
  void expect_a_restore_to_the_cut() {
    rig.begin(true);
    ASSERT_OK(run_checked([&] { return !rig.is_busy(); }));
    ASSERT_OK(rig.await_outcome());
    ASSERT_OK(run_checked_for(1s));
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.await_equal_sites());
    const Contents served = rig.served().value();
    for (const auto& [volume, content] : served) {
      if (volume.ends_with(".log") && !kGoingBack.contains(volume)) continue;
      EXPECT_EQ(content == at_cut.at(volume), kGoingBack.contains(volume)) << volume;
    }
  }

  Rig rig{testing::UnitTest::GetInstance()->current_test_info()->value_param() != nullptr
              ? 200U + GetParam()
              : 1U,
          config::Mirrors::kOff};
  fake::Disk::Snapshot old;
  Contents at_cut;
};

TEST_F(Lossy, ALogDoesNotGoBackWithoutItsData) {
  lose();
  expect_a_restore_to_the_cut();
  EXPECT_THAT(rig.plan().databases, ElementsAre("s1", "split"));
}

TEST_F(Lossy, AnOldDiskServesAsAStart) {
  lose(&old);
  expect_a_restore_to_the_cut();
}

TEST_F(Lossy, NothingChangesWithoutConsentAndTheRightDiskStillServes) {
  rig.cluster().machine("east-1").kill();
  const auto right = rig.cluster().machine("east-1").disk().snapshot();
  rig.lose_disk("east-1");
  EXPECT_FALSE(rig.restore(false));
  EXPECT_THAT(rig.plan().databases, ElementsAre("s1", "split"));
  rig.lose_disk("east-1", &right);
  EXPECT_OK(rig.cluster().catch_up());
}

TEST_F(Lossy, TheLostDiskCannotComeBackOnceAPartnerMayHaveGoneBack) {
  rig.cluster().machine("east-1").kill();
  const auto found = rig.cluster().machine("east-1").disk().snapshot();
  lose();
  rig.begin(true);
  ASSERT_OK(rig.await("the partner to be held", [&] { return !rig.open("s2.data"); }));
  rig.interrupt();
  rig.lose_disk("east-1", &found);
  ASSERT_OK(run_checked_for(3s));
  EXPECT_FALSE(rig.open("s1.log"));
  EXPECT_FALSE(rig.open("s2.data"));
  EXPECT_OK(rig.open("s2.log"));
  expect_a_restore_to_the_cut();
}

TEST_F(Lossy, APartnersOldClientsAreCutOff) {
  lose();
  const auto stale = rig.open("s2.data").value();
  expect_a_restore_to_the_cut();
  Status written;
  stale->write(0, "a page from before", true,
               [&](Status outcome) { written = std::move(outcome); });
  ASSERT_FALSE(written);
  EXPECT_THAT(written.error().message, HasSubstr("restore"));
}

TEST_F(Lossy, AReloadDoesNotGiveAPartnersOldClientsTheirVolumeBack) {
  lose();
  const auto stale = rig.hosts().host("east-2")->open("s2.data").value();
  expect_a_restore_to_the_cut();
  config::Config file = rig.cluster().config();
  file.cut_period *= 2;
  rig.cluster().edit(std::move(file));
  ASSERT_OK(rig.hosts().hand("east-2"));
  rig.run_for(2s);
  std::optional<Status> written;
  stale->write(0, "a page from before", true,
               [&](Status outcome) { written = std::move(outcome); });
  ASSERT_OK(rig.await("an answer", [&] { return written.has_value(); }));
  EXPECT_FALSE(*written);
}

TEST_F(Lossy, IsRefusedWhileAPartnerIsDown) {
  lose();
  rig.cluster().machine("east-2").kill();
  const Status outcome = rig.restore(true);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("s2.data must go back"));
}

TEST_F(Lossy, ASecondCommandIsRefusedWhileOneRuns) {
  lose();
  SourceLine first(rig.cluster().console("east").env(), "s1", "east-1");
  ASSERT_OK(rig.order(first, begin_of_s1()));
  const Status second = rig.restore(true);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr("another restore is running"));
}

TEST_F(Lossy, TwoLostDisksGoBackToOneCut) {
  rig.hosts().wipe("east-2");
  lose();
  rig.hosts().start("east-2");
  ASSERT_OK(rig.restore(true));
  ASSERT_OK(rig.await_equal_sites());
  for (const auto& [volume, content] : Contents(rig.served().value())) {
    if (volume.starts_with("s1") || volume.starts_with("s2")) {
      EXPECT_TRUE(content == at_cut.at(volume)) << volume;
    }
  }
}

TEST_F(Lossy, ASealedShardThatIsLostTooLosesNothing) {
  rig.hosts().stop("east-2");
  rig.run_for(3s);
  rig.lose_disk("east-2");
  lose();
  ASSERT_OK(rig.restore(true));
  EXPECT_THAT(rig.plan().databases, ElementsAre("s1", "split"));
  ASSERT_OK(rig.await_equal_sites());
  const Contents served = rig.served().value();
  for (const char* volume : {"s1.log", "s1.data", "s2.log", "s2.data"}) {
    EXPECT_TRUE(served.at(volume) == at_cut.at(volume)) << volume;
  }
}

TEST_F(Lossy, ACopyThatGotFurtherAndWasAwayLosesTheWritesThatWereGivenUp) {
  rig.cluster().traffic().stop();
  rig.run_for(1s);
  rig.cluster().machine("west-0").pause();
  rig.cluster().traffic().client("east", "s1.data").write({0, 0, 4096}, true);
  rig.run_for(300ms);
  rig.hosts().wipe("east-1");
  rig.cluster().machine("west-1").kill();
  rig.hosts().start("west-0");
  rig.run_for(3s);
  rig.hosts().start("east-1");
  rig.stop_clients();
  ASSERT_OK(rig.restore(true));
  rig.run_for(3s);
  rig.hosts().start("west-1");
  EXPECT_OK(rig.await_equal_sites());
}

TEST_F(Lossy, ASplitDatabaseGoesBackWholeLongAfterItsHostWasLeftBehindOrDetached) {
  lose();
  rig.run_for(10s);
  ASSERT_TRUE(rig.cluster().fresh_status("west").newest);
  admin::Desk desk = rig.cluster().desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  rig.run_for(2s);
  ASSERT_OK(rig.restore(true));
  EXPECT_THAT(rig.plan().databases, ElementsAre("s1", "split"));
  ASSERT_OK(rig.await_equal_sites());
  const Contents served = rig.served().value();
  for (const std::string& volume : kGoingBack) EXPECT_TRUE(served.at(volume) == at_cut.at(volume));
}

TEST_F(Lossy, WithNoMatchingImageASplitDatabaseIsWithheldAndTheRestGoesBack) {
  lose();
  admin::Desk desk = rig.cluster().desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  rig.run_for(5s);
  lose_kept_cuts();
  EXPECT_FALSE(rig.restore(false));
  ASSERT_OK(rig.restore(true));
  EXPECT_THAT(rig.plan().databases, ElementsAre("s1"));
  EXPECT_FALSE(rig.open("s1.log"));
  ASSERT_OK(admin::attach(desk, "east", {"split"}, true));
  ASSERT_OK(rig.await_equal_sites());
  const Contents served = rig.served().value();
  EXPECT_TRUE(served.at("s1.data") == at_cut.at("s1.data"));
  EXPECT_FALSE(served.at("s2.data") == at_cut.at("s2.data"));
}

// A restore of s1 is interrupted once it has taken s2.data from its clients.
class Interrupted : public Lossy {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Lossy::SetUp());
    ASSERT_NO_FATAL_FAILURE(lose());
    rig.begin(true);
    ASSERT_OK(rig.await("the partner to be held", [&] { return !rig.open("s2.data"); }));
    rig.run_for(20ms);
    rig.interrupt();
    rig.run_for(1s);
    ASSERT_FALSE(rig.open("s1.log"));
  }
  void detach() {
    ASSERT_OK(admin::detach(desk, {"s1"}, true));
    rig.run_for(5s);
    lose_kept_cuts();
  }
  // Nothing then says that s2.data had a partner.
  void remove_the_lost_host() {
    config::Config file = rig.cluster().config();
    file.shards.erase("s1");
    file.nodes.erase("east-1");
    rig.cluster().machine("east-1").kill();
    rig.run_for(10s);
    rig.cluster().edit(file);
    admin::Desk reloading = rig.cluster().desk();
    ASSERT_OK(rig.hosts().reload(reloading));
    rig.run_for(2s);
  }
  void expect_a_promotion_to_withhold_the_partner() {
    for (const std::string& node : rig.cluster().config().nodes_of("east")) {
      rig.cluster().machine(node).kill();
    }
    simulator::Console& console = rig.cluster().console("west");
    rig.cluster().oracle().expect_handover(true);
    console.begin_promotion();
    ASSERT_OK(rig.await("the promotion", [&] { return !console.is_busy(); }));
    auto is_served = [&](const std::string& volume) {
      return rig.hosts().node("west-0")->open(volume) || rig.hosts().node("west-1")->open(volume);
    };
    EXPECT_TRUE(is_served("s2.log"));
    EXPECT_FALSE(is_served("s2.data"));
    EXPECT_TRUE(is_served("s2.data@stale"));
    expect_attach_to_refuse("west");
  }
  void expect_attach_to_refuse(const std::string& site) {
    admin::Desk attaching = rig.cluster().desk();
    const Status attached = admin::attach(attaching, site, {"split"}, true);
    ASSERT_FALSE(attached);
    EXPECT_THAT(attached.error().message, HasSubstr("a restore took only part of it back"));
  }
  void expect_attach_to_serve_the_database() {
    EXPECT_THAT(desk.look("east").coverage.withheld_volumes, ElementsAre("s1.log", "s2.data"));
    expect_attach_to_refuse("east");
    EXPECT_FALSE(rig.open("s2.data"));
    ASSERT_OK(admin::attach(desk, "east", {"split"}, true, /*takes_a_mix=*/true));
    EXPECT_OK(rig.await_equal_sites());
    EXPECT_THAT(desk.look("east").problems, testing::IsEmpty());
  }

  admin::Desk desk = rig.cluster().desk();
};

// hold-half-restored-volumes
TEST_F(Interrupted, APartnerThatRestartsDoesNotServeItsHalfRestoredVolume) {
  rig.cluster().machine("east-2").power_cut();
  rig.hosts().start("east-2");
  ASSERT_OK(rig.await("its other volume", [&] { return rig.open("s2.log").has_value(); }));
  EXPECT_FALSE(rig.open("s2.data"));
  expect_a_restore_to_the_cut();
}

TEST_F(Interrupted, AfterADetachTheNextRunWithholdsThePartnerUntilItIsAttached) {
  detach();
  EXPECT_FALSE(rig.restore(false));
  ASSERT_OK(rig.restore(true));
  expect_attach_to_serve_the_database();
}

TEST_F(Interrupted, APartnerThatWasAwayIsSeenToByALaterRun) {
  detach();
  rig.cluster().machine("east-2").kill();
  ASSERT_OK(rig.restore(true));
  rig.hosts().start("east-2");
  rig.run_for(2s);
  EXPECT_FALSE(rig.open("s2.data"));
  EXPECT_THAT(desk.look("east").problems,
              testing::Contains(HasSubstr("s2.data, as a restore was interrupted")));
  EXPECT_FALSE(rig.restore(false));
  ASSERT_OK(rig.restore(true));
  expect_attach_to_serve_the_database();
}

// no-image-holds-half-a-restore
TEST_F(Interrupted, APromotionWithholdsThePartnerThoughTheLostShardHasLeftTheConfig) {
  detach();
  ASSERT_NO_FATAL_FAILURE(remove_the_lost_host());
  expect_a_promotion_to_withhold_the_partner();
}

TEST_F(Interrupted, TheStandbysOtherCopyWithholdsThePartnerToo) {
  detach();
  ASSERT_NO_FATAL_FAILURE(remove_the_lost_host());
  const std::string home = rig.cluster().config().shards.at("s2").home.at("west");
  rig.hosts().wipe(home);
  rig.hosts().start(home);
  expect_a_promotion_to_withhold_the_partner();
}

TEST_F(Interrupted, APartnerIsNotGivenUpWhileTheLostNodeIsOnlyDown) {
  rig.cluster().machine("east-1").kill();
  EXPECT_FALSE(rig.restore(true));
  rig.hosts().start("east-1");
  expect_a_restore_to_the_cut();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Lossy, testing::Range(0, 90));

TEST_P(Lossy, ASecondRunFinishesTheJob) {
  lose(GetParam() % 4 == 0 ? &old : nullptr);
  rig.begin(true);
  ASSERT_OK(rig.await("the plan", [&] { return !rig.plan().shards.empty(); }));
  const int step = GetParam() / 6;
  ASSERT_OK(run_checked_for(fault_time(step)));
  const std::array victims{"east-1", "east-1", "east-2", "west-0", "west-1"};
  if (const std::size_t fault = GetParam() % 6; fault == victims.size()) {
    rig.interrupt();
  } else if (fake::Machine& victim = rig.cluster().machine(victims.at(fault)); fault == 0) {
    victim.kill();
  } else {
    victim.power_cut();
  }
  ASSERT_OK(run_checked_for(1s));
  // A standby's node stays away, and finds a restored source when it returns.
  for (const char* node : {"east-1", "east-2"}) {
    if (rig.hosts().node(node) == nullptr) rig.hosts().start(node);
  }
  ASSERT_OK(run_checked([&] { return !rig.is_busy(); }));
  ASSERT_OK(run_checked_for(1s));
  expect_a_restore_to_the_cut();
}

}  // namespace
}  // namespace tidemark::restore
