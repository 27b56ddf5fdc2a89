#include <gmock/gmock.h>

#include "mirror/checked_file.h"
#include "mirror/tail.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

// Doing it twice undoes it. Gives the tail's end.
std::uint64_t falsify(Site& site, const mirror::proto::TailName& name) {
  site.machine(name.node()).kill();
  fake::Disk& disk = site.machine(name.node()).disk();
  const std::string path = fmt::format("/data/tails/{:x}", name.id());
  mirror::proto::Tail tail = mirror::Tail::decode(mirror::read_file(disk, path, kGiB).value())
                                 .value()
                                 .part({}, UINT64_MAX);
  for (mirror::proto::Run& run : *tail.mutable_runs()) {
    for (std::uint64_t& voucher : *run.mutable_vouchers()) voucher ^= 1U;
  }
  EXPECT_OK(mirror::write_file(disk, path, mirror::with_checksum(tail.SerializeAsString())));
  site.hosts().start(name.node());
  site.run_for(2s);
  return tail.end();
}

TEST(TailRecovery, TakesBackNoRecordThatItDidNotVouchFor) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  ASSERT_OK(site.cut_power_in_mid_sync(victim));
  const mirror::ShardKey seal = site.key(victim);
  mirror::proto::TailName whole;  // One neighbour is fed later, and may lack the last writes.
  for (const mirror::proto::TailName& name : seal.tails()) {
    if (falsify(site, name) == seal.end()) whole = name;
  }
  site.hosts().start(host(victim));
  site.run_for(5s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::SEALED);
  EXPECT_FALSE(site.client(victim).is_ready());
  falsify(site, whole);
  EXPECT_OK(site.recover());
}

}  // namespace
}  // namespace tidemark::takeover
