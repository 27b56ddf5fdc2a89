#include "map/desk.h"

#include "map/release.h"
#include "node/export_names.h"
#include "simulator/tests/scenario.h"

namespace tidemark::map {
namespace {

using proto::Volume;
using simulator::Cluster;

class DeskOfEast : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(simulator::kLight));
    exports.emplace(*cluster.hosts().host("east-0"), false);
    desk.emplace(cluster.machine("east-0").env(), cluster.config(), "east-0",
                 *cluster.hosts().host("east-0"), *exports);
  }

  Result<proto::Report> ask(const std::string& from = "east-0") {
    Caller caller(cluster.machine(from).env(), "east-0");
    std::optional<Result<Caller::Answer>> answer;
    caller.ask({}, {}, [&](auto given) { answer = std::move(given); });
    TRY(cluster.await("a report", [&] { return answer.has_value(); }));
    TRY(*answer);
    return (*answer)->reply;
  }
  Volume first_volume() { return ask()->volumes(0); }

  Cluster cluster{1, simulator::kOnePair};
  std::optional<node::ExportNames> exports;
  std::optional<Desk> desk;
};

// one-epoch-for-a-device
TEST_F(DeskOfEast, ADeviceFromBeforeARoundTripIsRefusedThoughNoWriteWasLost) {
  const Volume before = first_volume();
  const auto attached = desk->open(before.export_name());
  ASSERT_OK(attached);
  EXPECT_EQ(first_volume().connection(), Volume::LIVE);

  ASSERT_OK(cluster.switch_over("west"));
  EXPECT_EQ(ask()->volumes_size(), 0);
  ASSERT_OK(cluster.switch_over("east"));
  EXPECT_EQ(first_volume().connection(), Volume::BROKEN);
  EXPECT_FALSE(desk->open(before.export_name()));
  EXPECT_OK(desk->open(first_volume().export_name()));
  EXPECT_OK(desk->open(before.name()));
}

TEST_F(DeskOfEast, AReleaseWaitsForTheKernelAndEndsWithItsCommand) {
  auto attached = desk->open(first_volume().export_name());
  ASSERT_OK(attached);
  std::optional<Status> released;
  std::optional<Release> release(std::in_place, cluster.console("west").env(),
                                 std::set<std::string>{"east-0"},
                                 [&](Status outcome) { released = std::move(outcome); });
  cluster.run_for(1s);
  EXPECT_TRUE(ask()->is_released());
  EXPECT_FALSE(released);
  attached->reset();
  ASSERT_OK(cluster.await("the release", [&] { return released.has_value(); }));
  EXPECT_OK(*released);
  release.reset();
  cluster.run_for(1s);
  EXPECT_FALSE(ask()->is_released());
}

TEST_F(DeskOfEast, AnswersNoOtherNode) { EXPECT_FALSE(ask("west-0")); }

}  // namespace
}  // namespace tidemark::map
