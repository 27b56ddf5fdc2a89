// A stall of 2 s, such as a shared disk makes every day, costs only those 2 s.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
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
      if (!key.starts_with(mirror::kKeyPrefix)) return;
      EXPECT_LE(mirror::parse_key(key, entry)->shard_key.state(), mirror::ShardKey::MIRRORED)
          << key;
    });
  }
  void TearDown() override { EXPECT_OK(site.catch_up()); }

  Fault pause_of(const std::string& node) {
    return [&machine = site.machine(node)](bool begins) {
      begins ? machine.pause() : machine.resume();
    };
  }
  Fault etcd_stall_of(const std::string& node) {
    return [node, &cut_off = site.world().etcd("east").faults().unreachable_from](bool begins) {
      begins ? void(cut_off.insert(node)) : cut_off.clear();
    };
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

TEST_F(EverydayStall, OfTheLeadersWritesToEtcdKeepsItsLead) { stall(etcd_stall_of(host(leader))); }

// The shard between them can neither be mirrored nor go alone meanwhile.
TEST_F(EverydayStall, OfBothNeighboursAndOfItsCallsToEtcdIsNoTakeover) {
  stall([this](bool begins) {
    pause_of(host(leader + 2))(begins);
    pause_of(host(leader + 3))(begins);
    etcd_stall_of(host(leader + 1))(begins);
  });
}

TEST_F(EverydayStall, OfEveryDiskAtOnceIsNoTakeover) {
  stall([this](bool begins) {
    for (int index = 0; index < kHosts; ++index) {
      site.machine(host(index)).timing().disk = begins ? fake::kHung : 0ns;
    }
  });
}

}  // namespace
}  // namespace tidemark::takeover
