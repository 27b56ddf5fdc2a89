// A host that crashes again and again, each time at the same point of its start.
#include <gtest/gtest.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

class CrashLoop : public testing::TestWithParam<fake::Crash> {
 protected:
  void crash() {
    fake::Machine& machine = site.machine(host(victim));
    GetParam() == fake::Crash::kKill ? machine.kill() : machine.power_cut();
  }
  void loop(const std::function<void()>& live) {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
    site.measure(victim);
    for (int life = 0; life < 16; ++life) {
      crash();
      site.run_for(1500ms);
      site.hosts().start(host(victim));
      live();
    }
    EXPECT_LT(site.peak_lag(), 10s);
    EXPECT_OK(site.recover());
  }

  Site site{1};
  int victim = 0;
};

// mirror-before-unsealing
TEST_P(CrashLoop, AtItsFirstChangeOfItsKeyHoldsNoImageBack) {
  loop([this] {
    const std::uint64_t before = site.key(victim).serial();
    site.world().run_until([&] { return site.key(victim).serial() != before; }, 5s);
  });
}

TEST_P(CrashLoop, AsSoonAsItServesHoldsNoImageBack) {
  loop([this] {
    EXPECT_TRUE(
        site.world().run_until([&] { return site.exposure(victim) != "it does not serve"; }, 5s));
  });
  EXPECT_LT(site.peak_lag(), 3s);  // Each life lets a cut through.
}

TEST_P(CrashLoop, AtAnyMomentOfItsStartHoldsNoImageBack) {
  loop([this] { site.run_for(site.world().random().between(0ms, 120ms)); });
}

INSTANTIATE_TEST_SUITE_P(Either, CrashLoop,
                         testing::Values(fake::Crash::kKill, fake::Crash::kPowerCut));

}  // namespace
}  // namespace tidemark::takeover
