#include "mirror/tests/site.h"
#include "node/salvage_reader.h"
#include "simulation/expect.h"

namespace tidemark::mirror {
namespace {

// Its older content, laid over the promoted image, would undo answered writes.
TEST(Salvage, IsEmptyIfAStandInShippedMoreThanTheDiskKept) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  bool is_answered = false;
  site.client(victim).write({1, 0, 8192}, false, [&] { is_answered = true; });
  ASSERT_TRUE(site.world().run_until([&] { return is_answered; }));
  site.machine(host(victim)).disk().faults().keep_chance = 0;
  site.machine(host(victim)).power_cut();
  ASSERT_OK(site.await_state(victim, Custody::SEALED));
  ASSERT_OK(site.await_commits());
  site.oracle().expect_handover(true);
  ASSERT_OK(site.promote("west"));
  site.run_for(3s);
  site.hosts().start(host(victim));
  site.run_for(3s);

  int pieces = 0;
  EXPECT_OK(node::read_salvage(site.console("east").env(), simulation::await_in(site.world()),
                               host(victim), site.fresh_status("west"),
                               site.config().shards.at(shard(victim)), [&](const auto&, ByteView) {
                                 ++pieces;
                                 return Status{};
                               }));
  EXPECT_EQ(pieces, 0);
}

}  // namespace
}  // namespace tidemark::mirror
