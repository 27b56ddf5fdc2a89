// Nodes that start together on few cores must not bury each other in handshakes.
#include <gtest/gtest.h>

#include "group/lines.h"
#include "node/tests/group.h"
#include "notes/notebook.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

// Each call begins with a request numbered 1.
void count_calls(Group& group, const std::string& from, int& calls) {
  group.world.network().tap([&calls, from](const auto& route, const env::Message& message) {
    if (route.service != group::kService || route.is_reply || route.from != from) return;
    if (wire::unpack<group::proto::Request>(message.head)->id() == 1) ++calls;
  });
}

// With no etcd, new nodes search for a config.
void start_without_etcd(Group& group) {
  for (const char* site : {"east", "west"}) group.world.etcd(site).faults().down = true;
  for (const auto& [name, node] : group.file.nodes) {
    if (name != "east-0") group.start(name);
  }
}

TEST(Search, WaitsForPeersThatHaveTakenItsCall) {
  Group group(1, {.east_nodes = 12, .west_nodes = 12});
  start_without_etcd(group);
  group.world.run_for(100ms);
  for (const auto& [name, node] : group.file.nodes) {
    if (name != "east-0") group.machine(name).pause();
  }
  int calls = 0;
  count_calls(group, "east-0", calls);
  group.start("east-0");
  group.world.run_for(9s);
  EXPECT_EQ(calls, 8);
}

TEST(Search, ChangesPeersThatAnswerEverMoreSeldom) {
  Group group(1, {.east_nodes = 12, .west_nodes = 12});
  start_without_etcd(group);
  int calls = 0;
  count_calls(group, "east-0", calls);
  group.start("east-0");
  group.world.run_for(60s);
  EXPECT_GT(calls, 8);
  EXPECT_LE(calls, 8 * 8);
}

TEST(UncalledStandby, AsksForTheEpochOnTheLinesThatItHas) {
  Group group(1, {.east_nodes = 2, .west_nodes = 2, .shards = 12});
  for (const auto& [name, node] : group.file.nodes) group.start(name);
  group.world.run_for(5s);
  group.world.etcd("east").faults().down = true;
  for (const char* node : {"east-0", "east-1"}) {
    group.machine(node).kill();
    group.start(node);
  }
  group.world.run_for(10s);
  int on_new_lines = 0;  // A tap sees no earlier channel.
  group.world.network().tap([&](const auto& route, const env::Message&) {
    on_new_lines += route.service == notes::kNotebookService ? 1 : 0;
  });
  group.world.run_for(20s);
  EXPECT_EQ(on_new_lines, 0);
}

}  // namespace
}  // namespace tidemark::node
