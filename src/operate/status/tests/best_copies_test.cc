#include "status/best_copies.h"

#include <gmock/gmock.h>

#include "wire/members.h"

namespace tidemark::status {
namespace {

using testing::ElementsAre;

class BestCopies : public testing::Test {
 protected:
  void SetUp() override { wire::add_member(answers.highest, wire::shard_id("member")); }
  admin::proto::ShardStatus& add(const std::string& node, const std::string& shard,
                                 std::uint64_t cut) {
    admin::proto::ShardStatus& copy = *answers.nodes[node].add_shards();
    copy.set_name(shard);
    copy.set_image_cut(cut);
    if (cut != 0) copy.mutable_image()->set_number(cut);
    return copy;
  }

  Answers answers;
};

TEST_F(BestCopies, OfADetachedShardHaveItsLatestImage) {
  add("west-0", "detached", 0);
  EXPECT_THAT(best_copies(answers), testing::IsEmpty());
  add("west-1", "detached", 5);
  add("west-2", "detached", 4);
  EXPECT_THAT(best_copies(answers).at("detached"), ElementsAre("west-1"));
}

TEST_F(BestCopies, AreNotJudgedByTheCutsOfAnEarlierEpoch) {
  answers.highest.mutable_epoch()->set_number(3);
  add("west-0", "detached", 900);
  answers.nodes["west-0"].mutable_record()->mutable_epoch()->set_number(1);
  add("west-1", "detached", 5);
  answers.nodes["west-1"].mutable_record()->mutable_epoch()->set_number(3);
  EXPECT_THAT(best_copies(answers).at("detached"), ElementsAre("west-1"));
}

TEST_F(BestCopies, OfAMemberAreInStepAndKeepTheMostCuts) {
  add("west-0", "member", 8).set_is_in_step(true);
  admin::proto::ShardStatus& other = add("west-1", "member", 9);
  other.set_is_in_step(true);
  EXPECT_THAT(best_copies(answers).at("member"), ElementsAre("west-0", "west-1"));
  other.mutable_keeping()->add_cuts();
  EXPECT_THAT(best_copies(answers).at("member"), ElementsAre("west-1"));
}

}  // namespace
}  // namespace tidemark::status
