// The way back from a promotion, in whole groups.
#include "admin/detachment.h"
#include "rejoin/carry_back.h"
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"
#include "simulator/way_back.h"

namespace tidemark::rejoin {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

std::string error_of(const Status& outcome) { return outcome ? "" : outcome.error().message; }

class Rejoin : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
  }
  void write(const std::string& site, std::uint64_t bytes) {
    cluster.traffic().burst(cluster.traffic().client(site, "s0"), bytes);
    cluster.run_for(2s);
    ASSERT_OK(await_answers(cluster));
  }
  // Both sites then have writes that the other lacks, and more than a journal holds.
  void diverge() {
    cluster.network().partition("east", "west");
    write("east", 2 * kMiB);
    ASSERT_OK(cluster.promote("west"));
    write("west", 3 * kMiB);
    cluster.network().heal_all();
    ASSERT_OK(
        cluster.await("a fence", [&] { return cluster.fresh_status("east").is_wholly_fenced; }));
  }
  void rejoin_halfway() {
    cluster.network().between_sites().bytes_per_second = 400 * kKiB;
    ASSERT_OK(cluster.rejoin("east"));
    ASSERT_OK(cluster.await(
        "staging", [&] { return first_shard_of(cluster, "east-0").staged_bytes() > 500 * kKiB; }));
    cluster.network().between_sites().bytes_per_second = fast_;
  }
  Status promote_old_image() {
    cluster.console("east").begin_promotion(false, {}, admin::Image::kBeforeRejoin);
    TRY(cluster.await_command("east"));
    return cluster.read_back("east");
  }
  bool has_listed_its_writes() {
    return cluster.machine("east-0").disk().peek(folder_of("s0") + "/salvage/epoch-1/.listed") !=
           nullptr;
  }
  void lose_both_promoted_copies() {
    for (const char* node : {"west-0", "west-1"}) {
      cluster.machine(node).kill();
      ASSERT_OK(cluster.machine(node).disk().remove(folder_of("s0")));
      cluster.hosts().start(node);
    }
    cluster.run_for(8s);
  }
  Status restore() {
    std::optional<restore::Restoration> restoration;
    return cluster.desk().await<Status>([&](const auto& done) {
      restoration.emplace(cluster.console("west").env(), cluster.config(), "west", 0,
                          restore::Restoration::Events{[](const auto&) { return Status{}; }, done});
    });
  }
  Bytes stale_data_on(const std::string& node) { return read_on(node, "s0.data@stale"); }
  Bytes read_on(const std::string& node, const std::string& name) {
    const auto volume = cluster.hosts().node(node)->open(name);
    if (!volume) return volume.error().message;
    auto read = [&](const auto& done) { (*volume)->read(0, 4 * kMiB, done); };
    return cluster.desk().await<Result<Bytes>>(read).value_or("");
  }
  void lose_backlog() {
    cluster.machine("east-0").kill();
    ASSERT_OK(cluster.machine("east-0").disk().remove(folder_of("s0") + "/backlog"));
    cluster.hosts().start("east-0");
  }

  Cluster cluster{1, with_data_bytes(kTwoShards, 4 * kMiB)};
  const std::uint64_t fast_ = cluster.network().between_sites().bytes_per_second;
};

TEST_F(Rejoin, SetsAsideWhatThePromotedSiteLacks) {
  diverge();
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_TRUE(has_listed_its_writes());
  EXPECT_OK(check_set_aside(cluster));
}

// set-aside-before-overwriting
TEST_F(Rejoin, SetsAsideWhatItOverwritesIfItCannotListItsWrites) {
  diverge();
  lose_backlog();
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_FALSE(has_listed_its_writes());
  EXPECT_OK(check_set_aside(cluster));
}

TEST_F(Rejoin, KeepsWhatItSetAsideThoughTheOverwritingIsReplayed) {
  diverge();
  lose_backlog();
  ASSERT_OK(cluster.rejoin("east"));
  const fake::Disk& disk = cluster.machine("east-0").disk();
  auto volume = [&] {
    Bytes bytes(4 * kMiB, '\0');
    disk.peek(folder_of("s0") + "/volumes/s0.data")->read(0, bytes);
    return bytes;
  };
  const Bytes old = volume();
  // These look after every event, as all of the overwriting can pass between two polls.
  ASSERT_TRUE(
      cluster.world().run_until([&] { return cluster.oracle().committed_cut() != 0; }, 30s));
  ASSERT_TRUE(volume() == old);
  ASSERT_TRUE(cluster.world().run_until([&] { return volume() != old; }, 30s));
  cluster.hosts().start("east-0");
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(check_set_aside(cluster));
}

TEST_F(Rejoin, SetsAsideWritesThatItsJournalReplays) {
  cluster.network().partition("east", "west");
  write("east", 16 * kKiB);
  ASSERT_OK(cluster.promote("west"));
  cluster.machine("east-0").pause();
  cluster.network().heal_all();
  cluster.run_for(2s);
  cluster.machine("east-0").resume();
  ASSERT_OK(cluster.rejoin("east"));
  cluster.machine("east-0").power_cut();
  cluster.hosts().start("east-0");
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(check_set_aside(cluster));
}

TEST_F(Rejoin, WaitsWhileItHasNoRoomToSetAside) {
  diverge();
  fake::Disk& disk = cluster.machine("east-0").disk();
  disk.faults().capacity = disk.bytes_used() + 64 * kKiB;
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(3s);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr("cannot set aside")));
  disk.faults() = {};
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(check_set_aside(cluster));
}

// stage-a-rejoin
TEST_F(Rejoin, LeavesTheOldImagePromotableThroughAPowerCut) {
  diverge();
  rejoin_halfway();
  cut_power(cluster, "west");
  cut_power(cluster, "east");
  for (const auto& node : cluster.config().nodes_of("east")) cluster.hosts().start(node);
  ASSERT_OK(promote_old_image());
  write("east", kMiB);
  cluster.hosts().start_the_dead();
  cluster.run_for(3s);
  ASSERT_OK(cluster.rejoin("west"));
  EXPECT_OK(cluster.catch_up());
}

TEST_F(Rejoin, ADeposedSiteGivesItsImageTooOnceTheOtherIsLost) {
  diverge();
  cut_power(cluster, "west");
  EXPECT_OK(promote_old_image());
}

// no-fork-while-the-live-site-answers
TEST_F(Rejoin, TheOldImageIsRefusedWhileTheLiveSiteAnswers) {
  diverge();
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("still answers"));
  EXPECT_EQ(cluster.fresh_status("east").role, wire::Role::kDeposed);
  rejoin_halfway();
  cluster.network().between_sites().bytes_per_second = 100 * kKiB;
  cluster.network().partition("east-operator", "west");
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("still answers"));
  EXPECT_OK(cluster.read_back("west"));
}

// a-fork-only-by-name
TEST_F(Rejoin, APlainPromotionNeverTakesTheOldImage) {
  diverge();
  rejoin_halfway();
  cut_power(cluster, "west");
  for (const auto image : {admin::Image::kCommitted, admin::Image::kWhole}) {
    cluster.console("east").begin_promotion(false, {}, image);
    EXPECT_THAT(error_of(cluster.await_command("east")), HasSubstr("--image before-rejoin"));
  }
}

TEST_F(Rejoin, TheOldImageEndsWithTheFirstCommit) {
  diverge();
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "west");
  cluster.run_for(3s);
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("it holds a later one"));
}

// no-fork-from-an-old-disk
TEST_F(Rejoin, AnOldDiskIsNoPartOfTheOldImage) {
  const auto old = cluster.machine("east-0").disk().snapshot();
  diverge();
  cluster.hosts().restore("east-0", old);
  cluster.hosts().start("east-0");
  cluster.run_for(3s);
  cut_power(cluster, "west");
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("no whole image"));
  EXPECT_EQ(cluster.fresh_status("east").role, wire::Role::kDeposed);
}

TEST_F(Rejoin, APromotionOfTheOldImageThatLacksANodeRejoinsNothing) {
  diverge();
  cut_power(cluster, "west");
  cluster.machine("east-0").kill();
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("nothing was changed"));
  EXPECT_EQ(cluster.fresh_status("east").role, wire::Role::kDeposed);
  cluster.hosts().start("east-0");
  EXPECT_OK(promote_old_image());
}

TEST_F(Rejoin, AnOldDiskIsJudgedByItsPeersThoughEtcdIsEmpty) {
  const auto old = cluster.machine("east-0").disk().snapshot();
  diverge();
  cut_power(cluster, "west");
  cluster.hosts().restore("east-0", old);
  cluster.world().etcd("east").wipe();
  cluster.hosts().start("east-0");
  cluster.run_for(8s);
  EXPECT_THAT(stale_data_on("east-0").substr(0, 30), HasSubstr("old or empty"));
}

TEST_F(Rejoin, AnOldDiskIsJudgedByThePromotedSiteThoughAllOfItsOwnIsOld) {
  const auto old = cluster.machine("east-0").disk().snapshot();
  const auto peer = cluster.machine("east-1").disk().snapshot();
  const auto etcd = cluster.world().etcd("east").snapshot();
  write("east", 64 * kKiB);
  diverge();
  cluster.hosts().restore("east-0", old);
  cluster.hosts().restore("east-1", peer);
  cluster.world().etcd("east").roll_back(etcd);
  cluster.hosts().start_the_dead();
  cluster.run_for(8s);
  EXPECT_THAT(stale_data_on("east-0").substr(0, 30), HasSubstr("old or empty"));
}

TEST_F(Rejoin, AnOldDiskIsJudgedByAnEtcdThatStartsJustBeforeThePromotion) {
  const auto old = cluster.machine("east-0").disk().snapshot();
  diverge();
  cluster.world().etcd("east").faults().down = true;
  cluster.hosts().restore("east-0", old);
  cluster.hosts().start("east-0");
  cluster.run_for(15s);
  cut_power(cluster, "west");
  cluster.world().etcd("east").faults().down = false;
  EXPECT_THAT(error_of(promote_old_image()), HasSubstr("no whole image"));
}

TEST_F(Rejoin, AShardThatHasLostBothPromotedCopiesIsRestoredFromTheOldImage) {
  diverge();
  const Bytes old = stale_data_on("east-0");
  lose_both_promoted_copies();
  ASSERT_FALSE(restore());
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(2s);
  cluster.oracle().expect_deposed_image(cluster.hosts().parts().at("s0"));
  ASSERT_OK(restore());
  EXPECT_TRUE(read_on("west-0", "s0.data") == old);
}

TEST_F(Rejoin, NoWriteIsMissingFromAShardThatWasRestoredFromTheOldImage) {
  diverge();
  cluster.traffic().stop();
  const Bytes old = stale_data_on("east-0");
  ASSERT_EQ(old.size(), 4 * kMiB);
  lose_both_promoted_copies();
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(2s);
  cluster.oracle().expect_deposed_image(cluster.hosts().parts().at("s0"));
  ASSERT_OK(restore());
  EXPECT_TRUE(read_on("west-0", "s0.data") == old);
  ASSERT_OK(cluster.await("a source", [&] { return cluster.fresh_status("west").is_serving; }));
  ASSERT_OK(cluster.read_back("west"));
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(check_set_aside(cluster));
}

Bytes incompressible(std::uint64_t length) {
  fake::Random random(1);
  Bytes bytes(length, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random.next()); });
  return bytes;
}

// The disaster comes while the standby has a part of a volume that was adopted with its data.
class HalfCopied : public Rejoin {
 protected:
  void SetUp() override {
    Rejoin::SetUp();
    config::Config file = cluster.config();
    file.shards.at("s0").volumes.push_back({"new", content.size(), "new"});
    cluster.edit(std::move(file));
    cluster.prefill("east-0", part(), content);
    cluster.network().between_sites().bytes_per_second = 400 * kKiB;
    admin::Desk desk = cluster.desk();
    ASSERT_OK(cluster.hosts().reload(desk));
    cluster.run_for(1s);
    ASSERT_TRUE(file_on("east-0") == content);
    ASSERT_FALSE(file_on("west-0") == content);
    cut_power(cluster, "east");
    cluster.network().between_sites().bytes_per_second = fast_;
    cluster.console("west").begin_promotion();
    ASSERT_OK(cluster.await_command("west"));
    cluster.hosts().start_the_dead();
    cluster.run_for(3s);
  }
  const Part& part() { return cluster.hosts().parts().at("new"); }
  std::vector<std::string> returnable() {  // Or the refusal.
    admin::Desk desk = cluster.desk();
    const auto found = volumes_to_carry_back(cluster.config(), desk.ask("east"), desk.ask("west"));
    return found ? *found : std::vector{found.error().message};
  }
  void rejoin() {
    ASSERT_OK(cluster.rejoin("east"));
    ASSERT_OK(cluster.await("a cut", [&] { return cluster.fresh_status("east").is_promotable; }));
    cluster.run_for(3s);
  }
  Bytes file_on(const std::string& node) {
    Bytes bytes(content.size(), '\0');
    cluster.machine(node).disk().peek(folder_of("s0") + "/volumes/new")->read(0, bytes);
    return bytes;
  }

  const Bytes content = incompressible(4 * kMiB);
};

TEST_F(HalfCopied, TheWholeVolumeIsCarriedBackAndNotReplaced) {
  ASSERT_THAT(returnable(), ElementsAre("new"));
  admin::Desk desk = cluster.desk();
  ASSERT_OK(carry_back(cluster.console("east").env(), await_in(cluster.world()), cluster.config(),
                       desk.look("east"), desk.look("west"), {"new"}, 100'000'000));
  rejoin();
  EXPECT_TRUE(file_on("east-0") == content);
  EXPECT_TRUE(file_on("east-1") == content);
}

TEST_F(HalfCopied, AllOfAShardThatHasLostBothPromotedCopiesIsCarriedBack) {
  lose_both_promoted_copies();
  ASSERT_OK(restore());
  EXPECT_THAT(returnable(), testing::UnorderedElementsAre("new", "s0.data", "s0.log"));
}

// list-all-of-a-half-copied-volume
TEST_F(HalfCopied, OnceAttachedItIsNotCarriedBackButSetAside) {
  cluster.oracle().note_attached("new");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::attach(desk, "west", {"new"}, true));
  EXPECT_THAT(returnable(), ElementsAre());
  rejoin();
  EXPECT_FALSE(file_on("east-0") == content);
  EXPECT_TRUE(with_set_aside(cluster, "east-0", 1, part(), {}) == content);
}

TEST_F(HalfCopied, IsNotCarriedBackOnAPlanFromBeforeItWasAttached) {
  cluster.oracle().note_attached("new");
  admin::Desk desk = cluster.desk();
  ASSERT_OK(admin::attach(desk, "west", {"new"}, true));
  EXPECT_FALSE(carry_back(desk.env(), await_in(cluster.world()), cluster.config(),
                          desk.look("east"), desk.look("west"), {"new"}, 0));
  cluster.run_for(3s);
  EXPECT_FALSE(file_on("west-0") == content);
  EXPECT_TRUE(cluster.hosts().node("west-0")->open("new"));
}

TEST_F(HalfCopied, IsNotAttachedWhileItIsCarriedBack) {
  admin::Desk desk = cluster.desk();
  bool has_tried = false;
  auto attach_before_the_pull = [&](const auto& start) {
    if (first_shard_of(cluster, "west-0").problem().contains("while a restore runs") &&
        !std::exchange(has_tried, true)) {
      EXPECT_FALSE(admin::attach(desk, "west", {"new"}, true));
    }
    await_in(cluster.world())(start);
  };
  ASSERT_OK(carry_back(desk.env(), attach_before_the_pull, cluster.config(), desk.look("east"),
                       desk.look("west"), {"new"}, 0));
  EXPECT_TRUE(has_tried);
  EXPECT_FALSE(cluster.hosts().node("west-0")->open("new"));
}

TEST_F(HalfCopied, IsNotSaidToBeAttachedWhileItsNodeIsAway) {
  cluster.machine("west-0").kill();
  admin::Desk desk = cluster.desk();
  EXPECT_FALSE(admin::attach(desk, "west", {}, true));
}

TEST_F(HalfCopied, IsNotPassedOverWhileANodeThatHasItIsAway) {
  for (const char* node : {"west-0", "east-0"}) {
    cluster.machine(node).kill();
    EXPECT_THAT(returnable(), ElementsAre(testing::HasSubstr("is away or starting"))) << node;
    cluster.hosts().start(node);
    cluster.run_for(8s);
  }
  EXPECT_THAT(returnable(), ElementsAre("new"));
  cluster.hosts().wipe("east-0");
  cluster.hosts().start("east-0");
  cluster.run_for(8s);
  EXPECT_THAT(returnable(), ElementsAre());
}

// an-opening-copy-keeps-its-word
TEST_F(Rejoin, TheOldImageIsOfferedWhileItsCopyIsOpenedAgain) {
  ASSERT_NO_FATAL_FAILURE(diverge());
  cluster.network().partition("east", "west");
  ASSERT_OK(cluster.rejoin("east"));
  cluster.machine("east-0").timing().background_job = {400ms, 400ms};
  config::Config file = cluster.config();
  file.shards.at("s0").volumes[1].size *= 2;
  ASSERT_OK(cluster.hosts().hand("east-0", file));
  bool was_closed = false;
  for (const Nanos end = cluster.world().now() + 3s; cluster.world().now() < end;) {
    const status::SiteStatus& status = cluster.fresh_status("east");
    ASSERT_TRUE(status.older_image);
    was_closed |= first_shard_of(cluster, "east-0").phase() == admin::proto::ShardStatus::STARTING;
  }
  EXPECT_TRUE(was_closed);
}

TEST_F(Rejoin, TheLastImageCanBeReadOnceTheStatusSaysFenced) {
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  for (const std::string& node : cluster.config().nodes_of("east")) {
    cluster.machine(node).timing().disk = 200ms;
  }
  cluster.hosts().start_the_dead();
  ASSERT_OK(cluster.await(
      "a fence", [&] { return cluster.console("east").status().state == status::State::kFenced; }));
  EXPECT_OK(cluster.hosts().node("east-0")->open("s0.log@stale"));
}

}  // namespace
}  // namespace tidemark::rejoin
