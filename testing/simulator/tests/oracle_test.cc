// The oracle must be able to fail.
#include "simulator/commands.h"
#include "simulator/tails.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::HasSubstr;

Stamp at(int second) { return {std::chrono::seconds(second)}; }

TEST(History, AReadMayShowAWriteInFlightButNotWhatAnAnsweredOneReplaced) {
  History history("....");
  history.show(history.send(0, "aa", at(1)), at(2));
  history.send(1, "bb", at(3));
  EXPECT_OK(history.read(0, "aa..", 1, at(4)));
  EXPECT_FALSE(history.read(0, "....", 1, at(4)));
  EXPECT_OK(history.read(0, "abb.", 1, at(5)));
  EXPECT_EQ(history.windows_of(fingerprint_of("aa..")).at(0).until, at(5));
}

TEST(History, OnlyAWriteThatWasNeverShownMayBeLost) {
  History history("..");
  history.show(history.send(0, "a", at(1)), at(2));
  history.send(1, "b", at(3));
  EXPECT_FALSE(history.reopen("..", at(5)));
  EXPECT_FALSE(history.reopen(".b", at(5)));
  EXPECT_OK(history.reopen("a.", at(5)));
  EXPECT_TRUE(history.windows_of(fingerprint_of("ab")).empty());
}

TEST(History, AContentThatRecursDoesNotExcuseAStepBackToBetweenItsTimes) {
  History history(".");
  history.show(history.send(0, "a", at(1)), at(2));
  history.show(history.send(0, ".", at(3)), at(4));
  auto after = [&](const Window& bound, const Image& image) {
    return first_since(history.windows_of(fingerprint_of(image)), bound);
  };
  const Window written = after(after({}, ".").value(), "a").value();
  const Window recurred = after(written, ".").value();
  EXPECT_EQ(recurred.from, at(3));
  EXPECT_FALSE(after(recurred, "a"));
}

TEST(History, ARestoreExplainsOnlyWhatItBeganOnOrBroughtAndOnlyWhileItRan) {
  History history("...");
  history.show(history.send(0, "aaa", at(1)), at(2));
  EXPECT_TRUE(history.windows_of_blend("a..").empty());
  history.send_whole("bbb", at(3));
  history.show(history.send_whole("ccc", at(4)), at(5));
  history.show(history.send(0, "d", at(6)), at(7));
  const Window restore = history.windows_of_blend("abc").at(0);
  EXPECT_EQ(restore.from, at(3));
  EXPECT_EQ(restore.until, at(5));
  EXPECT_TRUE(history.windows_of_blend("ab.").empty());
  EXPECT_TRUE(history.windows_of_blend("dbc").empty());
}

TEST(Oracle, NoticesOneWrongBitAtTheStandby) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("west-0").disk().flip_bit("/data/shards/s0/volumes/s0.data", 99);
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.oracle().verdict());
}

TEST(Oracle, RotExcusesTheBlockThatItHitOnThatNodeAndNoOther) {
  const std::string path = "/data/shards/s0/volumes/s0.data";
  for (const auto& [node, offset, is_excused] :
       {std::tuple("west-0", 0, true), {"west-0", 8192, false}, {"east-0", 0, false}}) {
    Cluster cluster(1, kOnePair);
    ASSERT_OK(cluster.start(kLight));
    cluster.traffic().stop();
    ASSERT_OK(cluster.catch_up());
    cluster.hosts().wounds().note_rot(node, "s0.data", offset);
    cluster.machine("west-0").disk().flip_bit(path, 99);
    cluster.run_for(200ms);
    EXPECT_EQ(cluster.oracle().verdict().has_value(), is_excused) << node << offset;
  }
}

TEST(History, HolesLeaveEveryPrefixThatDiffersOnlyInThem) {
  const Bytes blank(4096, '.');
  History history(blank + blank);
  history.send(0, "a", at(1));
  history.send(4096, "b", at(2));
  history.send(4096, "c", at(3));
  history.send(0, "d", at(4));
  const Image held = "a" + blank.substr(1) + Bytes(4096, '?');
  EXPECT_EQ(history.contents_like(held, {4096}).size(), 3);
  EXPECT_EQ(history.filled(held, {4096}).substr(4096, 2), "c.");
  EXPECT_TRUE(history.contents_like(held, {0}).empty());
}

TEST(Tails, OnlyADiskThatIsLostAfterItGotATailExcusesAShard) {
  config::Config config = config_of({.east_nodes = 3, .west_nodes = 1, .shards = 1});
  config.mirrors = config::Mirrors::kOn;
  Cluster cluster(1, config);
  const Tails tails(cluster.hosts());
  cluster.hosts().wipe("east-1");
  EXPECT_FALSE(tails.is_lost("s0", "east-1"));
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  EXPECT_FALSE(tails.is_lost("s0", "east-1"));
  cluster.hosts().wipe("east-1");
  EXPECT_TRUE(tails.is_lost("s0", "east-1"));
  EXPECT_FALSE(tails.is_lost("s0", "east-2"));
}

TEST(Oracle, PassesASalvageByComparisonButNotOneThatLeavesAWriteOut) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east", "west");
  cluster.run_for(1s);
  cluster.oracle().expect_handover(true);
  ASSERT_OK(cluster.promote("west"));
  cluster.network().heal_all();
  cluster.run_for(4s);
  const admin::SiteStatus deposed = cluster.fresh_status("east");
  const Part& part = cluster.hosts().parts().at("s0");
  Chores chores(cluster);
  chores.begin([&](Chore& chore) {
    chore.insist("salvage", [&](admin::Desk& desk) {
      return salvage_by_comparing(cluster, chore, desk, deposed, part);
    });
  });
  ASSERT_OK(cluster.await("the salvage", [&] { return chores.check_all_done().has_value(); }));
  cluster.oracle().check_left_out(deposed.epoch, "s0", Image(zeroed_image(part).size(), 'x'));
  ASSERT_FALSE(cluster.oracle().verdict());
  EXPECT_THAT(cluster.oracle().verdict().error().message, HasSubstr("leaves out"));
}

TEST(Oracle, NoticesALagThatIsTooSmall) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east", "west");
  cluster.run_for(2s);
  admin::SiteStatus status = cluster.fresh_status("west");
  ASSERT_OK(cluster.oracle().verdict());
  *status.lag -= 500ms;
  cluster.oracle().check_status(status, cluster.world().now());
  ASSERT_FALSE(cluster.oracle().verdict());
  EXPECT_THAT(cluster.oracle().verdict().error().message, HasSubstr("reports a lag"));
}

}  // namespace
}  // namespace tidemark::simulator
