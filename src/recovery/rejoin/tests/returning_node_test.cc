// The old source rejoins without a node of the promoted site, which was to get a new shard's only
// copy there. That node then returns with no image of it.
#include "admin/detachment.h"
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"
#include "wire/members.h"

namespace tidemark::rejoin {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

constexpr std::uint64_t kSize = 2 * kMiB;

// The parameter says whether the node's disk is new, or else has a part of the first copy.
class ReturningNode : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    std::ranges::generate(mail, [&] { return static_cast<char>(cluster.world().random().next()); });
    config::Config file = cluster.config();
    config::Shard& added = file.shards["new"] = file.shards.at("s0");
    added.name = "new";
    added.home = {{"east", "east-1"}, {"west", "west-1"}};
    added.volumes = {{"mail", kSize, "mail"}};
    cluster.edit(std::move(file));
    for (const char* site : {"east", "west"}) cluster.traffic().client(site, "new").stay_away();
    cluster.prefill("east-1", cluster.hosts().parts().at("new"), mail);
    std::uint64_t& link_rate = cluster.network().between_sites().bytes_per_second;
    const std::uint64_t fast = std::exchange(link_rate, 200 * kKiB);
    admin::Desk desk = cluster.desk();
    ASSERT_OK(cluster.hosts().reload(desk));
    cluster.run_for(3s);
    cut_power(cluster, "east");
    cluster.machine("west-2").kill();
    link_rate = fast;
    cluster.run_for(2s);
    cluster.console("west").begin_promotion();
    ASSERT_OK(cluster.await_command("west"));
    ASSERT_EQ(cluster.oracle().epoch().owners().at("new"), "west-2");
    for (const std::string& node : cluster.config().nodes_of("east")) cluster.hosts().start(node);
    ASSERT_OK(
        cluster.await("a fence", [&] { return cluster.fresh_status("east").is_wholly_fenced; }));
    ASSERT_OK(cluster.rejoin("east"));
    ASSERT_OK(admin::dismiss(desk, "east", {std::to_underlying(wire::shard_id("new"))},
                             cluster.oracle().epoch()));
    ASSERT_OK(cluster.await("a commit", [&] { return cluster.oracle().committed_cut() != 0; }));
    cluster.run_for(2s);
  }

  Bytes in_the_file_of(const std::string& node) {
    Bytes content(kSize, '\0');
    cluster.machine(node).disk().peek(folder_of("new") + "/volumes/mail")->read(0, content);
    return content;
  }
  Status restore() {
    std::optional<restore::Restoration> restoration;
    return cluster.desk().await<Status>([&](const auto& done) {
      restoration.emplace(cluster.console("west").env(), cluster.config(), "west", 0,
                          restore::Restoration::Events{[](const auto&) { return Status{}; }, done});
    });
  }

  Cluster cluster{1, {.west_nodes = 3, .shards = 1}};
  Bytes mail = Bytes(kSize, '\0');
};

// no-blank-shard-after-a-rejoin
TEST_P(ReturningNode, LeavesTheOldSourcesCopyAloneAndIsRestoredFromIt) {
  if (GetParam()) cluster.hosts().wipe("west-2");
  cluster.hosts().start("west-2");
  cluster.run_for(20s);
  ASSERT_TRUE(in_the_file_of("east-1") == mail);
  EXPECT_THAT(cluster.fresh_status("west").problems,
              testing::Contains(testing::HasSubstr("tidemark restore")));
  ASSERT_OK(restore());
  cluster.run_for(10s);
  const auto volume = cluster.hosts().node("west-2")->open("mail@stale");
  ASSERT_OK(volume);
  const auto read = cluster.desk().await<Result<Bytes>>(
      [&](const auto& done) { (*volume)->read(0, kSize, done); });
  EXPECT_TRUE(read.value_or("") == mail);
  EXPECT_TRUE(in_the_file_of("east-1") == mail);
  EXPECT_OK(cluster.oracle().verdict());
}

INSTANTIATE_TEST_SUITE_P(WipedOrNot, ReturningNode, testing::Bool());

}  // namespace
}  // namespace tidemark::rejoin
