// Once the lost shard is detached, cuts go on while the rest of its database is restored.
#include <gmock/gmock.h>

#include "admin/detachment.h"
#include "fake/strand.h"
#include "restore/tests/rig.h"
#include "site/coordinator.h"
#include "undo/protocol.h"

namespace tidemark::restore {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::uint64_t kHalf = 4 * kKiB;

// The test gives the partner its orders, so that it decides where the cuts fall.
class TornCut : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start());
    rig.lose_disk("east-1");
    cluster.traffic().stop();
    rig.run_for(1s);
    cluster.traffic().client("east", "s2.data").write({0, 0, 2 * kHalf}, true);
    rig.stop_clients();
    at_cut = rig.committed().value().at("s2.data");
    const auto record =
        wire::parse_record(cluster.world().etcd("west").get(site::kRecordKey).value);
    ASSERT_TRUE(cluster.oracle().expect_going_back(rig.hosts().parts().at("s2.data"), "west-0",
                                                   record.value().committed()));
    admin::Desk desk = cluster.desk();
    ASSERT_OK(admin::detach(desk, {"s1"}, true));
    rig.run_for(2s);
    partner.emplace(cluster.console("east").env(), "s2", "east-2");
    proto::Request request;
    request.mutable_begin()->set_epoch(1);
    request.mutable_begin()->add_volumes("s2.data");
    ASSERT_OK(rig.order(*partner, let_send(request, "east-0")));
  }
  Status write(std::uint64_t offset, const Bytes& data) {
    for (std::size_t at = 0; at < data.size(); at += ship::kMaxBatchBytes) {
      const Bytes part = data.substr(at, ship::kMaxBatchBytes);
      TRY(rig.send("east-0", "s2", {volume_id("s2.data"), offset + at, part.size()}, part));
    }
    return {};
  }

  Rig rig{300U + GetParam(), config::Mirrors::kOff};
  simulator::Cluster& cluster = rig.cluster();
  std::optional<SourceLine> partner;
  Bytes at_cut;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TornCut, testing::Range(0, 4));

TEST_P(TornCut, IsWithheldThoughItIsCommittedAfterTheRestore) {
  fake::strand(cluster.network(), "east-0", "west");  // No cut is committed.
  ASSERT_OK(write(0, at_cut.substr(0, kHalf)));
  rig.run_for(1s);
  cluster.machine("east-3").kill();  // No further cut completes.
  ASSERT_OK(write(kHalf, at_cut.substr(kHalf)));
  proto::Request finish;
  finish.mutable_finish();
  ASSERT_OK(rig.order(*partner, finish));
  cluster.oracle().note_gone_back("s2.data");
  cluster.network().heal_all();
  rig.run_for(5s);
  EXPECT_THAT(cluster.fresh_status("west").coverage.unprotected_volumes, Contains("s2.data"));
  ASSERT_OK(cluster.oracle().verdict());

  cluster.oracle().expect_handover(true);
  cluster.console("west").begin_promotion(false);
  ASSERT_OK(cluster.await_command("west"));
  node::Node& promoted = *rig.hosts().node(cluster.fresh_status("west").node_of_shard.at("s2"));
  EXPECT_OK(promoted.open("s2.log"));
  EXPECT_FALSE(promoted.open("s2.data"));
  std::optional<Result<Bytes>> stale;
  promoted.open("s2.data@stale").value()->read(0, 2 * kHalf, [&](Result<Bytes> read) {
    stale = std::move(read);
  });
  ASSERT_OK(cluster.await("a read", [&] { return stale.has_value(); }));
  EXPECT_TRUE(stale->value() == at_cut.substr(0, 2 * kHalf)) << "as where its database parted";
}

TEST_P(TornCut, IsKnownToAPromotionThatGoesBackToIt) {
  // With odd seeds the commit leaps over the torn cuts, which the history keeps all the same.
  fake::EtcdFaults& faults = cluster.world().etcd("west").faults();
  if (GetParam() % 2 == 1) faults.unreachable_from = {"west-0", "west-1"};
  ASSERT_OK(write(0, at_cut.substr(0, kHalf)));
  rig.run_for(1s);
  const std::uint64_t torn_cut = cluster.fresh_status("west").committed_cut;
  ASSERT_OK(write(kHalf, at_cut.substr(kHalf)));
  proto::Request finish;
  finish.mutable_finish();
  ASSERT_OK(rig.order(*partner, finish));
  cluster.oracle().note_gone_back("s2.data");
  rig.run_for(2s);
  faults = {};
  rig.run_for(5s);
  const status::SiteStatus& status = cluster.fresh_status("west");
  ASSERT_THAT(status.coverage.whole_since_cut, Contains(testing::Key("s2.data")));
  EXPECT_GT(status.coverage.whole_since_cut.at("s2.data"), torn_cut);
  EXPECT_LE(status.coverage.whole_since_cut.at("s2.data"), status.committed_cut);
}

// change-volumes-alone
TEST(TornCuts, NoStandInShipsHalfARestoreThatTheStandbyHasNotHeardOf) {
  Rig rig(1, config::Mirrors::kOn);
  simulator::Cluster& cluster = rig.cluster();
  ASSERT_OK(cluster.start());
  rig.stop_clients();
  rig.run_for(3s);
  fake::strand(cluster.network(), "east-2", "west");
  SourceLine partner(cluster.console("east").env(), "s2", "east-2");
  proto::Request request;
  request.mutable_begin()->set_epoch(1);
  request.mutable_begin()->add_volumes("s2.data");
  ASSERT_OK(rig.order(partner, let_send(request, "east-0")));
  const Bytes half(kHalf, 'x');
  ASSERT_OK(rig.send("east-0", "s2", {volume_id("s2.data"), 0, kHalf}, half));
  cluster.machine("east-2").kill();
  rig.run_for(10s);
  EXPECT_FALSE(rig.committed().value().at("s2.data").starts_with(half));
}

TEST_P(TornCut, IsNoExcuseForBytesThatTheRestoreDidNotBring) {
  ASSERT_OK(write(0, Bytes(kHalf, 'x')));
  rig.run_for(1s);
  ASSERT_FALSE(cluster.oracle().verdict());
  EXPECT_THAT(cluster.oracle().verdict().error().message, HasSubstr("of s2.data is wrong"));
}

}  // namespace
}  // namespace tidemark::restore
