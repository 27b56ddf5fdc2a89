#include "admin/reload.h"

#include <gmock/gmock.h>

#include "admin/switchover.h"
#include "env/whole_file.h"
#include "fake/strand.h"
#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Sizes = std::map<std::string, std::uint64_t>;

constexpr std::uint64_t kOldSize = simulator::Shape{}.data_bytes;

class Reload : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { ASSERT_OK(group.start_all()); }

  std::vector<config::Volume>& volumes(const std::string& shard) {
    return group.file.shards.at(shard).volumes;
  }
  Status reload(bool may_remove = false) { return group.reload({.may_remove = may_remove}); }
  void add_node(const std::string& name) {
    simulator::add_node(group.file, name.substr(0, 4), name);
  }
  void add_full_volume() {
    const config::Volume added{"new.data", 8 * kMiB, "new"};
    for (const char* node : {"east-1", "west-1"}) group.prefill(node, "s1", added);
    volumes("s1").push_back(added);
  }
  Sizes promoted_image() {
    EXPECT_OK(group.fail_over());
    const auto served = group.check_image("west");
    EXPECT_OK(served);
    return served.value_or(Sizes{});
  }
  Sizes image_after_all_writes() {
    group.world.run_for(1s);
    group.stop_writes();
    EXPECT_OK(group.await_protection());
    EXPECT_OK(group.check_image("east"));
    const std::size_t at_source = group.writes_in_image;
    Sizes sizes = promoted_image();
    EXPECT_EQ(group.writes_in_image, at_source);
    return sizes;
  }
  void hand_to(const char* site) {
    for (const std::string& node : group.file.nodes_of(site)) {
      EXPECT_OK(group.hand(node));
      group.world.run_for(1500ms);
    }
  }

  // A shard that started again would need several answers from etcd.
  void expect_no_write_to_wait() {
    group.world.etcd("east").faults().latency = {50ms, 50ms};
    group.longest_write = {};
    const std::size_t before = group.writes();
    EXPECT_OK(reload(true));
    group.world.run_for(2s);
    group.world.etcd("east").faults() = {};
    EXPECT_GT(group.writes(), before + 100);
    EXPECT_LT(group.longest_write, 50ms);
    EXPECT_EQ(group.failed_writes, 0);
  }
  // Until the standby has all that was acknowledged, with no help from `node`.
  void expect_a_stand_in_for(const std::string& node) {
    group.world.run_for(5s);
    group.world.machine(node).kill();
    const std::size_t acknowledged = group.writes() - 1;
    ASSERT_OK(group.await_commit());
    promoted_image();
    EXPECT_GE(group.writes_in_image, acknowledged);
  }

  Group group{GetParam()};
};

TEST_P(Reload, AVolumeGrowsAndNoWriteFails) {
  volumes("s1")[1].size = 4 * kOldSize;
  ASSERT_OK(reload());
  EXPECT_EQ(image_after_all_writes()["s1.data"], 4 * kOldSize);
  EXPECT_EQ(group.failed_writes, 0);
  EXPECT_LT(group.longest_write, 1s);
}

// So either node may fail at any moment of it.
TEST_P(Reload, NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain) {
  group.world.run_for(2s);
  const auto nodes = group.file.nodes_of("west");
  for (const auto& node : nodes) group.world.machine(node).timing().urgent_job = {5ms, 10ms};
  std::set<std::string> left_behind;
  std::unique_ptr<env::Timer> watch = group.world.machine("console").env().loop.timer([&] {
    for (const std::string& node : nodes) {
      const admin::proto::NodeStatus status = group.host(node).node().status({});
      for (const auto& copy : status.shards()) {
        const bool is_open = copy.phase() == admin::proto::ShardStatus::RECEIVING;
        if (is_open && !copy.is_in_step()) left_behind.insert(copy.name() + " on " + node);
      }
    }
    watch->set(1ms);
  });
  watch->set(0ms);
  volumes("s1")[1].size = 4 * kOldSize;
  ASSERT_OK(reload());
  group.world.run_for(2s);
  EXPECT_THAT(left_behind, testing::IsEmpty());
}

// overtake-no-reload
TEST_P(Reload, TheSourceWaitsItsTurnWhileASlowStandbyIsHandedTheConfig) {
  group.world.run_for(2s);
  for (const char* node : {"west-0", "west-1"})
    group.world.machine(node).timing().background_job = {400ms, 400ms};
  auto has_it = [&, old = group.host("west-1").keeper().fingerprint()](const std::string& node) {
    return group.host(node).keeper().fingerprint() != old;
  };
  bool has_overtaken = false;
  std::unique_ptr<env::Timer> watch = group.world.machine("console").env().loop.timer([&] {
    has_overtaken |= std::ranges::any_of(group.file.nodes_of("east"), has_it) &&
                     !std::ranges::all_of(group.file.nodes_of("west"), has_it);
    watch->set(1ms);
  });
  watch->set(0ms);
  volumes("s1")[1].size = 4 * kOldSize;
  ASSERT_OK(reload());
  EXPECT_FALSE(has_overtaken);
}

TEST_P(Reload, TheSourceWaitsItsTurnForAsLongAsTheReloadIsAtWork) {
  group.world.run_for(2s);
  const auto fingerprint = [&](const char* node) {
    return group.host(node).keeper().fingerprint();
  };
  const std::uint64_t old = fingerprint("east-1");
  const auto usual = group.world.machine("west-0").timing().background_job;
  const auto let_jobs_take = [&](decltype(usual) time) {
    for (const char* node : {"west-0", "west-1"})
      group.world.machine(node).timing().background_job = time;
  };
  const auto look = group.world.machine("console").env().loop.timer([&] {
    EXPECT_EQ(fingerprint("west-1"), old);
    EXPECT_EQ(fingerprint("east-1"), old);
    let_jobs_take(usual);
  });
  group.after_next_line = [&] {
    let_jobs_take({4s, 4s});
    look->set(15s);
  };
  volumes("s1")[1].size = 4 * kOldSize;
  ASSERT_OK(reload());
  EXPECT_FALSE(look->is_set());
}

TEST_P(Reload, TheStandbyStaysPromotableWhileItsOnlyCopyIsOpenedAgain) {
  group.world.run_for(2s);
  group.world.machine("west-0").timing().urgent_job = {5ms, 10ms};
  group.world.machine("west-1").kill();
  group.world.run_for(3s);
  volumes("s1")[1].size = 4 * kOldSize;
  for (const char* node : {"west-0", "east-1"}) {
    EXPECT_OK(group.hand(node));
    for (int look = 0; look < 100; ++look) {
      ASSERT_TRUE(group.look("west").is_promotable) << node << ", look " << look;
      group.world.run_for(2ms);
    }
  }
}

// an-opening-copy-keeps-its-word
TEST_P(Reload, TheStandbyStaysPromotableWhileBothCopiesAreSlowlyOpenedAgain) {
  group.world.run_for(2s);
  volumes("s1")[1].size = 4 * kOldSize;
  for (const std::string& node : group.file.nodes_of("west")) {
    group.world.machine(node).timing().background_job = {400ms, 400ms};
  }
  for (const std::string& node : group.file.nodes_of("west")) EXPECT_OK(group.hand(node, false));
  bool were_both_closed = false;
  for (const Nanos end = group.world.now() + 3s; group.world.now() < end;) {
    const status::SiteStatus status = group.look("west");
    ASSERT_TRUE(status.is_promotable);
    were_both_closed |= status.state == status::State::kStarting;
    group.world.run_for(2ms);
  }
  EXPECT_TRUE(were_both_closed);
}

TEST_P(Reload, NobodyKnowsWhetherAStandbyIsPromotableWhoseCopiesTakeLongToOpenAgain) {
  group.world.run_for(2s);
  volumes("s1")[1].size = 4 * kOldSize;
  for (const std::string& node : group.file.nodes_of("west")) {
    group.world.machine(node).timing().background_job = {8s, 8s};
  }
  for (const std::string& node : group.file.nodes_of("west")) EXPECT_OK(group.hand(node, false));
  bool was_unknown = false;
  for (const Nanos end = group.world.now() + 3min; !was_unknown && group.world.now() < end;) {
    const std::optional<bool> promotable = group.look("west").promotable();
    ASSERT_NE(promotable, false);
    was_unknown |= !promotable;
    group.world.run_for(500ms);
  }
  EXPECT_TRUE(was_unknown);
}

TEST_P(Reload, NoWriteWaitsWhileVolumesAreAddedGrownAndRemoved) {
  add_full_volume();
  expect_no_write_to_wait();
  volumes("s1")[1].size = 4 * kOldSize;
  expect_no_write_to_wait();
  group.leave_alone("s1.log");
  volumes("s1").erase(volumes("s1").begin());
  expect_no_write_to_wait();
  expect_a_stand_in_for("east-1");
}

TEST_P(Reload, NoWriteWaitsWhileHostsAreAddedAndRemoved) {
  const config::Config first = group.file;
  add_node("east-3");
  group.file.shards["s3"] = {
      "s3", {{"east", "east-3"}, {"west", "west-0"}}, {{"s3.log", kMiB, "s3"}}};
  expect_no_write_to_wait();
  group.start("east-3");
  ASSERT_OK(group.await_protection());
  group.leave_alone("s3.log");
  group.stop("east-3");
  group.world.run_for(3s);
  group.file = first;
  expect_no_write_to_wait();
  expect_a_stand_in_for("east-2");
}

TEST_P(Reload, AnAddedHostBecomesANeighbourAndHasNeighbours) {
  add_node("east-3");
  group.file.shards["s3"] = {
      "s3", {{"east", "east-3"}, {"west", "west-0"}}, {{"s3.log", kMiB, "s3"}}};
  ASSERT_OK(reload());
  group.start("east-3");
  ASSERT_OK(group.await_protection());
  group.world.machine("east-0").kill();  // east-2 now needs east-3.
  group.world.run_for(3s);
  group.start("east-0");
  expect_a_stand_in_for(GetParam() % 2 == 0 ? "east-2" : "east-3");
}

TEST_P(Reload, SettingsApplyAndNoWriteWaits) {
  auto cuts_in_two_seconds = [&] {
    auto completed = [&] { return group.host("east-0").node().status({}).cuts().completed(); };
    const std::uint64_t before = completed();
    group.world.run_for(2s);
    return completed() - before;
  };
  const std::uint64_t at_first = cuts_in_two_seconds();
  group.file.cut_period *= 4;
  group.file.mirrors = config::Mirrors::kOff;
  group.file.bandwidth_cap = 50'000'000;
  expect_no_write_to_wait();
  EXPECT_LT(cuts_in_two_seconds(), at_first / 2);
  const admin::proto::NodeStatus status = group.host("east-1").node().status({});
  EXPECT_THAT(status.shards(0).exposure(), HasSubstr("is \"off\""));
  EXPECT_EQ(status.bandwidth_cap(), 50'000'000);
  EXPECT_EQ(image_after_all_writes().size(), 6);
}

// change-volumes-alone
TEST_P(Reload, NoStandInShipsWritesThatTheStandbysListOfVolumesLacks) {
  group.world.run_for(3s);
  volumes("s1")[1].size = 4 * kOldSize;
  for (const char* node : {"west-0", "west-1", "east-0", "east-2"}) EXPECT_OK(group.hand(node));
  group.world.run_for(3s);
  fake::strand(group.world.network(), "east-1", "west");
  group.world.etcd("east").faults().unreachable_from.insert("east-1");
  EXPECT_OK(group.hand("east-1"));
  group.world.run_for(1s);
  group.world.machine("east-1").kill();
  group.world.run_for(5s);
  EXPECT_EQ(promoted_image()["s1.data"], kOldSize);
}

TEST_P(Reload, AVolumeGrowsDuringItsFirstCopy) {
  add_full_volume();
  group.world.network().between_sites().bytes_per_second = 1'000'000;
  ASSERT_OK(reload());
  volumes("s1").back().size = 9 * kMiB;
  ASSERT_OK(reload());
  ASSERT_OK(group.await_commit());
  EXPECT_THAT(group.look("west").coverage.unprotected_volumes, Contains("new.data"));
  EXPECT_EQ(image_after_all_writes()["new.data"], 9 * kMiB);
}

TEST_P(Reload, AStopInTheMiddleOfAChangeStillSeals) {
  volumes("s1")[1].size = 4 * kOldSize;
  for (const char* node : {"west-0", "west-1", "east-0", "east-2"}) EXPECT_OK(group.hand(node));
  group.world.run_for(2s);
  EXPECT_OK(group.hand("east-1"));
  ASSERT_TRUE(group.world.run_until([&] {
    return group.host("east-1").node().status({}).shards(0).problem().contains("volumes change");
  }));
  group.stop("east-1");
  ASSERT_OK(group.await_commit());
  EXPECT_EQ(promoted_image()["s1.data"], 4 * kOldSize);
}

TEST_P(Reload, ASwitchoverThatAnAddedVolumeOvertakesLetsWritesGoOn) {
  add_full_volume();
  std::optional<Status> outcome;
  bool has_overtaken = false;
  auto add_at_the_last_moment = [&](const std::string& step) {
    if (!step.starts_with("Stopping writes")) return;
    has_overtaken = true;
    for (const std::string& node : group.file.nodes_of("west"))
      std::ignore = group.hand(node, false);
    std::ignore = group.hand("east-1", false);
  };
  admin::Switchover switchover(
      group.world.machine("console").env(), group.file, "west", "a test",
      {add_at_the_last_moment, [&](Status status) { outcome = std::move(status); }});
  switchover.run();
  ASSERT_TRUE(group.world.run_until([&] { return outcome.has_value(); }));
  EXPECT_TRUE(has_overtaken);
  EXPECT_THAT(*outcome ? "" : outcome->error().message, HasSubstr("not have every volume"));
  EXPECT_OK(group.await_protection());
}

TEST(PromotedSite, RemovesAnIdleShardWhileItsSecondCopiesCommit) {
  Group group(1);
  ASSERT_OK(group.start_all());
  ASSERT_OK(group.fail_over());
  group.world.run_for(10s);
  auto client = group.open("west", "s2.log").value();
  client->write(0, Bytes(4096, 'x'), true, [](const Status& written) { EXPECT_OK(written); });
  group.world.run_for(1s);
  client.reset();
  group.file.shards.erase("s2");
  EXPECT_OK(group.reload({.may_remove = true}));
}

TEST(ReplacedHost, ThatHasOnlyJustDiedGetsANewAddressUnasked) {
  Group group(1);
  ASSERT_OK(group.start_all());
  // The command calls the new address, and gives up on that after a while.
  group.world.network().block("console", "east-1");
  const Nanos began = group.world.now();
  group.look("east");
  group.world.after(group.world.now() - began, [&] { group.machine("east-1").power_cut(); });
  group.file.nodes.at("east-1").address.host = "replacement";
  EXPECT_OK(group.reload());
}

TEST_P(Reload, ASwitchoverDoesNotPassOverAShardThatIsAddedWhileItDrains) {
  std::optional<Status> outcome;
  bool is_draining = false;
  auto lose_the_link = [&](const std::string& step) {
    if (!step.starts_with("Stopping writes")) return;
    is_draining = true;
    group.world.network().partition("east", "west");
  };
  const config::Config first = group.file;
  admin::Switchover switchover(
      group.world.machine("console").env(), first, "west", "a test",
      {lose_the_link, [&](Status status) { outcome = std::move(status); }});
  switchover.run();
  ASSERT_TRUE(group.world.run_until([&] { return is_draining; }));
  group.world.run_for(3s);
  group.file.shards["s3"] = {
      "s3", {{"east", "east-0"}, {"west", "west-0"}}, {{"s3.log", kMiB, "s3"}}};
  ASSERT_OK(group.hand("east-0", false));
  group.world.run_for(6s);
  group.world.network().heal_all();
  ASSERT_TRUE(group.world.run_until([&] { return outcome.has_value(); }));
  // On some seeds the order to stop is still open when the shard comes.
  EXPECT_THAT(*outcome ? "" : outcome->error().message,
              testing::AnyOf(HasSubstr("has gained volume"), HasSubstr("not have every volume")));
  EXPECT_EQ(group.look("west").role, wire::Role::kStandby);
}

TEST_P(Reload, ASwitchoverThatIsRunAgainDoesNotKeepAFirstCopyFromEnding) {
  add_full_volume();
  group.world.network().between_sites().bytes_per_second = 1'000'000;
  ASSERT_OK(reload());
  admin::proto::Request order;
  order.set_quiesce(true);
  ASSERT_OK(group.desk().order("east", order));
  EXPECT_FALSE(group.switch_over("west"));
  ASSERT_OK(group.await_protection());
  ASSERT_OK(group.await("east", [](const status::SiteStatus& source) {
    return source.coverage.unprotected_volumes.empty();
  }));
  EXPECT_OK(group.switch_over("west"));
}

TEST_P(Reload, OtherHostsDoNotStopAndCanStandInForAGrownShard) {
  group.file.shards.at("s0").volumes[1].size = 4 * kOldSize;
  expect_no_write_to_wait();
  group.world.run_for(5s);
  group.world.machine("east-0").kill();
  const std::size_t acknowledged = group.writes() - 1;
  ASSERT_OK(group.await_commit());
  EXPECT_EQ(promoted_image()["s0.data"], 4 * kOldSize);
  EXPECT_GE(group.writes_in_image, acknowledged);
}

// size-belongs-to-the-cut
TEST_P(Reload, ACutFromBeforeAGrowthHasTheOldSize) {
  volumes("s1")[1].size = 4 * kOldSize;
  hand_to("west");
  fake::strand(group.world.network(), "east-2", "west");
  hand_to("east");
  EXPECT_EQ(group.open("east", "s1.data").value()->size(), 4 * kOldSize);
  EXPECT_THAT(group.look("west").coverage.pending_volumes, Contains("s1.data"));
  EXPECT_EQ(promoted_image()["s1.data"], kOldSize);
  ASSERT_OK(reload());
  EXPECT_EQ(group.check_image("west").value()["s1.data"], 4 * kOldSize);
}

TEST_P(Reload, AVolumeGrowsWithTheLinkDown) {
  group.world.network().partition("east", "west");
  volumes("s1")[1].size = 4 * kOldSize;
  hand_to("east");
  group.world.network().heal_all();
  group.world.run_for(3s);
  EXPECT_TRUE(group.look("west").is_promotable);
  ASSERT_OK(reload());
  EXPECT_EQ(image_after_all_writes()["s1.data"], 4 * kOldSize);
}

TEST_P(Reload, ANewVolumeWithDataIsCopiedWhileCommitsGoOn) {
  add_full_volume();
  group.world.network().between_sites().bytes_per_second = 1'000'000;
  ASSERT_OK(reload());
  ASSERT_OK(group.await_commit());
  EXPECT_THAT(group.look("west").coverage.unprotected_volumes, Contains("new.data"));
  EXPECT_EQ(image_after_all_writes()["new.data"], 8 * kMiB);
  EXPECT_EQ(group.failed_writes, 0);
}

TEST_P(Reload, AVolumeThatIsNotCopiedYetIsWithheld) {
  add_full_volume();
  group.world.network().between_sites().bytes_per_second = 300'000;
  ASSERT_OK(reload());
  ASSERT_OK(group.await_commit());
  EXPECT_THAT(group.look("west").coverage.unprotected_volumes, Contains("new.data"));
  EXPECT_EQ(promoted_image().size(), 6);
}

TEST_P(Reload, PowerCutsDuringAChangeLeaveARightImage) {
  add_full_volume();
  volumes("s1")[1].size = 4 * kOldSize;
  fake::Random& random = group.world.random();
  for (const char* node : {"west-0", "west-1", "east-1", "west-1", "east-1"}) {
    EXPECT_OK(group.hand(node));
    group.world.run_for(random.between(0ms, random.one_of({10ms, 100ms, 400ms})));
    group.world.machine(node).power_cut();
    group.start(node);
    group.world.run_for(random.between(0ms, 300ms));
  }
  if (GetParam() % 2 == 0) {
    EXPECT_EQ(image_after_all_writes().size(), 7);
  } else {
    group.world.run_for(random.between(0s, 3s));
    EXPECT_GE(promoted_image().size(), 6);
  }
}

TEST_P(Reload, RemovingAVolumeNeedsConsentAndKeepsItsFile) {
  volumes("s1").pop_back();
  EXPECT_THAT(reload(true).error().message, HasSubstr("still has volume s1.data open"));
  group.leave_alone("s1.data");
  EXPECT_THAT(reload().error().message, HasSubstr("add --yes"));
  group.world.run_for(3s);
  EXPECT_OK(group.open("east", "s1.data"));
  ASSERT_OK(reload(true));
  EXPECT_EQ(image_after_all_writes().size(), 5);
  EXPECT_NE(group.world.machine("east-1").disk().peek("/data/shards/s1/volumes/s1.data"), nullptr);
  EXPECT_EQ(group.failed_writes, 0);
}

TEST_P(Reload, BothCopiesFollowTheRemovalOfAVolumeWhoseHostIsStoodInFor) {
  for (const char* volume : {"s1.log", "s1.data"}) group.leave_alone(volume);
  group.stop("east-1");
  group.world.run_for(3s);
  volumes("s1").pop_back();
  ASSERT_OK(reload(true));
  group.world.run_for(10s);
  for (const std::string& node : group.file.nodes_of("west")) {
    const admin::proto::NodeStatus status = group.host(node).node().status({});
    for (const auto& copy : status.shards()) {
      const auto committed = status.record().committed().number();
      EXPECT_GT(copy.next_cut() + 20, committed) << copy.name() << " on " << node;
    }
  }
}

TEST_P(Reload, ABadFileChangesNothing) {
  const config::Config good = group.file;
  auto refusal = [&] {
    const Status outcome = reload(true);
    group.file = good;
    return outcome ? "" : outcome.error().message;
  };
  volumes("s1")[1].size /= 2;
  EXPECT_THAT(refusal(), HasSubstr("cannot shrink"));
  volumes("s1")[1].size = 257 * kTiB;
  EXPECT_THAT(refusal(), HasSubstr("larger than 256 TiB"));
  group.file.shards.at("s1").home["east"] = "east-0";
  EXPECT_THAT(refusal(), HasSubstr("has its data on east-1"));
  group.file.nodes.at("west-1").data_dir = "/other";
  EXPECT_THAT(refusal(), HasSubstr("from the file on its host"));
  volumes("s1").push_back({"huge", fake::DiskFaults().largest_file + kMiB, "huge"});
  EXPECT_THAT(refusal(), HasSubstr("cannot hold a file"));
  group.prefill("west-1", "s1", {"big", 2 * kMiB});
  volumes("s1").push_back({"big", kMiB, "big"});
  EXPECT_THAT(refusal(), HasSubstr("more than its volume"));
  EXPECT_THAT(group.said, testing::Not(HasSubstr("Handing")));
  EXPECT_EQ(image_after_all_writes().size(), 6);
}

TEST_P(Reload, AMistypedPathDoesNotBecomeAnEmptyVolume) {
  config::Volume volume{"mail", kMiB, "mail"};
  volume.paths["east-1"] = "/dev/vg0/mial";
  volumes("s1").push_back(volume);
  const Status outcome = reload();
  EXPECT_THAT(outcome ? "" : outcome.error().message, HasSubstr("/dev/vg0/mial"));
  EXPECT_EQ(group.world.machine("east-1").disk().peek("/dev/vg0/mial"), nullptr);
}

TEST_P(Reload, AnAdoptedVolumeIsNotRemovedWhileItsNodeIsAway) {
  fake::Disk& disk = group.world.machine("east-1").disk();
  ASSERT_TRUE(disk.open("/mail", env::OpenMode::kCreate) && disk.sync_folder("/"));
  config::Volume volume{"mail", kMiB, "mail"};
  volume.paths["east-1"] = "/mail";
  volumes("s1").push_back(volume);
  ASSERT_OK(reload());
  ASSERT_OK(group.await_protection());
  group.leave_alone("mail");
  group.stop("east-1");
  const config::Config with_it = group.file;
  volumes("s1").pop_back();
  const Status outcome = reload(true);
  EXPECT_THAT(outcome ? "" : outcome.error().message, HasSubstr("east-1 must run"));

  const config::Config without_it = std::exchange(group.file, with_it);
  group.start("east-1");
  group.world.run_for(3s);
  group.file = without_it;
  EXPECT_OK(reload(true));
}

class AdoptedNamesake : public Reload {
 protected:
  void remove_the_volume() {
    group.world.run_for(2s);
    again_ = volumes("s1").back();
    group.leave_alone(again_.name);
    volumes("s1").pop_back();
    ASSERT_OK(reload(true));
  }
  Status add_it_again(bool asks_the_nodes = true) {
    TRY(env::replace_file(group.world.machine("east-1").disk(), "/mail", Bytes(again_.size, 'x')));
    again_.paths["east-1"] = "/mail";
    volumes("s1").push_back(again_);
    return asks_the_nodes ? reload() : group.spread_from("east-0");
  }
  void expect_it_in(const char* node) {
    const auto opened = group.host(node).open(again_.name);
    ASSERT_OK(opened);
    std::optional<Result<Bytes>> served;
    (*opened)->read(0, again_.size, [&](Result<Bytes> read) { served = std::move(read); });
    ASSERT_TRUE(group.world.run_until([&] { return served.has_value(); }));
    EXPECT_TRUE(*served == Bytes(again_.size, 'x')) << node;
  }
  void expect_it_in_both_sites() {
    group.world.run_for(10s);
    expect_it_in("east-1");
    ASSERT_OK(group.await_protection());
    ASSERT_OK(group.fail_over());
    expect_it_in("west-1");
  }

  config::Volume again_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, AdoptedNamesake, testing::Values(1, 2));

TEST_P(AdoptedNamesake, OfAVolumeJustRemovedShowsItsOwnContent) {
  remove_the_volume();
  ASSERT_OK(add_it_again());
  expect_it_in_both_sites();
}

TEST_P(AdoptedNamesake, ShowsItsOwnContentThoughItsNodeMissedTheRemoval) {
  for (const char* volume : {"s1.log", "s1.data"}) group.leave_alone(volume);
  group.stop("east-1");
  remove_the_volume();
  ASSERT_OK(add_it_again(false));
  group.start("east-1");
  expect_it_in_both_sites();
}

TEST_P(AdoptedNamesake, IsRefusedByANodeThatStillServesTheRemovedVolume) {
  for (const char* volume : {"s1.log", "s1.data"}) group.leave_alone(volume);
  group.world.network().isolate("east-1");
  group.world.etcd("east").faults().unreachable_from.insert("east-1");
  remove_the_volume();
  ASSERT_OK(add_it_again(false));
  group.world.network().heal_all();
  group.world.etcd("east").faults() = {};
  group.world.run_for(10s);
  EXPECT_THAT(group.look("east").problems, Contains(HasSubstr("reload once without it")));
  EXPECT_FALSE(group.host("east-1").open(again_.name));
  remove_the_volume();
  ASSERT_OK(add_it_again());
  expect_it_in_both_sites();
}

TEST_P(Reload, ANodeKeepsServingIfEtcdIsAway) {
  group.world.etcd("east").faults().down = true;
  group.file.cut_period *= 2;
  hand_to("east");
  group.world.run_for(3s);
  const std::size_t before = group.writes();
  group.world.run_for(1s);
  EXPECT_GT(group.writes(), before + 100);
}

TEST_P(Reload, ChangedVolumesSurviveASwitchoverAndBack) {
  add_full_volume();
  volumes("s1")[1].size = 4 * kOldSize;
  ASSERT_OK(reload());
  group.world.run_for(1s);
  group.stop_writes();
  ASSERT_OK(group.await_protection());
  for (const char* site : {"west", "east"}) {
    ASSERT_OK(group.switch_over(site));
    const auto served = group.check_image(site);
    ASSERT_OK(served);
    EXPECT_EQ(served->at("s1.data"), 4 * kOldSize);
    EXPECT_EQ(served->size(), 7);
    EXPECT_EQ(group.writes_in_image, group.writes());
  }
}

TEST_P(Reload, AGrowthThatAPromotionLostReadsAsZeroesWhenItIsRepeated) {
  volumes("s1")[1].size = 4 * kOldSize;
  hand_to("west");
  group.world.network().partition("east", "west");
  hand_to("east");
  ASSERT_EQ(promoted_image()["s1.data"], kOldSize);
  const std::size_t promoted_writes = group.writes_in_image;
  ASSERT_OK(group.rejoin_east());
  ASSERT_OK(reload());
  ASSERT_OK(group.await_protection("east"));
  ASSERT_OK(group.switch_over("east"));
  const auto served = group.check_image("east");
  ASSERT_OK(served);
  EXPECT_EQ(served->at("s1.data"), 4 * kOldSize);
  EXPECT_EQ(group.writes_in_image, promoted_writes);
}

TEST_P(Reload, AShardThatAPromotionLeftWithNoVolumeStillShips) {
  for (const char* volume : {"s1.log", "s1.data"}) group.leave_alone(volume);
  group.world.network().partition("east", "west");
  volumes("s1") = {{"new.data", kMiB, "new"}};
  group.stop_writes();
  for (const auto& [node, unused] : group.file.nodes) {
    group.stop(node);
    ASSERT_OK(group.hand(node));
    group.start(node);
  }
  group.world.run_for(3s);
  ASSERT_OK(group.fail_over());
  ASSERT_OK(group.rejoin_east());
  group.world.run_for(5s);
  ASSERT_OK(reload());
  EXPECT_OK(group.await_commit("east"));
}

TEST_P(Reload, AHostIsAddedToEachSite) {
  add_node("east-3");
  add_node("west-2");
  group.file.shards["s3"] = {
      "s3", {{"east", "east-3"}, {"west", "west-2"}}, {{"s3.log", kMiB, "s3"}}};
  ASSERT_OK(reload(true));
  ASSERT_OK(group.await_commit());
  EXPECT_THAT(group.look("west").coverage.outside_shards, testing::ElementsAre("s3"));
  group.start("west-2");
  group.start("east-3");
  EXPECT_EQ(image_after_all_writes().size(), 7);
  EXPECT_EQ(group.failed_writes, 0);
}

TEST_P(Reload, AHostIsAddedAfterAPromotion) {
  promoted_image();
  add_node("west-2");
  group.file.shards["s3"] = {
      "s3", {{"east", "east-0"}, {"west", "west-2"}}, {{"s3.log", kMiB, "s3"}}};
  ASSERT_OK(reload());
  group.start("west-2");
  group.world.run_for(notes::kPatienceWithStandby + 1s);
  EXPECT_OK(group.open("west", "s3.log"));
}

TEST_P(Reload, AShardThatIsAddedAgainServesOnceTheCommandReturns) {
  const config::Shard shard{
      "s3", {{"east", "east-0"}, {"west", "west-0"}}, {{"s3.log", kMiB, "s3"}}};
  group.file.shards["s3"] = shard;
  ASSERT_OK(reload());
  ASSERT_OK(group.await_protection());
  group.leave_alone("s3.log");
  group.file.shards.erase("s3");
  ASSERT_OK(reload(true));
  group.world.machine("east-0").timing().disk = 200ms;
  group.file.shards["s3"] = shard;
  ASSERT_OK(reload());
  EXPECT_OK(group.open("east", "s3.log"));
}

TEST_P(Reload, AHostIsRemovedFromEachSite) {
  for (const char* volume : {"s2.log", "s2.data"}) group.leave_alone(volume);
  group.file.shards.erase("s2");
  group.file.nodes.erase("east-2");
  group.file.nodes.erase("west-1");
  group.file.shards.at("s1").home["west"] = "west-0";
  EXPECT_THAT(reload(true).error().message, HasSubstr("still runs"));
  group.stop("east-2");
  group.stop("west-1");
  group.world.run_for(3s);
  ASSERT_OK(reload(true));
  EXPECT_EQ(image_after_all_writes().size(), 4);
  EXPECT_EQ(group.failed_writes, 0);
}

TEST_P(Reload, AFlushDoesNotSucceedOnAConnectionThatOutlivedAFailedSync) {
  group.stop_writes();
  auto flush = [this](nbd::Export& volume) {
    std::optional<Status> answer;
    volume.flush([&](Status status) { answer = std::move(status); });
    group.world.run_for(1s);
    return answer.value();
  };
  const auto client = group.open("east", "s1.data").value();
  fake::DiskFaults& faults = group.world.machine("east-1").disk().faults();
  faults.sync_error_chance = 1;
  client->write(0, "never flushed", false, [](const Status&) {});
  group.world.run_for(1s);
  faults.sync_error_chance = 0;

  volumes("s1")[1].size = 4 * kOldSize;
  hand_to("west");
  hand_to("east");
  group.world.run_for(5s);
  EXPECT_OK(flush(*group.open("east", "s1.data").value()));
  EXPECT_FALSE(flush(*client));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Reload, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace tidemark::node
