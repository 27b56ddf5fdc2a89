#include "rejoin/salvage_reader.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

// Its older content, laid over the promoted image, would undo writes that the image has.
TEST(Salvage, IsEmptyIfAStandInShippedMoreThanTheDiskKept) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  ASSERT_OK(site.cut_power_in_mid_sync(victim));
  ASSERT_OK(site.await_commits());
  site.oracle().expect_handover(true);
  ASSERT_OK(site.promote("west"));
  site.run_for(3s);
  site.hosts().start(host(victim));
  site.run_for(3s);

  int pieces = 0;
  EXPECT_OK(rejoin::read_salvage(site.console("east").env(), simulator::await_in(site.world()),
                                 host(victim), site.fresh_status("west"),
                                 site.config().shards.at(shard(victim)),
                                 [&](const auto&, ByteView) {
                                   ++pieces;
                                   return Status{};
                                 }));
  EXPECT_EQ(pieces, 0);
}

}  // namespace
}  // namespace tidemark::takeover
