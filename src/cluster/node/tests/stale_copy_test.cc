// What it costs when a copy at the standby has missed some writes, or all.
#include <gtest/gtest.h>

#include "node/tests/group.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kDataBytes = 16 * kMiB;

// One shard with that much data, at home on west-0.
class StaleCopy : public testing::Test {
 protected:
  void SetUp() override {
    group.file.bandwidth_cap = 2 * kMiB;
    group.machine("east-0");
    for (const config::Volume& volume : group.file.shards.at("s0").volumes) {
      group.prefill("east-0", "s0", volume);
    }
    ASSERT_OK(group.start_all());
    ASSERT_OK(await_both_copies());
    group.world.run_for(30s);  // The first scrub and the first comparison read it all.
  }

  Status await_both_copies() {
    TRY(group.await_protection());
    return group.await("west", [](const auto& status) { return status.exposures.empty(); });
  }
  std::uint64_t bytes_read() {
    std::uint64_t bytes = 0;
    for (const auto& [name, node] : group.file.nodes) {
      bytes += group.machine(name).disk().counters().bytes_read;
    }
    return bytes;
  }
  void expect_whole_image_on(const std::string& node) {
    ASSERT_OK(await_both_copies());
    group.stop(node == "west-0" ? "west-1" : "west-0");
    ASSERT_OK(group.fail_over());
    EXPECT_OK(group.check_image("west"));
  }

  std::uint64_t sent = 0;
  Group group{1, {.west_nodes = 3, .shards = 1, .data_bytes = 2 * kDataBytes}};
};

TEST_F(StaleCopy, IsComparedWithoutReadingItsVolumes) {
  group.stop("west-0");
  ASSERT_OK(group.await_commit());
  group.stop_writes();
  group.world.run_for(5s);
  group.stop("west-1");
  const std::uint64_t before = bytes_read();
  group.start("west-0");
  ASSERT_OK(group.await_commit());
  group.start("west-1");
  ASSERT_OK(await_both_copies());
  EXPECT_LT(bytes_read() - before, kDataBytes);
  expect_whole_image_on("west-1");
}

// look-out-for-a-current-copy
TEST_F(StaleCopy, IsLeftOnceTheCurrentOneAnswers) {
  group.stop("west-0");
  group.machine("west-0").disk().wipe();
  ASSERT_OK(group.await_commit());
  group.stop("west-1");
  group.world.network().tap([&](const auto& route, const env::Message& message) {
    if (route.service == "ship/s0" && route.from == "east-0") sent += message.body.size();
  });
  group.start("west-0");
  ASSERT_TRUE(group.world.run_until([&] { return sent > 0; }));
  group.start("west-1");
  ASSERT_OK(group.await_commit());
  EXPECT_LT(sent, kDataBytes / 2);
  expect_whole_image_on("west-0");
}

}  // namespace
}  // namespace tidemark::node
