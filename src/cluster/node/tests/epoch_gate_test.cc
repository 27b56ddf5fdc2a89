// Only an operator begins an epoch, and nodes pass that on.
#include <gmock/gmock.h>

#include "node/tests/group.h"
#include "ship/protocol.h"
#include "simulator/expect.h"
#include "status/orders.h"
#include "wire/pack.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class Warrants : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(group.start_all());
    group.world.run_for(2s);
  }

  wire::Epoch next_epoch() {
    wire::Epoch epoch;
    epoch.set_number(2);
    epoch.set_source_site("west");
    *epoch.mutable_parent_cut() = group.host("west-0").node().record().committed();
    return epoch;
  }
  void put_in_etcd(const wire::Epoch& epoch) {
    group.world.etcd("west").put(site::kRecordKey,
                                 wire::record_entering(epoch, "west").SerializeAsString());
  }
  void send(const std::string& from, const std::string& to, const std::string& service,
            env::Message message) {
    const auto channel = group.world.machine(from).env().network.connect(
        to, service, {}, {[](const auto&) {}, [](const auto&) {}});
    channel->send(std::move(message));
    group.world.run_for(200ms);
  }
  // As 0.1.0 did.
  void order_unsigned(const std::vector<std::string>& nodes) {
    admin::proto::Request order;
    *order.mutable_enter() = next_epoch();
    for (const std::string& node : nodes)
      send("console", node, status::kService, wire::pack(order));
  }
  std::uint64_t epoch_of(const std::string& node) {
    return group.host(node).node().record().epoch().number();
  }
  void expect_nothing_changes() {
    group.world.run_for(10s);
    for (const auto& [name, node] : group.file.nodes) EXPECT_EQ(epoch_of(name), 1) << name;
    EXPECT_OK(group.await_commit());
    EXPECT_EQ(group.failed_writes, 0);
    EXPECT_THAT(group.look("west").problems, testing::IsEmpty());
  }

  Group group{1, {.east_nodes = 2, .west_nodes = 2, .shards = 2}};
};

TEST_F(Warrants, AnUnsignedEpochInEtcdIsOverwritten) {
  put_in_etcd(next_epoch());
  expect_nothing_changes();
}

TEST_F(Warrants, ANodeWithAnEmptyDiskBelievesNoUnsignedEpochEither) {
  const wire::Epoch epoch = next_epoch();
  group.world.machine("west-0").kill();
  group.world.machine("west-0").disk().wipe();
  put_in_etcd(epoch);
  group.start("west-0");
  group.world.run_for(10s);  // Every node must first deny it.
  expect_nothing_changes();
}

TEST_F(Warrants, ANodesSignatureDoesNotCount) {
  wire::Epoch epoch = next_epoch();
  ASSERT_OK(wire::add_warrant(group.world.machine("west-1").env().network, epoch));
  put_in_etcd(epoch);
  expect_nothing_changes();
}

TEST_F(Warrants, AnOperatorsSignatureCountsOnlyForWhatWasSigned) {
  wire::Epoch epoch = next_epoch();
  ASSERT_OK(wire::add_warrant(group.world.machine("console").env().network, epoch));
  (*epoch.mutable_owners())["s0"] = "west-1";
  put_in_etcd(epoch);
  expect_nothing_changes();
}

TEST_F(Warrants, AHelloBeginsNoEpoch) {
  ship::proto::ToStandby message;
  *message.mutable_hello()->mutable_epoch() = next_epoch();
  send("west-1", "east-0", ship::service_of("s0"), wire::pack(message));
  send("east-1", "west-0", ship::service_of("s0"), wire::pack(message));
  expect_nothing_changes();
}

TEST_F(Warrants, AReportToTheLeaderBeginsNoEpoch) {
  site::proto::Report report;
  *report.mutable_record() = wire::record_entering(next_epoch(), "east");
  send("east-1", group.look("east").leader, site::kService, wire::pack(report));
  expect_nothing_changes();
}

TEST_F(Warrants, WhileANodeIsAwayEtcdIsLeftAloneAndStatusSaysWhy) {
  group.world.machine("east-1").kill();
  put_in_etcd(next_epoch());
  group.world.run_for(20s);
  EXPECT_EQ(
      wire::parse_record(group.world.etcd("west").get(site::kRecordKey).value)->epoch().number(),
      2);
  EXPECT_THAT(causes_of(group.look("west")), HasSubstr("does not enter epoch 2"));
  EXPECT_TRUE(group.look("east").epoch.number() == 1 && epoch_of("west-0") == 1);
}

TEST_F(Warrants, AConfigThatNoOperatorSignedIsNotTakenAndAReloadReplacesIt) {
  const group::ConfigKeeper& keeper = group.host("west-0").keeper();
  const config::Document file = *keeper.seat().read(keeper.edition().text());
  group::Edition forged = group::make_edition(file, 1, 2, {keeper.edition()});
  forged.mutable_births(0)->set_stamp(77);  // That volume would be made anew, blank.
  ASSERT_OK(group::add_warrant(group.world.machine("east-1").env().network, forged));
  group.world.etcd("east").put(group::kKey, forged.SerializeAsString());
  group.world.run_for(10s);
  for (const auto& [name, node] : group.file.nodes) {
    EXPECT_EQ(group.host(name).keeper().edition().version().serial(), 1) << name;
  }
  EXPECT_THAT(causes_of(group.look("east")), HasSubstr("does not take config 2"));
  ASSERT_OK(group.reload());
  EXPECT_EQ(keeper.edition().version().serial(), 3);
  EXPECT_EQ(keeper.edition().births(0).stamp(), 1);
  EXPECT_THAT(group.look("east").problems, testing::IsEmpty());
  expect_nothing_changes();
}

TEST_F(Warrants, AReloadOfTheSameFileSignsAConfigWhoseSignatureDoesNotCount) {
  const group::ConfigKeeper& keeper = group.host("west-0").keeper();
  const group::Edition bare =
      group::make_edition(*keeper.seat().read(keeper.edition().text()), 1, 2, {keeper.edition()});
  group.world.etcd("east").put(group::kKey, bare.SerializeAsString());
  for (const char* node : {"east-0", "east-1", "west-0"}) group.host(node).keeper().offer(bare);
  group.stop("west-1");
  group.world.run_for(3s);
  ASSERT_OK(group.reload());
  group.start("west-1");
  group.world.run_for(5s);
  EXPECT_EQ(group.host("west-1").keeper().edition().version().serial(), 3);
}

TEST_F(Warrants, AReloadForgetsNoRemovalThatOnlyOneNodeHoldsUnsigned) {
  group::ConfigKeeper& keeper = group.host("east-0").keeper();
  const group::Edition bare = group::make_edition(*keeper.seat().read(keeper.edition().text()), 1,
                                                  2, {keeper.edition()}, {.volumes = {"gone"}});
  keeper.offer(bare);
  group.world.run_for(3s);
  ASSERT_OK(group.reload());
  EXPECT_EQ(std::ranges::count(keeper.edition().births(), "gone", &group::Edition::Birth::volume),
            1);
}

TEST_F(Warrants, OneNodePassesASignedEpochOn) {
  group.world.machine("west-1").kill();
  group.world.run_for(5s);
  ASSERT_OK(group.fail_over());
  group.start("east-0");
  group.world.run_for(5s);
  EXPECT_EQ(epoch_of("east-0"), 2);
}

TEST_F(Warrants, TwoNodesPassNoUnsignedEpochOnUntilAnOperatorSignsIt) {
  group.stop_writes();
  group.world.network().partition("east", "west");
  group.world.run_for(1s);
  order_unsigned({"west-0", "west-1"});
  group.world.network().heal_all();
  group.world.run_for(10s);
  EXPECT_EQ(epoch_of("east-0"), 1);
  EXPECT_THAT(causes_of(group.look("east")), HasSubstr("does not enter epoch 2"));
  EXPECT_FALSE(group.reload());
  EXPECT_EQ(epoch_of("east-0"), 1);
  ASSERT_OK(group.reload({.may_remove = true}));
  group.world.run_for(5s);
  EXPECT_EQ(epoch_of("east-0"), 2);
  EXPECT_EQ(epoch_of("east-1"), 2);
}

TEST_F(Warrants, OneNodeDoesNot) {
  group.world.machine("west-1").kill();
  order_unsigned({"west-0"});
  group.world.run_for(10s);
  EXPECT_EQ(epoch_of("east-0"), 1);
  EXPECT_THAT(causes_of(group.look("east")), HasSubstr("does not enter epoch 2"));
}

// As after a new authority.
TEST_F(Warrants, OneNodeDoesOnceAReloadHasSignedTheEpochAgain) {
  group.stop_writes();
  for (const char* node : {"east-0", "east-1"}) group.world.machine(node).kill();
  group.world.run_for(1s);
  order_unsigned({"west-0", "west-1"});
  group.world.run_for(5s);
  ASSERT_OK(group.reload());
  group.file.bandwidth_cap = 100 * kMiB;
  ASSERT_OK(group.reload());
  for (const char* node : {"west-0", "west-1"}) group.stop(node);
  for (const char* node : {"west-0", "east-0"}) group.start(node);
  group.world.run_for(10s);
  EXPECT_EQ(epoch_of("east-0"), 2);
}

TEST_F(Warrants, ARejoinInDoubtStillFences) {
  group.world.network().partition("east", "west");
  wire::SiteRecord forged = wire::record_entering(next_epoch(), "east");
  ASSERT_OK(
      wire::add_warrant(group.world.machine("console").env().network, *forged.mutable_epoch()));
  forged.set_deposed(false);
  group.world.etcd("east").put(site::kRecordKey, forged.SerializeAsString());
  group.world.run_for(10s);
  for (const char* node : {"east-0", "east-1"})
    EXPECT_TRUE(group.host(node).node().record().deposed() && epoch_of(node) == 2) << node;
}

class RejoinWarrants : public Warrants {
 protected:
  void SetUp() override {
    Warrants::SetUp();
    ASSERT_OK(group.fail_over());
    group.world.network().heal_all();
    for (const char* node : {"east-0", "east-1"}) group.start(node);
    ASSERT_OK(group.await("east", [](const auto& status) { return status.is_wholly_fenced; }));
    group.world.run_for(10s);
  }
  bool is_fenced(const std::string& node) { return group.host(node).node().record().deposed(); }
  Result<status::SiteStatus> rejoin() {
    admin::Desk desk = group.desk();
    status::Survey survey(desk.env(), group.file, "east");
    survey.learn(desk.ask("east").highest);
    return desk.await<Result<status::SiteStatus>>(
        [&](const auto& done) { status::order_rejoin(survey, group.file, "east", 2, done); });
  }
};

TEST_F(RejoinWarrants, ARejoinThatANodePutInEtcdIsOverwritten) {
  wire::SiteRecord forged = group.host("east-0").node().record();
  forged.set_deposed(false);
  forged.set_rejoin_warrant(
      *wire::sign_rejoin(group.world.machine("east-1").env().network, 2, "east"));
  group.world.etcd("east").put(site::kRecordKey, forged.SerializeAsString());
  group.world.run_for(20s);
  EXPECT_TRUE(is_fenced("east-0") && is_fenced("east-1"));
  EXPECT_TRUE(wire::parse_record(group.world.etcd("east").get(site::kRecordKey).value)->deposed());
  ASSERT_OK(rejoin());
  EXPECT_OK(group.await_commit("east"));
}

TEST_F(RejoinWarrants, ANodeThatMissedASignedRejoinFollows) {
  group.stop("east-1");
  ASSERT_OK(rejoin());
  group.stop("east-0");
  for (const char* node : {"east-0", "east-1"}) group.start(node);
  group.world.run_for(10s);
  EXPECT_FALSE(is_fenced("east-1"));
}

// As 0.2.0 ordered it.
TEST_F(RejoinWarrants, ANodeThatMissedAnUnsignedOneAsksForTheOrderAgain) {
  group.stop("east-1");
  admin::proto::Request order;
  order.set_rejoin(2);
  ASSERT_OK(group.desk().order("east", order));
  group.start("east-1");
  group.world.run_for(10s);
  EXPECT_TRUE(is_fenced("east-1"));
  EXPECT_THAT(causes_of(group.look("east")), HasSubstr("`tidemark rejoin --yes` again"));
  ASSERT_OK(rejoin());
  EXPECT_FALSE(is_fenced("east-1"));
  EXPECT_OK(group.await_commit("east"));
}

}  // namespace
}  // namespace tidemark::node
