// The source's etcd is put back from a backup, or only looks as if it might have been.
#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

Status start_mirrored(Cluster& cluster) {
  TRY(cluster.start(kLight));
  TRY(cluster.await("mirrors", [&] { return first_shard_of(cluster, "east-0").is_mirrored(); }));
  return cluster.catch_up();
}

Status await_key_of_s0(Cluster& cluster, mirror::ShardKey::State state) {
  return cluster.await("the key", [&] {
    const env::Entry entry = cluster.world().etcd("east").get(mirror::key_of("s0"));
    return wire::unpack<mirror::ShardKey>(entry.value).value_or(mirror::ShardKey{}).state() ==
           state;
  });
}

constexpr Shape kMirroredPair{.east_nodes = 2,
                              .shards = 1,
                              .source_copies = 2,
                              .mirrors = config::Mirrors::kOn,
                              .move_after = 1s};

// Its only peer hangs meanwhile. Then it hangs itself, for long enough to be handed over.
Status forget_that_it_went_alone(Cluster& cluster, bool has_link, bool is_seen = true) {
  TRY(start_mirrored(cluster));
  const auto backup = cluster.world().etcd("east").snapshot();
  if (!has_link) cluster.network().partition("east-0", "west");
  cluster.machine("east-1").pause();
  cluster.network().partition("east-0", "east-1");
  TRY(await_key_of_s0(cluster, mirror::ShardKey::ALONE));
  cluster.run_for(500ms);
  cluster.machine("east-0").pause();
  fake::Etcd& etcd = cluster.world().etcd("east");
  is_seen ? etcd.roll_back(backup) : etcd.roll_back_unseen(backup);
  cluster.machine("east-1").resume();
  cluster.run_for(12s);
  cluster.machine("east-0").resume();
  cluster.oracle().ownership().pester("east-0");
  cluster.network().heal_all();
  cluster.run_for(5s);
  return {};
}

// going-alone-has-a-position
TEST(RestoredEtcd, HandsOverNoIdleShardThatWentAlone) {
  Cluster cluster(1, kMirroredPair);
  ASSERT_OK(forget_that_it_went_alone(cluster, /*has_link=*/true, /*is_seen=*/false));
  EXPECT_OK(cluster.catch_up());
}

// ask-again-after-a-freeze
TEST(RestoredEtcd, ALeaderThatWasFrozenHandsNothingOverOnASealThatWasBrokenMeanwhile) {
  Cluster cluster(1, {.east_nodes = 4, .shards = 1, .source_copies = 2, .move_after = 1s});
  ASSERT_OK(start_mirrored(cluster));
  fake::Etcd& etcd = cluster.world().etcd("east");
  cluster.machine("east-0").kill();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  cluster.run_for(2s);
  const std::string leader = cluster.hosts().node("east-1")->status({}).leader();
  const auto sealed = etcd.snapshot();
  cluster.machine(leader).pause();
  cluster.network().isolate(leader);
  cluster.hosts().start("east-0");
  Client& client = cluster.traffic().client("east", "s0");
  ASSERT_OK(cluster.await("the owner", [&] { return client.is_ready(); }));
  client.write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  cluster.run_for(5s);
  cluster.machine("east-0").power_cut();
  etcd.roll_back(sealed);
  cluster.network().heal_all();
  cluster.machine(leader).resume();
  cluster.run_for(3s);
  EXPECT_THAT(cluster.hosts().node(leader)->record().epoch().moves(), testing::IsEmpty());
  cluster.hosts().start("east-0");
  EXPECT_OK(cluster.catch_up());
}

// doubt-keys-from-before-a-break
TEST(RestoredEtcd, AShardThatWentAloneUnseenIsNotHandedOver) {
  Cluster cluster(1, kMirroredPair);
  ASSERT_OK(forget_that_it_went_alone(cluster, /*has_link=*/false));
  EXPECT_OK(cluster.oracle().verdict());
}

// The link is up, but the write is not across yet. The shard's only mirror is the leader.
TEST(RestoredEtcd, NoCutPassesAShardThatWentAloneBesideAHungLeader) {
  Shape shape = kMirroredPair;
  shape.shards = 2;
  Cluster cluster(1, shape);
  ASSERT_OK(start_mirrored(cluster));
  const std::string leader = cluster.hosts().node("east-0")->status({}).leader();
  const auto [owner, shard] =
      leader == "east-0" ? std::pair("east-1", "s1") : std::pair("east-0", "s0");
  const auto backup = cluster.world().etcd("east").snapshot();
  cluster.machine(leader).pause();
  cluster.network().partition(owner, leader);
  cluster.traffic().client("east", shard).write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  cluster.machine(owner).power_cut();
  cluster.world().etcd("east").roll_back(backup);
  cluster.machine(leader).resume();
  cluster.run_for(12s);
  EXPECT_OK(cluster.oracle().verdict());
}

// An owner needs that after a restore, while its local copy is away. Only the owner is told.
Status vouch_that_no_heir_has_served(Cluster& cluster) {
  TRY(cluster.await("its claim", [&] {
    return status::causes_of(cluster.fresh_status("east")).contains("waits for east-1 to vote");
  }));
  admin::proto::Request order;
  order.set_confirm(1);
  order.set_trusts_etcd(true);
  admin::Desk desk = cluster.desk();
  status::Survey owner(desk.env(), std::vector<std::string>{"east-0"}, wire::SiteRecord{});
  desk.await<status::Answers>([&](const auto& done) { owner.ask(order, 1s, done); });
  return {};
}

TEST(RestoredEtcd, AnHeirThatSleptLosesNoWriteWhenEtcdShowsItsHandoverAgain) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2, .move_after = 1s});
  ASSERT_OK(start_mirrored(cluster));
  fake::Etcd& etcd = cluster.world().etcd("east");
  cluster.machine("east-0").power_cut();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  const auto sealed = etcd.snapshot();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::HANDING_OVER));
  const auto handed_over = etcd.snapshot();
  cluster.machine("east-1").pause();
  cluster.machine("east-2").power_cut();
  etcd.roll_back(sealed);
  cluster.hosts().start("east-2");
  cluster.hosts().start("east-0");
  ASSERT_OK(vouch_that_no_heir_has_served(cluster));
  Client& client = cluster.traffic().client("east", "s0");
  ASSERT_OK(cluster.await("the old owner", [&] { return client.is_ready(); }));
  cluster.network().partition("east-0", "west");
  client.write({.length = 512}, true);
  ASSERT_OK(await_answers(cluster));
  etcd.roll_back(handed_over);
  cluster.machine("east-1").resume();
  cluster.run_for(10s);
  cluster.network().heal_all();
  EXPECT_OK(cluster.catch_up());
}

TEST(RestoredEtcd, NoCutPassesASealThatWasBrokenWhileItsPeersLackedEtcd) {
  Cluster cluster(1, Shape{.mirrors = config::Mirrors::kOff, .start_unconfirmed = true});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.hosts().stop("east-0");
  cluster.run_for(6s);
  const auto sealed = etcd.snapshot();
  etcd.faults().unreachable_from = {"east-1", "east-2"};
  cluster.network().isolate("east-0");
  cluster.hosts().start("east-0");
  ASSERT_OK(
      cluster.await("a client", [&] { return cluster.traffic().client("east", "s0").is_ready(); }));
  cluster.traffic().client("east", "s0").write({0, 0, 512}, true);
  ASSERT_OK(await_answers(cluster));
  const std::uint64_t before = cluster.oracle().whole_cut();
  cluster.machine("east-0").power_cut();
  etcd.roll_back(sealed);
  etcd.faults() = {};
  cluster.run_for(15s);
  EXPECT_LE(cluster.oracle().whole_cut(), before + 2);  // Those may have been on their way.
}

bool serves(Cluster& cluster, const std::string& node) {
  const auto* running = cluster.hosts().node(node);
  return running != nullptr &&
         std::ranges::count(running->status({}).shards(), admin::proto::ShardStatus::SERVING,
                            &admin::proto::ShardStatus::phase) > 0;
}

TEST(RestoredEtcd, AConfirmedHeirDoesNotServeWithoutTheOldOwnersLaterWrites) {
  Cluster cluster(1, {.shards = 1, .source_copies = 2});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  cluster.oracle().expect_handover(true);
  cluster.run_for(5s);
  cluster.machine("east-0").kill();
  const auto backup = etcd.snapshot();
  ASSERT_TRUE(cluster.world().run_until([&] {
    return wire::unpack<mirror::ShardKey>(etcd.get(mirror::key_of("s0")).value)->state() ==
           mirror::ShardKey::HANDING_OVER;
  }));
  const auto handed_over = etcd.snapshot();
  cut_power(cluster, "east");
  etcd.roll_back(backup);
  for (const char* node : {"east-0", "east-2"}) cluster.hosts().start(node);
  ASSERT_OK(vouch_that_no_heir_has_served(cluster));
  ASSERT_TRUE(cluster.world().run_until([&] { return serves(cluster, "east-0"); }));
  cluster.run_for(3s);
  cut_power(cluster, "east");
  etcd.roll_back(handed_over);
  cluster.hosts().start("east-1");
  cluster.run_for(3s);
  ASSERT_OK(cluster.confirm("east"));
  EXPECT_FALSE(cluster.world().run_until([&] { return serves(cluster, "east-1"); }, 20s));
  EXPECT_THAT(status::causes_of(cluster.fresh_status("east")), HasSubstr("start that node again"));
  cluster.hosts().start("east-0");
  EXPECT_TRUE(cluster.world().run_until([&] { return serves(cluster, "east-0"); }, 20s));
}

class RestartedEtcd : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(start_mirrored(cluster)); }

  fake::Etcd& etcd() { return cluster.world().etcd("east"); }
  bool is_handed_over() {
    return cluster.world().run_until([&] { return serves(cluster, "east-1"); }, 15s);
  }
  void restart_it_after_the_owners_death() {
    cluster.machine("east-0").power_cut();
    ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
    etcd().restart_all();
  }

  Cluster cluster{1, {.shards = 1, .source_copies = 2, .move_after = 1s}};
};

TEST_F(RestartedEtcd, OneMemberAtATimeBarsNoHandover) {
  cluster.machine("east-0").power_cut();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  for (std::size_t member = 0; member < fake::Etcd::kMembers; ++member) {
    etcd().restart(member);
    cluster.run_for(400ms);
  }
  EXPECT_TRUE(is_handed_over());
}

TEST_F(RestartedEtcd, AMemberThatDiesWithTheOwnerBarsNoHandover) {
  etcd().faults().dead_members = {0};
  cluster.machine("east-0").power_cut();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(RestartedEtcd, OneMemberWhileAnotherIsDeadIsABreak) {
  etcd().faults().dead_members = {0};
  cluster.machine("east-0").power_cut();
  etcd().restart(1);
  EXPECT_FALSE(is_handed_over());
}

// write-a-doubted-key-anew
TEST_F(RestartedEtcd, BarsNoHandoverOfAnOwnerThatOutlivedIt) {
  etcd().restart_all();
  cluster.run_for(3s);
  cluster.machine("east-0").power_cut();
  EXPECT_TRUE(is_handed_over());
}

TEST_F(RestartedEtcd, BarsAHandoverUntilTheOperatorVouchesForIt) {
  ASSERT_NO_FATAL_FAILURE(restart_it_after_the_owners_death());
  ASSERT_OK(cluster.confirm("east"));
  EXPECT_FALSE(is_handed_over());
  EXPECT_THAT(status::causes_of(cluster.fresh_status("east")), HasSubstr("--trust-etcd"));
  ASSERT_OK(cluster.confirm("east", /*trusts_etcd=*/true));
  EXPECT_TRUE(is_handed_over());
}

TEST_F(RestartedEtcd, VoidsTheOperatorsEarlierWord) {
  ASSERT_OK(cluster.confirm("east", /*trusts_etcd=*/true));
  cluster.run_for(1s);
  ASSERT_NO_FATAL_FAILURE(restart_it_after_the_owners_death());
  EXPECT_FALSE(is_handed_over());
}

TEST_F(RestartedEtcd, IsNotForgottenByTheNextLeader) {
  etcd().restart_all();
  cluster.machine("east-0").power_cut();
  ASSERT_OK(await_key_of_s0(cluster, mirror::ShardKey::SEALED));
  for (const char* node : {"east-1", "east-2"}) {
    cluster.hosts().start(node);
    cluster.run_for(6s);
  }
  EXPECT_FALSE(is_handed_over());
}

}  // namespace
}  // namespace tidemark::simulator
