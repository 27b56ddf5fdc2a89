// Who may serve after a source site was down as a whole.
#include "admin/confirm.h"
#include "admin/promotion.h"
#include "notes/notebook.h"
#include "simulator/tests/scenario.h"
#include "status/orders.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;
using testing::Not;

class Group : public Cluster {
 public:
  using Cluster::Cluster;

  Status start_and_rest() {
    TRY(start(kLight));
    TRY(catch_up());
    run_for(2s);
    return {};
  }
  void cut_link() { network().partition("east", "west"); }
  void start_site(const std::string& site) {
    for (const std::string& node : config().nodes_of(site)) hosts().start(node);
  }
  std::string causes(const std::string& site) { return status::causes_of(fresh_status(site)); }

  // Looks after every event, so that no moment is missed.
  bool ever_serves(const std::string& site) {
    auto serves = [&](const std::string& name) {
      const node::Node* node = hosts().node(name);
      return node != nullptr && std::ranges::any_of(node->status({}).shards(), [](const auto& one) {
               return one.phase() == admin::proto::ShardStatus::SERVING;
             });
    };
    return world().run_until([&] { return std::ranges::any_of(config().nodes_of(site), serves); },
                             20s);
  }
  Status await_serving(const std::string& site) {
    return await("serving", [&] { return console(site).status().serves_every_shard; });
  }
};

TEST(Confirmation, ADeposedSiteThatStartsUnheardServesNothing) {
  Group group(1, Shape{});
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  cut_power(group, "east");
  ASSERT_OK(group.promote("west"));
  group.start_site("east");
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_THAT(group.causes("east"), HasSubstr("run `tidemark confirm --site east`"));
  group.network().heal_all();
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_EQ(group.fresh_status("east").role, wire::Role::kDeposed);
}

TEST(Confirmation, NoAbsenceIsTooShortAndTheStandbysWordEndsTheWait) {
  Group group(1, kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  group.hosts().start("east-0");
  EXPECT_FALSE(group.ever_serves("east"));
  group.network().heal_all();
  EXPECT_OK(group.await_serving("east"));
  EXPECT_OK(group.catch_up());
}

TEST(Confirmation, TheOperatorsWordLastsOnlyWhileSomeNodeRuns) {
  Group group(1, Shape{});
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  cut_power(group, "east");
  group.hosts().start("east-0");
  auto desk = group.desk();
  EXPECT_FALSE(admin::confirm(desk, "east", false));
  EXPECT_FALSE(admin::confirm(desk, "west", true));
  EXPECT_FALSE(group.ever_serves("east"));
  ASSERT_OK(admin::confirm(desk, "east", true));
  EXPECT_TRUE(group.fresh_status("east").serving_shards.contains("s0"));
  group.hosts().start_the_dead();
  ASSERT_OK(group.await_serving("east"));
  EXPECT_THAT(group.causes("east"), Not(HasSubstr("confirm")));
  cut_power(group, "east");
  group.start_site("east");
  EXPECT_FALSE(group.ever_serves("east"));
}

TEST(Confirmation, TheOperatorsWordIsRefusedIfTheOtherSiteIsSeenToBePromoted) {
  Group group(1, kOnePair);
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  ASSERT_OK(group.promote("west"));
  group.network().partition("east-0", "west-0");
  group.start_site("east");
  group.run_for(2s);
  auto desk = group.desk();
  const Status confirmed = admin::confirm(desk, "east", true);
  ASSERT_FALSE(confirmed);
  EXPECT_THAT(confirmed.error().message, HasSubstr("west was promoted"));
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_EQ(group.hosts().node("east-0")->record().epoch().number(), 2);
}

TEST(Confirmation, ARollingRestartInAnOutageNeedsNoWord) {
  Group group(1, Shape{});
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  for (const std::string& node : group.config().nodes_of("east")) {
    group.hosts().start(node);
    group.run_for(2s);
    ASSERT_OK(group.await_serving("east"));
  }
}

TEST(Confirmation, OneNodeThatRanAllAlongIsFoundInALargeSite) {
  Group group(1, Shape{.east_nodes = 12, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  for (const std::string& node : group.config().nodes_of("east")) {
    if (node != "east-7") group.machine(node).power_cut();
  }
  group.hosts().start("east-0");
  EXPECT_OK(group.await_serving("east"));
}

TEST(Confirmation, AStandbyNodeThatMissedThePromotionGivesNoWord) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 3, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  for (const char* node : {"west-0", "west-1"}) {
    group.network().partition("west-2", node);
    group.network().partition("east", node);
  }
  group.world().etcd("west").faults().unreachable_from.insert("west-2");
  group.machine("west-2").pause();
  group.run_for(5s);
  ASSERT_OK(group.promote("west"));
  group.machine("west-2").kill();
  group.hosts().start("west-2");
  group.start_site("east");
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_EQ(group.hosts().node("west-2")->record().epoch().number(), 1);
}

// a-word-takes-a-whole-shard
TEST(Confirmation, AnEtcdAndANodeThatBothMissedThePromotionGiveNoWord) {
  for (const auto& [nodes, is_frozen] : {std::pair(2, false), {2, true}, {3, false}, {3, true}}) {
    SCOPED_TRACE(fmt::format("{} nodes, frozen: {}", nodes, is_frozen));
    Group group(1, Shape{.east_nodes = 1, .west_nodes = nodes});
    ASSERT_OK(group.start_and_rest());
    cut_power(group, "east");
    is_frozen ? group.machine("west-1").pause() : group.machine("west-1").power_cut();
    group.network().partition("west-1", "west");
    group.world().etcd("west").faults().down = true;
    group.oracle().expect_handover(true);
    group.console("west").begin_promotion(
        true, nodes == 2 ? std::set<std::string>{"west-1"} : std::set<std::string>{});
    ASSERT_OK(group.await_command("west"));
    group.run_for(10s);
    for (const std::string& node : group.config().nodes_of("west")) {
      if (node != "west-1") group.machine(node).power_cut();
    }
    group.network().heal_all();
    group.network().partition("west-1", "west");
    group.world().etcd("west").faults() = {};
    is_frozen ? group.machine("west-1").resume() : group.hosts().start("west-1");
    group.start_site("east");
    EXPECT_FALSE(group.ever_serves("east"));
    EXPECT_EQ(group.hosts().node("west-1")->record().epoch().number(), 1);
  }
}

// an-empty-disk-gives-no-word
TEST(Confirmation, AnEmptiedDiskAndAnEmptiedEtcdDoNotUndoAPromotion) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 2});
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  group.machine("west-1").power_cut();
  group.run_for(5s);
  ASSERT_OK(group.promote("west"));
  group.hosts().wipe("west-0");
  group.world().etcd("west").wipe();
  group.hosts().start("west-0");
  group.start_site("east");
  EXPECT_FALSE(group.ever_serves("east"));
  group.hosts().start("west-1");  // It missed the promotion, and refills etcd.
  EXPECT_FALSE(group.ever_serves("east"));
  group.start_site("west");
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_THAT(group.causes("east"), HasSubstr("run `tidemark confirm --site east`"));
}

TEST(Confirmation, NorDoTheySpeakForNodesThatKnowOfOne) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 3});
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  ASSERT_OK(group.promote("west"));
  cut_power(group, "west");
  group.hosts().wipe("west-0");
  group.world().etcd("west").wipe();
  group.hosts().start("west-0");
  group.start_site("east");
  EXPECT_FALSE(group.ever_serves("east"));
}

TEST(Confirmation, NorDoTheyIfTheSourcesEtcdWasEmptiedToo) {
  Group group(1, Shape{.west_nodes = 1});
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  ASSERT_OK(group.promote("west"));
  group.hosts().wipe("west-0");
  for (const char* site : {"east", "west"}) group.world().etcd(site).wipe();
  group.hosts().start_the_dead();
  EXPECT_FALSE(group.ever_serves("east"));
  EXPECT_THAT(group.causes("east"), HasSubstr("run `tidemark confirm --site east`"));
}

TEST(Confirmation, AStandbyThatHasLostItsDiskOrItsEtcdGivesItsWordButNotOneThatHasLostBoth) {
  Group group(1, kOnePair);
  ASSERT_OK(group.start_and_rest());
  auto serves_after_losing = [&](bool disk, bool etcd) {
    EXPECT_OK(group.catch_up());
    group.run_for(5s);
    cut_power(group, "east");
    if (disk) group.hosts().wipe("west-0");
    if (etcd) group.world().etcd("west").wipe();
    group.hosts().start_the_dead();
    return group.ever_serves("east");
  };
  EXPECT_TRUE(serves_after_losing(true, false));
  EXPECT_TRUE(serves_after_losing(false, true));
  EXPECT_FALSE(serves_after_losing(true, true));
  ASSERT_OK(group.confirm("east"));
  EXPECT_TRUE(serves_after_losing(false, false));
}

// East-1 holds a copy of the shard only once its site is the standby.
TEST(Confirmation, ANodeOfTheFirstSourceIsAWitnessThoughItHasNeverHadData) {
  Group group(1, Shape{.east_nodes = 2, .west_nodes = 1, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  ASSERT_OK(group.promote("west"));
  group.run_for(2s);
  cut_power(group, "west");
  ASSERT_OK(group.rejoin("east"));
  group.world().etcd("east").wipe();
  group.run_for(5s);
  group.hosts().start("west-0");
  EXPECT_TRUE(group.ever_serves("west"));
}

TEST(Confirmation, SoIsOneThatRestartedBeforeItsEtcdDidButNotOneThatRestartedAfter) {
  for (const bool is_node_first : {true, false}) {
    SCOPED_TRACE(is_node_first);
    Group group(1, Shape{.east_nodes = 2, .west_nodes = 1, .shards = 1});
    ASSERT_OK(group.start_and_rest());
    ASSERT_OK(group.promote("west"));
    group.run_for(2s);
    cut_power(group, "west");
    if (is_node_first) {
      group.hosts().start("east-1");
      group.run_for(1s);  // It learns the past from etcd, at which it looks every 600 ms.
    }
    ASSERT_OK(group.rejoin("east"));
    group.world().etcd("east").restart_all();
    if (!is_node_first) group.hosts().start("east-1");
    group.run_for(5s);
    group.hosts().start("west-0");
    EXPECT_EQ(group.ever_serves("west"), is_node_first);
    ASSERT_OK(group.confirm("west"));
    EXPECT_TRUE(group.ever_serves("west"));
  }
}

// a-restarted-site-may-have-forgotten
TEST(Confirmation, AStandbyThatWasPutBackToBeforeItsPromotionGivesNoWord) {
  for (const int nodes : {1, 2, 3}) {
    for (const std::string_view fate : {"emptied", "restored", "down"}) {
      SCOPED_TRACE(fmt::format("{} nodes, and etcd is {}", nodes, fate));
      Group group(1, Shape{.east_nodes = 1, .west_nodes = nodes, .shards = 1});
      ASSERT_OK(group.start_and_rest());
      cut_power(group, "east");
      fake::Etcd& etcd = group.world().etcd("west");
      const auto backup = etcd.snapshot();
      std::map<std::string, fake::Disk::Snapshot> disks;
      for (const std::string& node : group.config().nodes_of("west")) {
        disks.emplace(node, group.machine(node).disk().snapshot());
      }
      ASSERT_OK(group.promote("west"));
      cut_power(group, "west");
      group.run_for(100ms);  // A write of the site's record may be on its way.
      for (const auto& [node, disk] : disks) group.machine(node).disk().restore(disk);
      if (fate == "emptied") etcd.wipe();
      if (fate == "restored") etcd.roll_back(backup);
      etcd.faults().down = fate == "down";
      group.hosts().start_the_dead();
      EXPECT_FALSE(group.ever_serves("east"));
      EXPECT_THAT(group.causes("east"), HasSubstr("run `tidemark confirm --site east`"));
    }
  }
}

TEST(Confirmation, OnlyAPowerCutOfBothSitesAtOnceNeedsTheOperator) {
  Group group(1, Shape{});
  ASSERT_OK(group.start_and_rest());
  auto serves_after = [&](const std::vector<std::string>& sites, bool with_etcd) {
    group.run_for(5s);
    for (const std::string& site : sites) {
      cut_power(group, site);
      if (with_etcd) group.world().etcd(site).restart_all();
    }
    group.hosts().start_the_dead();
    return group.ever_serves("east");
  };
  EXPECT_TRUE(serves_after({"west"}, true));
  EXPECT_TRUE(serves_after({"east"}, true));
  EXPECT_TRUE(serves_after({"east", "west"}, false));  // As in an upgrade.
  EXPECT_FALSE(serves_after({"east", "west"}, true));
  ASSERT_OK(group.confirm("east"));
  EXPECT_OK(group.await_serving("east"));
  EXPECT_TRUE(serves_after({"east", "west"}, false));
}

TEST(Confirmation, ADeposedSiteThatLostPowerIsAWitnessOnceItHasHeardTheNewSource) {
  Group group(1, kTwoShards);
  ASSERT_OK(group.start_and_rest());
  for (const char* site : {"east", "west"}) {
    cut_power(group, site);
    group.world().etcd(site).restart_all();
    if (site == std::string_view("east")) {
      ASSERT_OK(group.promote("west"));
    }
    group.start_site(site);
    group.run_for(3s);
  }
  EXPECT_OK(group.await_serving("west"));
}

TEST(Confirmation, NoOneDeadStandbyNodeKeepsTheSourceWaiting) {
  for (const int nodes : {2, 3, 12}) {
    for (const char* dead : {"west-0", "west-1"}) {
      SCOPED_TRACE(fmt::format("{} of {}", dead, nodes));
      Group group(1, Shape{.east_nodes = 1, .west_nodes = nodes});
      ASSERT_OK(group.start_and_rest());
      group.machine(dead).power_cut();
      group.run_for(10s);
      group.hosts().start("east-0");
      EXPECT_TRUE(group.ever_serves("east"));
    }
  }
}

TEST(Confirmation, ALargeSiteThatWaitsAsksNoMoreOftenThanASmallOne) {
  Group group(1, Shape{.east_nodes = 32, .west_nodes = 12, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  cut_power(group, "east");
  group.world().etcd("west").faults().down = true;
  group.machine("west-5").kill();
  int questions = 0;
  std::set<std::pair<std::string, std::string>> pairs;
  group.network().tap([&](const fake::Network::Route& route, const env::Message& message) {
    if (route.service != notes::kNotebookService || route.is_reply ||
        !route.to.starts_with("west") ||
        !wire::unpack<mirror::proto::ToNotebook>(message.head)->wants_word()) {
      return;
    }
    ++questions;
    pairs.emplace(route.from, route.to);
  });
  group.start_site("east");
  group.run_for(8s);
  EXPECT_LE(pairs.size(), 8 * 12 + 24 * 4);
  EXPECT_LE(questions, 8 * 4 * 5 * 10);  // As many as eight nodes would ask in ten seconds.
  group.hosts().start("west-5");
  EXPECT_OK(group.await(
      "its shift", [&] { return group.console("east").status().serves_every_shard; }, 1min));
}

TEST(Confirmation, AStandbyGivesItsWordWithoutEtcdOrWithoutANode) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 3, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  group.world().etcd("west").faults().down = true;
  group.hosts().start("east-0");
  EXPECT_TRUE(group.ever_serves("east"));
  group.world().etcd("west").faults() = {};
  // A node speaks for another only once it has seen that run since it last lacked etcd.
  ASSERT_OK(group.catch_up());
  group.run_for(2s);
  group.machine("west-0").kill();
  group.hosts().start("east-0");
  EXPECT_TRUE(group.ever_serves("east"));
}

TEST(Confirmation, APromotedSiteNeedsAWordTooAndTakesTheDeposedSites) {
  Group group(1, kTwoShards);
  ASSERT_OK(group.start_and_rest());
  ASSERT_OK(group.promote("west"));
  group.cut_link();
  cut_power(group, "west");
  group.start_site("west");
  EXPECT_FALSE(group.ever_serves("west"));
  group.network().heal_all();
  EXPECT_OK(group.await_serving("west"));
}

TEST(Confirmation, APromotionThatOnlyLooksIsNoWord) {
  Group group(1, kOnePair);
  ASSERT_OK(group.start_and_rest());
  group.cut_link();
  cut_power(group, "east");
  ASSERT_OK(group.promote("west"));
  group.start_site("east");
  group.run_for(7s);
  const admin::Promotion promotion(
      group.console("east").env(), group.config(), {.site = "east"},
      {[](const status::SiteStatus&) { return false; }, [](const auto&) {}});
  EXPECT_FALSE(group.ever_serves("east"));
}

TEST(Confirmation, AnAnswerFromBeforeThePromotionDoesNotCount) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(group.start_and_rest());
  group.machine("west-1").power_cut();
  group.world().etcd("west").faults().down = true;
  group.hosts().start("east-0");
  ASSERT_FALSE(group.ever_serves("east"));
  group.cut_link();
  group.oracle().expect_handover(true);
  group.console("west").begin_promotion(true, {"west-1"});
  ASSERT_OK(group.await_command("west"));
  group.run_for(10s);
  group.machine("west-0").power_cut();
  group.network().heal_all();
  group.hosts().start("west-1");
  EXPECT_FALSE(group.ever_serves("east"));
}

// an-unused-word-lapses
TEST(Confirmation, AWordThatNoShardCouldUseDoesNotOutlastAPromotion) {
  for (const Nanos until_etcd_fails : {0s, 7s}) {  // In the hearing, and past it.
    Group group(1, kOnePair);
    ASSERT_OK(group.start_and_rest());
    group.cut_link();
    group.hosts().start("east-0");
    group.run_for(until_etcd_fails);
    group.world().etcd("east").faults().down = true;
    group.network().heal_all();
    ASSERT_FALSE(group.ever_serves("east"));
    group.cut_link();
    ASSERT_OK(group.promote("west"));
    group.run_for(10s);
    group.world().etcd("east").faults() = {};
    EXPECT_FALSE(group.ever_serves("east"));
    EXPECT_THAT(group.causes("east"), HasSubstr("tidemark confirm"));
  }
}

TEST(Confirmation, ASiteThatMayStartUnconfirmedSaysThatItIs) {
  Group group(1, Shape{.east_nodes = 1, .west_nodes = 1, .shards = 1, .start_unconfirmed = true});
  ASSERT_OK(group.start_and_rest());
  auto is_unconfirmed_after = [&](Nanos time) {
    group.run_for(time);
    EXPECT_TRUE(group.fresh_status("east").is_serving);
    return group.causes("east").contains("is unconfirmed");
  };
  group.cut_link();
  EXPECT_FALSE(is_unconfirmed_after(15s));
  group.hosts().start("east-0");
  EXPECT_TRUE(is_unconfirmed_after(15s));
  group.network().heal_all();
  group.run_for(15s);
  group.cut_link();
  EXPECT_FALSE(is_unconfirmed_after(15s));
}

}  // namespace
}  // namespace tidemark::simulator
