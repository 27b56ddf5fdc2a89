// Promoted shards whose owners have lost their disks or their histories.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "history/tests/rig.h"
#include "restore/restoration.h"

namespace tidemark::history {
namespace {

using simulation::config_of;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr simulation::Shape kShape{.east_nodes = 2, .west_nodes = 2, .shards = 2};

std::string error_of(const auto& outcome) { return outcome ? "" : outcome.error().message; }

admin::PromotionOptions without_the_disk() {
  return {.without_nodes = {"west-0"}, .without_standby = true};
}

class Succession : public testing::Test {
 protected:
  void start(config::Config config = config_of(kShape)) {
    config.history = with_history().history;
    rig.emplace(1, std::move(config));
    ASSERT_OK(rig->start());
    rig->run_for(3s);
    ASSERT_OK(rig->catch_up());
  }
  void lose_the_east() {
    for (const auto& node : rig->config().nodes_of("east")) rig->machine(node).power_cut();
  }
  void empty(const std::string& node) {
    rig->hosts().wipe(node);
    rig->hosts().start(node);
    rig->run_for(4s);
  }
  Result<wire::Epoch> promote(admin::PromotionOptions options = {}, bool agrees = true) {
    options.site = "west";
    std::optional<admin::Promotion> promotion;
    return rig->wait_for<Result<wire::Epoch>>([&](auto done) {
      promotion.emplace(rig->env(), rig->config(), options,
                        admin::Promotion::Events{[](const auto&) { return true; }, done,
                                                 [&](const auto&) { return agrees; }});
    });
  }
  // The oracle does not hear of it, and so holds any later owner to the promoted cut.
  void write_unseen(const std::string& node, const std::string& volume) {
    const auto opened = rig->hosts().node(node)->open(volume);
    ASSERT_OK(opened);
    ASSERT_OK(rig->wait_for<Status>([&](auto done) { (*opened)->zero(0, 8192, true, done); }));
    rig->run_for(1s);
  }
  void lose_a_promoted_disk(sim::Disk::Snapshot& lost) {
    start();
    lose_the_east();
    ASSERT_OK(rig->promote("west"));
    write_unseen("west-0", "s0.log");
    lost = rig->machine("west-0").disk().snapshot();
    empty("west-0");
  }
  bool serves(const std::string& node, const std::string& volume) {
    return rig->hosts().node(node)->open(volume).has_value();
  }
  wire::CutName pledge_and_destroy(const std::vector<std::string>& nodes) {
    const proto::Point point = rig->inspect().points.at(1);
    EXPECT_OK(rig->reserve(point));
    for (const std::string& node : nodes) {
      EXPECT_OK(rig->machine(node).disk().remove(simulation::folder_of("s0") + "/history"));
    }
    return point.cut();
  }
  void expect_failback() {
    rig->hosts().start_the_dead();
    rig->traffic().start({});
    rig->run_for(2s);
    ASSERT_OK(rig->rejoin("east"));
    ASSERT_OK(rig->catch_up());
    ASSERT_OK(rig->switch_over("east"));
    EXPECT_OK(rig->catch_up());
  }

  std::optional<Rig> rig;
};

TEST_F(Succession, TheSecondCopyServesThePromotedCutOnceTheOwnersWritesAreGivenUp) {
  start();
  lose_the_east();
  ASSERT_OK(rig->promote("west"));
  write_unseen("west-0", "s0.log");
  empty("west-0");
  EXPECT_THAT(error_of(promote()), HasSubstr("`tidemark promote --without-node west-0`"));
  EXPECT_THAT(error_of(promote(without_the_disk(), false)), HasSubstr("add --yes"));
  EXPECT_FALSE(serves("west-1", "s0.log"));

  const auto untouched = rig->hosts().node("west-1")->open("s1.log").value();
  ASSERT_OK(promote(without_the_disk()));
  EXPECT_OK(rig->wait_for<Result<Bytes>>([&](auto done) { untouched->read(0, 512, done); }));
  ASSERT_OK(rig->read_back("west"));
  EXPECT_TRUE(serves("west-1", "s0.log"));
  EXPECT_FALSE(serves("west-0", "s0.log"));
  expect_failback();
}

TEST_F(Succession, EndsWellThoughTheLeaderStoodInForTheOwner) {
  for (const char* shard : {"s0", "s1", "s2"}) {
    start(config_of({.east_nodes = 3, .west_nodes = 3, .shards = 3}));
    ASSERT_OK(rig->switch_over("west"));
    ASSERT_OK(rig->catch_up());
    rig->traffic().stop();
    lose_the_east();
    const std::string owner = rig->fresh_status("west").node_of_shard.at(shard);
    rig->hosts().stop(owner);
    rig->run_for(2s);
    empty(owner);
    EXPECT_OK(promote({.without_nodes = {owner}, .without_standby = true}));
  }
}

TEST_F(Succession, ADiskThatIsLostDuringAPromotionWithoutEtcd) {
  start();
  lose_the_east();
  sim::Etcd& etcd = rig->world().etcd("west");
  etcd.faults().down = true;
  rig->console("west").begin_promotion(true);
  ASSERT_TRUE(rig->world().run_until(
      [&] { return rig->hosts().node("west-1")->record().epoch().number() == 2; }, 10s));
  rig->hosts().wipe("west-0");
  etcd.wipe();
  etcd.faults() = {};
  empty("west-0");
  ASSERT_OK(promote(without_the_disk()));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

TEST_F(Succession, TheLostDiskDoesNotServeIfItTurnsUp) {
  sim::Disk::Snapshot lost;
  ASSERT_NO_FATAL_FAILURE(lose_a_promoted_disk(lost));
  ASSERT_OK(promote(without_the_disk()));
  rig->hosts().restore("west-0", lost);
  rig->hosts().start("west-0");
  EXPECT_FALSE(rig->world().run_until([&] { return serves("west-0", "s0.log"); }, 5s));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

// revoke-a-disk-before-its-heir-is-named
TEST_F(Succession, TheLostDiskDoesNotServeThoughNobodyWhoKnowsOfItsHeirRuns) {
  sim::Disk::Snapshot lost;
  ASSERT_NO_FATAL_FAILURE(lose_a_promoted_disk(lost));
  rig->world().etcd("west").faults().unreachable_from.insert("west-1");
  rig->console("west").begin_promotion(false, {"west-0"});
  ASSERT_TRUE(rig->world().run_until(
      [&] { return !rig->hosts().node("west-0")->record().epoch().heirs().empty(); }, 20s));
  rig->console("west").interrupt();
  rig->machine("west-1").kill();
  rig->hosts().restore("west-0", lost);
  rig->hosts().start("west-0");
  EXPECT_FALSE(rig->world().run_until([&] { return serves("west-0", "s0.log"); }, 5s));
  rig->world().etcd("west").faults() = {};
  rig->hosts().start("west-1");
  rig->run_for(4s);
  ASSERT_OK(promote(without_the_disk()));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

TEST_F(Succession, AnOwnerThatIsSilentOrServingKeepsItsShard) {
  start();
  lose_the_east();
  ASSERT_OK(rig->promote("west"));
  EXPECT_OK(promote(without_the_disk()));
  rig->machine("west-0").kill();
  EXPECT_FALSE(promote(without_the_disk()));
  EXPECT_FALSE(serves("west-1", "s0.log"));
}

// a-later-image-comes-before-an-heir
TEST_F(Succession, IsRefusedWhileTheStandbyHasALaterImage) {
  start();
  ASSERT_OK(rig->switch_over("west"));
  ASSERT_OK(rig->catch_up());
  empty("west-0");
  EXPECT_THAT(error_of(promote(without_the_disk())), HasSubstr("has a later image"));
  EXPECT_FALSE(serves("west-1", "s0.log"));
}

// a-silent-standby-may-hold-a-later-image
TEST_F(Succession, IsRefusedWhileTheStandbyIsSilent) {
  start();
  ASSERT_OK(rig->switch_over("west"));
  ASSERT_OK(rig->catch_up());
  lose_the_east();
  empty("west-0");
  EXPECT_THAT(error_of(promote({.without_nodes = {"west-0"}})), HasSubstr("--without-standby"));
  EXPECT_FALSE(serves("west-1", "s0.log"));
}

// an-heir-withholds-split-databases
TEST_F(Succession, WithholdsADatabaseWhoseOtherVolumeMayHaveGoneOn) {
  config::Config config = config_of(kShape);
  config.shards.at("s0").volumes[1].database = "s1";
  start(config);
  lose_the_east();
  ASSERT_OK(rig->promote("west"));
  rig->oracle().note_attached("s1");  // It is parted on purpose.
  empty("west-0");
  ASSERT_OK(promote(without_the_disk()));
  EXPECT_THAT(rig->fresh_status("west").coverage.withheld_volumes, ElementsAre("s0.data"));
  EXPECT_TRUE(serves("west-1", "s0.log"));
}

// an-uncalled-target-asks-for-the-epoch
TEST_F(Succession, ASiteThatLostItsEtcdAndEveryDiskLearnsThatItWasPromoted) {
  start(config_of({.east_nodes = 1, .west_nodes = 1, .shards = 1}));
  ASSERT_OK(rig->switch_over("west"));
  ASSERT_OK(rig->catch_up());
  rig->hosts().wipe("west-0");
  rig->run_for(1s);
  rig->world().etcd("west").wipe();
  empty("west-0");
  EXPECT_THAT(rig->fresh_status("west").problems, Contains(HasSubstr("tidemark restore")));
  std::optional<restore::Restoration> restoration;
  ASSERT_OK(rig->wait_for<Status>([&](auto done) {
    restoration.emplace(rig->env(), rig->config(), "west", 100'000'000,
                        restore::Restoration::Events{[](const auto&) { return Status{}; }, done});
  }));
  EXPECT_OK(rig->catch_up());
}

TEST_F(Succession, TheOtherCopyGoesBackIfTheOwnersHistoryIsDestroyed) {
  start();
  const wire::CutName point = pledge_and_destroy({"west-0"});
  lose_the_east();
  EXPECT_THAT(error_of(promote({.back_to = point}, false)), HasSubstr("add --yes"));
  for (const char* node : {"west-0", "west-1"}) rig->hosts().start(node);
  rig->run_for(4s);
  EXPECT_THAT(rig->fresh_status("west").problems, Contains(HasSubstr("to its other copy")));
  ASSERT_OK(promote());
  ASSERT_OK(rig->read_back("west"));
  EXPECT_TRUE(serves("west-1", "s0.log"));
  expect_failback();
}

TEST_F(Succession, WithNoHistoryLeftTheVolumesAreWithheldAsTheyAre) {
  start();
  const wire::CutName point = pledge_and_destroy({"west-0", "west-1"});
  lose_the_east();
  EXPECT_FALSE(promote({.back_to = point}, false));
  for (const char* node : {"west-0", "west-1"}) rig->hosts().start(node);
  rig->run_for(4s);
  EXPECT_THAT(error_of(promote()), HasSubstr("--without-history"));
  ASSERT_OK(promote({.without_history = true}));
  EXPECT_THAT(rig->fresh_status("west").coverage.withheld_volumes,
              ElementsAre("s0.data", "s0.log"));
  EXPECT_FALSE(serves("west-0", "s0.log"));

  rig->oracle().expect_any_content(rig->hosts().parts().at("s0"), true);
  rig->oracle().note_attached("s0");
  admin::Desk desk = rig->desk();
  ASSERT_OK(admin::attach(desk, "west", {"s0"}, true));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

}  // namespace
}  // namespace tidemark::history
