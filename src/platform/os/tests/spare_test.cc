#include "env/spare.h"

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

class SpareConnection : public NetworkTest {
 protected:
  void SetUp() override {
    start("a");
    start("b");
  }

  std::unique_ptr<env::Channel> call_ahead(const std::string& node) {
    auto spare = networks_.at("a")->connect(node, env::kSpareService, {}, {});
    EXPECT_TRUE(run_until([&] { return spare->is_taken(); }));
    return spare;
  }
};

TEST_F(SpareConnection, IsTakenOverByACallToTheSameNode) {
  const auto elsewhere = call_ahead("a");
  auto spare = call_ahead("b");
  // Calls leave it alone until its handshake is done.
  for (int call = 0; call < 20 && spare->is_taken(); ++call) {
    dial("a", "b");
    ASSERT_TRUE(passes_a_message());
  }
  EXPECT_FALSE(spare->is_taken());
  EXPECT_TRUE(elsewhere->is_taken());
  spare.reset();
  EXPECT_TRUE(passes_a_message());
  EXPECT_EQ(callee_.channel->peer().name, "a");
}

TEST_F(SpareConnection, ToANodeThatHasRestartedCostsOneCallAtMost) {
  const auto spare = call_ahead("b");
  run_for(200ms);
  start("b");
  dial("a", "b");
  if (!passes_a_message()) dial("a", "b");
  EXPECT_TRUE(passes_a_message());
}

TEST_F(SpareConnection, EndsWithItsChannel) {
  auto spare = call_ahead("b");
  run_for(200ms);
  spare.reset();
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
}

}  // namespace
}  // namespace tidemark::os
