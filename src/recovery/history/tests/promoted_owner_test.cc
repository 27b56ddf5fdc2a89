// Promoted shards whose owners have lost their histories, or the memory of the promotion.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "history/tests/rig.h"
#include "restore/restoration.h"

namespace tidemark::history {
namespace {

using simulator::config_of;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr simulator::Shape kShape{.east_nodes = 2, .west_nodes = 2, .shards = 2};

std::string error_of(const auto& outcome) { return outcome ? "" : outcome.error().message; }

class PromotedOwner : public testing::Test {
 protected:
  void start(config::Config config = config_of(kShape)) {
    config.history = with_history().history;
    rig.emplace(1, std::move(config));
    ASSERT_OK(rig->start());
    rig->run_for(3s);
    ASSERT_OK(rig->catch_up());
  }
  void lose_the_east() {
    for (const auto& node : rig->config().nodes_of("east")) rig->machine(node).power_cut();
  }
  void empty(const std::string& node) {
    rig->hosts().wipe(node);
    rig->hosts().start(node);
    rig->run_for(4s);
  }
  Result<wire::Epoch> promote(admin::PromotionOptions options = {}) {
    options.site = "west";
    std::optional<admin::Promotion> promotion;
    return rig->wait_for<Result<wire::Epoch>>([&](auto done) {
      promotion.emplace(rig->env(), rig->config(), options,
                        admin::Promotion::Events{[](const auto&) { return true; }, done});
    });
  }
  Status restore() {
    std::optional<restore::Restoration> restoration;
    auto confirm = [](const restore::Plan& plan) {
      return plan.withholds() ? fail("it would withhold a volume") : Status{};
    };
    return rig->wait_for<Status>([&](auto done) {
      restoration.emplace(rig->env(), rig->config(), "west", 100'000'000,
                          restore::Restoration::Events{confirm, done});
    });
  }
  bool serves(const std::string& node, const std::string& volume) {
    return rig->hosts().node(node)->open(volume).has_value();
  }
  wire::CutName pledge_and_destroy(const std::vector<std::string>& nodes) {
    const proto::Point point = rig->inspect().points.at(1);
    EXPECT_OK(rig->reserve(point));
    for (const std::string& node : nodes) {
      EXPECT_OK(rig->machine(node).disk().remove(simulator::folder_of("s0") + "/history"));
    }
    return point.cut();
  }
  void expect_failback() {
    rig->hosts().start_the_dead();
    rig->traffic().start({});
    rig->run_for(2s);
    ASSERT_OK(rig->rejoin("east"));
    ASSERT_OK(rig->catch_up());
    ASSERT_OK(rig->switch_over("east"));
    EXPECT_OK(rig->catch_up());
  }

  std::optional<Rig> rig;
};

// an-uncalled-standby-asks-for-the-epoch
TEST_F(PromotedOwner, ASiteThatLostItsEtcdAndEveryDiskLearnsThatItWasPromoted) {
  start(config_of({.east_nodes = 1, .west_nodes = 1, .shards = 1}));
  ASSERT_OK(rig->switch_over("west"));
  ASSERT_OK(rig->catch_up());
  rig->hosts().wipe("west-0");
  rig->run_for(1s);
  rig->world().etcd("west").wipe();
  empty("west-0");
  EXPECT_THAT(rig->fresh_status("west").problems, Contains(HasSubstr("tidemark restore")));
  ASSERT_OK(restore());
  EXPECT_OK(rig->catch_up());
}

TEST_F(PromotedOwner, TheOtherCopyGoesBackIfTheOwnersHistoryIsDestroyed) {
  start();
  const wire::CutName point = pledge_and_destroy({"west-0"});
  lose_the_east();
  EXPECT_THAT(error_of(promote({.back_to = point})), HasSubstr("cannot go back"));
  for (const char* node : {"west-0", "west-1"}) rig->hosts().start(node);
  ASSERT_OK(rig->confirm("west"));
  rig->run_for(4s);
  EXPECT_THAT(rig->fresh_status("west").problems, Contains(HasSubstr("from its second copy")));
  ASSERT_OK(restore());
  ASSERT_OK(promote());
  ASSERT_OK(rig->read_back("west"));
  EXPECT_TRUE(serves("west-0", "s0.log"));
  expect_failback();
}

// The copy comes to need a new layer, and has no folder to make it in.
TEST_F(PromotedOwner, APledgeOfADestroyedHistoryHoldsNoCopyUp) {
  start();
  const wire::CutName point = pledge_and_destroy({"west-1"});
  ASSERT_OK(rig->create({.name = "later"}));
  rig->run_for(8s);
  lose_the_east();
  ASSERT_OK(promote({.back_to = point}));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

TEST_F(PromotedOwner, WithNoHistoryLeftTheVolumesAreWithheldAsTheyAre) {
  start();
  const wire::CutName point = pledge_and_destroy({"west-0", "west-1"});
  lose_the_east();
  EXPECT_FALSE(promote({.back_to = point}));
  for (const char* node : {"west-0", "west-1"}) rig->hosts().start(node);
  rig->run_for(4s);
  EXPECT_THAT(error_of(promote()), HasSubstr("--without-history"));
  EXPECT_FALSE(restore());
  ASSERT_OK(promote({.without_history = true}));
  EXPECT_THAT(rig->fresh_status("west").coverage.withheld_volumes,
              ElementsAre("s0.data", "s0.log"));
  EXPECT_FALSE(serves("west-0", "s0.log"));

  rig->oracle().expect_any_content(rig->hosts().parts().at("s0"), true);
  rig->oracle().note_attached("s0");
  admin::Desk desk = rig->desk();
  ASSERT_OK(admin::attach(desk, "west", {"s0"}, true));
  ASSERT_OK(rig->read_back("west"));
  expect_failback();
}

}  // namespace
}  // namespace tidemark::history
