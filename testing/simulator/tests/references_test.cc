// An engine writes noise to a recycled log, and later to pages. It should cross the link once.
#include "simulator/references.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr std::uint64_t kRecordBytes = 15'000;
constexpr std::uint64_t kPageBytes = 16 * kKiB;
constexpr std::uint64_t kRecordsInLog = 96;
constexpr std::uint64_t kPages = 160;
constexpr std::size_t kRecordsToCheckpoint = 64;  // Four times what the standby keeps in memory.

class References : public testing::Test {
 protected:
  explicit References(std::uint64_t spool_bytes = UINT64_MAX, Nanos cut_period = 25ms)
      : cluster(1, Shape{.east_nodes = 1,
                         .shards = 1,
                         .log_bytes = 1536 * kKiB,
                         .data_bytes = kPages * kPageBytes,
                         .save_bytes = 16 * kMiB,
                         .spool_bytes = spool_bytes,
                         .cut_period = cut_period}) {}

  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    work(3 * kRecordsToCheckpoint);
    ASSERT_OK(cluster.catch_up());
  }

  Bytes noise(std::uint64_t length) {
    Bytes bytes(length, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.next());
    return bytes;
  }

  void work(std::size_t records) {
    Client& client = cluster.traffic().client("east", "s0");
    ASSERT_OK(cluster.await("the client", [&] { return client.is_ready(); }));
    for (const std::uint64_t end = written + records; written < end; ++written) {
      dirty.push_back(noise(kRecordBytes));
      client.write_bytes({0, written % kRecordsInLog * kRecordBytes}, dirty.back(), false);
      if (dirty.size() > kRecordsToCheckpoint) write_a_page();
      cluster.run_for(10ms);
    }
  }

  void write_a_page() {
    cluster.traffic()
        .client("east", "s0")
        .write_bytes({1, ++pages % kPages * kPageBytes}, noise(37) + dirty.front(), false);
    dirty.pop_front();
  }

  // Of what `meanwhile` writes, all of it in records and as many pages.
  double share_sent(std::size_t records, auto meanwhile) {
    const std::uint64_t before = cluster.network().bytes_sent("east", "west");
    meanwhile();
    EXPECT_OK(cluster.catch_up());
    return static_cast<double>(cluster.network().bytes_sent("east", "west") - before) /
           static_cast<double>(2 * records * kRecordBytes);
  }
  double share_sent() {
    return share_sent(200, [&] { work(200); });
  }

  void expect_the_gain_back_after_a_checkpoint() {
    ASSERT_OK(cluster.catch_up());
    work(kRecordsToCheckpoint);
    ASSERT_OK(cluster.catch_up());
    EXPECT_LT(share_sent(), 0.55);
    EXPECT_EQ(watch.failures, 0);
  }

  // check-each-batch
  void expect_a_wrong_reference_to_be_caught() {
    watch.bends_next = true;
    work(2 * kRecordsToCheckpoint);
    EXPECT_OK(cluster.catch_up());
    EXPECT_EQ(watch.failures, 1);
    EXPECT_OK(cluster.promote("west"));
  }

  Cluster cluster;
  ReferenceWatch watch{cluster};
  fake::Random random{1};
  std::uint64_t written = 0;
  std::uint64_t pages = 0;
  std::deque<Bytes> dirty;
};

TEST_F(References, APageCrossesAsAReferenceIntoALogThatIsRecycled) {
  const std::uint64_t read = cluster.machine("west-0").disk().counters().bytes_read;
  EXPECT_LT(share_sent(), 0.55);
  EXPECT_GT(cluster.machine("west-0").disk().counters().bytes_read - read, 200 * kRecordBytes / 2);
  EXPECT_EQ(watch.failures, 0);
  expect_a_wrong_reference_to_be_caught();
}

TEST_F(References, APageWhoseRecordWasOverwrittenOrZeroedCrossesInFull) {
  Client& client = cluster.traffic().client("east", "s0");
  for (std::uint64_t record = 0; record < kRecordsInLog; ++record) {
    const Place part{0, record * kRecordBytes + 1001, kRecordBytes - 2002};
    record % 2 == 0 ? client.write(part, false) : client.zero(part, false);
  }
  ASSERT_OK(await_answers(cluster));
  ASSERT_OK(cluster.catch_up());
  EXPECT_GT(share_sent(kRecordsToCheckpoint, [&] { work(kRecordsToCheckpoint); }), 0.9);
  expect_the_gain_back_after_a_checkpoint();
}

TEST_F(References, ABacklogKeepsTheGainLongAfterTheSourcesLogWasRecycled) {
  const auto outage = [&] {
    cluster.network().partition("east", "west");
    work(10 * kRecordsInLog);
    cluster.network().heal_all();
  };
  EXPECT_LT(share_sent(10 * kRecordsInLog, outage), 0.6);
  EXPECT_EQ(watch.failures, 0);
  cluster.network().partition("east", "west");
  work(3 * kRecordsInLog);
  cluster.network().heal_all();
  expect_a_wrong_reference_to_be_caught();
}

class ReferencesWithNoSpool : public References {
 protected:
  ReferencesWithNoSpool() : References(0) {}
};

TEST_F(ReferencesWithNoSpool, FollowWhatAFoldedBacklogSends) {
  cluster.network().between_sites().bytes_per_second = 500 * kKiB;
  work(6 * kRecordsInLog);
  ASSERT_TRUE(first_shard_of(cluster, "east-0").is_by_reference());
  cluster.network().between_sites().bytes_per_second = 100 * kMiB;
  expect_the_gain_back_after_a_checkpoint();
  cluster.network().partition("east", "west");
  work(3 * kRecordsInLog);
  cluster.network().heal_all();
  expect_a_wrong_reference_to_be_caught();
}

TEST_F(References, ComeBackAfterEitherEndRestarts) {
  for (const char* node : {"west-0", "east-0"}) {
    work(5);
    cluster.machine(node).power_cut();
    cluster.hosts().start(node);
    ASSERT_OK(cluster.read_back("east"));
    if (node[0] == 'e') work(kRecordsToCheckpoint);  // A new process must first see a repeat.
    work(kRecordsToCheckpoint / 4);
    expect_the_gain_back_after_a_checkpoint();
  }
  expect_a_wrong_reference_to_be_caught();
}

TEST_F(References, GoOnWithTheOtherCopy) {
  work(5);
  cluster.machine("west-0").kill();
  work(4 * kRecordsToCheckpoint);
  const std::uint64_t referred = watch.referred_bytes;
  work(kRecordsToCheckpoint);
  EXPECT_GT(watch.referred_bytes - referred, kRecordsToCheckpoint * kRecordBytes * 9 / 10);
  cluster.hosts().start("west-0");
  expect_the_gain_back_after_a_checkpoint();
  expect_a_wrong_reference_to_be_caught();
}

TEST_F(References, SpareADiskThatIsSlowToRead) {
  for (const char* node : {"west-0", "west-1"}) {
    cluster.machine(node).disk().faults().uncached_chance = 1;
    cluster.machine(node).timing().disk = 110ms;
  }
  EXPECT_GT(share_sent(), 0.7);
  EXPECT_GT(watch.acks_of_slow_reads, 0);
  for (const char* node : {"west-0", "west-1"}) cluster.machine(node).timing().disk = {};
  cluster.run_for(4s);
  expect_the_gain_back_after_a_checkpoint();
}

class ReferencesBetweenRareCuts : public References {
 protected:
  ReferencesBetweenRareCuts() : References(UINT64_MAX, 300ms) {}
};

// No batch reaches its journal, so only the reads show that it is sick.
TEST_F(ReferencesBetweenRareCuts, ACopyWhoseReadsHangGivesWay) {
  cluster.run_for(5s);
  cluster.machine("west-0").disk().faults().uncached_chance = 1;
  const std::uint64_t referred = watch.referred_bytes;
  write_a_page();
  ASSERT_OK(cluster.await("the reference", [&] { return watch.referred_bytes > referred; }));
  cluster.machine("west-0").timing().disk = fake::kHung;
  cluster.run_for(4s);
  EXPECT_LT(Nanos{first_shard_of(cluster, "east-0").lag_ns()}, 1s);
}

TEST_F(References, ToARottenBlockAreSentAgainInFullAndThenRest) {
  cluster.run_for(5s);  // Until the log has left the standby's journal.
  const std::uint64_t offset = (written - kRecordsToCheckpoint + 2) % kRecordsInLog * kRecordBytes;
  cluster.hosts().wounds().note_rot("west-0", "s0.log", offset + 5000);
  cluster.machine("west-0").disk().flip_bit(folder_of("s0") + "/volumes/s0.log", offset + 5000);
  EXPECT_GT(share_sent(), 0.95);
  EXPECT_EQ(watch.failures, 1);
  cluster.run_for(30s);
  watch.failures = 0;
  expect_the_gain_back_after_a_checkpoint();
  EXPECT_OK(cluster.promote("west"));
}

}  // namespace
}  // namespace tidemark::simulator
