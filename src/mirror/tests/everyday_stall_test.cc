// A stall of 2 s, such as a shared disk makes every day, costs only those 2 s.
#include <gmock/gmock.h>

#include "mirror/tests/site.h"
#include "simulator/expect.h"

namespace tidemark::mirror {
namespace {

using Fault = std::function<void(bool /*begins*/)>;

class EverydayStall : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    site.run_for(1s);
    leader = site.leader();
    site.world().etcd("east").on_write([this](const std::string& key, const env::Entry& entry) {
      EXPECT_TRUE(key != "leader" || entry.value == host(leader)) << entry.value;
      if (!key.starts_with(kKeyPrefix)) return;
      EXPECT_LE(parse_key(key, entry)->custody.state(), Custody::MIRRORED) << key;
    });
  }
  void TearDown() override { EXPECT_OK(site.catch_up()); }

  Fault pause_of(const std::string& node) {
    return [&machine = site.machine(node)](bool begins) {
      begins ? machine.pause() : machine.resume();
    };
  }
  // A commit meanwhile would rest on the other copy alone.
  void expect_commits_to_wait_for(const Fault& fault) {
    for (int round = 0; round < 3; ++round) {
      fault(true);
      site.run_for(200ms);
      const std::uint64_t committed = site.oracle().committed_cut();
      site.run_for(1800ms);
      EXPECT_EQ(site.oracle().committed_cut(), committed);
      fault(false);
      site.run_for(2s);
      EXPECT_GT(site.oracle().committed_cut(), committed);
    }
  }
  void stall(const Fault& fault) {
    for (int round = 0; round < 3; ++round) {
      fault(true);
      site.run_for(2s);
      fault(false);
      site.run_for(3s);
    }
  }

  Site site{7, config::Mirrors::kOn};
  int leader = 0;
};

TEST_F(EverydayStall, OfAFollowerIsNoTakeover) { stall(pause_of(host(leader + 2))); }

TEST_F(EverydayStall, OfTheLeaderKeepsItsLead) { stall(pause_of(host(leader))); }

TEST_F(EverydayStall, OfTheLeadersWritesToEtcdKeepsItsLead) {
  stall([this](bool begins) {
    auto& cut_off = site.world().etcd("east").faults().unreachable_from;
    begins ? void(cut_off.insert(host(leader))) : cut_off.clear();
  });
}

TEST_F(EverydayStall, OfAStandbysDiskDropsNoCopy) {
  expect_commits_to_wait_for(
      [this](bool begins) { site.machine("west-0").timing().disk = begins ? fake::kHung : 0ns; });
}

TEST_F(EverydayStall, OfAStandbysProcessDropsNoCopy) {
  expect_commits_to_wait_for(pause_of("west-0"));
}

}  // namespace
}  // namespace tidemark::mirror
