// Commands wait out a node that is held up for seconds, and do not wait for a dead machine.
#include <gmock/gmock.h>

#include "group/lines.h"
#include "history/tests/rig.h"
#include "wire/stall_grace.h"

namespace tidemark::history {
namespace {

using testing::IsEmpty;

class StalledNode : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig_.start());
    ASSERT_OK(rig_.catch_up());
  }

  void stall(const std::string& site, Nanos time) {
    for (const std::string& node : rig_.config().nodes_of(site)) {
      rig_.machine(node).pause();
      rig_.world().after(time, [this, node] { rig_.machine(node).resume(); });
    }
  }

  Nanos time_of(const std::function<void()>& errand) {
    const Nanos began = rig_.world().now();
    errand();
    return rig_.world().now() - began;
  }

  Rig rig_{1, with_history()};
};

TEST_F(StalledNode, IsPromoted) {
  stall("west", 4s);
  EXPECT_OK(rig_.promote("west"));
}

TEST_F(StalledNode, IsSwitchedOverFrom) {
  stall("east", 4s);
  EXPECT_OK(rig_.switch_over("west"));
}

TEST_F(StalledNode, IsAskedForItsHistory) {
  stall("west", 4s);
  const SiteLines lines(rig_.env(), rig_.config(), {"west"});
  EXPECT_OK(check_all(rig_.wait_for<Answers>([&](auto done) { lines.describe(done); })));
}

TEST_F(StalledNode, IsAskedForTheGroupsConfig) {
  rig_.run_for(3s);  // The group has none until its nodes have compared their files.
  stall("west", 4s);
  group::Lines lines(rig_.env());
  group::proto::Request request;
  request.mutable_known();
  const auto replies = rig_.wait_for<group::Replies>([&](auto done) {
    lines.ask(rig_.config().nodes_of("west"), request,
              {.in_all = 1s, .stall_grace = wire::kStallGrace}, done);
  });
  EXPECT_NE(group::latest_in(replies), nullptr);
}

TEST_F(StalledNode, IsVerified) {
  stall("east", 15s);
  std::vector<inspect::Finding> findings;
  EXPECT_THAT(rig_.verify({}, findings).problems, IsEmpty());
}

TEST_F(StalledNode, CostsTheGraceOnlyOnceIfItHangsForGood) {
  rig_.machine("west-1").pause();
  admin::Desk desk = rig_.desk();
  auto ask = [&] { EXPECT_TRUE(desk.ask("west").silent.contains("west-1")); };
  EXPECT_LT(time_of(ask), wire::kStallGrace + 500ms);
  EXPECT_LT(time_of(ask), 1500ms);
}

TEST_F(StalledNode, IsNotConfusedWithAMachineThatTakesNoCall) {
  rig_.machine("west-1").power_cut();
  admin::Desk desk = rig_.desk();
  EXPECT_LT(time_of([&] { EXPECT_TRUE(desk.ask("west").silent.contains("west-1")); }), 1500ms);
}

TEST(Verify, OutlastsManyQuickRoundsWithoutProgress) {
  Rig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  const std::vector<std::string> nodes = rig.config().nodes_of("west");
  for (const std::string& node : nodes) rig.machine(node).kill();
  rig.world().after(8s, [&] {
    for (const std::string& node : nodes) rig.hosts().start(node);
  });
  std::vector<inspect::Finding> findings;
  EXPECT_THAT(rig.verify({}, findings).problems, IsEmpty());
}

}  // namespace
}  // namespace tidemark::history
