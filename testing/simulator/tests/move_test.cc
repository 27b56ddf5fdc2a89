// `tidemark move`, and the names of a database that spans shards. Shard sN is on east-N, and its
// local copy on the next node.
#include "admin/move.h"

#include <cerrno>

#include "node/export_names.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class Move : public testing::Test {
 protected:
  void start(bool is_split = false, int hosts = 4) {
    cluster_.emplace(1, Shape{.east_nodes = hosts,
                              .shards = hosts,
                              .source_copies = 2,
                              .mirrors = config::Mirrors::kOn,
                              .is_split = is_split});
    ASSERT_OK(cluster_->start(kLight));
    ASSERT_OK(cluster_->await("no exposure", [&] { return east().exposures.empty(); }));
  }
  const status::SiteStatus& east() { return cluster_->fresh_status("east"); }

  // Gives the error, if any.
  std::string move(const admin::MoveWish& wish) {
    admin::Desk desk = cluster_->desk();
    auto plan = admin::plan_move(desk, "east", wish);
    if (!plan) return plan.error().message;
    for (const admin::Move& one : plan->moves)
      cluster_->oracle().ownership().expect_move(one.shard);
    auto stop_engines = [&](const auto&, const auto& nodes) {
      stopped_on_ = nodes;
      return engines_stop_;
    };
    const Status moved = admin::carry_out(desk, *plan, {[](const auto&) {}, stop_engines});
    return moved ? "" : moved.error().message;
  }

  Result<std::shared_ptr<nbd::Export>> open(const std::string& node, const std::string& name) {
    return node::ExportNames(*cluster_->hosts().host(node)).open(name);
  }
  bool reads(nbd::Export& volume) {
    auto has_read = std::make_shared<bool>();
    volume.read(0, 512, [has_read](const auto& data) { *has_read = data.has_value(); });
    cluster_->run_for(200ms);
    return *has_read;
  }

  std::optional<Cluster> cluster_;
  std::set<std::string> stopped_on_;
  Status engines_stop_;
};

TEST_F(Move, DrainsANodeAndBringsItsShardsHome) {
  start();
  EXPECT_EQ(move({{"east-0"}}), "");
  EXPECT_THAT(stopped_on_, ElementsAre("east-0"));
  EXPECT_OK(cluster_->hosts().node("east-1")->open("s0.log"));
  EXPECT_EQ(move({.names = {"east-0"}, .is_homeward = true}), "");
  EXPECT_OK(cluster_->hosts().node("east-0")->open("s0.log"));
  EXPECT_FALSE(open("east-0", "s0.log"));
  EXPECT_OK(open("east-1", "s1.log"));
  EXPECT_OK(cluster_->catch_up());
}

TEST_F(Move, ADrainLetsEnginesRunBeforeItMovesTheCopiesThatAreLeft) {
  start();
  admin::Desk desk = cluster_->desk();
  auto plan = admin::plan_drain(desk, "east", {"east-0"});
  ASSERT_OK(plan);
  ASSERT_EQ(plan->moves.size(), 1);
  ASSERT_FALSE(plan->later_copies.empty());
  cluster_->oracle().ownership().expect_move("s0");
  std::vector<std::string> events;
  auto stop_engines = [&](const auto&, const auto&) {
    events.emplace_back("stop");
    return Status{};
  };
  auto let_them_run = [&] {
    events.emplace_back("run");
    EXPECT_TRUE(plan->moves.front().is_done);
    for (const admin::CopyMove& copy : plan->later_copies) EXPECT_FALSE(copy.is_done);
  };
  EXPECT_OK(admin::carry_out(desk, *plan, {[](const auto&) {}, stop_engines, let_them_run}));
  EXPECT_THAT(events, ElementsAre("stop", "run"));
}

TEST_F(Move, WaitsForANodeThatHasJustStartedOnItsOwnDiskOrAnEmptyOne) {
  start();
  for (const bool is_replaced : {false, true}) {
    EXPECT_EQ(move({{"east-0"}}), "");
    cluster_->hosts().stop("east-0");
    cluster_->run_for(2s);
    if (is_replaced) cluster_->hosts().wipe("east-0");
    cluster_->hosts().start("east-0");
    EXPECT_EQ(move({.names = {"east-0"}, .is_homeward = true}), "");
  }
  EXPECT_OK(cluster_->catch_up());
}

TEST_F(Move, OfEveryShardAtOnceLeavesEverySpanningDatabaseServed) {
  start(true);
  EXPECT_EQ(move({{"s0", "s1", "s2", "s3"}}), "");
  EXPECT_TRUE(east().serves_every_shard);
  EXPECT_OK(cluster_->catch_up());
}

TEST_F(Move, PartsASpanningDatabaseAgainThatItHadBroughtOntoOneHost) {
  start(true, 2);
  EXPECT_EQ(move({{"east-1"}}), "");
  EXPECT_EQ(move({.names = {"east-1"}, .is_homeward = true}), "");
  EXPECT_OK(cluster_->hosts().node("east-1")->open("s1.log"));
  EXPECT_OK(cluster_->catch_up());
}

TEST_F(Move, RenamesADatabaseThatOnlyTheUnreloadedFileHasTakenOffTheShard) {
  start(true);
  cluster_->traffic().client("east", "s0.data").stay_away();
  cluster_->run_for(1s);
  config::Config file = cluster_->config();
  file.shards.at("s0").volumes.pop_back();
  cluster_->edit(std::move(file));
  EXPECT_EQ(move({{"east-0"}}), "");
  cluster_->run_for(3s);
  EXPECT_FALSE(open("east-1", "s1.log"));
  EXPECT_OK(cluster_->oracle().verdict());
}

TEST_F(Move, TakesTheShardsOfANodeThatWasStopped) {
  start();
  cluster_->hosts().stop("east-0");
  cluster_->run_for(20s);
  EXPECT_THAT(east().problems, Contains(HasSubstr("s0: is handed over only by `tidemark move`")));
  EXPECT_EQ(move({{"east-0"}}), "");
  EXPECT_THAT(stopped_on_, testing::IsEmpty());
  EXPECT_TRUE(east().serves_every_shard);
}

// In a site of two, the standby must have them first. The other host's backlog grows meanwhile.
TEST_F(Move, OfALostHostWaitsWhileItsLastWritesCross) {
  start(false, 2);
  cluster_->network().between_sites().bytes_per_second = 16 * kKiB;
  cluster_->traffic().start({.bulk_bytes_per_second = 128 * kKiB});
  cluster_->run_for(4s);
  cluster_->hosts().stop("east-0");
  const Nanos began = cluster_->world().now();
  cluster_->world().after(25s, [&] { cluster_->network().between_sites().bytes_per_second = 0; });
  EXPECT_EQ(move({{"east-0"}}), "");
  EXPECT_GT(cluster_->world().now() - began, 25s);
}

TEST_F(Move, ThatIsRefusedEndsNoClient) {
  start(false, 2);  // Only a site of two needs the link.
  const auto client = open("east-0", "s0.log").value();
  cluster_->network().partition("east", "west");
  cluster_->run_for(15s);
  EXPECT_THAT(move({{"s0"}}), HasSubstr("nothing was moved: shard s0 cannot be handed over, as"));
  EXPECT_THAT(east().exposures, Contains(HasSubstr("could not be handed over now")));
  EXPECT_THAT(stopped_on_, testing::IsEmpty());
  cluster_->network().heal_all();

  engines_stop_ = fail("a device is mounted");
  EXPECT_EQ(move({{"s0"}}), "nothing was moved: a device is mounted");
  cluster_->machine("east-1").kill();
  EXPECT_THAT(move({{"s0"}}), HasSubstr("as east-1 does not answer"));
  EXPECT_TRUE(reads(*client));
}

// rename-a-moved-database-everywhere
TEST_F(Move, RenamesTheDatabaseOnItsOtherHostsForGood) {
  start(true);
  const auto partner = open("east-3", "s3.data").value();
  const auto stranger = open("east-3", "s3.log").value();
  EXPECT_EQ(move({{"s0"}}), "");
  EXPECT_THAT(stopped_on_, ElementsAre("east-0", "east-1", "east-3"));
  EXPECT_FALSE(reads(*partner));
  EXPECT_TRUE(reads(*stranger));
  const std::string life = east().coverage.lives.at("s3.data");
  cluster_->machine("east-3").power_cut();
  cluster_->hosts().start("east-3");
  EXPECT_OK(cluster_->catch_up());
  EXPECT_FALSE(open("east-3", "s3.data"));
  EXPECT_OK(open("east-3", "s3.data@" + life));
}

TEST_F(Move, WithholdsADatabaseWhoseOtherHostMayStillServeItsOldEngine) {
  start(true);
  cluster_->hosts().stop("east-3");
  cluster_->run_for(5s);
  cluster_->machine("east-0").kill();
  auto await_service = [&] {
    return cluster_->await("a new owner", [&] { return east().serving_shards.contains("s0"); });
  };
  ASSERT_OK(await_service());
  cluster_->hosts().start("east-1");
  ASSERT_OK(await_service());
  EXPECT_OK(cluster_->hosts().node("east-1")->open("s0.data"));
  const auto refused = cluster_->hosts().node("east-1")->open("s0.log");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, EAGAIN);
  EXPECT_THAT(east().problems, Contains(HasSubstr("shares with s3 wait")));
  cluster_->hosts().start("east-3");
  ASSERT_OK(cluster_->await("all", [&] { return east().serves_every_shard; }));
  EXPECT_OK(cluster_->hosts().node("east-1")->open("s0.log"));
  EXPECT_FALSE(open("east-3", "s3.data"));
}

}  // namespace
}  // namespace tidemark::simulator
