#include "devices/desk.h"

#include "devices/mapper.h"
#include "devices/release.h"
#include "node/export_names.h"
#include "simulator/tests/scenario.h"

namespace tidemark::devices {
namespace {

using proto::Volume;
using simulator::Cluster;
using testing::HasSubstr;

class DeskOfEast : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(simulator::kLight));
    exports.emplace(*cluster.hosts().host("east-0"));
    desk.emplace(cluster.machine("east-0").env(), cluster.config(), "east-0",
                 *cluster.hosts().host("east-0"), *exports, [this] { return links; });
  }

  Result<proto::Report> ask(const std::string& from = "east-0") {
    Caller caller(cluster.machine(from).env(), "east-0");
    std::optional<Result<Caller::Answer>> answer;
    proto::Request request;
    request.set_looks_for_users(true);
    caller.ask(request, {}, [&](auto given) { answer = std::move(given); });
    TRY(cluster.await("a report", [&] { return answer.has_value(); }));
    TRY(*answer);
    return (*answer)->reply;
  }
  Status release_east() {
    std::optional<Status> released;
    release.await({"east-0"}, [&](Status outcome) { released = std::move(outcome); });
    TRY(cluster.await("the release", [&] { return released.has_value(); }));
    return *released;
  }
  std::string refusal() {
    const Status released = release_east();
    return released ? "" : released.error().message;
  }
  Volume first_volume() { return ask()->volumes(0); }

  Cluster cluster{1, simulator::kOnePair};
  std::optional<node::ExportNames> exports;
  Links links;
  std::optional<Desk> desk;
  Release release{cluster.console("west").env()};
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
  const std::string present = first_volume().export_name();
  EXPECT_OK(desk->open(present.substr(present.rfind(':') + 1)));
  EXPECT_FALSE(desk->open(before.name()));
}

TEST_F(DeskOfEast, ADeviceGetsNoErrorFromAClosedExportAndTheMapperHearsOfIt) {
  const Volume volume = first_volume();
  auto attached = desk->open(volume.export_name());
  ASSERT_OK(attached);
  ASSERT_OK(cluster.switch_over("west"));
  std::vector<int> codes;
  const auto note = [&](const auto& got) { codes.push_back(got ? 0 : got.error().code); };
  (*attached)->write(0, Bytes(512, 'x'), false, note);
  (*attached)->zero(0, 512, false, note);
  (*attached)->read(0, 512, note);
  EXPECT_EQ(codes, std::vector(3, nbd::kNoAnswer));
  attached->reset();
  ASSERT_OK(cluster.switch_over("east"));
  EXPECT_EQ(first_volume().connection(), Volume::BROKEN);
  EXPECT_OK(release_east());
  attached = desk->open(first_volume().export_name());
  EXPECT_EQ(first_volume().connection(), Volume::LIVE);
}

TEST_F(DeskOfEast, AReleaseWaitsForTheKernelAndEndsWithItsCommand) {
  auto attached = desk->open(first_volume().export_name());
  ASSERT_OK(attached);
  std::optional<Status> released;
  std::optional<Release> command(std::in_place, cluster.console("west").env());
  command->await({"east-0"}, [&](Status outcome) { released = std::move(outcome); });
  cluster.run_for(1s);
  EXPECT_TRUE(ask()->is_released());
  EXPECT_FALSE(released);
  attached->reset();
  ASSERT_OK(cluster.await("the release", [&] { return released.has_value(); }));
  EXPECT_OK(*released);
  command.reset();
  cluster.run_for(1s);
  EXPECT_FALSE(ask()->is_released());
}

TEST_F(DeskOfEast, AReleaseOfOtherDatabasesLeavesThisOneMapped) {
  const Volume volume = first_volume();
  const auto attached = desk->open(volume.export_name());
  links.devices = {
      {.name = volume.name(), .target = target_of(volume.database(), false), .node = "east-0"}};
  for (const std::string& database : {std::string("other"), volume.database()}) {
    Release some(cluster.console("west").env(), {database});
    bool is_done = false;
    some.await({"east-0"}, [&](const Status& outcome) { is_done = outcome.has_value(); });
    cluster.run_for(1s);
    EXPECT_EQ(is_done, database == "other");
    EXPECT_FALSE(ask()->is_released());
    EXPECT_THAT(ask()->released_databases(), testing::ElementsAre(database));
  }
}

TEST_F(DeskOfEast, AReleaseNamesADeviceThatIsInUse) {
  const Volume volume = first_volume();
  const auto attached = desk->open(volume.export_name());
  Caller mapper(cluster.machine("east-0").env(), "east-0");
  proto::Request request;
  request.set_looks_for_users(true);
  request.add_in_use(volume.name());
  mapper.ask(request, {}, [](const auto&) {});
  EXPECT_THAT(refusal(), HasSubstr("Unmount or close them\n  east-0: " + volume.name()));
}

TEST_F(DeskOfEast, AReleaseNamesADeviceThatHasNeitherAConnectionNorAMapper) {
  links.devices = {{.name = "mine", .node = "east-0"}, {.name = "other", .node = "east-1"}};
  EXPECT_THAT(refusal(), testing::EndsWith("does not run. Start it\n  east-0: mine"));
}

TEST_F(DeskOfEast, AMapperThatWouldTakeADeviceInUseIsNotToldToRelease) {
  links.devices = {{.name = "mine", .node = "east-0"}};
  Caller mapper(cluster.machine("east-0").env(), "east-0");
  int answers = 0;
  std::function<void()> poll = [&] {
    mapper.ask({}, {}, [&](const Result<Caller::Answer>& answer) {
      ASSERT_TRUE(answer);
      EXPECT_FALSE(answer->reply.is_released());
      ++answers;
      cluster.world().after(100ms, poll);
    });
  };
  poll();
  EXPECT_THAT(refusal(), HasSubstr("of this release does not run"));
  EXPECT_GT(answers, 5);
}

TEST_F(DeskOfEast, AReleaseThatARestartHasEndedIsNotConfirmed) {
  EXPECT_OK(release_east());
  EXPECT_OK(release_east());
  desk.emplace(cluster.machine("east-0").env(), cluster.config(), "east-0",
               *cluster.hosts().host("east-0"), *exports, [this] { return links; });
  EXPECT_FALSE(release_east());
}

TEST_F(DeskOfEast, AnswersNoOtherNode) { EXPECT_FALSE(ask("west-0")); }

}  // namespace
}  // namespace tidemark::devices
