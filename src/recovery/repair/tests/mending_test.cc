#include <gmock/gmock.h>

#include "repair/protocol.h"
#include "simulator/cluster.h"
#include "simulator/expect.h"
#include "store/displaced.h"

namespace tidemark::repair {
namespace {

using simulator::Cluster;
using store::kBlockBytes;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kFolder = simulator::folder_of("s0");
const std::string kVolume = kFolder + "/volumes/s0.data";
constexpr std::uint64_t kBlocks = simulator::Shape{}.data_bytes / kBlockBytes;
constexpr std::uint64_t kSpot = 7 * kBlockBytes;

class Mending : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Leaves that many blocks of s0.data with content, in the files of every copy.
  void begin(simulator::Shape shape, std::uint64_t blocks = kBlocks) {
    shape.east_nodes = shape.shards = 1;
    cluster_.emplace(GetParam(), shape);
    ASSERT_OK(cluster().start({.bulk_bytes_per_second = 0}));
    cluster().traffic().stop();
    cluster().traffic().client("east", "s0").write({1, 0, blocks * kBlockBytes}, false);
    ASSERT_OK(cluster().catch_up());
    // Until no journal has it.
    for (int i = 0; i < 40; ++i) {
      cluster().traffic().client("east", "s0").write({0, 0, 64 * kKiB}, false);
      cluster().run_for(100ms);
    }
    ASSERT_OK(cluster().catch_up());
  }

  Cluster& cluster() { return *cluster_; }
  fake::Disk& disk(const std::string& node) { return cluster().machine(node).disk(); }
  void rot(const std::string& node, std::uint64_t offset) {
    disk(node).flip_bit(kVolume, offset + 100);
    cluster().hosts().wounds().note_rot(node, "s0.data", offset);
  }
  admin::proto::BlockHealth health(const std::string& node) {
    return cluster().hosts().node(node)->status({}).shards(0).blocks();
  }
  Bytes read_file(const std::string& node, const std::string& path, std::uint64_t offset) {
    Bytes block(kBlockBytes, '\0');
    EXPECT_OK(disk(node).open(path, env::OpenMode::kExisting).value()->read(offset, block));
    return block;
  }
  Status await_mended(const std::string& node) {
    return cluster().await("mending",
                           [&] { return health(node).found() > 0 && health(node).bad() == 0; });
  }

  std::optional<Cluster> cluster_;
};
INSTANTIATE_TEST_SUITE_P(Seeded, Mending, testing::Range<std::uint64_t>(1, 7));

// Small writes land on bad blocks, which then have no checksum to be mended by.
TEST_P(Mending, ARottenVolumeIsRebuiltWithoutUndoingTheWritesThatGoOn) {
  begin({});
  const std::string victim = GetParam() % 3 == 0 ? "west-0" : "east-0";
  simulator::Client& client = cluster().traffic().client("east", "s0");
  for (std::uint64_t block = 0; block < kBlocks; ++block) rot(victim, block * kBlockBytes);
  const auto names = disk(victim).list(kFolder + "/checksums").value();
  for (const std::string& name : names) {
    if (GetParam() % 2 == 0 && !name.starts_with("intents")) {
      for (const char* volume : {"s0.log", "s0.data"})
        cluster().hosts().wounds().note_struck_checksums(victim, volume);
      ASSERT_OK(disk(victim)
                    .open(fmt::format("{}/checksums/{}", kFolder, name), env::OpenMode::kExisting)
                    .value()
                    ->resize(0));
    }
  }
  for (int i = 0; i < 1000; ++i) {
    client.write({1, cluster().world().random().below(kBlocks * 8) * 512, 512}, false);
    cluster().run_for(3ms);
  }
  ASSERT_OK(await_mended(victim));
  ASSERT_OK(cluster().read_back("east"));
  EXPECT_OK(cluster().catch_up());
}

TEST_P(Mending, AClientCannotWriteAMarkOverABlock) {
  begin({});
  const auto volume = cluster().hosts().host("east-0")->open("s0.data").value();
  const Bytes mark = store::bad_mark({volume_id("s0.data"), kSpot + 32, store::kMarkCellBytes});
  std::optional<Status> written;
  volume->write(kSpot + 32, mark, true, [&](const Status& status) { written = status; });
  ASSERT_OK(cluster().await("an answer", [&] { return written.has_value(); }));
  ASSERT_FALSE(*written);
  EXPECT_THAT(written->error().message, HasSubstr("mark for lost bytes"));
  EXPECT_OK(cluster().read_back("east"));
}

TEST_P(Mending, AWriteThatIsNotAlignedMendsItsBadBlockFirst) {
  begin({});
  simulator::Client& client = cluster().traffic().client("east", "s0");
  rot("east-0", kSpot);
  int answers = 0;
  for (const std::uint64_t at : {1001, 1103}) {
    client.write({1, kSpot + at, 100}, false, [&] { ++answers; });
  }
  ASSERT_OK(cluster().await("the answers", [&] { return answers == 2; }));
  ASSERT_OK(await_mended("east-0"));
  if (GetParam() % 2 != 0) {
    cluster().machine("east-0").power_cut();
    cluster().hosts().start("east-0");
    cluster().run_for(10s);
  }
  ASSERT_OK(cluster().read_back("east"));
  ASSERT_OK(cluster().catch_up());
  cluster().run_for(20s);
  const Bytes mended = read_file("east-0", kVolume, kSpot);
  EXPECT_FALSE(store::find_mark(volume_id("s0.data"), kSpot, mended));
  EXPECT_TRUE(read_file("west-0", kVolume, kSpot) == mended);
}

TEST_P(Mending, ABadBlockIsMendedAfterAnEarlierReleasesWritesThatAreNotAligned) {
  begin({.spool_bytes = 0});
  simulator::Client& client = cluster().traffic().client("east", "s0");
  client.stop_widening();
  cluster().network().partition("east", "west");
  rot("east-0", kSpot);
  client.write({1, kSpot + 1001, 100}, false);
  cluster().run_for(1s);
  cluster().network().heal_all();
  ASSERT_OK(await_mended("east-0"));
  ASSERT_OK(cluster().read_back("east"));
  EXPECT_OK(cluster().catch_up());
}

TEST_P(Mending, ABlockThatIsUnreadableForLongOutlastsWritesToPartsOfItWithNoOtherCopy) {
  begin({});
  simulator::Client& client = cluster().traffic().client("east", "s0");
  const auto push_out = [&] {
    for (int i = 0; i < 40; ++i) {
      client.write({0, 0, 64 * kKiB}, false);
      cluster().run_for(100ms);
    }
    cluster().run_for(10s);
  };
  cluster().network().partition("east", "west");
  client.write({1, kSpot, kBlockBytes}, false);
  push_out();
  disk("east-0").faults().read_errors_in = kVolume;
  disk("east-0").faults().unreadable_offset = kSpot;
  cluster().hosts().wounds().note_rot("east-0", "s0.data", kSpot);
  for (const std::uint64_t at : {512, 2048}) {
    client.write({1, kSpot + at, 512}, false);
    push_out();
  }
  if (GetParam() % 2 != 0) {
    cluster().machine("east-0").power_cut();
    cluster().hosts().start("east-0");
    ASSERT_OK(cluster().confirm("east"));
    cluster().run_for(20s);
  }
  ASSERT_EQ(health("east-0").bad(), 1);
  disk("east-0").faults().unreadable_offset.reset();
  ASSERT_OK(await_mended("east-0"));
  ASSERT_OK(cluster().read_back("east"));
  cluster().network().heal_all();
  ASSERT_OK(cluster().catch_up());
  cluster().run_for(20s);
  EXPECT_TRUE(read_file("west-0", kVolume, kSpot) == read_file("east-0", kVolume, kSpot));
}

TEST_P(Mending, AComparisonNeverPutsAMarkOverTheOnlyGoodCopy) {
  begin({.west_nodes = 1});
  const Bytes good = read_file("west-0", kVolume, kSpot);
  const auto old = disk("west-0").snapshot();
  cluster().traffic().client("east", "s0").write({1, kSpot + kBlockBytes, 512}, false);
  ASSERT_OK(cluster().catch_up());
  cluster().traffic().client("east", "s0").stay_away();
  cluster().run_for(2s);

  // The source finds the bad block while nobody can help, and so is in a long pause.
  cluster().hosts().restore("west-0", old);
  rot("east-0", kSpot);
  cluster().hosts().host("east-0")->open("s0.data").value()->read(kSpot, 1, [](const auto&) {});
  cluster().run_for(60s + GetParam() * 1s);
  ASSERT_EQ(health("east-0").bad(), 1);
  cluster().hosts().start("west-0");
  ASSERT_OK(await_mended("east-0"));
  cluster().traffic().client("east", "s0").come_back();
  EXPECT_OK(cluster().catch_up());
  EXPECT_EQ(read_file("west-0", kVolume, kSpot), good);
  EXPECT_EQ(health("west-0").found(), 0);
}

TEST_P(Mending, ASilentPartnerDoesNotKeepAReadFromTheOtherCopy) {
  begin({});
  const Bytes good = read_file("east-0", kVolume, kSpot);
  cluster().machine("west-0").pause();
  rot("east-0", kSpot);
  std::optional<Result<Bytes>> read;
  cluster().hosts().host("east-0")->open("s0.data").value()->read(
      kSpot, kBlockBytes, [&](Result<Bytes> content) { read = std::move(content); });
  cluster().run_for(1s);
  ASSERT_TRUE(read && *read);
  EXPECT_EQ(**read, good);
}

// A silent peer keeps each round of a read waiting, for as long as other reads seem to get help.
TEST_P(Mending, SoundZeroesDoNotProlongAReadOfABlockThatNobodyHas) {
  begin({}, kSpot / kBlockBytes + 1);
  for (const char* node : {"east-0", "west-0", "west-1"}) rot(node, kSpot);
  cluster().machine("west-1").timing().disk = fake::kHung;
  const auto volume = cluster().hosts().host("east-0")->open("s0.data").value();
  const auto has_failed = std::make_shared<bool>();
  volume->read(kSpot, kBlockBytes, [=](const Result<Bytes>& content) { *has_failed = !content; });
  for (int i = 0; i < 60 && !*has_failed; ++i) {
    volume->read(kSpot, kBlocks * kBlockBytes - kSpot, [](const Result<Bytes>&) {});
    cluster().run_for(100ms);
  }
  EXPECT_TRUE(*has_failed);
}

TEST_P(Mending, TheFirstComparisonFindsNothingInABusyVolume) {
  cluster_.emplace(GetParam(),
                   simulator::Shape{.east_nodes = 1, .shards = 1, .is_prefilled = true});
  ASSERT_OK(cluster().start({.chain_gap = 20ms}));
  cluster().run_for(12s);
  proto::Compared compared;
  const Bytes file = read_file("east-0", kFolder + "/compared", 0);
  ASSERT_TRUE(compared.ParseFromString(
      file.substr(0, disk("east-0").peek(kFolder + "/compared")->size() - 8)));
  EXPECT_TRUE(compared.is_done());
  EXPECT_EQ(health("east-0").disputed_files(), 0);
}

TEST_P(Mending, WhereAdoptedCopiesDifferBothVersionsAreKeptAndNamed) {
  begin({});
  const Bytes good = read_file("east-0", kVolume, kSpot);
  for (const std::string node : {"east-0", "west-1"}) {
    cluster().machine(node).kill();
    ASSERT_OK(disk(node).open(kFolder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  }
  rot("west-1", kSpot);
  const Bytes other = read_file("west-1", kVolume, kSpot);
  cluster().hosts().start_the_dead();
  ASSERT_OK(cluster().await("the comparison", [&] {
    return !cluster().hosts().node("east-0")->status({}).shards().empty() &&
           health("east-0").disputed_files() > 0;
  }));
  const auto files = disk("east-0").list(kFolder + "/disputed").value();
  ASSERT_THAT(files,
              ElementsAre(HasSubstr("s0.data.28672.east-0"), HasSubstr("s0.data.28672.west-1")));
  EXPECT_EQ(read_file("east-0", kFolder + "/disputed/" + files[0], 0), good);
  EXPECT_EQ(read_file("east-0", kFolder + "/disputed/" + files[1], 0), other);
  EXPECT_EQ(read_file("west-1", kVolume, kSpot), other);
  EXPECT_THAT(cluster().fresh_status("east").problems,
              testing::Contains(HasSubstr("no checksum decides")));
}

TEST_P(Mending, ADisputeEndsOnlyOnceEveryCopyHasTheServedVersion) {
  begin({});
  const Bytes good = read_file("east-0", kVolume, kSpot);
  for (const std::string node : {"east-0", "west-1"}) {
    cluster().machine(node).kill();
    ASSERT_OK(disk(node).open(kFolder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  }
  rot("west-1", kSpot);
  cluster().hosts().start_the_dead();
  cluster().run_for(20s);
  ASSERT_EQ(health("east-0").disputed_files(), 2);
  cluster().machine("east-0").kill();
  ASSERT_OK(disk("east-0").remove(kFolder + "/disputed"));
  cluster().hosts().start_the_dead();
  cluster().run_for(20s);
  EXPECT_EQ(health("east-0").disputed_files(), 0);
  EXPECT_TRUE(read_file("west-1", kVolume, kSpot) == good);
}

TEST_P(Mending, ACatchUpKeepsAnAdoptedVersionThatNoOtherCopyHas) {
  begin({});
  const Bytes good = read_file("west-0", kVolume, kSpot);
  cluster().machine("west-1").kill();
  cluster().traffic().client("east", "s0").write({0, 0, 512}, false);
  cluster().run_for(5s);
  cluster().machine("west-0").kill();  // It forgets what its partner has missed.
  for (const std::string node : {"west-0", "west-1"}) {
    ASSERT_OK(disk(node).open(kFolder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  }
  rot("west-1", kSpot);
  const Bytes other = read_file("west-1", kVolume, kSpot);
  cluster().hosts().start("west-0");
  cluster().run_for(5s);
  cluster().hosts().start("west-1");
  ASSERT_OK(
      cluster().await("the catch-up", [&] { return read_file("west-1", kVolume, kSpot) == good; }));
  const std::string kept = store::replaced_path(kFolder, "s0.data");
  ASSERT_NE(disk("west-1").peek(kept), nullptr);
  EXPECT_EQ(read_file("west-1", kept, kSpot), other);
  EXPECT_EQ(disk("west-1").peek(kept)->bytes_used(), kBlockBytes);
}

TEST_P(Mending, SoDoesAComparisonFromTheSource) {
  begin({});
  const Bytes good = read_file("west-0", kVolume, kSpot);
  for (const char* node : {"west-0", "west-1"}) cluster().machine(node).kill();
  for (int i = 0; i < 40; ++i) {
    cluster().traffic().client("east", "s0").write({0, 0, 64 * kKiB}, false);
    cluster().run_for(100ms);
  }
  cluster().machine("east-0").kill();
  for (const std::string& path : disk("east-0").files()) {
    if (!path.starts_with(kFolder + "/backlog/")) continue;
    ASSERT_OK(disk("east-0").remove(path));
  }
  for (const char* node : {"east-0", "west-0"}) {
    ASSERT_OK(disk(node).open(kFolder + "/trust-volume-s0.data", env::OpenMode::kCreate));
  }
  rot("west-0", kSpot);
  const Bytes other = read_file("west-0", kVolume, kSpot);
  cluster().hosts().start_the_dead();
  ASSERT_OK(cluster().await("the comparison",
                            [&] { return read_file("west-0", kVolume, kSpot) == good; }));
  const std::string kept = store::replaced_path(kFolder, "s0.data");
  ASSERT_NE(disk("west-0").peek(kept), nullptr);
  EXPECT_EQ(read_file("west-0", kept, kSpot), other);
}

TEST(MendProtocol, ARowCrossesWithItsGapsAndItsZeroesCostNothing) {
  const Extent range{VolumeId{1}, kBlockBytes, 3 * kBlockBytes + 5};
  const Bytes content = Bytes(kBlockBytes, 'a') + Bytes(kBlockBytes, '\0') +
                        store::bad_mark(block_of(range, 2)) + "short";
  const Row row = row_of(range, content);
  EXPECT_THAT(row[2], IsEmpty());
  proto::Reply reply;
  const Bytes body = pack_row(row, reply);
  EXPECT_EQ(body.size(), kBlockBytes + 5);
  EXPECT_EQ(unpack_row(range, reply, body).value(), row);
  EXPECT_FALSE(unpack_row(range, reply, body + "x"));
  EXPECT_FALSE(unpack_row(range, reply, body.substr(1)));
}

}  // namespace
}  // namespace tidemark::repair
