// A volume is removed, and another of its name is added.
#include <gmock/gmock.h>

#include "base/zeroes.h"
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
  ASSERT_OK(group.reload());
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

}  // namespace
}  // namespace tidemark::node
