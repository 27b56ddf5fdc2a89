#include "os/tcp_flow.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

// Empty if it is no TCP socket.
std::string algorithm_of(int socket) {
  std::array<char, 17> name{};
  socklen_t size = name.size() - 1;
  return getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 ? name.data()
                                                                                  : "";
}

class Flow : public testing::Test {
 protected:
  double wait_ms(std::uint64_t bytes) const { return to_seconds(flow.wait_for(bytes)) * 1e3; }

  TcpFlow flow{.packet_bytes = 1000,
               .packets_in_flight = 50,
               .window_packets = 100,
               .unacknowledged_bytes = 50'000,
               .window_bytes = 1'000'000,
               .bytes_per_second = 10'000'000,
               .round_trip = 40ms};
};

TEST_F(Flow, WhatExceedsTheSendersWindowWaitsForRoundTrips) {
  EXPECT_EQ(wait_ms(50'000), 0);
  EXPECT_NEAR(wait_ms(100'000), 20, 0.1);
  flow.window_packets = 4;  // As while BBR measures the round trip.
  EXPECT_GT(wait_ms(1), 200);
}

TEST_F(Flow, TheReceiversWindowAndPacingCountToo) {
  flow.unsent_bytes = 30'000;
  EXPECT_NEAR(wait_ms(1), 3, 0.1);
  flow.window_bytes = 50'000;
  EXPECT_NEAR(wait_ms(20'000), 40, 0.1);
}

TEST(BulkSocket, IsPromptAndReadyForABurstAndStillWakesForOneByte) {
  const Descriptor bulk(socket(AF_INET, SOCK_STREAM, 0));
  const auto option = [&](int name) {
    int value = 0;
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(bulk.get(), SOL_SOCKET, name, &value, &size), 0);
    return value;
  };
  const int usual_buffer = option(SO_RCVBUF);
  tune_for_bulk(bulk.get(), Congestion::kPrompt);
  EXPECT_GT(option(SO_RCVBUF), usual_buffer);
  EXPECT_EQ(option(SO_RCVLOWAT), 1);
  EXPECT_THAT(algorithm_of(bulk.get()), testing::AnyOf("cubic", "reno"));
}

class BulkChannel : public NetworkTest {
 protected:
  static std::ptrdiff_t even_sockets() {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                                 [](const auto& entry) {
                                   return algorithm_of(std::stoi(entry.path().filename())) == "bbr";
                                 });
  }
};

TEST_F(BulkChannel, FlowsEvenlyOnlyWhileItHasABacklog) {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM, 0));
  tune_for_bulk(probe.get(), Congestion::kEven);
  if (algorithm_of(probe.get()) != "bbr") GTEST_SKIP() << "this kernel offers no BBR";
  start("a");
  start("b");
  dial("a", "b", {.silence_limit = 2s, .bulk = true});
  ASSERT_TRUE(passes_a_message());
  const auto usual = even_sockets();
  caller_.channel->send({.head = "old", .is_backlog = true});
  EXPECT_EQ(even_sockets(), usual + 1);
  EXPECT_TRUE(run_until([&] { return even_sockets() == usual; }));
  EXPECT_TRUE(passes_a_message());
}

}  // namespace
}  // namespace tidemark::os
