// A node that was away while its volumes were given to another.
#include <gmock/gmock.h>

#include "node/tests/group.h"
#include "simulator/expect.h"
#include "status/whereabouts.h"

namespace tidemark::node {
namespace {

class RemovedNode : public testing::Test {
 protected:
  void start(std::uint64_t seed = 1) {
    group_.emplace(
        seed, simulator::Shape{.east_nodes = 4, .shards = 4, .mirrors = config::Mirrors::kOff});
    group_->file.failover.start_unconfirmed = starts_unconfirmed_;
    ASSERT_OK(group_->start_all());
    for (const char* volume : {"s3.log", "s3.data"}) group_->leave_alone(volume);
    group_->stop_writes();
    old_file_ = group_->file;
  }
  void give_its_volume_away(bool removes_the_node, bool is_cut_off = false) {
    group_->file.shards.erase("s3");
    if (removes_the_node) group_->file.nodes.erase("east-3");
    ASSERT_OK(group_->reload({.may_remove = true, .leaves_stale_files = is_cut_off}));
    group_->file.shards.at("s0").volumes.push_back({"s3.data", kMiB, "s3"});
    ASSERT_OK(group_->reload());
  }
  void boot() {
    std::swap(group_->file, old_file_);
    group_->start("east-3");
    std::swap(group_->file, old_file_);
  }
  bool comes_to_serve() {
    return group_->world.run_until(
        [&] { return group_->host("east-3").open("s3.data").has_value(); }, 10s);
  }

  bool starts_unconfirmed_ = false;
  config::Config old_file_;
  std::optional<Group> group_;
};

TEST_F(RemovedNode, ServesNothingWhenItBoots) {
  start();
  group_->stop("east-3");
  give_its_volume_away(true);
  EXPECT_THAT(group_->said, testing::HasSubstr("your word that east-3 is off"));
  boot();
  EXPECT_FALSE(comes_to_serve());
}

// a-cut-off-node-asks-etcd
TEST_F(RemovedNode, AnswersNothingAfterTheReloadIfItReachesOnlyEtcd) {
  for (const bool removes_the_node : {true, false}) {
    start();
    const auto volume = group_->host("east-3").open("s3.data").value();
    group_->world.network().isolate("east-3");
    group_->world.run_for(5s);
    if (removes_the_node) {
      group_->file.shards.erase("s3");
      group_->file.nodes.erase("east-3");
      ASSERT_OK(group_->reload({.may_remove = true, .leaves_stale_files = true}));
    } else {
      give_its_volume_away(false, true);
    }
    const auto is_answered = std::make_shared<bool>(false);
    volume->write(0, "mail", true, [=](const Status& done) { *is_answered = done.has_value(); });
    group_->world.run_for(10s);
    EXPECT_FALSE(*is_answered);
  }
}

TEST_F(RemovedNode, RemembersThatUntilItIsAddedAgain) {
  starts_unconfirmed_ = true;
  start();
  group_->stop("east-3");
  give_its_volume_away(true);
  boot();
  group_->world.run_for(3s);
  group_->world.network().isolate("east-3");
  boot();
  EXPECT_FALSE(comes_to_serve());

  group_->world.network().heal_all();
  group_->file.nodes["east-3"] = old_file_.nodes.at("east-3");
  config::Shard& shard = group_->file.shards["later"] = old_file_.shards.at("s3");
  shard.name = "later";
  shard.volumes = {{"later.data", kMiB, "later"}};
  group_->machine("east-3").kill();
  ASSERT_OK(group_->reload({.may_remove = true}));
  group_->start("east-3");
  EXPECT_FALSE(comes_to_serve());
  EXPECT_OK(group_->host("east-3").open("later.data"));
}

TEST_F(RemovedNode, RemembersThatThoughItNeverStoredAConfig) {
  starts_unconfirmed_ = true;
  start();
  group_->stop("east-3");
  std::ignore =
      group_->machine("east-3").disk().remove(old_file_.nodes.at("east-3").data_dir + "/config");
  give_its_volume_away(true);
  boot();
  group_->world.run_for(3s);
  group_->world.network().isolate("east-3");
  boot();
  EXPECT_FALSE(comes_to_serve());
  fake::DiskFaults& faults = group_->machine("east-3").disk().faults();
  faults.read_errors_in = "/removed/";
  faults.read_error_chance = 1;
  boot();
  EXPECT_FALSE(comes_to_serve());
  EXPECT_THAT(group_->host("east-3").keeper().problem(),
              testing::HasSubstr("whether it was removed"));
}

// hear-of-the-config-first
TEST_F(RemovedNode, OneThatOnlyLostItsShardDoesNotServeItForAMoment) {
  start();
  group_->stop("east-3");
  const auto disk = group_->machine("east-3").disk().snapshot();
  give_its_volume_away(false);
  for (const char* node : {"east-1", "east-2", "west-0"}) group_->machine(node).pause();
  for (int round = 0; round < 8; ++round) {  // It asks a node for the config by chance.
    group_->machine("east-3").kill();
    group_->machine("east-3").disk().restore(disk);
    boot();
    ASSERT_FALSE(comes_to_serve());
  }
}

TEST_F(RemovedNode, OneThatWasCutOffEndsItsClientsOnceItHears) {
  for (const bool removes_the_node : {false, true}) {
    start();
    const auto client = group_->host("east-3").open("s3.data").value();
    group_->world.network().isolate("east-3");
    group_->world.etcd("east").faults().unreachable_from.insert("east-3");
    group_->world.run_for(10s);
    give_its_volume_away(removes_the_node, true);
    group_->world.network().heal_all();
    group_->world.etcd("east").faults() = {};
    group_->world.run_for(10s);
    const auto is_refused = std::make_shared<bool>(false);
    client->write(0, "mail", true, [is_refused](const Status& done) { *is_refused = !done; });
    EXPECT_TRUE(*is_refused);
    EXPECT_THAT(status::databases_served_by(old_file_, group_->host("east-3").node().status({})),
                testing::IsEmpty());
    group_->stop("east-3");
  }
}

}  // namespace
}  // namespace tidemark::node
