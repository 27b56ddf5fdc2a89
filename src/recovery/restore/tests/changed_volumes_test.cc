// The disk is lost while the standby's image does not yet have the volumes as the config gives
// them.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "fake/strand.h"
#include "restore/tests/rig.h"
#include "wire/members.h"

namespace tidemark::restore {
namespace {

using testing::ElementsAre;

class ChangedVolumes : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start());
    rig.stop_clients();
  }
  void edit(const std::function<void(std::vector<config::Volume>&)>& change) {
    config::Config file = cluster.config();
    change(file.shards.at("s0").volumes);
    cluster.edit(std::move(file));
    for (const char* node : {"west-0", "west-1"}) {
      cluster.machine(node).kill();
      ASSERT_OK(rig.hosts().hand(node));
      rig.hosts().start(node);
      rig.run_for(2s);
    }
  }
  // Every copy's file has other data.
  void add_volume(std::uint64_t size) {
    const simulator::Part added{"new", "s0", {{"new", size, "new"}}};
    for (const char* node : {"east-0", "west-0", "west-1"}) {
      cluster.prefill(node, added, simulator::fresh_bytes(cluster.world().random(), size));
    }
    edit([&](auto& volumes) { volumes.push_back(added.volumes.front()); });
    cluster.traffic().client("east", "new").stay_away();
  }
  void begin_first_copy() {
    add_volume(16 * kMiB);
    cluster.network().between_sites().bytes_per_second = 1'000'000;
    cluster.machine("east-0").kill();
    ASSERT_OK(rig.hosts().hand("east-0"));
    rig.hosts().start("east-0");
    rig.run_for(2s);
    cluster.network().between_sites().bytes_per_second = 100'000'000;
  }
  // The node comes back with the edited config, as from the etcd that accepted it.
  void lose_disk() {
    rig.hosts().wipe("east-0");
    rig.run_for(500ms);
    ASSERT_OK(rig.hosts().hand("east-0"));
    rig.hosts().start("east-0");
  }
  Status await_one_image() {
    TRY(rig.await("the first copy", [&] {
      rig.run_for(1s);
      const auto committed = rig.committed();
      return committed && committed->contains("new");
    }));
    rig.run_for(3s);  // A copy that was behind catches up.
    TRY(rig.committed());
    return {};
  }

  Rig rig{1, config::Mirrors::kOff};
  simulator::Cluster& cluster = rig.cluster();
};

TEST_F(ChangedVolumes, OneThatHasGrownSinceIsRestoredAndGrowsAgain) {
  const Bytes before = rig.served().value().at("s0.data");
  rig.hosts().stop("east-0");
  edit([](auto& volumes) { volumes[1].size *= 2; });
  lose_disk();
  ASSERT_OK(rig.restore(false));
  ASSERT_OK(rig.await_equal_sites());
  EXPECT_TRUE(rig.served().value().at("s0.data") == before + Bytes(before.size(), '\0'));
}

class LateCommit : public ChangedVolumes, public testing::WithParamInterface<int> {};

// At some of these moments the commit passes the growth between the plan and its pins.
TEST_P(LateCommit, AVolumeHasTheSizeOfTheCutThatIsPulled) {
  const Bytes before = rig.served().value().at("s0.data");
  edit([](auto& volumes) { volumes[1].size *= 2; });
  fake::strand(cluster.network(), "east-3", "west");
  rig.run_for(200ms);
  const std::uint64_t old_cut = cluster.oracle().committed_cut();
  ASSERT_OK(rig.hosts().hand("east-0"));
  rig.run_for(1s);
  const Bytes grown(before.size(), 'x');
  const auto volume = rig.open("s0.data").value();
  const std::uint64_t most = volume->max_write_bytes();
  for (std::uint64_t at = 0; at < grown.size(); at += most) {
    volume->write(before.size() + at, grown.substr(at, most), true, [](const Status&) {});
  }
  rig.run_for(1s);
  lose_disk();
  rig.run_for(1s);
  cluster.network().between_sites().delay = {60ms, 60ms};
  cluster.network().heal_all();
  rig.run_for(GetParam() * 25ms);
  ASSERT_OK(rig.restore(true));
  const bool has_growth = rig.plan().shards.at(0).point.cut().number() > old_cut;
  EXPECT_TRUE(rig.served().value().at("s0.data") ==
              before + (has_growth ? grown : Bytes(grown.size(), '\0')));
}

INSTANTIATE_TEST_SUITE_P(Moments, LateCommit, testing::Range(0, 5));

TEST_F(ChangedVolumes, OneThatIsHalfCopiedIsGivenUpOnlyWithConsentAndCopiedAgain) {
  begin_first_copy();
  rig.hosts().stop("east-0");
  rig.run_for(4s);
  lose_disk();
  EXPECT_FALSE(rig.restore(false));
  EXPECT_EQ(rig.plan().shards.at(0).loses_because, "");
  ASSERT_OK(rig.restore(true));
  EXPECT_OK(await_one_image());
}

TEST_F(ChangedVolumes, OneThatTheStandbysConfigLacksIsNotTakenForSound) {
  config::Config file = cluster.config();
  file.shards.at("s0").volumes.push_back({"new", 64 * kKiB, "new"});
  cluster.machine("east-0").kill();
  cluster.edit(std::move(file));
  lose_disk();
  EXPECT_FALSE(rig.restore(false));
  EXPECT_THAT(rig.plan().shards.at(0).withheld, ElementsAre("new"));
}

TEST_F(ChangedVolumes, OneThatTheStandbyHasNoFileForHoldsNoRestoreUp) {
  const Bytes before = rig.served().value().at("s0.data");
  config::Config file = cluster.config();
  file.shards.at("s0").volumes.push_back({"new", 64 * kKiB, "new"});
  cluster.machine("east-0").kill();
  cluster.edit(std::move(file));
  cluster.traffic().client("east", "new").stay_away();
  lose_disk();
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(rig.read("s0.data") == before);
  EXPECT_FALSE(rig.hosts().node("east-0")->open("new"));
}

// compare-the-partner-too
TEST_F(ChangedVolumes, OneThatNeverCameReachesTheSecondCopyAfterAComparison) {
  add_volume(64 * kKiB);
  lose_disk();
  rig.begin(true);
  // The data needs the link, but the shard must ship nothing once it serves.
  ASSERT_TRUE(cluster.world().run_until([&] {
    const Progress& progress = rig.progress();
    return progress.total_bytes != 0 && progress.passed_bytes == progress.total_bytes;
  }));
  fake::strand(cluster.network(), "east-0", "west");
  ASSERT_OK(rig.await_outcome());
  rig.run_for(1s);
  // These push all earlier records out of the journal.
  for (int writes = 0; writes < 16; ++writes) {
    rig.open("s0.data").value()->write(0, Bytes(128 * kKiB, 'x'), true, [](const Status&) {});
    rig.run_for(50ms);
  }
  ASSERT_EQ(rig.plan().shards.at(0).copy, "west-0");
  // Else the second copy hangs up to store the list of volumes, and is then compared too.
  cluster.network().heal_all();
  fake::strand(cluster.network(), "east-0", "west-0");
  ASSERT_TRUE(cluster.world().run_until([&] {
    return rig.hosts().node("west-1")->status({}).shards(0).withheld_volumes_size() > 0;
  }));
  cluster.network().heal_all();
  fake::strand(cluster.network(), "east-0", "west-1");
  EXPECT_OK(await_one_image());
}

TEST_F(ChangedVolumes, OneThatIsHalfCopiedIsWithheldAfterADetachToo) {
  begin_first_copy();
  rig.hosts().wipe("east-0");
  admin::Desk desk = cluster.desk();
  for (const char* site : {"east", "west"}) {
    ASSERT_OK(admin::dismiss(desk, site, {std::to_underlying(wire::shard_id("s0"))}));
  }
  rig.run_for(2s);
  lose_disk();
  ASSERT_OK(rig.restore(true));
  EXPECT_THAT(rig.plan().shards.at(0).withheld, ElementsAre("new"));
}

// The link fails before the first cut, and east-0 is then left with an old disk.
class NoImage : public testing::Test {
 protected:
  void SetUp() override {
    rig.hosts().start_the_dead();
    ASSERT_TRUE(cluster.world().run_until([&] {
      return rig.open("s0.log") && rig.open("s1.log") && rig.open("s2.log") && rig.open("s3.log");
    }));
    cluster.network().partition("east", "west");
    cluster.traffic().start({});
    rig.run_for(4s);
    rig.stop_clients();
    kept = rig.served().value().at("s0.data");
    ASSERT_NE(kept, Bytes(kept.size(), '\0'));
    rig.hosts().stop("east-0");
    rig.run_for(8s);
    const auto old = cluster.machine("east-0").disk().snapshot();
    rig.hosts().start("east-0");
    rig.run_for(notes::kPatienceWithStandby + 4s);
    rig.open("s0.data").value()->write(0, Bytes(512, 'x'), true, [](const Status&) {});
    rig.run_for(3s);
    rig.lose_disk("east-0", &old);
    cluster.network().heal_all();
  }

  Rig rig{1, config::Mirrors::kOff};
  simulator::Cluster& cluster = rig.cluster();
  Bytes kept;
};

TEST_F(NoImage, TheShardKeepsWhatItsDiskHoldsAndIsWithheldOnlyWithConsent) {
  EXPECT_EQ(rig.restore(false).error().message, "not confirmed");
  ASSERT_EQ(rig.plan().shards.size(), 1U);
  EXPECT_THAT(rig.plan().shards[0].withheld, ElementsAre("s0.data", "s0.log"));
  for (const auto& [name, part] : rig.hosts().parts()) {
    if (part.shard == "s0") cluster.oracle().expect_any_content(part, true);
  }
  ASSERT_OK(rig.restore(true));
  EXPECT_FALSE(rig.open("s0.data"));
  admin::Desk desk = cluster.desk();
  const auto databases = status::databases_with(cluster.config(), {"s0.data", "s0.log"});
  ASSERT_OK(admin::attach(desk, "east", databases, true));
  ASSERT_OK(rig.await_equal_sites());
  EXPECT_TRUE(rig.served().value().at("s0.data") == kept);
}

TEST_F(NoImage, IsNotBelievedWhileACopyIsSilent) {
  cluster.machine("west-1").kill();
  EXPECT_FALSE(rig.restore(true));
  EXPECT_TRUE(rig.plan().is_empty());
}

}  // namespace
}  // namespace tidemark::restore
