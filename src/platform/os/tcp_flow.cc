#include "os/tcp_flow.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <string_view>

namespace tidemark::os {
namespace {

constexpr int kBulkUnsentBytes = 256 * kKiB;
constexpr int kBulkReceiveBytes = 4 * kMiB;

bool use_algorithm(int socket, std::string_view name) {
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

void use(int socket, Congestion congestion) {
  if (congestion == Congestion::kEven) {
    use_algorithm(socket, "bbr");
  } else if (!use_algorithm(socket, "cubic")) {
    use_algorithm(socket, "reno");
  }
}

std::uint64_t less(std::uint64_t from, std::uint64_t part) { return from - std::min(from, part); }

double ratio(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

void tune_for_bulk(int socket, Congestion congestion) {
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kBulkUnsentBytes, sizeof kBulkUnsentBytes);
  // The kernel would open the receive window over many round trips. A high mark opens it at once,
  // and unlike SO_RCVBUF it needs no privilege, and leaves the buffer free to grow.
  for (const int mark : {kBulkReceiveBytes, 1}) {
    setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
  }
  use(socket, congestion);
}

void tune_for_a_lane(int socket) { use(socket, Congestion::kPrompt); }

Nanos TcpFlow::wait_for(std::uint64_t bytes) const {
  const std::uint64_t to_send = unsent_bytes + bytes;
  const std::uint64_t packets = packets_in_flight + (to_send + packet_bytes - 1) / packet_bytes;
  const double windows =
      std::max(ratio(packets, window_packets), ratio(unacknowledged_bytes + to_send, window_bytes));
  const double seconds =
      std::max((windows - 1) * to_seconds(round_trip), ratio(unsent_bytes, bytes_per_second));
  return duration_cast<Nanos>(std::min(seconds, 60.0) * 1s);
}

TcpFlow flow_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  const std::uint64_t packet_bytes = std::max(info.tcpi_snd_mss, 1U);
  return {.unsent_bytes = info.tcpi_notsent_bytes,
          .packet_bytes = packet_bytes,
          .packets_in_flight =
              less(info.tcpi_unacked + info.tcpi_retrans, info.tcpi_sacked + info.tcpi_lost),
          .window_packets = std::max(info.tcpi_snd_cwnd, 1U),
          .unacknowledged_bytes =
              less(info.tcpi_bytes_sent, info.tcpi_bytes_retrans + info.tcpi_bytes_acked),
          .window_bytes = std::max<std::uint64_t>(info.tcpi_snd_wnd, packet_bytes),
          .bytes_per_second = std::max<std::uint64_t>(info.tcpi_pacing_rate, 1),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .timeouts = info.tcpi_retransmits,
          .has_heard_since_sending = info.tcpi_last_data_recv < info.tcpi_last_data_sent};
}

}  // namespace tidemark::os
