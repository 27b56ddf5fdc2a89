// Hosts are left behind one after the other, so their shards and databases have different last
// cuts.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "restore/tests/rig.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

class LeftBehind : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.cluster().start());
    rig.run_for(2s);
  }
  void await_left_behind(std::size_t shards) {
    ASSERT_OK(rig.await("shards to be left behind", [&] {
      rig.run_for(500ms);
      const auto newest = rig.cluster().fresh_status("west").newest;
      return newest && newest->shards_left_behind.size() == shards;
    }));
    rig.run_for(2s);
  }
  void kill(const std::string& node) { rig.cluster().machine(node).kill(); }
  Result<Bytes> read(const std::string& volume) {
    const auto opened = rig.open(volume);
    TRY(opened);
    std::optional<Result<Bytes>> data;
    (*opened)->read(0, (*opened)->size(),
                    [&](Result<Bytes> content) { data = std::move(content); });
    TRY(rig.await("a read", [&] { return data.has_value(); }));
    return *data;
  }
  // From here on only west-0 has the last writes of east-3, which is lost.
  void lose_a_host_while_a_copy_is_away() {
    kill("west-1");
    rig.run_for(8s);
    rig.stop_clients();
    rig.run_for(1s);
    last = read("s3.data").value();
    rig.lose_disk("east-3");
  }
  void expect_the_restore_to_wait_for_west_0() {
    const Status refused = rig.restore(true);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("west-0"));
    rig.cluster().world().etcd("west").faults().down = false;
    rig.hosts().start("west-0");
    rig.run_for(3s);
    ASSERT_OK(rig.restore(true));
    EXPECT_TRUE(read("s3.data") == last);
  }

  Rig rig{1, config::Mirrors::kOff};
  Bytes last;
};

TEST_F(LeftBehind, ARestoreTakesNoOlderImageThanASilentCopyHas) {
  kill("east-0");
  await_left_behind(1);
  lose_a_host_while_a_copy_is_away();
  await_left_behind(2);
  kill("west-0");
  rig.hosts().start("west-1");
  rig.run_for(8s);
  expect_the_restore_to_wait_for_west_0();
}

TEST_F(LeftBehind, ARestoreDoesNotTrustACopyThatMayNotKnowTheLastCommits) {
  lose_a_host_while_a_copy_is_away();
  kill("west-0");
  rig.cluster().world().etcd("west").faults().down = true;
  rig.hosts().start("west-1");
  rig.run_for(2s);
  expect_the_restore_to_wait_for_west_0();
}

TEST_F(LeftBehind, OneCopyWithTheShardsLastCutWillDo) {
  kill("east-0");
  await_left_behind(1);
  rig.stop_clients();
  rig.run_for(1s);
  last = read("s3.data").value();
  rig.lose_disk("east-3");
  await_left_behind(2);
  kill("west-0");
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(read("s3.data") == last);
}

// The standby then has the only image of s3.
class Outsider : public LeftBehind, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LeftBehind::SetUp());
    rig.stop_clients();
    rig.run_for(1s);
    last = read("s3.data").value();
    rig.hosts().wipe("east-3");
    await_left_behind(1);
    admin::Desk desk = rig.cluster().desk();
    ASSERT_OK(GetParam() ? admin::detach(desk, {"s3"}, true) : Status{});
    rig.run_for(1s);
  }
  void replace_disk(const std::string& node) {
    rig.hosts().wipe(node);
    rig.hosts().start(node);
    rig.run_for(10s);
  }
};
INSTANTIATE_TEST_SUITE_P(IsDetached, Outsider, testing::Bool());

// lend-an-outsiders-image
TEST_P(Outsider, ItsImageOutlastsEachOfTheStandbysDisks) {
  replace_disk("west-0");
  kill("west-0");
  rig.hosts().start("west-0");
  rig.run_for(1s);
  replace_disk("west-1");
  replace_disk("west-0");
  rig.hosts().start("east-3");
  rig.run_for(6s);
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(read("s3.data") == last);
}

// The standby holds every write of s2, but "split" must go back to before east-1 was left behind.
TEST_F(LeftBehind, ALostShardThatCouldLoseNothingGoesBackWithItsDatabase) {
  kill("east-1");
  await_left_behind(1);
  rig.stop_clients();
  const Contents at_cut = rig.committed().value();
  ASSERT_FALSE(read("s2.data") == at_cut.at("s2.data"));
  const Bytes log = read("s2.log").value();
  rig.hosts().stop("east-2");
  rig.run_for(3s);
  rig.lose_disk("east-2");
  rig.lose_disk("east-1");
  ASSERT_OK(rig.restore(true));
  EXPECT_TRUE(read("s1.log") == at_cut.at("s1.log"));
  EXPECT_TRUE(read("s2.data") == at_cut.at("s2.data"));
  EXPECT_TRUE(read("s2.log") == log);
  EXPECT_OK(rig.await_equal_sites());
}

}  // namespace
}  // namespace tidemark::restore
