#include "node/last_words.h"

#include <gtest/gtest.h>

#include "wire/images.h"

namespace tidemark::node {
namespace {

using admin::proto::ShardStatus;

class LastWordsOfACopy : public testing::Test {
 protected:
  LastWordsOfACopy() {
    record_.mutable_committed()->set_number(7);
    ShardStatus said;
    said.set_is_in_step(true);
    words_.add(record_, said);
  }

  ShardStatus said_after(Nanos time) const {
    ShardStatus status;
    words_.repeat(record_, time, status);
    return status;
  }

  wire::SiteRecord record_;
  LastWords words_{0s};
};

TEST_F(LastWordsOfACopy, StandWhileTheRecordDoes) {
  EXPECT_TRUE(said_after(1s).is_in_step());
  EXPECT_FALSE(said_after(1s).is_slow_to_reopen());
}

TEST_F(LastWordsOfACopy, GiveWayToDoubtOnceItsDiskMayHang) {
  EXPECT_FALSE(said_after(6s).is_in_step());
  EXPECT_TRUE(said_after(6s).is_slow_to_reopen());
}

TEST_F(LastWordsOfACopy, GiveWayToDoubtOnceACommitLeavesItBehind) {
  wire::leave_behind(record_, wire::shard_id("mbx001"));
  record_.mutable_committed()->set_number(8);
  EXPECT_FALSE(said_after(1s).is_in_step());
  EXPECT_TRUE(said_after(1s).is_slow_to_reopen());
}

}  // namespace
}  // namespace tidemark::node
