// The service "salvage/SHARD", as a caller that does not wait for each reply sees it.
#include "rejoin/salvage.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using rejoin::proto::SalvageReply;

class SalvageService : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start(kLight));
    ASSERT_OK(cluster.catch_up());
    cluster.network().partition("east", "west");
    cluster.traffic().client("east", "s0").write({1, 0, 400 * kKiB}, true);
    ASSERT_OK(await_answers(cluster));
    cluster.oracle().expect_handover(true);
    ASSERT_OK(cluster.promote("west"));
    cluster.network().heal_all();
    cluster.run_for(4s);
  }

  std::vector<SalvageReply> ask_all_at_once(const wire::Position& since) {
    constexpr std::size_t kRequests = 32;
    std::vector<SalvageReply> replies;
    auto take = [&](const env::Message& message) {
      replies.push_back(wire::unpack<SalvageReply>(message.head).value());
      bytes += message.body.size();
    };
    const auto channel = cluster.console("east").env().network.connect(
        "east-0", rejoin::salvage_service_of("s0"), {}, {take, [](const Error&) {}});
    rejoin::proto::SalvageRequest request;
    request.set_version(rejoin::kSalvageVersion);
    *request.mutable_since() = since;
    for (std::size_t i = 0; i < kRequests; ++i) channel->send(wire::pack(request));
    cluster.run_for(2s);
    EXPECT_EQ(replies.size(), kRequests);
    return replies;
  }

  Cluster cluster{1, kOnePair};
  std::uint64_t bytes = 0;
};

TEST_F(SalvageService, SaysTheEndOnlyAfterTheLastBatch) {
  const auto replies = ask_all_at_once(cluster.fresh_status("west").parent_positions.at("s0"));
  EXPECT_TRUE(std::ranges::is_partitioned(replies, &SalvageReply::has_batch));
  EXPECT_GE(bytes, 400 * kKiB);
}

TEST_F(SalvageService, NeverFollowsARefusalWithTheEnd) {
  EXPECT_TRUE(std::ranges::all_of(ask_all_at_once({}), &SalvageReply::is_unlisted));
}

}  // namespace
}  // namespace tidemark::simulator
