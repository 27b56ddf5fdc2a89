// Power cuts, and disks that are old, empty, damaged or full.
#include "rejoin/salvage_reader.h"
#include "ship/standby_line.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using Phase = admin::proto::ShardStatus;

class Disks : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.read_back("east"));
  }
  Client& client() { return cluster.traffic().client("east", "s0"); }
  fake::Disk& disk(const std::string& node) { return cluster.machine(node).disk(); }
  void fill(const std::string& node) { disk(node).faults().capacity = disk(node).bytes_used(); }

  Cluster cluster{1, with_data_bytes(kOnePair, 4 * kMiB)};
};

TEST_F(Disks, AnOldOrEmptySourceDiskNeverServesAndLeavesTheStandbyAlone) {
  const auto old = disk("east-0").snapshot();
  cluster.run_for(3s);
  for (const auto& wrong : {old, fake::Disk().snapshot()}) {
    cluster.hosts().restore("east-0", wrong);
    cluster.hosts().start("east-0");
    cluster.run_for(3s);
    EXPECT_EQ(first_shard_of(cluster, "east-0").phase(), Phase::STOPPED);
  }
  EXPECT_OK(cluster.promote("west"));
}

TEST_F(Disks, ASourceThatReusesShippedPositionsIsFoundOutByTheStandby) {
  const auto old = disk("east-0").snapshot();
  const auto old_etcd = cluster.world().etcd("east").snapshot();
  cluster.run_for(1s);
  cluster.network().partition("east", "west");
  client().stay_away();
  cluster.hosts().restore("east-0", old);
  cluster.run_for(1s);
  const std::uint64_t committed = cluster.oracle().committed_cut();
  cluster.world().etcd("east").roll_back(old_etcd);
  cluster.hosts().start("east-0");
  ASSERT_OK(cluster.confirm("east"));
  cluster.run_for(notes::kPatienceWithStandby + 1s);
  const auto volume = cluster.hosts().node("east-0")->open("s0.data");
  ASSERT_OK(volume);
  (*volume)->write(0, Bytes(200 * kKiB, 'x'), true, [](const Status&) {});
  cluster.network().heal_all();
  cluster.run_for(5s);
  EXPECT_EQ(first_shard_of(cluster, "east-0").phase(), Phase::STOPPED);
  EXPECT_EQ(cluster.oracle().committed_cut(), committed);
  EXPECT_OK(cluster.promote("west"));
}

TEST_F(Disks, AnOldOrEmptyStandbyDiskIsRebuilt) {
  const auto old = disk("west-0").snapshot();
  for (const auto& wrong : {old, fake::Disk().snapshot()}) {
    cluster.traffic().start();
    cluster.run_for(2s);
    cluster.hosts().restore("west-0", wrong);
    cluster.hosts().start("west-0");
    ASSERT_OK(cluster.catch_up());
  }
  EXPECT_OK(cluster.promote("west"));
}

TEST(Disk, AComparisonIsNotReusedOnceARestartHasRaisedTheBase) {
  Cluster cluster(1, kOnePair);
  cluster.hosts().start("west-0");
  cluster.run_for(1s);
  const auto before_the_first_copy = cluster.machine("west-0").disk().snapshot();
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  cluster.hosts().restore("west-0", before_the_first_copy);
  cluster.hosts().start("east-0");
  cluster.hosts().start("west-0");
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Disks, OlderCutsUnderHigherNumbersAreNeverCommitted) {
  fake::EtcdFaults& etcd = cluster.world().etcd("west").faults();
  etcd.down = true;
  cluster.run_for(300ms);
  const auto behind = disk("west-0").snapshot();
  cluster.run_for(3s);
  const auto with_uncommitted_cuts = disk("west-0").snapshot();
  cluster.hosts().restore("west-0", behind);
  etcd.down = false;
  cluster.hosts().start("east-0");
  cluster.hosts().start("west-0");
  cluster.run_for(1s);
  cluster.hosts().restore("west-0", with_uncommitted_cuts);
  cluster.hosts().start("west-0");
  EXPECT_OK(cluster.catch_up());
}

TEST(DeposedSite, SaysThatAShardHasStopped) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.await("a stored config", [&] {
    return group::is_accepted(cluster.hosts().host("east-0")->keeper().edition().version());
  }));
  cluster.machine("east-0").kill();
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  fake::DiskFaults& faults = cluster.machine("east-0").disk().faults();
  faults.read_error_chance = 1;
  cluster.hosts().start("east-0");
  cluster.run_for(3s);
  // It waits for its stored config, so the site must not pass for fenced.
  EXPECT_FALSE(cluster.fresh_status("east").is_wholly_fenced);
  EXPECT_THAT(cluster.fresh_status("east").problems,
              testing::Contains(testing::HasSubstr("east-0")));
  faults.read_errors_in = "/shards/s0/";
  cluster.run_for(3s);
  ASSERT_EQ(cluster.fresh_status("east").role, wire::Role::kDeposed);
  EXPECT_THAT(cluster.fresh_status("east").problems,
              testing::Contains(testing::HasSubstr("Input/output error")));
}

// list-before-releasing
TEST(DeposedSite, KeepsItsLastWritesInTheJournalUntilItHasListedThem) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.traffic().client("east", "s0").write({1, 0, 400 * kKiB}, true);  // It has no holes then.
  cluster.run_for(5s);
  cluster.network().partition("east", "west");
  cluster.traffic().client("east", "s0").stop_widening();  // For a long list.
  for (std::uint64_t at = 0; at < 400 * kKiB; at += 64) {
    cluster.traffic().client("east", "s0").write({1, at, 8}, true);
  }
  ASSERT_OK(await_answers(cluster));
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  fake::Disk& disk = cluster.machine("east-0").disk();
  disk.faults().capacity = disk.bytes_used();
  cluster.network().heal_all();
  cluster.run_for(4s);
  EXPECT_THAT(cluster.fresh_status("east").problems,
              testing::Contains(testing::HasSubstr("s0: cannot save its backlog")));
  cluster.machine("east-0").kill();
  disk.faults() = {};
  cluster.hosts().start("east-0");
  cluster.run_for(1s);
  std::uint64_t bytes = 0;
  ASSERT_OK(rejoin::read_salvage(cluster.console("east").env(), await_in(cluster.world()), "east-0",
                                 cluster.fresh_status("west"), cluster.config().shards.at("s0"),
                                 [&](const auto& piece, ByteView) {
                                   bytes += piece.extent.length;
                                   return Status{};
                                 }));
  EXPECT_GE(bytes, 400 * kKiB / 8);
}

// changes-reach-back-to-the-cut
TEST(DeposedSite, SaysSoIfItsBacklogNoLongerListsItsLastWrites) {
  for (const bool serves_again : {false, true}) {
    Cluster cluster(1, kOnePair);
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.network().partition("east", "west");
    Client& client = cluster.traffic().client("east", "s0");
    client.write({0, 0, 512}, true);
    for (int i = 0; i < 40; ++i) client.write({1, 0, 400 * kKiB}, true);  // The journal wraps.
    ASSERT_OK(await_answers(cluster));
    cluster.oracle().expect_handover(true);
    cluster.machine("east-0").kill();
    cluster.machine("east-0").disk().flip_bit("/data/shards/s0/backlog/epoch-1/changes", 40, 0);
    cluster.hosts().note_damage("east-0");
    if (serves_again) {
      cluster.hosts().start("east-0");
      ASSERT_OK(cluster.confirm("east"));
      ASSERT_OK(cluster.read_back("east"));
    }
    ASSERT_OK(cluster.promote("west"));
    cluster.network().heal_all();
    cluster.hosts().start("east-0");
    cluster.run_for(4s);
    const Status read =
        rejoin::read_salvage(cluster.console("east").env(), await_in(cluster.world()), "east-0",
                             cluster.fresh_status("west"), cluster.config().shards.at("s0"),
                             [](const auto&, ByteView) { return Status{}; });
    ASSERT_FALSE(read);
    EXPECT_EQ(read.error().code, rejoin::kWritesUnlisted);
    EXPECT_THAT(read.error().message, testing::HasSubstr("s0"));
  }
}

// hang-up-on-an-older-term
// A channel of the test's own stands for one whose last batch is held up on its way.
TEST(LateBatch, OfADeadSourceIsNotCommittedOverALaterTermsCut) {
  Cluster cluster(1, {.east_nodes = 2, .west_nodes = 2, .shards = 1});
  cluster.hosts().start("east-1");  // It comes to lead, so its restart begins a term.
  cluster.run_for(1s);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(1s);
  ship::proto::Ack first;
  bool was_hung_up = false;
  ship::StandbyLine late(cluster.machine("east-0").env(),
                         {.shard = "s0", .epoch = cluster.oracle().epoch()},
                         {[] {},
                          [&](const ship::proto::ToSource& message) {
                            if (!first.has_committed()) first = message.ack();
                          },
                          [&](const Error&) { was_hung_up = true; }, [](const wire::Epoch&) {}});
  late.aim_at({"west-1"});
  ASSERT_OK(cluster.await("an ack", [&] { return first.has_committed(); }));
  const wire::CutName old_cut = first.committed().cut().name();

  cluster.hosts().start("east-1");
  auto committed = [&] { return cluster.hosts().node("west-1")->record().committed(); };
  ASSERT_OK(cluster.await("a new term", [&] { return committed().term() != old_cut.term(); }));
  cluster.run_for(500ms);
  cluster.network().partition("east-0", "west-0");  // A further commit would mark the cut as stale.
  cluster.run_for(200ms);

  ship::proto::ToStandby message;
  ship::proto::Progress& after = *message.mutable_batch()->mutable_after() = first.durable();
  after.set_batches(after.batches() + 1);
  *after.mutable_cut() = first.committed().cut();
  after.mutable_cut()->mutable_name()->set_number(committed().number() + 1000);
  after.set_next_cut(committed().number() + 1001);
  if (!was_hung_up) late.send(wire::pack(message));
  cluster.run_for(2s);
  EXPECT_OK(cluster.oracle().verdict());
  EXPECT_TRUE(was_hung_up);
}

// What is on its way at the pause differs from seed to seed.
class PausedCopy : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, PausedCopy, testing::Range(1, 21));

TEST_P(PausedCopy, DoesNotOfferWhatADeadSourceHadSentIt) {
  Cluster cluster(GetParam(), {.east_nodes = 1, .west_nodes = 2, .shards = 1});
  cluster.hosts().start("west-0");  // It comes to lead the site, and the other copy the shard.
  cluster.run_for(1s);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-0", "west-0");
  cluster.run_for(6s);
  cluster.network().heal_all();
  cluster.run_for(1s);

  cluster.machine("west-1").pause();
  cluster.run_for(800ms);
  cluster.network().partition("east", "west-1");
  cluster.machine("east-0").power_cut();
  const std::uint64_t last = cluster.oracle().committed_cut();
  cluster.hosts().start("east-0");
  ASSERT_OK(cluster.await(
      "a start", [&] { return first_shard_of(cluster, "east-0").phase() == Phase::SERVING; }));
  // With odd seeds few cuts are new, so the old ones still have higher numbers once the copy has
  // stopped waiting for its partner.
  const bool stalls = GetParam() % 2 == 1;
  if (stalls) {
    cluster.run_for(200ms);
    cluster.network().partition("east", "west-0");
  }
  ASSERT_OK(cluster.await("commits", [&] { return cluster.oracle().committed_cut() > last + 3; }));
  cluster.machine("west-1").resume();
  cluster.run_for(50ms);
  cluster.network().heal_all();
  if (stalls) {
    cluster.machine("east-0").pause();
    cluster.run_for(1s);
    cluster.machine("east-0").resume();
  }
  cluster.run_for(1s);
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Disks, AFlushOnOneConnectionSavesWritesAnsweredOnOthers) {
  cluster.traffic().stop();
  disk("east-0").faults().keep_chance = 0;
  client().write({0, 0, 512}, false);
  client().write({1, 0, 512}, false);
  ASSERT_OK(await_answers(cluster));
  client().open_exports();
  client().flush([&] { cluster.machine("east-0").power_cut(); });
  ASSERT_TRUE(cluster.world().run_until([&] { return !cluster.machine("east-0").is_running(); }));
  cluster.hosts().start("east-0");
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Disks, ASourceStopsAnsweringOnceItFindsItsJournalDamaged) {
  cluster.network().partition("east", "west");
  cluster.run_for(3s);
  cluster.traffic().stop();
  client().write({1, 0, 64 * kKiB}, true);
  ASSERT_OK(await_answers(cluster));
  const std::uint64_t head = first_shard_of(cluster, "east-0").journaled_bytes();
  cluster.machine("east-0").kill();  // Takes the records out of memory.
  cluster.hosts().start("east-0");
  cluster.run_for(1s);
  disk("east-0").flip_bit("/data/shards/s0/journal", head - 1000);
  cluster.hosts().note_damage("east-0");
  cluster.network().heal_all();
  cluster.run_for(5s);
  EXPECT_EQ(first_shard_of(cluster, "east-0").phase(), Phase::STOPPED);
  EXPECT_OK(cluster.promote("west"));
}

TEST_F(Disks, AFullSourceStallsWritesAndAResentOneLosesToNewerData) {
  cluster.traffic().stop();
  fill("east-0");
  cluster.traffic().burst(client(), 2 * kMiB);
  client().write({0, 0, 4096}, false);
  cluster.run_for(3s);
  ASSERT_FALSE(client().is_idle());
  EXPECT_TRUE(cluster.fresh_status("west").is_promotable);
  client().open_exports();
  client().write({0, 0, 4096}, false);
  client().write({0, 0, 4096}, true);
  disk("east-0").faults() = {};
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Disks, AFullStandbyKeepsItsImageAndGoesOnOnceSpaceIsFreed) {
  fill("west-0");
  cluster.traffic().start({.bulk_bytes_per_second = 1 * kMiB});
  cluster.run_for(4s);
  EXPECT_GT(first_shard_of(cluster, "west-0").space_wanted_bytes(), 0);
  EXPECT_TRUE(cluster.fresh_status("west").is_promotable);
  disk("west-0").faults() = {};
  EXPECT_OK(cluster.catch_up());
}

// drop-damaged-staging
TEST(DamagedStaging, IsDroppedAndSentAgainIfItIsNotCommitted) {
  Cluster cluster(1, with_data_bytes(kOnePair, 8 * kMiB));
  ASSERT_OK(cluster.start(kLight));
  cluster.traffic().burst(cluster.traffic().client("east", "s0"), 4 * kMiB);
  ASSERT_OK(cluster.await("staging",
                          [&] { return first_shard_of(cluster, "west-0").staged_bytes() > kMiB; }));
  // No sooner: staging never passes a cut that waits to be committed.
  cluster.world().etcd("west").faults().down = true;
  cluster.run_for(3s);
  ASSERT_GT(first_shard_of(cluster, "west-0").staged_bytes(), kMiB);
  cluster.machine("west-0").kill();
  ASSERT_TRUE(cluster.machine("west-0").disk().flip_random_bit("index-"));
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  EXPECT_EQ(first_shard_of(cluster, "west-0").phase(), admin::proto::ShardStatus::RECEIVING);
  EXPECT_TRUE(cluster.fresh_status("west").has_image);
  cluster.world().etcd("west").faults() = {};
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::simulator
