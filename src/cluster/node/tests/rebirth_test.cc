// A volume is removed, and another of its name is added.
#include <gmock/gmock.h>

#include "base/zeroes.h"
#include "env/whole_file.h"
#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kSize = 256 * kKiB;
const Bytes kMail(kSize, 'm');

// A copy may miss both changes. A removal needs the source and a standby, which may miss the other.
enum class Way { kAtOnce, kRestarting, kSourceSleeps, kStandbySleeps, kCopySleeps };

class Rebirth : public testing::TestWithParam<std::tuple<Way, std::uint64_t, bool>> {
 protected:
  Result<Bytes> read_all(const std::string& site, const std::string& name) {
    const auto volume = group.open(site, name);
    TRY(volume);
    std::optional<Result<Bytes>> content;
    (*volume)->read(0, (*volume)->size(), [&](Result<Bytes> data) { content = std::move(data); });
    group.world.run_until([&] { return content.has_value(); });
    return content.value();
  }
  void add(std::uint64_t size) { volumes.push_back({"box", size, "box"}); }
  void kill(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) group.world.machine(node).kill();
  }

  Group group{static_cast<std::uint64_t>(std::get<0>(GetParam())) + std::get<1>(GetParam()),
              {.east_nodes = 2, .shards = 1}};
  std::vector<config::Volume>& volumes = group.file.shards.at("s0").volumes;
};
INSTANTIATE_TEST_SUITE_P(Each, Rebirth,
                         testing::Combine(testing::Values(Way::kAtOnce, Way::kRestarting,
                                                          Way::kSourceSleeps, Way::kStandbySleeps,
                                                          Way::kCopySleeps),
                                          testing::Values(kSize / 2, kSize, 2 * kSize),
                                          testing::Bool()));

TEST_P(Rebirth, TheNewVolumeIsBlankInBothSitesAndTheOldFileIsKept) {
  const auto [way, size, is_of_the_first_config] = GetParam();
  group.leave_alone("box");
  if (is_of_the_first_config) add(kSize);
  ASSERT_OK(group.start_all());
  if (!is_of_the_first_config) {
    add(kSize);
    ASSERT_OK(group.reload());
  }
  group.open("east", "box").value()->write(0, kMail, false, [](const Status&) {});
  ASSERT_OK(group.await_protection());
  group.world.run_for(1s);

  const std::vector<std::string> sleepers =
      way == Way::kSourceSleeps    ? std::vector<std::string>{"east-0"}
      : way == Way::kStandbySleeps ? group.file.nodes_of("west")
      : way == Way::kCopySleeps    ? std::vector<std::string>{"west-0"}
                                   : std::vector<std::string>{};
  if (way == Way::kCopySleeps) kill(sleepers);
  volumes.pop_back();
  ASSERT_OK(group.reload({.may_remove = true}));
  if (way == Way::kRestarting) {
    for (const auto& [name, node] : group.file.nodes) group.start(name);
    group.world.run_for(2s);
  }
  if (way != Way::kCopySleeps) kill(sleepers);
  add(size);
  if (way == Way::kSourceSleeps) {
    ASSERT_FALSE(group.reload());
    ASSERT_OK(group.spread_from("east-1"));
  } else {
    ASSERT_OK(group.reload());
  }
  for (const std::string& node : sleepers) group.start(node);

  // It is never served with anything else, not even for a moment.
  Result<Bytes> found = fail("not read yet");
  for (int i = 0; i < 1000 && (!found || found->size() != size || !is_zeroes(*found)); ++i) {
    ASSERT_FALSE(found) << "it shows " << found->size() << " bytes of the old volume";
    group.world.run_for(5ms);
    found = read_all("east", "box");
  }
  ASSERT_OK(found);
  ASSERT_OK(group.await_protection());
  const std::string kept = simulator::folder_of("s0") + "/removed/box.1";
  Bytes old(kSize, '\0');
  ASSERT_OK(group.world.machine("east-0")
                .disk()
                .open(kept, env::OpenMode::kExisting)
                .value()
                ->read(0, old));
  EXPECT_TRUE(old == kMail);
  group.world.run_for(3s);
  ASSERT_OK(group.fail_over());
  EXPECT_TRUE(read_all("west", "box").value() == Bytes(size, '\0'));
}

// Whether the whole shard is removed, and how long after its last write.
class Readoption : public testing::TestWithParam<std::tuple<bool, Nanos>> {
 protected:
  void expect_in(const char* site, const Bytes& content) {
    const auto volume = group.open(site, "box");
    ASSERT_OK(volume);
    std::optional<Result<Bytes>> served;
    (*volume)->read(0, kSize, [&](Result<Bytes> data) { served = std::move(data); });
    ASSERT_TRUE(group.world.run_until([&] { return served.has_value(); }));
    EXPECT_TRUE(*served == content) << site;
  }

  Group group{1, {.east_nodes = 2, .shards = 2}};
};
INSTANTIATE_TEST_SUITE_P(Each, Readoption,
                         testing::Combine(testing::Bool(), testing::Values<Nanos>(1ms, 5s)));

TEST_P(Readoption, AFileThatChangedOutsideTheGroupIsServedAndProtectedAsItIs) {
  const auto [is_whole_shard, rest] = GetParam();
  for (const char* volume : {"box", "s1.log", "s1.data"}) group.leave_alone(volume);
  ASSERT_OK(group.start_all());
  fake::Disk& disk = group.world.machine("east-1").disk();
  ASSERT_OK(env::replace_file(disk, "/mail", kMail));
  config::Shard shard = group.file.shards.at("s1");
  shard.volumes.push_back({"box", kSize, "box", {{"east-1", "/mail"}}});
  group.file.shards.at("s1") = shard;
  ASSERT_OK(group.reload());
  ASSERT_OK(group.await_protection());
  group.open("east", "box").value()->write(0, Bytes(100, 'o'), false, [](const Status&) {});
  group.world.run_for(rest);
  group.file.shards.at("s1").volumes.pop_back();
  if (is_whole_shard) group.file.shards.erase("s1");
  ASSERT_OK(group.reload({.may_remove = true}));
  if (!is_whole_shard) group.world.run_for(5s);  // Its last writes are still being applied.

  group.stop("east-1");
  Bytes content = kMail;
  content.replace(0, 8 * kKiB, 8 * kKiB, 'x');
  auto file = [&] { return disk.open("/mail", env::OpenMode::kExisting).value(); };
  group.start("east-1");
  ASSERT_TRUE(file()->write(0, content) && file()->sync());
  group.world.run_for(2s);
  group.file.shards["s1"] = shard;
  ASSERT_OK(group.reload());
  group.world.run_for(5s);
  expect_in("east", content);
  ASSERT_OK(group.await_protection());
  Bytes held(kSize, '?');
  ASSERT_OK(file()->read(0, held));
  EXPECT_TRUE(held == content);
  ASSERT_OK(group.fail_over());
  expect_in("west", content);
}

// East-1 is cut off while `box` is removed. The parameter says whether its namesake is adopted.
class MissedRemoval : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    for (const char* volume : {"box", "s1.log", "s1.data"}) group.leave_alone(volume);
    std::vector<config::Volume>& volumes = group.file.shards.at("s1").volumes;
    volumes.push_back({"box", kSize, "box"});
    ASSERT_OK(group.start_all());
    group.open("east", "box").value()->write(0, Bytes(kSize, 'o'), false, [](const Status&) {});
    group.world.run_for(2s);
    group.world.network().isolate("east-1");
    group.world.etcd("east").faults().unreachable_from.insert("east-1");
    volumes.pop_back();
    ASSERT_OK(group.reload({.may_remove = true}));
    volumes.push_back({"box", kSize, "box"});
    if (!GetParam()) return;
    ASSERT_OK(env::replace_file(group.world.machine("east-1").disk(), "/mail", kMail));
    volumes.back().paths["east-1"] = "/mail";
  }
  void heal() {
    group.world.network().heal_all();
    group.world.etcd("east").faults() = {};
    group.world.run_for(10s);
  }
  Result<Bytes> read(const Result<std::shared_ptr<nbd::Export>>& volume) {
    TRY(volume);
    std::optional<Result<Bytes>> served;
    (*volume)->read(0, kSize, [&](Result<Bytes> data) { served = std::move(data); });
    group.world.run_until([&] { return served.has_value(); });
    return served.value();
  }
  static Bytes new_content() { return GetParam() ? kMail : Bytes(kSize, '\0'); }

  Group group{1};
};
INSTANTIATE_TEST_SUITE_P(Each, MissedRemoval, testing::Bool());

TEST_P(MissedRemoval, TheNameIsNotGivenAgainUntilItsHostAnswers) {
  const Status early = group.reload();
  ASSERT_FALSE(early);
  EXPECT_THAT(early.error().message, testing::HasSubstr("east-1 does not answer"));
  heal();
  ASSERT_OK(group.reload());
  group.world.run_for(10s);
  EXPECT_TRUE(read(group.host("east-1").open("box")) == new_content());
}

TEST_P(MissedRemoval, AHostThatHearsOfTheNamesakeServesTheRemovedVolumeToNobody) {
  const auto client = group.host("east-1").open("box");
  ASSERT_OK(client);
  ASSERT_OK(group.spread_from("east-0"));
  heal();
  EXPECT_FALSE(read(client));
  const Result<Bytes> served = read(group.host("east-1").open("box"));
  EXPECT_TRUE(served ? *served == new_content() : GetParam());
}

// East makes `box` anew while west is away, and west is promoted with the earlier one.
class LostRebirth : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    group.leave_alone("s1.log");
    ASSERT_OK(group.start_all());
    write("east", kOld);
    ASSERT_OK(group.await_protection());
    group.world.run_for(1s);
    for (const std::string& node : group.file.nodes_of("west")) group.world.machine(node).kill();
    group.stop_writes();
    const config::Shard shard = group.file.shards.at("s1");
    for (const config::Volume& volume : shard.volumes) group.leave_alone(volume.name);
    group.file.shards.erase("s1");
    ASSERT_OK(group.reload({.may_remove = true}));
    group.file.shards["s1"] = shard;
    ASSERT_OK(group.reload());
    group.world.run_for(2s);
    ASSERT_EQ(read("east"), Bytes(kOld.size(), '\0'));
    kill("east");
    for (const std::string& node : group.file.nodes_of("west")) group.start(node);
    group.world.run_for(3s);
    ASSERT_OK(group.fail_over());
    ASSERT_EQ(read("west"), kOld);
  }

  void kill(const std::string& site) {
    for (const std::string& node : group.file.nodes_of(site)) group.world.machine(node).kill();
  }
  void write(const std::string& site, const Bytes& data) {
    bool is_done = false;
    const auto volume = group.open(site, "s1.log").value();
    volume->write(0, data, true, [&](const Status& written) { is_done = written.has_value(); });
    ASSERT_TRUE(group.world.run_until([&] { return is_done; }));
  }
  Bytes read(const std::string& site) {
    const auto volume = group.open(site, "s1.log");
    if (!volume) return volume.error().message;
    std::optional<Result<Bytes>> content;
    (*volume)->read(0, kOld.size(), [&](Result<Bytes> data) { content = std::move(data); });
    group.world.run_until([&] { return content.has_value(); });
    return content.value().value_or("an error");
  }

  const Bytes kOld = Bytes(64, 'o');
  Group group{GetParam(), {.east_nodes = 2, .shards = 2}};
};
INSTANTIATE_TEST_SUITE_P(Seeded, LostRebirth, testing::Range<std::uint64_t>(1, 4));

TEST_P(LostRebirth, TheRejoinedSiteProtectsAndServesTheEarlierVolume) {
  for (const std::string& node : group.file.nodes_of("east")) group.start(node);
  group.world.run_for(3s);
  ASSERT_OK(group.reload());
  ASSERT_OK(group.rejoin_east());
  ASSERT_OK(group.await_protection("east"));
  ASSERT_OK(group.switch_over("east"));
  EXPECT_EQ(read("east"), kOld);
  for (const std::string& node : group.file.nodes_of("east")) group.start(node);
  ASSERT_OK(group.await_protection());
  EXPECT_EQ(read("east"), kOld);
}

TEST_P(LostRebirth, AReloadAfterTheRejoinIsEnough) {
  ASSERT_OK(group.rejoin_east());
  ASSERT_OK(group.reload());
  ASSERT_OK(group.await_protection("east"));
  ASSERT_OK(group.switch_over("east"));
  EXPECT_EQ(read("east"), kOld);
}

}  // namespace
}  // namespace tidemark::node
