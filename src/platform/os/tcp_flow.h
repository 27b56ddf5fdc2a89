// How a bulk connection's TCP is set up, and how soon it can send.
#pragma once

#include "base/units.h"

namespace tidemark::os {

// Each falls back on what the kernel has, and allows this process.
enum class Congestion {
  // Sends a burst at once and never pauses, but is slow on a link that loses packets.
  kPrompt,
  // Paces itself and keeps its rate through losses, but nearly stops for 200 ms in every 10 s.
  kEven,
};

void tune_for_bulk(int socket, Congestion congestion);
void tune_for_a_lane(int socket);  // A write waits for each burst, so it must be kPrompt.

struct TcpFlow {
  std::uint64_t unsent_bytes = 0;
  std::uint64_t packet_bytes = 1;
  std::uint64_t packets_in_flight = 0;
  std::uint64_t window_packets = 1;  // The sender's.
  std::uint64_t unacknowledged_bytes = 0;
  std::uint64_t window_bytes = 1;      // The receiver's.
  std::uint64_t bytes_per_second = 1;  // Of pacing.
  Nanos round_trip{};
  std::uint64_t acknowledged_bytes = 0;
  int timeouts = 0;                      // In a row, of the oldest packet.
  bool has_heard_since_sending = false;  // New data, and not a packet that came before.

  // About how long the last of `bytes` would wait in the socket, if they were written now.
  Nanos wait_for(std::uint64_t bytes) const;
};

TcpFlow flow_of(int socket);

}  // namespace tidemark::os
