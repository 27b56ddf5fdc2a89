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
  EXPECT_FALSE(tails.has_lost_one_of_the_last("s0"));
  cluster.hosts().wipe("east-1");
  EXPECT_TRUE(tails.has_lost_one_of_the_last("s0"));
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
  const status::SiteStatus deposed = cluster.fresh_status("east");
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

// The deposed site zeroes a block after the promoted cut, and sets nothing aside.
TEST(Oracle, ExcusesAChangeThatIsNotSetAsideOnlyIfThePromotedSiteMadeItToo) {
  for (const bool is_made_in_both : {true, false}) {
    Cluster cluster(1, kOnePair);
    ASSERT_OK(cluster.start(kLight));
    const Place block{1, 0, 4 * kKiB};
    cluster.traffic().stop();
    ASSERT_OK(cluster.catch_up());
    cluster.traffic().client("east", "s0").write(block, true);
    ASSERT_OK(cluster.catch_up());
    cluster.network().partition("east", "west");
    cluster.traffic().client("east", "s0").zero(block, true);
    ASSERT_OK(await_answers(cluster));
    cluster.oracle().expect_handover(true);
    ASSERT_OK(cluster.promote("west"));
    if (is_made_in_both) cluster.traffic().client("west", "s0").zero(block, true);
    ASSERT_OK(await_answers(cluster));
    cluster.oracle().check_unlisted_set_aside(cluster.oracle().epoch(),
                                              cluster.hosts().parts().at("s0"), std::identity{});
    EXPECT_EQ(cluster.oracle().verdict().has_value(), is_made_in_both);
  }
}

TEST(Oracle, LetsARestoreEmptyOnlyAVolumeThatIsNewerThanItsCut) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  Oracle& oracle = cluster.oracle();
  const wire::CutName before = oracle.name_of_cut(oracle.committed_cut());
  config::Config file = cluster.config();
  file.shards.at("s0").volumes.push_back({"extra", 16 * kKiB, "s0"});
  cluster.edit(file);
  admin::Desk desk = cluster.desk();
  ASSERT_OK(cluster.hosts().reload(desk));
  cluster.run_for(1s);
  ASSERT_OK(cluster.catch_up());
  const Part& part = cluster.hosts().parts().at("extra");
  oracle.expect_going_blank(part, before);
  EXPECT_OK(oracle.verdict());
  oracle.expect_going_blank(part, oracle.name_of_cut(oracle.committed_cut()));
  EXPECT_FALSE(oracle.verdict());
}

TEST(Oracle, NoticesADeposedSiteThatStartsAndServes) {
  Shape shape = kOnePair;
  shape.start_unconfirmed = true;
  Cluster cluster(1, shape);
  cluster.oracle().expect_no_false_word();
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east", "west");
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().start("east-0");
  const Status served = cluster.read_back("east");
  ASSERT_FALSE(served);
  EXPECT_THAT(served.error().message, HasSubstr("since it was deposed"));
}

TEST(Oracle, NoticesALagThatIsTooSmall) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east", "west");
  cluster.run_for(2s);
  status::SiteStatus status = cluster.fresh_status("west");
  ASSERT_OK(cluster.oracle().verdict());
  *status.lag -= 500ms;
  cluster.oracle().check_status(status, cluster.world().now());
  ASSERT_FALSE(cluster.oracle().verdict());
  EXPECT_THAT(cluster.oracle().verdict().error().message, HasSubstr("reports a lag"));
}

}  // namespace
}  // namespace tidemark::simulator
