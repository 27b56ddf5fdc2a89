// Outages, slow links and backlogs.
#include <spdlog/sinks/ringbuffer_sink.h>

#include "fake/strand.h"
#include "ship/protocol.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::HasSubstr;

std::uint64_t bytes_shipped(Cluster& cluster) {
  return cluster.network().bytes_sent("east", "west");
}

// Writes each byte of the range once. Blocks are small, so that about half of them compress.
Status write_through(Cluster& cluster, std::uint64_t offset, std::uint64_t bytes) {
  constexpr std::uint64_t kBlock = 16 * kKiB;
  for (std::uint64_t at = offset; at < offset + bytes; at += kBlock) {
    cluster.traffic().client("east", "s0").write({1, at, kBlock}, false);
  }
  return await_answers(cluster);
}

TEST(Shipping, EitherSideMayDieAtEachStepOfTheReconnect) {
  for (int step = 0; step < 48; ++step) {
    Cluster cluster(step, kOnePair);
    ASSERT_OK(cluster.start());
    cluster.machine("west-0").kill();
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 700 * kKiB);
    cluster.run_for(100ms);
    cluster.hosts().start("west-0");
    const std::uint64_t before = bytes_shipped(cluster);
    ASSERT_TRUE(cluster.world().run_until([&] { return bytes_shipped(cluster) > before; }));
    cluster.run_for(step / 4 * 8ms);
    const std::string victim = step % 2 == 0 ? "east-0" : "west-0";
    step % 4 < 2 ? cluster.hosts().stop(victim) : cluster.machine(victim).kill();
    cluster.run_for(100ms);
    cluster.hosts().start(victim);
    ASSERT_OK(cluster.catch_up()) << "step " << step;
  }
}

TEST(Shipping, ZeroesReplaceTheStandbysDataInAFirstCopyLiveAndAfterAnOverflow) {
  Shape shape = kOnePair;
  shape.is_prefilled = true;
  Cluster cluster(1, shape);
  Client& client = cluster.traffic().client("east", "s0");
  cluster.network().between_sites().bytes_per_second = 500 * kKiB;
  cluster.hosts().start_the_dead();
  ASSERT_OK(cluster.read_back("east"));
  client.stop_widening();  // Or these would be writes.
  client.zero({1, 0, 50'000}, false);
  cluster.run_for(200ms);
  ASSERT_FALSE(cluster.console("west").status().is_promotable);
  client.zero({1, 60'000, 50'000}, false);
  ASSERT_OK(cluster.catch_up());
  client.zero({1, 120'001, 50'000}, true);
  ASSERT_OK(cluster.catch_up());
  cluster.network().partition("east", "west");
  client.zero({1, 200'000, 100'000}, false);
  for (int write = 0; write < 40; ++write) client.write({0, 0, 64 * kKiB}, false);
  cluster.run_for(3s);
  ASSERT_TRUE(first_shard_of(cluster, "east-0").is_by_reference());
  cluster.network().heal_all();
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

TEST(Shipping, AWriteNeverArrivesWithoutOneThatAReadShowedBeforeIt) {
  Cluster cluster(1, kTwoShards);
  cluster.network().inside_sites().delay = {20us, 700us};
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  std::uint64_t steps = 0;
  std::function<void()> step = [&] {
    Client& client = cluster.traffic().client("east", ++steps % 2 == 0 ? "s0" : "s1");
    const Place place{1, steps * 16 % (64 * kKiB), 16};
    client.write(place, false);
    client.read(place, [&] { cluster.world().after(20us, step); });
  };
  const std::uint64_t checked = cluster.oracle().cuts_checked();
  step();
  cluster.run_for(1500ms);
  EXPECT_OK(cluster.oracle().verdict());
  EXPECT_GT(cluster.oracle().cuts_checked(), checked + 20);
}

TEST(Shipping, LagCountsTheTimeThatACutSpentInAQueue) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().between_sites().delay = {700ms, 700ms};
  cluster.run_for(5s);
  EXPECT_GT(cluster.fresh_status("west").lag, 700ms);
  EXPECT_GT(cluster.fresh_status("east").lag, 1400ms);
  EXPECT_OK(cluster.oracle().verdict());
}

TEST(Shipping, WallClocksMayStepByHoursEitherWay) {
  Cluster cluster;
  ASSERT_OK(cluster.start());
  for (const auto& [name, node] : cluster.config().nodes) {
    for (const Nanos step : {5h, -9h}) {
      const std::uint64_t committed = cluster.oracle().committed_cut();
      cluster.machine(name).clock().step_wall(step);
      cluster.run_for(400ms);
      EXPECT_GT(cluster.oracle().committed_cut(), committed);
    }
  }
  EXPECT_OK(cluster.catch_up());
}

TEST(Shipping, AStalledShardDoesNotWedgeTheOthersBehindFullJournals) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start({.bulk_bytes_per_second = 2 * kMiB}));
  fake::strand(cluster.network(), "east-1", "west");
  cluster.run_for(6s);
  cluster.network().heal_all();
  const std::uint64_t stalled_at = cluster.oracle().committed_cut();
  ASSERT_OK(cluster.await(
      "a recent cut, under load",
      [&] { return cluster.oracle().committed_cut() > stalled_at + 200; }, 10s));
  EXPECT_OK(cluster.catch_up());
}

TEST(Shipping, ANodeMayReturnWhileItsStandInShipsRecordsOverHalfACycle) {
  Cluster cluster(1, Shape{.west_nodes = 1,
                           .shards = 1,
                           .data_bytes = kMiB,
                           .journal_bytes = 4 * kMiB,
                           .spool_bytes = 0,
                           .mirrors = config::Mirrors::kOn});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  ship::proto::Progress held;
  cluster.network().tap([&](const fake::Network::Route& route, const env::Message& message) {
    if (route.service != ship::service_of("s0") || !route.is_reply) return;
    const auto reply = wire::unpack<ship::proto::ToSource>(message.head).value();
    if (reply.has_ack()) held = reply.ack().durable();
  });
  cluster.network().partition("east", "west");
  cluster.network().reset("east", "west");
  for (int pass = 0; pass < 3; ++pass) ASSERT_OK(write_through(cluster, 0, 512 * kKiB));
  cluster.run_for(20s);
  cluster.network().between_sites().bytes_per_second = 100 * kKiB;
  cluster.network().heal_all();
  ASSERT_OK(cluster.await("half a cycle", [&] { return held.has_newest(); }));
  cluster.network().partition("east", "west");  // The other half must not arrive meanwhile.
  cluster.network().reset("east", "west");
  cluster.run_for(1s);
  cluster.machine("east-0").kill();
  cluster.network().heal_all();
  ASSERT_OK(cluster.await("older records", [&] { return held.partial().cycle() == 0; }));
  cluster.hosts().start("east-0");
  ASSERT_TRUE(held.has_newest());
  EXPECT_OK(cluster.catch_up());
}

// A standby that lost its etcd and every disk, while the source restarted, numbers its cuts afresh.
TEST(Shipping, CommitsGoOnWhenAnOldDiskKnowsAnotherCutByTheCommittedNumber) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Cluster cluster(seed, Shape{.east_nodes = 1, .shards = 2, .standby_copies = 1});
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.machine("east-0").kill();
    cluster.run_for(1s);
    const std::uint64_t number = cluster.oracle().committed_cut();
    const auto old = cluster.machine("west-1").disk().snapshot();
    for (const auto& node : cluster.config().nodes_of("west")) cluster.hosts().wipe(node);
    cluster.world().etcd("west").wipe();
    cluster.hosts().start_the_dead();
    ASSERT_OK(cluster.confirm("east"));
    ASSERT_OK(
        cluster.await("low numbers", [&] { return cluster.oracle().committed_cut() < number; }));
    ASSERT_OK(
        cluster.await("that number", [&] { return cluster.oracle().committed_cut() == number; }));
    cluster.hosts().restore("west-1", old);
    cluster.hosts().start("west-1");
    ASSERT_OK(cluster.catch_up()) << "seed " << seed;
  }
}

class Backlog : public testing::Test {
 protected:
  static constexpr std::uint64_t kVolumeBytes = 8 * kMiB;

  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    ASSERT_OK(write_through(cluster, 0, kVolumeBytes));
    ASSERT_OK(cluster.catch_up());
    whole_copy = bytes_shipped(cluster);
  }

  Cluster cluster{1, with_data_bytes(kOnePair, kVolumeBytes)};
  std::uint64_t whole_copy = 0;  // On the link.
};

TEST_F(Backlog, AResyncEndsThoughTheLinkKeepsFlapping) {
  cluster.network().between_sites().bytes_per_second = 200 * kKiB;
  cluster.hosts().wipe("west-0");
  cluster.hosts().start("west-0");
  cluster.fresh_status("west");
  int flaps = 0;
  for (; flaps < 12 && !cluster.console("west").status().is_promotable; ++flaps) {
    cluster.run_for(7s);
    cluster.network().partition("east", "west");
    cluster.run_for(3s);
    cluster.network().heal_all();
  }
  EXPECT_GT(flaps, 2);
  EXPECT_LT(flaps, 12);
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Backlog, AnOverflowDrainsOnTimeWhileWritesTakeNineTenthsOfTheLink) {
  constexpr std::uint64_t kWriteRate = 900 * kKiB;  // Compression only helps.
  cluster.network().between_sites().bytes_per_second = 1000 * kKiB;
  cluster.network().partition("east", "west");
  cluster.traffic().start({.chain_gap = 10s, .bulk_bytes_per_second = kWriteRate});
  cluster.run_for(4s);
  ASSERT_TRUE(first_shard_of(cluster, "east-0").is_by_reference());
  const Nanos predicted = 1s * cluster.fresh_status("east").backlog_bytes / (100 * kKiB);
  cluster.network().heal_all();
  EXPECT_OK(cluster.await(
      "streaming",
      [&] { return cluster.console("east").status().state == status::State::kStreaming; },
      predicted));
}

TEST_F(Backlog, ASourceKilledInALongOutageReadsAndSendsOnlyWhatChanged) {
  cluster.network().partition("east", "west");
  for (int pass = 0; pass < 6; ++pass) ASSERT_OK(write_through(cluster, kMiB, 512 * kKiB));
  cluster.hosts().start("east-0");
  ASSERT_OK(cluster.confirm("east"));
  ASSERT_OK(cluster.read_back("east"));
  const fake::DiskCounters& disk = cluster.machine("east-0").disk().counters();
  const auto [read_before, shipped_before] = std::pair(disk.bytes_read, bytes_shipped(cluster));
  cluster.network().heal_all();
  ASSERT_OK(cluster.await("equal sites", [&, committed = cluster.oracle().committed_cut()] {
    return cluster.oracle().committed_cut() > committed + 5 &&
           cluster.oracle().check_sites_are_equal();
  }));
  EXPECT_LT(disk.bytes_read - read_before, kVolumeBytes / 3);
  EXPECT_LT(bytes_shipped(cluster) - shipped_before, whole_copy / 4);
}

TEST(Shipping, DiskUseAndFileCountStayBoundedWhileTheStandbyIsDownFor100000Cycles) {
  const Shape shape = kOnePair;
  Cluster cluster(1, shape);
  ASSERT_OK(cluster.start({.chain_gap = 200ms, .longest_chain = 2, .bulk_bytes_per_second = 0}));
  cluster.machine("west-0").kill();
  const fake::Disk& disk = cluster.machine("east-0").disk();
  const std::size_t files = disk.files().size();
  const std::uint64_t bound =
      disk.bytes_used() + shape.log_bytes + shape.data_bytes + shape.save_bytes + kMiB;
  while (cluster.hosts().node("east-0")->status({}).cuts().completed() < 100'000) {
    cluster.run_for(10s);
    ASSERT_OK(cluster.oracle().verdict());
    ASSERT_LE(disk.files().size(), files + 1);
    ASSERT_LE(disk.bytes_used(), bound);
  }
  cluster.hosts().start("west-0");
  EXPECT_OK(cluster.catch_up());
}

TEST(Shipping, SitesThatCannotAgreeGiveOneReasonAndABoundedLog) {
  const config::Config other = config_of(kOnePair);
  Cluster cluster(1, with_data_bytes(kOnePair, 1 * kMiB));
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(100);
  for (const auto& [name, node] : cluster.config().nodes) {
    spdlog::logger& log = cluster.machine(name).env().log;
    log.sinks().push_back(lines);
    log.set_level(spdlog::level::warn);
  }
  cluster.hosts().start("east-0");
  cluster.hosts().give_own_file("west-0", other);
  cluster.hosts().start("west-0");
  cluster.run_for(100s);
  EXPECT_THAT(cluster.fresh_status("east").problems,
              Contains(HasSubstr("give both the same file")));
  EXPECT_LT(lines->last_formatted().size(), 6);
  EXPECT_LT(bytes_shipped(cluster), 100 * kKiB);
}

}  // namespace
}  // namespace tidemark::simulator
