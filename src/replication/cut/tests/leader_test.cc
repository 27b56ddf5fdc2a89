#include <gtest/gtest.h>

#include "cut/tests/site.h"

namespace tidemark::cut {
namespace {

TEST(CutLeader, ServesItsOwnLoopWhileItTellsALargeSite) {
  Site site(200);
  std::size_t in_this_turn = 0;
  std::size_t most_in_a_turn = 0;
  site.world.network().tap([&](const fake::Network::Route& route, const env::Message&) {
    if (!route.is_reply) return;
    most_in_a_turn = std::max(most_in_a_turn, ++in_this_turn);
    if (in_this_turn == 1) site.nodes[0].machine.env().loop.post([&] { in_this_turn = 0; });
  });
  site.start_load({});
  site.world.run_for(500ms);
  most_in_a_turn = 0;
  EXPECT_GE(site.whole_cuts_during(500ms), 12);
  EXPECT_GT(most_in_a_turn, 0);
  EXPECT_LE(most_in_a_turn, 20);
  site.world.network().tap([](const auto&, const auto&) {});
}

}  // namespace
}  // namespace tidemark::cut
