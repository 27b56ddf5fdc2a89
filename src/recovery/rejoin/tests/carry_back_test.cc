// A carry-back that is interrupted, of a database that spans two shards.
#include "rejoin/carry_back.h"

#include "admin/detachment.h"
#include "admin/move.h"
#include "group/placement.h"
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"
#include "simulator/way_back.h"
#include "wire/members.h"

namespace tidemark::rejoin {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

constexpr std::uint64_t kSize = 8 * kMiB;
constexpr int kStepsBeforePull = 10;  // For each shard: three questions, the pin and the beginning.
constexpr int kSteps = kStepsBeforePull + 8;  // And the pull, the check, the commit and the rest.

Bytes incompressible(std::uint64_t seed) {
  fake::Random random(seed);
  Bytes bytes(kSize, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random.next()); });
  return bytes;
}

// The west is promoted with a part of the database, which it withholds.
class CarryBack : public testing::Test {
 protected:
  using Contents = std::map<std::string, Bytes>;  // By shard, of its volume "SHARD.new".

  explicit CarryBack(const Shape& shape = kTwoShards) : cluster(1, shape) {}

  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    config::Config file = cluster.config();
    for (auto& [name, shard] : file.shards) shard.volumes.push_back({name + ".new", kSize, "new"});
    cluster.edit(std::move(file));
    for (const auto& [shard, content] : last) {
      cluster.prefill(home(shard, "east"), cluster.hosts().parts().at(shard + ".new"), content);
    }
    const std::uint64_t fast = std::exchange(link_rate(), 400 * kKiB);
    admin::Desk desk = cluster.desk();
    ASSERT_OK(cluster.hosts().reload(desk));
    cluster.run_for(1s);
    cut_power(cluster, "east");
    link_rate() = fast;
    cluster.console("west").begin_promotion();
    ASSERT_OK(cluster.await_command("west"));
    admin::Desk west = cluster.desk();
    ASSERT_OK(cluster.hosts().reload(west));
    cluster.hosts().start_the_dead();
    cluster.run_for(3s);
    older = served("@stale");
    for (const auto& [shard, content] : last) {
      ASSERT_EQ(older.at(shard).size(), kSize) << older.at(shard);
      ASSERT_FALSE(older.at(shard) == content);
    }
  }
  void TearDown() override { EXPECT_OK(cluster.oracle().verdict()); }

  std::uint64_t& link_rate() { return cluster.network().between_sites().bytes_per_second; }
  std::string home(const std::string& shard, const std::string& site) {
    return cluster.config().shards.at(shard).home.at(site);
  }
  Contents served(const std::string& suffix = "") {
    Contents contents;
    admin::Desk desk = cluster.desk();
    for (const auto& [shard, content] : last) {
      const group::Placement placement(cluster.config(), cluster.oracle().epoch(),
                                       cluster.config().shards.at(shard));
      const auto volume =
          cluster.hosts().node(placement.owner())->open(fmt::format("{}.new{}", shard, suffix));
      contents[shard] = volume ? "" : volume.error().message;
      for (std::uint64_t at = 0; volume && at < kSize; at += kMiB) {
        contents[shard] +=
            desk.await<Result<Bytes>>([&](const auto& done) { (*volume)->read(at, kMiB, done); })
                .value_or("");
      }
    }
    return contents;
  }
  // The command dies after that many questions and orders, or once it has taken `patience`.
  Status carry(int steps = kSteps, Nanos patience = 1min) {
    admin::Desk desk = cluster.desk();
    const status::SiteStatus east = desk.look("east");
    const status::SiteStatus west = desk.look("west");
    const Nanos end = cluster.world().now() + patience;
    auto await = [&](const auto& start) {
      if (--steps < 0) return;
      const auto is_done = std::make_shared<bool>();
      start([is_done] { *is_done = true; });
      while (!*is_done && cluster.world().now() < end && !is_over()) cluster.run_for(1ms);
      if (!*is_done) steps = 0;
    };
    const auto carried =
        carry_back(desk.env(), await, cluster.config(), east, west, {"s0.new", "s1.new"}, 0);
    cluster.run_for(1s);
    TRY(carried);
    return steps < 0 ? fail("it was interrupted") : Status{};
  }
  Status carry_a_part() {
    const std::uint64_t fast = std::exchange(link_rate(), 2 * kMiB);
    const Status carried = carry(kSteps, 3s);
    link_rate() = fast;
    return carried ? fail("it has ended") : Status{};
  }
  Status restore() {
    admin::Desk desk = cluster.desk();
    TRY(finish_carry_backs(desk.env(), await_in(cluster.world()), cluster.config(),
                           desk.look("west")));
    return restore_disks();
  }
  Status restore_disks() {
    admin::Desk desk = cluster.desk();
    std::optional<restore::Restoration> restoration;
    return desk.await<Status>([&](const auto& done) {
      restoration.emplace(cluster.console("west").env(), cluster.config(), "west", 0,
                          restore::Restoration::Events{[](const auto&) { return Status{}; }, done});
    });
  }
  std::string attached() {
    admin::Desk desk = cluster.desk();
    for (const auto& [shard, content] : last) cluster.oracle().note_attached(shard + ".new");
    if (const Status done = admin::attach(desk, "west", {"new"}, true); !done) return "refused";
    const Contents now = served();
    return now == older ? "older" : now == last ? "last" : "a mix";
  }
  Status attach_a_mix() {
    admin::Desk desk = cluster.desk();
    for (const auto& [shard, content] : last) cluster.oracle().note_attached(shard + ".new");
    return admin::attach(desk, "west", {"new"}, true, true, ending_mixes_at(desk));
  }
  void lose_the_disk_of(const std::string& shard) {
    cluster.hosts().wipe(home(shard, "west"));
    cluster.hosts().start(home(shard, "west"));
    cluster.run_for(8s);
  }
  bool is_in_file(const std::string& node, const std::string& shard, std::uint64_t offset) {
    Bytes bytes(kKiB, '\0');
    const std::string path = fmt::format("{}/volumes/{}.new", folder_of(shard), shard);
    cluster.machine(node).disk().peek(path)->read(offset, bytes);
    return bytes == last.at(shard).substr(offset, kKiB);
  }
  // The command dies once s1, which is installed last, has taken a part of it in.
  void carry_into_the_last_step() {
    is_over = [&] { return is_in_file(home("s1", "west"), "s1", 2 * kMiB); };
    std::ignore = carry();
    ASSERT_TRUE(std::exchange(is_over, [] { return false; })());
  }
  void restart_west() {
    cut_power(cluster, "west");
    for (const auto& node : cluster.config().nodes_of("west")) cluster.hosts().start(node);
    EXPECT_OK(cluster.confirm("west"));
    cluster.run_for(8s);
  }
  void damage_what_waits(const std::string& shard) {
    const std::string path = fmt::format("{}/carried/{:08x}/{:020}", folder_of(shard),
                                         std::to_underlying(volume_id(shard + ".new")), 0);
    const auto file =
        cluster.machine(home(shard, "west")).disk().open(path, env::OpenMode::kExisting);
    ASSERT_OK(file);
    ASSERT_OK((*file)->write(100 * kKiB, "rot"));
  }

  Cluster cluster;
  const Contents last{{"s0", incompressible(1)}, {"s1", incompressible(2)}};
  Contents older;
  std::function<bool()> is_over = [] { return false; };  // Then the command dies too.
};

class CarryBackToAnHeir : public CarryBack {
 protected:
  CarryBackToAnHeir()
      : CarryBack({.east_nodes = 2, .west_nodes = 2, .shards = 2, .source_copies = 2}) {}
};

TEST_F(CarryBackToAnHeir, BringsTheLastWrites) {
  cluster.oracle().expect_handover(true);
  admin::Desk desk = cluster.desk();
  auto plan = admin::plan_move(desk, "west", {.names = {"s0"}});
  ASSERT_OK(plan);
  ASSERT_OK(admin::carry_out(desk, *plan,
                             {[](const std::string&) {}, [](const auto&...) { return Status{}; }}));
  cluster.run_for(1s);
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

class CarryBackStep : public CarryBack, public testing::WithParamInterface<int> {};

TEST_P(CarryBackStep, LeavesAWholeImageThoughTheOldSourceIsLostAndThePowerFails) {
  EXPECT_EQ(carry(GetParam()).has_value(), GetParam() == kSteps);
  cut_power(cluster, "east");
  restart_west();
  ASSERT_OK(restore());
  EXPECT_EQ(attached(), GetParam() > kSteps - 4 ? "last" : "older");
}

INSTANTIATE_TEST_SUITE_P(Each, CarryBackStep, testing::Range(kStepsBeforePull - 1, kSteps + 1));

TEST_F(CarryBack, LeavesTheOlderImageAmidAVolume) {
  ASSERT_OK(carry_a_part());
  cut_power(cluster, "east");
  EXPECT_EQ(attached(), "refused");
  ASSERT_OK(restore());
  EXPECT_EQ(attached(), "older");
}

TEST_F(CarryBack, LeavesTheOlderImageInTheSecondCopy) {
  ASSERT_OK(carry_a_part());
  cluster.hosts().wipe(home("s0", "west"));
  cluster.hosts().start(home("s0", "west"));
  cluster.run_for(8s);
  ASSERT_OK(restore());
  EXPECT_EQ(attached(), "older");
}

TEST_F(CarryBack, SetsAsideWhatItReplaces) {
  ASSERT_OK(carry());
  for (const auto& [shard, content] : last) {
    EXPECT_TRUE(with_changes(cluster.machine(home(shard, "west")).disk(),
                             folder_of(shard) + "/salvage/epoch-2-carried-over",
                             cluster.hosts().parts().at(shard + ".new"),
                             content) == older.at(shard));
  }
}

// As one is for a while after a restore.
TEST_F(CarryBack, ReachesAShardThatIsOutsideTheCuts) {
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::dismiss(desk, "west", {std::to_underlying(wire::shard_id("s1"))},
                           desk.look("west").epoch));
  ASSERT_THAT(desk.look("west").coverage.outside_shards, testing::ElementsAre("s1"));
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, GoesOnFromWhatHasCrossed) {
  ASSERT_FALSE(carry(kStepsBeforePull + 4));
  restart_west();
  link_rate() = 100 * kKiB;
  ASSERT_OK(carry(kSteps, 10s));
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, ASecondRunThatIsInterruptedKeepsWhatTheFirstHadCommitted) {
  ASSERT_FALSE(carry(kSteps - 1));
  ASSERT_FALSE(carry(kStepsBeforePull + 3));
  cut_power(cluster, "east");
  ASSERT_OK(restore());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, IsNotFinishedBesideAVolumeThatWasRestoredToItsOlderImage) {
  ASSERT_FALSE(carry(kSteps - 2));
  cluster.hosts().wipe(home("s1", "west"));
  cluster.hosts().start(home("s1", "west"));
  cluster.run_for(8s);
  ASSERT_OK(restore_disks());
  EXPECT_FALSE(restore());
  EXPECT_FALSE(cluster.hosts().node(home("s0", "west"))->open("s0.new@stale"));
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, AMixThatALostDiskLeavesIsNotAttachedUntilItIsCarriedAgain) {
  ASSERT_NO_FATAL_FAILURE(carry_into_the_last_step());
  for (int loss = 0; loss < 2; ++loss) {
    lose_the_disk_of("s1");
    ASSERT_OK(restore());
    const Bytes restored = served("@stale").at("s1");
    ASSERT_TRUE(restored.size() == kSize && restored != older.at("s1") &&
                restored != last.at("s1"));
    ASSERT_EQ(attached(), "refused");
    restart_west();
  }
  ASSERT_FALSE(carry(kStepsBeforePull + 1));
  ASSERT_OK(restore());
  ASSERT_EQ(attached(), "refused");
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, AMixIsAttachedOnlyIfItIsAskedFor) {
  ASSERT_NO_FATAL_FAILURE(carry_into_the_last_step());
  lose_the_disk_of("s1");
  ASSERT_OK(restore());
  ASSERT_EQ(attached(), "refused");
  EXPECT_THAT(cluster.fresh_status("west").problems,
              testing::Contains(testing::HasSubstr("part old and part new")));
  const Contents mix = served("@stale");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::attach(desk, "west", {"new"}, true, true));
  EXPECT_TRUE(served() == mix);
}

TEST_F(CarryBack, AMixWithAVolumeThatIsCommittedButNotInstalledIsAttachedWhole) {
  ASSERT_FALSE(carry(kSteps - 2));
  cut_power(cluster, "east");
  lose_the_disk_of("s1");
  ASSERT_OK(restore_disks());
  ASSERT_FALSE(restore());
  ASSERT_EQ(attached(), "refused");
  ASSERT_OK(attach_a_mix());
  EXPECT_TRUE(served() == (Contents{{"s0", last.at("s0")}, {"s1", older.at("s1")}}));
}

TEST_F(CarryBack, AMixIsAttachedThoughWhatWaitsIsDamaged) {
  ASSERT_FALSE(carry(kSteps - 1));
  damage_what_waits("s1");
  ASSERT_FALSE(restore());
  ASSERT_OK(attach_a_mix());
  EXPECT_TRUE(served().at("s0") == last.at("s0"));
  EXPECT_EQ(served().at("s1").size(), kSize);
}

TEST_F(CarryBack, AMixIsAttachedThoughItsSecondCarryBackHasNotCrossed) {
  ASSERT_FALSE(carry(kSteps - 1));
  damage_what_waits("s1");
  ASSERT_FALSE(carry(kStepsBeforePull + 2));
  cut_power(cluster, "east");
  ASSERT_FALSE(restore());
  ASSERT_OK(attach_a_mix());
  for (const auto& [shard, content] : served()) EXPECT_EQ(content.size(), kSize);
}

TEST_F(CarryBack, NoPartOfADatabaseIsAttachedWhileAnotherIsSilent) {
  cluster.hosts().stop(home("s1", "west"));
  cluster.run_for(3s);
  admin::Desk desk = cluster.desk();
  EXPECT_FALSE(admin::attach(desk, "west", {"new"}, true));
  EXPECT_FALSE(admin::attach(desk, "west", {}, true));
  EXPECT_FALSE(cluster.hosts().node(home("s0", "west"))->open("s0.new"));
  cluster.hosts().start(home("s1", "west"));
  cluster.run_for(8s);
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, CanBeGivenUpForASilentNodeThatHasAPartOfTheDatabase) {
  const std::string silent = home("s1", "west");
  cluster.machine(silent).kill();
  admin::Desk desk = cluster.desk();
  const status::Answers east = desk.ask("east");
  const status::Answers west = desk.ask("west");
  const auto refused = volumes_to_carry_back(cluster.config(), east, west);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("--without-node"));
  const auto given_up = databases_waiting_for(cluster.config(), west.highest.epoch(), {silent});
  EXPECT_THAT(given_up, testing::ElementsAre("new"));
  EXPECT_OK(volumes_to_carry_back(cluster.config(), east, west, given_up));
}

TEST_F(CarryBack, IsNotAttachedWithAVolumeFromACopyThatNeverHeardOfIt) {
  cluster.network().partition("west-0", "west-1");
  ASSERT_OK(carry());
  cluster.hosts().wipe(home("s1", "west"));
  cluster.network().heal_all();
  lose_the_disk_of("s1");
  ASSERT_OK(restore());
  ASSERT_TRUE(served("@stale") == (Contents{{"s0", last.at("s0")}, {"s1", older.at("s1")}}));
  ASSERT_EQ(attached(), "refused");
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, ThatHasReachedTheSecondCopiesOutlastsEachDisk) {
  ASSERT_OK(carry());
  for (const char* shard : {"s1", "s0", "s1"}) {
    cluster.run_for(10s);
    lose_the_disk_of(shard);
    ASSERT_OK(restore());
  }
  EXPECT_EQ(attached(), "last");
}

TEST_F(CarryBack, DoesNotCommitWithoutRoomToInstall) {
  fake::Disk& disk = cluster.machine(home("s0", "west")).disk();
  disk.faults().capacity = disk.bytes_used() + restore::kSpareBytes + kSize + 3 * kMiB;
  const Status carried = carry();
  ASSERT_FALSE(carried);
  EXPECT_THAT(carried.error().message, testing::HasSubstr("no room to take in"));
  ASSERT_OK(restore());
  EXPECT_EQ(attached(), "older");
}

TEST_F(CarryBack, ServesNoMixIfWhatWaitsIsDamagedAfterTheCommit) {
  ASSERT_FALSE(carry(kSteps - 1));
  damage_what_waits("s1");
  EXPECT_FALSE(restore());
  ASSERT_FALSE(carry(kStepsBeforePull + 1));
  EXPECT_FALSE(restore());
  EXPECT_FALSE(cluster.hosts().node(home("s1", "west"))->open("s1.new@stale"));
  ASSERT_OK(carry());
  EXPECT_EQ(attached(), "last");
}

}  // namespace
}  // namespace tidemark::rejoin
