// Of two lost shards that share a database, one is left behind. The other is stood in for, so cuts
// with it go on, though it must go back.
#include <gmock/gmock.h>

#include <ranges>

#include "restore/later_cut.h"
#include "restore/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

void add_partners(int partners, config::Config& config) {
  for (const char* shard : std::array{"s2", "s3", "s0"} | std::views::take(1 + partners)) {
    config.shards.at(shard).volumes.at(0).database = "logs";
  }
}

class MovingCuts : public testing::TestWithParam<int> {
 protected:
  // Its neighbours forget its last writes.
  void leave_s1_behind() {
    simulator::cut_power(rig.cluster(), "east");
    for (const char* node : {"east-0", "east-2", "east-3"}) rig.hosts().start(node);
    ASSERT_OK(rig.await("s1 to be left behind", [&] {
      rig.run_for(500ms);
      const auto newest = rig.cluster().fresh_status("west").newest;
      return newest && newest->shards_left_behind.size() == 1;
    }));
  }
  Status await_s2(mirror::ShardKey::State state) {
    return rig.await("the custody of s2", [&] {
      const auto entry = rig.cluster().world().etcd("east").get(mirror::key_of("s2"));
      return mirror::parse_key("s2", entry).value().shard_key.state() == state;
    });
  }

  Rig rig{1, config::Mirrors::kOn, 448 * kKiB, std::bind_front(add_partners, GetParam())};
};
INSTANTIATE_TEST_SUITE_P(PartnersThatServe, MovingCuts, testing::Range(0, 3));

TEST_P(MovingCuts, ARestorePinsOneThoughEachRoundTripSeesAnother) {
  ASSERT_OK(rig.cluster().start());
  rig.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(leave_s1_behind());
  ASSERT_OK(await_s2(mirror::ShardKey::MIRRORED));
  rig.run_for(2s);
  rig.stop_clients();
  Contents wanted = rig.committed().value();
  ASSERT_FALSE(rig.read("s2.data") == wanted.at("s2.data"));
  for (const char* volume : {"s0.log", "s0.data", "s2.log", "s3.log", "s3.data"}) {
    wanted[volume] = rig.read(volume).value();
  }
  rig.lose_disk("east-2");
  ASSERT_OK(await_s2(mirror::ShardKey::SEALED));
  rig.lose_disk("east-1");
  rig.cluster().network().between_sites().delay = {60ms, 60ms};
  rig.run_for(3s);

  ASSERT_OK(rig.restore(true));
  EXPECT_EQ(rig.plan().shards.size(), 2 + GetParam());
  EXPECT_TRUE(rig.served() == wanted);
  EXPECT_OK(rig.await_equal_sites());
}

// A shard that serves was planned for at cut 10.
class LaterCut : public testing::Test {
 protected:
  static history::proto::Reply view(std::uint64_t cut, std::uint64_t image,
                                    std::uint64_t size = 1) {
    history::proto::Reply reply;
    reply.mutable_pinned()->mutable_cut()->set_number(cut);
    reply.mutable_state()->mutable_image_cut()->set_number(image);
    (*reply.mutable_state()->mutable_whole_sizes())["data"] = size;
    return reply;
  }
  static std::uint64_t taken(const std::vector<Pinned>& all, std::uint64_t planned = 10) {
    return later_cut(view(planned, 0).pinned().cut(), all).value_or(wire::CutName{}).number();
  }

  ShardPlan plan{.described = view(0, 10).state()};
};

TEST_F(LaterCut, NeedsTheSameVolumesInAnImageThatIsNoOlderThanTheView) {
  EXPECT_EQ(taken({{plan, {view(12, 12)}}}), 12);
  EXPECT_EQ(taken({{plan, {view(12, 13)}}}), 12);
  EXPECT_EQ(taken({{plan, {view(12, 11)}}}), 0);
  EXPECT_EQ(taken({{plan, {view(12, 12, 2)}}}), 0);
}

TEST_F(LaterCut, IsNeverOlderThanThePlannedOne) {
  EXPECT_EQ(taken({{plan, {view(11, 11)}}}, 12), 0);
}

TEST_F(LaterCut, IsTheSameForAllButShardsThatEndAtTheirSeals) {
  EXPECT_EQ(taken({{plan, {view(12, 13), view(13, 13)}}}), 0);
  EXPECT_EQ(taken({{plan, {view(12, 13)}}, {plan, {view(13, 13)}}}), 0);
  ShardPlan lost = plan;
  lost.is_lost = true;
  EXPECT_EQ(taken({{plan, {view(12, 12)}}, {lost, {view(12, 12)}}}), 0);
  lost.is_final = true;
  EXPECT_EQ(taken({{plan, {view(12, 13)}}, {lost, {view(13, 13)}}}), 12);
}

TEST_F(LaterCut, OfAShardWithAVoidSealIsTheCommonOneAndHoldsNoFurtherWrite) {
  ShardPlan lost = plan;
  lost.is_lost = lost.is_final = true;
  lost.key.shard_key.set_is_void(true);
  EXPECT_EQ(taken({{plan, {view(12, 13)}}, {lost, {view(12, 13)}}}), 12);
  EXPECT_EQ(taken({{plan, {view(13, 13)}}, {lost, {view(12, 12)}}}), 0);
  history::proto::Reply written = view(12, 12);
  written.mutable_state()->mutable_image_source()->set_lsn(1);
  EXPECT_EQ(taken({{lost, {written}}}), 0);
}

}  // namespace
}  // namespace tidemark::restore
