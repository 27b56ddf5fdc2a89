#include "devices/mapper.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>

#include <ranges>

namespace tidemark::devices {
namespace {

using proto::Volume;
using testing::ElementsAre;
using testing::IsEmpty;

// A host that notes what is done to it. A target stops only when the test says so.
class Mapping : public testing::Test, private Devices, private Targets {
 protected:
  void SetUp() override {
    serve("a.data");
    serve("a.log");
    ASSERT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
  }

  void serve(const std::string& name, const std::string& database = "a") {
    volumes[name].set_name(name);
    volumes[name].set_database(database);
    volumes[name].set_export_name("first:" + name);
    volumes[name].set_size(kMiB);
  }
  std::vector<std::string> follow(bool is_released = false) {
    proto::Report report;
    report.set_is_released(is_released);
    if (!released_database.empty()) report.add_released_databases(released_database);
    for (const auto& [name, volume] : volumes) *report.add_volumes() = volume;
    EXPECT_EQ(mapper->follow(report).has_value(), refused.empty());
    return std::exchange(steps_, {});
  }
  void restart_mapper() {
    mapper.emplace(static_cast<Devices&>(*this), static_cast<Targets&>(*this), log_,
                   [this] { return time; });
  }

  const std::string target = "tidemark-database@a.target";
  std::map<std::string, Volume> volumes;
  std::set<std::string> stopping;
  std::set<std::string> running;
  std::set<std::string> mounted;
  Time time;
  Grown growth = Grown::kDone;
  std::string released_database;
  std::string refused;  // The kernel cannot add this device, or systemd start this target.

 private:
  Result<std::vector<Device>> list() override {
    const auto all = std::views::values(devices_);
    return std::vector(all.begin(), all.end());
  }
  Status connect(const std::string& step, const Device& device) {
    EXPECT_EQ(device.export_name, volumes.at(device.name).export_name());
    volumes.at(device.name).set_connection(Volume::LIVE);
    devices_[device.name] = device;
    return note(step + device.name);
  }
  Status add(Device device) override {
    return device.name == refused ? fail("refused") : connect("add ", device);
  }
  Status reconnect(const Device& device) override { return connect("reconnect ", device); }
  Result<Grown> grow(const Device& device, std::uint64_t size) override {
    if (growth == Grown::kDone) devices_.at(device.name).size = size;
    TRY(note("resize " + device.name));
    return growth;
  }
  Result<Released> release(const Device& device) override {
    if (mounted.contains(device.name)) return Released::kInUse;
    TRY(remove(device));
    return Released::kNotYet;
  }
  Status keep(const Device&) override { return {}; }
  Status remove(const Device& device) override {
    devices_.erase(device.name);
    if (volumes.contains(device.name)) volumes[device.name].set_connection(Volume::NONE);
    return note("remove " + device.name);
  }
  Status start(const std::string& one) override {
    if (one == refused) return fail("masked");
    running.insert(one);
    return note("start " + one);
  }
  Status begin_stop(const std::string& one) override {
    if (one == refused) return fail("no bus");
    stopping.insert(one);
    running.erase(one);
    return note("stop " + one);
  }
  bool is_stopping(const std::string& one) override { return stopping.contains(one); }
  bool is_down(const std::string& one) override { return !running.contains(one); }
  OwedOrders recall() override { return owed_; }
  Status remember(const OwedOrders& owed) override {
    owed_ = owed;
    return {};
  }
  Status note(std::string step) {
    steps_.push_back(std::move(step));
    return {};
  }

  spdlog::logger log_{"map"};
  std::map<std::string, Device> devices_;
  std::vector<std::string> steps_;
  OwedOrders owed_;

 protected:
  std::optional<Mapper> mapper{std::in_place, static_cast<Devices&>(*this),
                               static_cast<Targets&>(*this), log_, [this] { return time; }};
};

TEST_F(Mapping, ARestartOfTheNodeIsOnlyAPause) {
  const auto served = volumes;
  for (auto& [name, volume] : volumes) {
    volume.clear_export_name();
    volume.clear_connection();
  }
  EXPECT_THAT(follow(), IsEmpty());
  for (auto& [name, volume] : volumes) volume.set_export_name(served.at(name).export_name());
  EXPECT_THAT(follow(), ElementsAre("reconnect a.data", "reconnect a.log"));
  EXPECT_THAT(follow(), IsEmpty());
}

TEST_F(Mapping, ADatabaseWithVolumesOnAnotherHostIsMappedButNotStarted) {
  Volume& log = volumes["b.log"] = volumes.at("a.log");
  log.set_name("b.log");
  log.set_database("b");
  log.set_is_split(true);
  EXPECT_THAT(follow(), ElementsAre(testing::HasSubstr("b.log")));
  log.set_is_split(false);
  EXPECT_THAT(follow(), ElementsAre("start " + target_of("b", false)));
}

TEST_F(Mapping, ANewProcessKeepsTheDevicesAndLeavesTheTargetsAlone) {
  restart_mapper();
  EXPECT_THAT(follow(), IsEmpty());
}

TEST_F(Mapping, ANewProcessStartsWhatTheLastOneHadYetToStart) {
  mounted = {"a.data", "a.log"};
  follow(true);
  stopping.clear();
  restart_mapper();
  EXPECT_THAT(follow(), ElementsAre("start " + target));
}

TEST_F(Mapping, WhatTheOperatorStoppedStaysSoUntilItWasServedElsewhere) {
  running.clear();
  follow(true);
  stopping.clear();
  follow(true);
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log"));
  volumes["a.log"].set_connection(Volume::BROKEN);
  follow();
  stopping.clear();
  restart_mapper();
  EXPECT_THAT(follow(), ElementsAre("add a.log"));

  const auto served = std::exchange(volumes, {});
  follow();
  stopping.clear();
  follow();
  volumes = served;
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
}

TEST_F(Mapping, ASwitchoverLeavesAMountedDeviceAndNamesIt) {
  mounted = {"a.log"};
  follow(true);
  EXPECT_THAT(mapper->in_use(), IsEmpty());
  stopping.clear();
  EXPECT_THAT(follow(true), ElementsAre("remove a.data"));
  EXPECT_THAT(mapper->in_use(), ElementsAre("a.log"));
  EXPECT_THAT(follow(), ElementsAre("add a.data", "start " + target));
  EXPECT_THAT(mapper->in_use(), IsEmpty());
}

TEST_F(Mapping, AMoveStopsOnlyItsDatabasesAndOneThatStaysStartsAgain) {
  serve("b.log", "b");
  follow();
  released_database = "a";
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("remove a.data", "remove a.log"));
  released_database.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
}

TEST_F(Mapping, AVolumeThatChangesItsDatabaseKeepsItsDeviceUntilNobodyUsesIt) {
  mounted = {"a.data", "a.log"};
  for (auto& [name, volume] : volumes) volume.set_database("b");
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  stopping.clear();
  mounted = {"a.log"};
  EXPECT_THAT(follow(), ElementsAre("remove a.data"));
  volumes["a.log"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("reconnect a.log", "add a.data"));
  EXPECT_THAT(mapper->in_use(), IsEmpty());
  mounted.clear();
  EXPECT_THAT(follow(), ElementsAre("remove a.log"));
  EXPECT_THAT(follow(), ElementsAre("add a.log", "start tidemark-database@b.target"));
}

TEST_F(Mapping, ADatabaseThatHasGivenUpAVolumeStartsAgain) {
  volumes["a.log"].set_database("b");
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("remove a.data", "remove a.log"));
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target,
                                    "start tidemark-database@b.target"));
}

TEST_F(Mapping, ARunningDatabaseThatHasGainedAVolumeIsStartedAgain) {
  serve("b.data", "b");
  follow();
  volumes["a.log"].set_database("b");
  follow();
  stopping.clear();
  follow();
  EXPECT_THAT(follow(), testing::Contains("start tidemark-database@b.target"));
}

TEST_F(Mapping, AMoveOfTheNewDatabaseNamesADeviceThatTheOldOneStillHas) {
  mounted = {"a.log"};
  volumes["a.log"].set_database("b");
  released_database = "b";
  follow();
  stopping.clear();
  follow();
  EXPECT_THAT(mapper->in_use(), ElementsAre("a.log"));
}

TEST_F(Mapping, AGrowthThatBrokeRestartsTheDatabase) {
  volumes["a.data"].set_size(2 * kMiB);
  growth = Grown::kBroken;
  EXPECT_THAT(follow(),
              ElementsAre("resize a.data", "stop " + target, "remove a.log", "remove a.data"));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
}

TEST_F(Mapping, AVolumeThatWentBackFailsAndIsMappedAnewOnlyOnceItsEngineHasStopped) {
  volumes["a.log"].set_export_name("second");
  volumes["a.log"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("stop " + target, "remove a.log"));
  volumes["a.data"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("reconnect a.data"));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.log", "start " + target));
}

TEST_F(Mapping, AStopThatSystemdDidNotHearIsOrderedAgain) {
  volumes["a.log"].set_export_name("second");
  refused = target;
  stopping = {target};  // As while systemd does not answer.
  EXPECT_THAT(follow(), ElementsAre("remove a.log"));
  stopping.clear();
  EXPECT_THAT(follow(), IsEmpty());
  refused.clear();
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.log", "start " + target));
}

TEST_F(Mapping, AStopThatSystemdDidNotHearOutlastsTheMapper) {
  volumes["a.log"].set_export_name("second");
  refused = target;
  stopping = {target};
  EXPECT_THAT(follow(), ElementsAre("remove a.log"));
  restart_mapper();
  stopping.clear();
  refused.clear();
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.log", "start " + target));
}

TEST_F(Mapping, AShardThatStoppedUnderItsDeviceRestartsTheDatabase) {
  volumes["a.data"].set_connection(Volume::BROKEN);
  EXPECT_THAT(follow(), ElementsAre("stop " + target, "remove a.data"));
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.data", "start " + target));
}

TEST_F(Mapping, ADeviceThatHasEndedWaitsForItsEngineWhichKeepsTheOthers) {
  mounted = {"a.data", "a.log"};
  volumes.erase("a.log");
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  time += 4s;
  volumes["a.data"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("reconnect a.data"));
  mounted = {"a.data"};
  EXPECT_THAT(follow(), ElementsAre("remove a.log"));
  time += 1h;
  EXPECT_THAT(follow(), IsEmpty());
}

TEST_F(Mapping, AnEngineThatCannotStopLosesItsSoundDevicesFirst) {
  mounted = {"a.data", "a.log"};
  volumes["a.data"].set_connection(Volume::BROKEN);
  EXPECT_THAT(follow(), ElementsAre("stop " + target));
  time += 5s;
  EXPECT_THAT(follow(), ElementsAre("remove a.log", "remove a.data"));
  EXPECT_THAT(follow(), IsEmpty());
  stopping.clear();
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
}

TEST_F(Mapping, WithoutItsNodeADatabaseThatLosesOneDeviceLosesTheOthersFirst) {
  EXPECT_TRUE(mapper->give_up({"a.data"}));
  EXPECT_THAT(follow(), ElementsAre("stop " + target, "remove a.log", "remove a.data"));
}

TEST_F(Mapping, AFencedDatabaseFailsAtOnceAndStaysStopped) {
  volumes.clear();
  EXPECT_THAT(follow(), ElementsAre("stop " + target, "remove a.data", "remove a.log"));
  stopping.clear();
  EXPECT_THAT(follow(), IsEmpty());
}

TEST_F(Mapping, ASwitchoverKeepsTheDevicesUntilTheEngineHasStopped) {
  EXPECT_THAT(follow(true), ElementsAre("stop " + target));
  EXPECT_THAT(follow(true), IsEmpty());
  stopping.clear();
  EXPECT_THAT(follow(true), ElementsAre("remove a.data", "remove a.log"));
  EXPECT_THAT(follow(true), IsEmpty());
  EXPECT_THAT(follow(), ElementsAre("add a.data", "add a.log", "start " + target));
}

TEST_F(Mapping, ADeviceGrowsOnlyWhileItIsConnected) {
  volumes["a.data"].set_size(2 * kMiB);
  volumes["a.data"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("reconnect a.data"));
  EXPECT_THAT(follow(), ElementsAre("resize a.data"));
  EXPECT_THAT(follow(), IsEmpty());
}

TEST_F(Mapping, ADatabaseStartsOnlyWholeAndHoldsUpNoOther) {
  serve("b.data", "b");
  serve("b.log", "b");
  serve("c.log", "c");
  refused = "b.log";
  EXPECT_THAT(follow(), ElementsAre("add b.data", "add c.log", "start tidemark-database@c.target"));
  refused.clear();
  EXPECT_THAT(follow(), ElementsAre("add b.log", "start tidemark-database@b.target"));
}

TEST_F(Mapping, ATargetThatCannotStartHasNoOtherStartedTwice) {
  serve("b.log", "b");
  serve("c.log", "c");
  refused = target_of("b", false);
  EXPECT_THAT(follow(), ElementsAre("add b.log", "add c.log", "start tidemark-database@c.target"));
  running.clear();
  EXPECT_THAT(follow(), IsEmpty());
  refused.clear();
  EXPECT_THAT(follow(), ElementsAre("start tidemark-database@b.target"));
}

TEST_F(Mapping, WithoutItsNodeItGivesUpOnlyWhatAnotherServes) {
  serve("b.log", "b");
  follow();
  EXPECT_TRUE(mapper->give_up({"b.log", "c.log"}));
  EXPECT_THAT(follow(), ElementsAre("stop tidemark-database@b.target", "remove b.log"));
}

TEST_F(Mapping, ADrillHasATargetOfItsOwnAndIsNeverReconnected) {
  serve("drill/a.log");
  EXPECT_THAT(follow(), ElementsAre("add drill/a.log", "start tidemark-drill@a.target"));
  volumes["drill/a.log"].clear_connection();
  EXPECT_THAT(follow(), ElementsAre("stop tidemark-drill@a.target", "remove drill/a.log"));
}

}  // namespace
}  // namespace tidemark::devices
