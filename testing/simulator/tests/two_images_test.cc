// A host that can be neither waited for nor stood in for: commits leave it behind, and the standby
// can give the whole image or the newest.
#include "admin/detachment.h"
#include "fake/strand.h"
#include "group/placement.h"
#include "rejoin/set_aside.h"
#include "simulator/held_copy.h"
#include "simulator/tests/scenario.h"
#include "simulator/way_back.h"
#include "site/stored_record.h"
#include "status/outlook.h"

namespace tidemark::simulator {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Load kSteady{.chain_gap = 30ms, .longest_chain = 20, .bulk_bytes_per_second = 64 * kKiB};

// Shard sN is on east-N. Database "a" spans s1 and s3, and "b" spans s2 and s3.
config::Config spanning_config(int west_nodes = 3) {
  config::Config config = config_of(
      {.east_nodes = 5, .west_nodes = west_nodes, .shards = 5, .mirrors = config::Mirrors::kOff});
  config.shards.at("s1").volumes[1].database = config.shards.at("s3").volumes[0].database = "a";
  config.shards.at("s2").volumes[1].database = config.shards.at("s3").volumes[1].database = "b";
  return config;
}

class TwoImages : public testing::Test {
 protected:
  using Images = std::map<std::string, Image>;  // By part.

  explicit TwoImages(config::Config config = spanning_config()) : cluster(1, std::move(config)) {}

  void SetUp() override {
    ASSERT_OK(cluster.start(kSteady));
    ASSERT_OK(cluster.read_back("east"));
    cluster.run_for(2s);
  }

  wire::SiteRecord record() {
    return *wire::parse_record(cluster.world().etcd("west").get(site::kRecordKey).value);
  }
  const status::SiteStatus& west() { return cluster.fresh_status("west"); }
  std::vector<std::string> shards_behind(const std::string& site = "west") {
    return cluster.fresh_status(site).newest.value_or(status::NewestImage{}).shards_left_behind;
  }
  Status await_behind(const std::vector<std::string>& shards, Nanos limit = 30s) {
    return cluster.await(
        "other shards to be behind", [&] { return shards_behind() == shards; }, limit);
  }

  // What the standby's disks hold at its committed cut.
  Images committed() {
    Images images;
    for (const auto& [name, part] : cluster.hosts().parts()) {
      for (const std::string& node : cluster.config().nodes_of("west")) {
        const auto image = read_held_cut(cluster.machine(node).disk(), folder_of(part.shard), part,
                                         record().committed());
        if (image) images[name] = *image;
      }
    }
    return images;
  }
  // Gives the last cut that had the host.
  Images lose(const std::string& node) {
    cluster.machine(node).power_cut();
    cluster.run_for(3s);
    Images last = committed();
    cluster.run_for(4s);
    return last;
  }
  Images lose_the_source() {
    cut_power(cluster, "east");
    cluster.run_for(1s);
    return committed();
  }

  Status promote(admin::Image image) {
    cluster.oracle().expect_handover(true);
    cluster.console("west").begin_promotion(false, {}, image);
    return cluster.await_command("west");
  }
  std::string owner_of(const Part& part) {
    return group::Placement(cluster.config(), cluster.oracle().epoch(),
                            cluster.config().shards.at(part.shard))
        .owner();
  }
  // Empty if the promoted site has no such exports.
  Image exported(const std::string& name, std::string_view suffix = "") {
    const Part& part = cluster.hosts().parts().at(name);
    Image image;
    for (const config::Volume& volume : part.volumes) {
      const auto opened =
          cluster.hosts().node(owner_of(part))->open(volume.name + std::string(suffix));
      if (!opened) return {};
      std::optional<Result<Bytes>> data;
      (*opened)->read(0, volume.size, [&](Result<Bytes> read) { data = std::move(read); });
      cluster.world().run_until([&] { return data.has_value(); });
      image += data->value_or("");
    }
    return image;
  }
  // `image` with what the promoted site has set aside of the part laid over it.
  Image with_newest(const std::string& name, Image image) {
    const Part& part = cluster.hosts().parts().at(name);
    return with_changes(cluster.machine(owner_of(part)).disk(),
                        rejoin::SetAside::folder_of(folder_of(part.shard), 1) + "-newest", part,
                        std::move(image));
  }
  Image stale(const std::string& name) { return exported(name, status::kStaleSuffix); }

  Status fail_back() {
    cluster.hosts().start_the_dead();
    TRY(cluster.await("the fence", [&] { return cluster.fresh_status("east").is_wholly_fenced; }));
    TRY(cluster.rejoin("east"));
    const auto withheld = west().coverage.withheld_volumes;
    for (const auto& database :
         status::databases_with(cluster.config(), {withheld.begin(), withheld.end()})) {
      cluster.oracle().note_attached(database);
    }
    admin::Desk desk = cluster.desk();
    TRY(admin::attach(desk, "west", {}, true));
    TRY(cluster.catch_up());
    return check_set_aside(cluster);
  }

  // The greatest lag of the newest image, and of the whole one.
  std::pair<Nanos, Nanos> highest_lags(Nanos duration) {
    std::pair<Nanos, Nanos> highest;
    for (const Nanos end = cluster.world().now() + duration; cluster.world().now() < end;) {
      const status::SiteStatus& status = west();
      const auto newest = status.newest ? status.newest->lag : status.lag;
      highest = {std::max(highest.first, newest.value_or(1h)),
                 std::max(highest.second, status.lag.value_or(1h))};
    }
    return highest;
  }

  Cluster cluster;
};

class TwoImagesOfAnyHost : public TwoImages, public testing::WithParamInterface<int> {};

// One of them leads.
TEST_P(TwoImagesOfAnyHost, TheNewestGoesOnWithin6SecondsAndBothAreOneAgainByThemselves) {
  const std::string shard = fmt::format("s{}", GetParam());
  cluster.machine(fmt::format("east-{}", GetParam())).power_cut();
  EXPECT_LT(highest_lags(8s).first, 6s);
  const auto [newest, whole] = highest_lags(5s);
  EXPECT_LT(newest, 500ms);
  EXPECT_GT(whole, 12s);
  for (const char* site : {"east", "west"}) EXPECT_THAT(shards_behind(site), ElementsAre(shard));
  EXPECT_GT(cluster.fresh_status("east").lag, 12s);
  EXPECT_TRUE(west().is_promotable);
  EXPECT_THAT(west().coverage.unprotected_volumes, IsEmpty());

  cluster.hosts().start_the_dead();
  ASSERT_OK(await_behind({}));
  ASSERT_OK(cluster.catch_up());
  for (const std::string& node : cluster.config().nodes_of("west")) {
    cluster.run_for(500ms);
    for (const std::string& path : cluster.machine(node).disk().files()) {
      EXPECT_FALSE(path.contains("/kept/")) << path;
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Hosts, TwoImagesOfAnyHost, testing::Range(0, 5));

TEST_F(TwoImages, TheWholeImageIsPromotedUnaskedIfItWasCurrentAndTheNewestIsSetAside) {
  const Images whole = lose("east-1");
  const Images newest = lose_the_source();
  ASSERT_NE(whole.at("s0"), newest.at("s0"));
  cluster.traffic().stop();
  cluster.run_for(1min);
  ASSERT_OK(promote(admin::Image::kCommitted));
  for (const auto& [name, part] : cluster.hosts().parts()) {
    EXPECT_TRUE(exported(name) == whole.at(name)) << name;
    if (!newest.contains(name)) continue;
    EXPECT_TRUE(with_newest(name, whole.at(name)) == newest.at(name)) << name;
  }
  ASSERT_OK(cluster.read_back("west"));
  EXPECT_OK(fail_back());
}

TEST_F(TwoImages, APromotionAsksWhichImageIfTheWholeOneWasOld) {
  lose("east-1");
  cluster.run_for(25s);
  lose_the_source();
  const Status refused = promote(admin::Image::kCommitted);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, admin::kChoiceNeeded);
  EXPECT_THAT(refused.error().message, HasSubstr("--image newest"));
  EXPECT_THAT(refused.error().message, HasSubstr("withholds a, s1"));
  EXPECT_EQ(cluster.oracle().epoch().number(), 1);
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_OK(cluster.read_back("west"));
}

TEST_F(TwoImages, AShardGivesEachVolumeAtTheCutWhereItsDatabaseParted) {
  const Images first = lose("east-1");
  const Images second = lose("east-2");
  EXPECT_THAT(west().newest->left_behind, ElementsAre("a", "b", "s1", "s2"));
  const Images newest = lose_the_source();
  ASSERT_NE(first.at("s3"), second.at("s3"));
  ASSERT_NE(second.at("s3.data"), newest.at("s3.data"));
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kNewest));
  for (const char* part : {"s1", "s1.data", "s3"})
    EXPECT_TRUE(stale(part) == first.at(part)) << part;
  for (const char* part : {"s2", "s2.data", "s3.data"}) {
    EXPECT_TRUE(stale(part) == second.at(part)) << part;
    EXPECT_THAT(exported(part), IsEmpty());
  }
  for (const char* part : {"s0", "s4"}) EXPECT_TRUE(exported(part) == newest.at(part)) << part;
  EXPECT_OK(fail_back());
}

TEST_F(TwoImages, HalfACycleAfterAPartialCutReachesNeitherImage) {
  const Images whole = lose("east-1");
  cluster.network().between_sites().bytes_per_second = 400 * kKiB;
  for (int burst = 0; burst < 4; ++burst) {
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 1200 * kKiB);
  }
  cluster.run_for(2s);
  const Images newest = lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kNewest));
  EXPECT_TRUE(exported("s0") == newest.at("s0"));
  EXPECT_TRUE(stale("s3") == whole.at("s3"));
}

TEST_F(TwoImages, AShardThatHasCaughtUpJoinsThePartialCutsWhileAnotherStaysAway) {
  lose("east-1");
  for (const char* node : {"east-0", "east-2", "east-4"}) {
    lose(node);
    EXPECT_EQ(shards_behind().size(), 2);
    cluster.hosts().start(node);
    ASSERT_OK(await_behind({"s1"}, 3s));
  }
  EXPECT_THAT(west().newest->left_behind, ElementsAre("a", "s1"));
}

TEST_F(TwoImages, AShardThatIsAlwaysLateIsWaitedForInTheEnd) {
  const std::string node = cluster.fresh_status("east").leader == "east-0" ? "east-4" : "east-0";
  cluster.traffic().start(kLight);
  fake::strand(cluster.network(), node, "west");
  cluster.run_for(7s);
  ASSERT_EQ(shards_behind().size(), 1);
  cluster.machine(node).timing().background_job = {150ms, 150ms};
  cluster.network().heal_all();
  ASSERT_OK(await_behind({}, 20s));
  // It then stays, though it is later than a shard on probation may be.
  cluster.machine(node).timing() = {};
  cluster.machine(node).starve(2ms, 700ms);
  EXPECT_LT(highest_lags(10s).second, 5s);
}

TEST_F(TwoImages, TheSourceCanListItsChangesBackToTheWholeCut) {
  lose("east-1");
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  ASSERT_OK(cluster.read_back("west"));
  ASSERT_OK(fail_back());
  for (int index = 0; index < 5; ++index) {
    const std::string folder = rejoin::SetAside::folder_of(folder_of(fmt::format("s{}", index)), 1);
    EXPECT_NE(cluster.machine(fmt::format("east-{}", index)).disk().peek(folder + "/.listed"),
              nullptr)
        << index;
  }
}

TEST_F(TwoImages, TheWholeImageOutlastsPowerCutsAndAFullDisk) {
  const Images whole = lose("east-1");
  for (int round = 0; round < 12; ++round) {
    const std::string node = fmt::format("west-{}", round % 3);
    fake::Disk& disk = cluster.machine(node).disk();
    if (round % 4 == 0) disk.faults().capacity = disk.bytes_used();
    if (round % 4 == 1) disk.faults().sync_error_chance = 0.05;
    disk.crash_after(10 + 7 * round, fake::Crash::kPowerCut);
    cluster.run_for(1s);
    disk.faults() = {};
    disk.disarm();
    cluster.machine(node).power_cut();
    cluster.hosts().start(node);
    cluster.run_for(2s);
  }
  lose_the_source();
  cluster.traffic().stop();
  cluster.machine("west-0").power_cut();
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const auto& [name, image] : whole) EXPECT_TRUE(exported(name) == image) << name;
}

TEST_F(TwoImages, TheWholeImageOutlastsAKillJustAfterItWasFirstKeptBesideStaging) {
  cluster.machine("east-1").power_cut();
  cluster.run_for(2s);
  const Images whole = committed();
  for (int burst = 0; burst < 4; ++burst) {
    cluster.traffic().burst(cluster.traffic().client("east", "s0"), 1200 * kKiB);
  }
  ASSERT_TRUE(cluster.world().run_until([this] { return wire::has_two_images(record()); }, 10s));
  for (int round = 0; round < 40; ++round) {
    cluster.run_for(round * 1ms);
    for (const std::string& node : cluster.config().nodes_of("west")) {
      cluster.machine(node).kill();
      cluster.hosts().start(node);
    }
  }
  cluster.run_for(3s);
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_TRUE(exported("s0") == whole.at("s0"));
}

class TwoImagesWithOneCopy : public TwoImages {
 protected:
  TwoImagesWithOneCopy() : TwoImages(with_one_copy()) {}

  static config::Config with_one_copy() {
    config::Config config = config_of(with_data_bytes(
        {.east_nodes = 2, .west_nodes = 3, .shards = 2, .mirrors = config::Mirrors::kOff},
        4 * kMiB));
    config.standby_copies = 1;
    return config;
  }
};

TEST_F(TwoImagesWithOneCopy, ACopyThatMissedTheWholeImagesCommitKeepsItBesideAStagedBacklog) {
  cluster.machine("west-1").power_cut();
  cluster.run_for(100ms);
  const Images whole = committed();
  for (int burst = 0; burst < 4; ++burst) {
    cluster.traffic().burst(cluster.traffic().client("east", "s1"), 1200 * kKiB);
  }
  ASSERT_OK(await_behind({"s1"}));
  cluster.run_for(1s);
  cluster.network().between_sites().bytes_per_second = 400 * kKiB;
  cluster.hosts().start("west-1");
  ASSERT_OK(cluster.await(
      "staging", [&] { return first_shard_of(cluster, "west-1").staged_bytes() > 500 * kKiB; }));
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_TRUE(exported("s1") == whole.at("s1"));
}

class TwoImagesAtAnyStep : public TwoImages, public testing::WithParamInterface<int> {};

TEST_P(TwoImagesAtAnyStep, APromotionThatLosesPowerGoesBackAllTheSame) {
  const bool takes_whole = GetParam() % 2 == 0;
  const Images whole = lose("east-1");
  const Images newest = lose_the_source();
  cluster.traffic().stop();
  const admin::Image image = takes_whole ? admin::Image::kWhole : admin::Image::kNewest;
  cluster.machine("west-0").disk().crash_after(std::uint64_t{5} * GetParam(),
                                               fake::Crash::kPowerCut);
  std::ignore = promote(image);
  cluster.machine("west-0").disk().disarm();
  cluster.hosts().start_the_dead();
  cluster.run_for(2s);
  ASSERT_OK(promote(image));
  EXPECT_TRUE((takes_whole ? exported("s3") : stale("s3")) == whole.at("s3"));
  EXPECT_TRUE(exported("s0") == (takes_whole ? whole : newest).at("s0"));
  EXPECT_TRUE(with_newest("s3", whole.at("s3")) == newest.at("s3"));
}
INSTANTIATE_TEST_SUITE_P(Steps, TwoImagesAtAnyStep, testing::Range(0, 24));

// Nothing but the two images takes the standby's space. s1 is left behind.
class TwoImagesOnASmallDisk : public TwoImages {
 protected:
  static constexpr std::uint64_t kBytes = 12 * kMiB;

  TwoImagesOnASmallDisk()
      : TwoImages(config_of({.east_nodes = 2,
                             .west_nodes = 1,
                             .shards = 2,
                             .data_bytes = kBytes,
                             .spool_bytes = 0,
                             .standby_copies = 1,
                             .mirrors = config::Mirrors::kOff})) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(TwoImages::SetUp());
    ASSERT_OK(overwrite());
    ASSERT_OK(cluster.catch_up());
    cluster.run_for(3s);
    whole = committed();
  }
  Status overwrite() {
    constexpr std::uint64_t kWrite = 128 * kKiB;
    for (std::uint64_t at = 0; at < kBytes; at += kWrite) {
      cluster.traffic().client("east", "s0").write({1, at, kWrite}, false);
      cluster.run_for(40ms);
      TRY(await_answers(cluster));
    }
    return {};
  }
  void leave_s1_behind() {
    cluster.machine("east-1").power_cut();
    ASSERT_OK(await_behind({"s1"}));
  }
  fake::Disk& disk() { return cluster.machine("west-0").disk(); }
  void leave_free(std::uint64_t bytes) { disk().faults().capacity = disk().bytes_used() + bytes; }
  // It is staged as a whole, and the disk has no room for as much old content besides.
  void send_a_backlog() {
    leave_free(kBytes * 3 / 2);
    cluster.network().partition("east", "west");
    ASSERT_OK(overwrite());
    ASSERT_OK(overwrite());  // So that its cycles merge.
    cluster.network().heal_all();
    cluster.run_for(15s);
  }
  void expect_the_whole_image() {
    ASSERT_OK(promote(admin::Image::kWhole));
    EXPECT_TRUE(exported("s0") == whole.at("s0"));
  }

  Images whole;
};

TEST_F(TwoImagesOnASmallDisk, TheWholeImageIsPromotedWithLessRoomThanItSetsAside) {
  leave_s1_behind();
  leave_free(kBytes * 3 / 2);
  ASSERT_OK(overwrite());
  cluster.run_for(3s);
  const Images newest = lose_the_source();
  expect_the_whole_image();
  EXPECT_TRUE(with_newest("s0", whole.at("s0")) == newest.at("s0"));
}

// commit-only-with-room-to-go-back
TEST_F(TwoImagesOnASmallDisk, ABacklogThatFillsItLeavesTheWholeImagePromotable) {
  leave_s1_behind();
  send_a_backlog();
  EXPECT_TRUE(west().is_promotable);
  EXPECT_THAT(west().problems, testing::Contains(HasSubstr("no room to keep the whole image")));
  lose_the_source();
  expect_the_whole_image();
}

TEST_F(TwoImagesOnASmallDisk, NoHostIsLeftBehindByACommitThatLeavesNoRoomToGoBack) {
  // No cut may be on its way: one of s0 alone from before the backlog would need no room.
  ASSERT_OK(cluster.await("a commit", [&, last = cluster.oracle().committed_cut()] {
    return cluster.oracle().committed_cut() > last;
  }));
  cluster.machine("east-1").power_cut();
  send_a_backlog();
  EXPECT_THAT(shards_behind(), IsEmpty());
  disk().faults() = {};
  EXPECT_OK(await_behind({"s1"}));
}

TEST_F(TwoImagesOnASmallDisk, ATrimOfMoreThanItCanSaveIsNotCommittedAlsoAfterARestart) {
  leave_s1_behind();
  leave_free(kBytes * 3 / 4);
  cluster.run_for(500ms);  // The free space is sampled.
  cluster.traffic().client("east", "s0").zero({1, 0, kBytes}, false);
  cluster.run_for(5s);
  EXPECT_TRUE(west().is_promotable);
  cluster.hosts().start("west-0");
  cluster.run_for(10s);
  lose_the_source();
  expect_the_whole_image();
}

TEST_F(TwoImagesOnASmallDisk, NorIsOneThatCameBeforeARestartWithOneImage) {
  leave_free(kBytes * 3 / 4);
  cluster.run_for(500ms);  // The free space is sampled.
  cluster.world().etcd("west").faults().down = true;
  cluster.machine("east-1").power_cut();
  cluster.traffic().client("east", "s0").zero({1, 0, kBytes}, false);
  cluster.run_for(5s);
  cluster.hosts().start("west-0");
  cluster.world().etcd("west").faults().down = false;
  cluster.run_for(20s);
  lose_the_source();
  expect_the_whole_image();
}

TEST_F(TwoImagesOnASmallDisk, ATrimOfHolesIsCommitted) {
  cluster.traffic().client("east", "s0").zero({1, 0, kBytes}, false);
  ASSERT_OK(cluster.catch_up());
  leave_s1_behind();
  leave_free(kBytes * 3 / 4);
  cluster.run_for(500ms);  // The free space is sampled.
  cluster.traffic().client("east", "s0").zero({1, 0, kBytes}, false);
  cluster.run_for(3s);
  EXPECT_OK(cluster.await("a commit", [&, last = cluster.oracle().committed_cut()] {
    return cluster.oracle().committed_cut() > last;
  }));
}

TEST_F(TwoImagesOnASmallDisk, TheHostsReturnEndsTheWait) {
  leave_s1_behind();
  send_a_backlog();
  cluster.hosts().start("east-1");
  EXPECT_OK(cluster.catch_up());
}

class TwoImagesInSmallSteps : public TwoImagesOnASmallDisk,
                              public testing::WithParamInterface<int> {};

TEST_P(TwoImagesInSmallSteps, APromotionThatLosesPowerLosesNeitherImage) {
  leave_s1_behind();
  ASSERT_OK(overwrite());
  cluster.run_for(3s);
  const Images newest = lose_the_source();
  leave_free(3 * kMiB);
  disk().crash_after(150 + std::uint64_t{7} * GetParam(), fake::Crash::kPowerCut);
  std::ignore = promote(admin::Image::kWhole);
  ASSERT_FALSE(cluster.machine("west-0").is_running());
  cluster.hosts().start("west-0");
  cluster.run_for(2s);
  expect_the_whole_image();
  EXPECT_TRUE(with_newest("s0", whole.at("s0")) == newest.at("s0"));
}
INSTANTIATE_TEST_SUITE_P(Steps, TwoImagesInSmallSteps, testing::Range(0, 4));

TEST_F(TwoImages, ACopyThatHasLostItsFileDoesNotOfferTheWholeImage) {
  const Images whole = lose("east-1");
  cluster.run_for(10s);
  cluster.machine("west-0").kill();
  fake::Disk& disk = cluster.machine("west-0").disk();
  ASSERT_OK(disk.remove(folder_of("s0") + "/kept"));
  // Too little to copy the other's.
  disk.faults().capacity = disk.bytes_used() + 4 * cluster.config().journal_size;
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  EXPECT_THAT(west().exposures, ElementsAre(HasSubstr("west-1: holds the only good copy")));
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  disk.faults() = {};
  EXPECT_TRUE(exported("s0") == whole.at("s0"));
  ASSERT_OK(cluster.read_back("west"));
  EXPECT_OK(fail_back());
}

TEST_F(TwoImages, ACopyWhoseFileIsDamagedLeavesTheWholeImageToTheOther) {
  const Images whole = lose("east-1");
  cluster.run_for(2s);
  const std::string home = cluster.config().shards.at("s0").home.at("west");
  cluster.machine(home).disk().faults().read_errors_in = folder_of("s0") + "/kept/";
  cluster.machine(home).disk().faults().unreadable_offset = 12 * kKiB;  // The first entry.
  cluster.run_for(6s);
  EXPECT_NE(west().node_of_shard.at("s0"), home);
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_TRUE(exported("s0") == whole.at("s0"));
}

TEST_F(TwoImages, FilesThatAreDeletedWhileOpenArePutBackOrNotOffered) {
  const Images whole = lose("east-1");
  cluster.run_for(10s);
  lose_the_source();
  cluster.traffic().stop();
  for (const std::string node : {"west-0", "west-1"}) {
    fake::Disk& disk = cluster.machine(node).disk();
    ASSERT_OK(disk.remove(folder_of("s0") + "/kept"));
    disk.faults().capacity = disk.bytes_used();
  }
  cluster.run_for(3s);
  EXPECT_FALSE(west().is_promotable);
  for (const std::string node : {"west-0", "west-1"}) {
    cluster.machine(node).disk().faults() = {};
    cluster.run_for(3s);
    cluster.machine(node).power_cut();
    cluster.hosts().start(node);
  }
  cluster.run_for(3s);
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_TRUE(exported("s0") == whole.at("s0"));
}

TEST_F(TwoImages, APromotionTakesTheCopyThatKeptNoBadBlock) {
  cluster.traffic().stop();
  Client& client = cluster.traffic().client("east", "s3");
  client.write({.length = 4 * kKiB}, true);
  cluster.run_for(1s);
  const Images whole = lose("east-1");
  cluster.hosts().note_damage("west-0");
  cluster.machine("west-0").disk().flip_bit(folder_of("s3") + "/volumes/s3.log", 100);
  client.write({.length = 4 * kKiB}, true);
  cluster.run_for(5s);
  cluster.hosts().start("west-0");
  cluster.run_for(3s);
  lose_the_source();
  ASSERT_OK(promote(admin::Image::kNewest));
  EXPECT_EQ(owner_of(cluster.hosts().parts().at("s3")), "west-1");
  cluster.run_for(5s);
  EXPECT_TRUE(stale("s3") == whole.at("s3"));
}

TEST_F(TwoImages, ADetachGivesUpTheWholeImageButKeepsEachDatabaseWhole) {
  const Images whole = lose("east-1");
  const std::uint64_t kept_bytes = west().keeping.bytes;
  EXPECT_GT(kept_bytes, 0);
  EXPECT_TRUE(west().keeping.time_left.has_value());
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {}, true));
  cluster.run_for(1s);
  EXPECT_FALSE(west().newest);
  EXPECT_LT(west().lag, 1s);
  EXPECT_LT(west().keeping.bytes, kept_bytes);
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kCommitted));
  for (const char* part : {"s1.data", "s3"}) EXPECT_TRUE(stale(part) == whole.at(part)) << part;
  EXPECT_OK(fail_back());
}

class TwoImagesOnTwoNodes : public TwoImages {
 protected:
  TwoImagesOnTwoNodes() : TwoImages(spanning_config(2)) {}

  void replace_each_disk() {
    for (const char* node : {"west-0", "west-1"}) {
      cluster.hosts().wipe(node);
      cluster.hosts().start(node);
      cluster.run_for(15s);
      ASSERT_THAT(west().exposures, IsEmpty());
      cluster.machine(node).power_cut();
      cluster.hosts().start(node);
      cluster.run_for(5s);
    }
  }
};

// borrow-kept-cuts
TEST_F(TwoImagesOnTwoNodes, TheWholeImageOutlastsEachOfTheStandbysDisks) {
  const Images whole = lose("east-1");
  ASSERT_NO_FATAL_FAILURE(replace_each_disk());
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const auto& [part, image] : whole) EXPECT_TRUE(exported(part) == image) << part;
}

TEST_F(TwoImagesOnTwoNodes, EachPartingOutlastsEachOfTheStandbysDisks) {
  const Images first = lose("east-1");
  const Images second = lose("east-2");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {}, true));
  ASSERT_NO_FATAL_FAILURE(replace_each_disk());
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kCommitted));
  for (const char* part : {"s1.data", "s3"}) EXPECT_TRUE(stale(part) == first.at(part)) << part;
  for (const char* part : {"s2.data", "s3.data"})
    EXPECT_TRUE(stale(part) == second.at(part)) << part;
}

TEST_F(TwoImagesOnTwoNodes, AnOlderImageHasADetachedHostsDatabaseOfOneMoment) {
  const Images whole = lose("east-1");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {}, true));
  cluster.run_for(3s);
  cluster.machine("west-1").kill();
  cluster.run_for(8s);
  lose_the_source();
  cluster.traffic().stop();
  cluster.machine("west-0").kill();
  cluster.hosts().start("west-1");
  cluster.run_for(3s);
  ASSERT_TRUE(west().older_image);
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const char* part : {"s1.data", "s3"}) EXPECT_TRUE(stale(part) == whole.at(part)) << part;
}

TEST_F(TwoImages, TheWholeImageHasADatabaseOfOneMomentThoughItsDetachedHostIsBack) {
  const Images parted = lose("east-1");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {}, true));
  cluster.run_for(1s);
  lose("east-4");
  cluster.hosts().start("east-1");
  cluster.run_for(10s);
  ASSERT_TRUE(wire::is_member(record(), "s1"));
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const char* part : {"s1.data", "s3"}) EXPECT_TRUE(stale(part) == parted.at(part)) << part;
  EXPECT_OK(fail_back());
}

TEST_F(TwoImages, TheWholeImageHasADatabaseOfOneMomentThoughItsHostWasDetachedLater) {
  const Images whole = lose("east-4");
  lose("east-1");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::detach(desk, {"s1"}, true));
  cluster.run_for(1s);
  lose_the_source();
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const char* part : {"s1.data", "s3"}) EXPECT_TRUE(stale(part) == whole.at(part)) << part;
  EXPECT_OK(fail_back());
}

TEST_F(TwoImages, TheWholeImageOutlastsTheRemovalOfEveryOtherShard) {
  const Images whole = lose("east-4");
  lose_the_source();
  std::vector<std::uint64_t> others;
  for (const char* shard : {"s0", "s1", "s2", "s3"}) {
    others.push_back(std::to_underlying(wire::shard_id(shard)));
  }
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::dismiss(desk, "west", others));
  cluster.traffic().stop();
  ASSERT_OK(promote(admin::Image::kWhole));
  EXPECT_TRUE(exported("s4") == whole.at("s4"));
}

TEST_F(TwoImages, ALinkThatFailsInMidCycleLeavesNobodyBehind) {
  fake::strand(cluster.network(), "east-1", "west");
  cluster.run_for(200ms);
  cluster.network().partition("east", "west");
  cluster.run_for(20s);
  EXPECT_FALSE(wire::has_two_images(record()));
  cluster.network().heal_all();
  for (int look = 0; look < 1000; ++look) {
    cluster.run_for(10ms);
    ASSERT_FALSE(wire::has_two_images(record()));
  }
}

TEST_F(TwoImages, AShardWhoseBacklogDrainsIsWaitedFor) {
  cluster.traffic().start(kLight);
  cluster.network().partition("east", "west");
  for (const char* part : {"s0", "s0", "s0"}) {
    cluster.traffic().burst(cluster.traffic().client("east", part), 1200 * kKiB);
  }
  cluster.run_for(3s);
  cluster.network().between_sites().bytes_per_second = 100 * kKiB;
  cluster.network().heal_all();
  for (int look = 0; look < 1500; ++look) {
    cluster.run_for(10ms);
    ASSERT_FALSE(wire::has_two_images(record()));
  }
}

TEST_F(TwoImages, AHostOnASlowNetworkIsPartOfACutEvery16Seconds) {
  const int host = cluster.fresh_status("east").leader == "east-0" ? 1 : 0;
  const std::string shard = fmt::format("s{}", host);
  fake::Machine& machine = cluster.machine(fmt::format("east-{}", host));
  // With a request in every window, and no stall of its disk to hold their answers past it. So
  // would a peer's receipt, so it gets etcd's, which the slow network does not delay.
  const std::string node = fmt::format("east-{}", host);
  cluster.network().tap([node](const fake::Network::Route& route, env::Message& message) {
    if (route.service == "notes" && route.from == node && !route.is_reply) message.head.clear();
  });
  cluster.world().etcd("east").faults().latency = {5us, 10us};
  cluster.network().reset(node, "east");
  cluster.run_for(3s);
  machine.timing().slow_job_chance = 0;
  std::function<void()> write = [&] {
    cluster.traffic().client("east", shard).write({.length = 512}, false);
    if (machine.timing().network != 0ns) cluster.world().after(500us, write);
  };
  machine.timing().network = 5ms;
  write();
  const auto [newest_at_first, whole_at_first] = highest_lags(8s);
  EXPECT_LT(newest_at_first, 6s);
  const auto [newest, whole] = highest_lags(40s);
  EXPECT_LT(newest, 1s);
  EXPECT_LT(whole, 16s);
  EXPECT_GT(whole, 10s);
  machine.timing().network = {};
  ASSERT_OK(await_behind({}));
  EXPECT_OK(cluster.catch_up());
}

TEST_F(TwoImages, ALeaderOnASlowNetworkLeavesNoOtherHostBehind) {
  const std::string leader = cluster.fresh_status("east").leader;
  bool is_busy = true;
  std::function<void()> write = [&] {
    for (const char* part : {"s0", "s1", "s2", "s3", "s4"}) {
      cluster.traffic().client("east", part).write({.length = 512}, false);
    }
    if (is_busy) cluster.world().after(1ms, write);
  };
  cluster.machine(leader).timing().network = 5ms;
  write();
  cluster.run_for(7s);
  is_busy = false;
  EXPECT_NE(cluster.fresh_status("east").leader, leader);
  EXPECT_LE(shards_behind().size(), 1);
  cluster.run_for(10ms);
}

class BorrowedCut : public TwoImages {
 protected:
  BorrowedCut() : TwoImages(with_a_journal_for_a_whole_copy(spanning_config(2))) {}

  static config::Config with_a_journal_for_a_whole_copy(config::Config config) {
    config.journal_size = 8 * kMiB;
    return config;
  }
};

// a-borrowed-layer-begins-at-its-seal
TEST_F(BorrowedCut, OutlastsAPowerCutBeforeTheNewCopysFirstCheckpoint) {
  const Images whole = lose("east-1");
  cluster.traffic().stop();
  cluster.hosts().wipe("west-0");
  cluster.hosts().start("west-0");
  fake::Machine& borrower = cluster.machine("west-0");
  ASSERT_OK(cluster.await("the cut to be borrowed", [&] {
    return read_held_cut(borrower.disk(), folder_of("s0"), cluster.hosts().parts().at("s0"),
                         record().members().whole().cut())
        .has_value();
  }));
  ASSERT_EQ(read_superblock(borrower.disk(), folder_of("s0"))->checkpoint().lsn(), 0U);
  borrower.disk().faults().keep_chance = 0;
  borrower.power_cut();
  cluster.hosts().start("west-0");
  cluster.run_for(15s);
  lose_the_source();
  cluster.machine("west-1").power_cut();
  cluster.run_for(3s);
  ASSERT_OK(promote(admin::Image::kWhole));
  for (const auto& [part, image] : whole) EXPECT_TRUE(exported(part) == image) << part;
}

}  // namespace
}  // namespace tidemark::simulator
