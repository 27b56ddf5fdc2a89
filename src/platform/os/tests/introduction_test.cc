#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

struct Member final : Introducer {
  ByteView introduction() const override { return own; }
  Status meet(const env::Peer&, ByteView theirs) override {
    if (theirs == "unwelcome") return fail("it is unwelcome");
    heard = theirs;
    return {};
  }

  Bytes own;
  Bytes heard;
};

class Introductions : public NetworkTest {
 protected:
  Introductions() {
    a_.own = "a";
    b_.own = "b";
    start("a", {}, &a_);
    start("b", {}, &b_);
    dial("a", "b");
  }

  Member a_;
  Member b_;
};

TEST_F(Introductions, EachEndHasTheOthersNewestBeforeItsMessage) {
  for (const Bytes later : {"", "+"}) {
    a_.own += later;
    ASSERT_TRUE(passes_a_message());
    EXPECT_EQ(b_.heard, a_.own);
    b_.own += later;
    caller_.received.clear();
    callee_.channel->send({"answer"});
    ASSERT_TRUE(run_until([&] { return !caller_.received.empty(); }));
    EXPECT_EQ(a_.heard, b_.own);
  }
}

TEST_F(Introductions, NoMessageFollowsOneThatIsRefused) {
  ASSERT_TRUE(passes_a_message());
  a_.own = "unwelcome";
  EXPECT_FALSE(passes_a_message());
  EXPECT_EQ(callee_.received.size(), 1);
  dial("a", "b");
  EXPECT_FALSE(passes_a_message());
  EXPECT_THAT(why_closed(caller_), testing::HasSubstr("it is unwelcome"));
}

}  // namespace
}  // namespace tidemark::os
