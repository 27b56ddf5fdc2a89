// Delays the packets of netfilter queues 0 to N - 1, one for each sender, as the jittery network of
// testing/scale/ports.h does. A connection's packets stay in order.
//
//     g++ -O2 -std=c++23 jitter.cc -lnetfilter_queue -lnfnetlink -o jitter
//     ./jitter N SLOWNESS_OF_THE_FIRST
#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

std::mt19937_64 dice(1);

double now_us() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1e3; }
double lognormal(double sigma) { return std::lognormal_distribution(0.0, sigma)(dice); }

struct Machine {
  double pass(double time) {
    time += slowness * 228 * (1 + lognormal(0.8));
    while (drawn_until < time) {
      const double begin = drawn_until + std::exponential_distribution(19e-6)(stall_dice);
      const double stall = 1420 * std::lognormal_distribution(0.0, 0.9)(stall_dice);
      stalls[begin] = drawn_until = begin + slowness * std::min(stall, 15e3);
      if (stalls.size() > 64) stalls.erase(stalls.begin());
    }
    const auto next = stalls.upper_bound(time);
    return next == stalls.begin() ? time : std::max(time, std::prev(next)->second);
  }

  std::mt19937_64 stall_dice{dice()};
  double slowness = 1;
  double drawn_until = now_us();
  std::map<double, double> stalls;
};

struct Flow {
  Machine* sender = nullptr;
  double last_due = 0;
};

std::map<std::pair<int, int>, Flow> flows;  // By their ports.
std::multimap<double, std::pair<nfq_q_handle*, std::uint32_t>> held;

int hold(nfq_q_handle* queue, nfgenmsg*, nfq_data* packet, void* sender) {
  unsigned char* bytes = nullptr;
  nfq_get_payload(packet, &bytes);
  std::uint16_t ports[2];
  std::memcpy(ports, bytes + (bytes[0] & 15) * 4, sizeof ports);
  Flow& flow = flows[{ports[0], ports[1]}];
  flow.sender = static_cast<Machine*>(sender);
  Machine* receiver = flows[{ports[1], ports[0]}].sender;
  double due = now_us();
  if (receiver != nullptr && receiver != sender) due = receiver->pass(flow.sender->pass(due));
  flow.last_due = std::max(flow.last_due, due);
  held.insert({flow.last_due, {queue, ntohl(nfq_get_msg_packet_hdr(packet)->packet_id)}});
  return 0;
}

}  // namespace

int main(int, char** words) {
  std::vector<Machine> machines(std::stoi(words[1]));
  machines[0].slowness = std::stod(words[2]);
  setpriority(PRIO_PROCESS, 0, -15);
  prctl(PR_SET_TIMERSLACK, 1);
  nfq_handle* netlink = nfq_open();
  for (std::size_t index = 0; index < machines.size(); ++index) {
    nfq_q_handle* queue = nfq_create_queue(netlink, index, hold, &machines[index]);
    nfq_set_mode(queue, NFQNL_COPY_PACKET, 64);
    nfq_set_queue_maxlen(queue, 65536);
    nfq_set_queue_flags(queue, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO);
  }
  nfnl_rcvbufsiz(nfq_nfnlh(netlink), 16 << 20);
  for (char message[8192];;) {
    for (; !held.empty() && held.begin()->first <= now_us(); held.erase(held.begin())) {
      const auto [queue, id] = held.begin()->second;
      nfq_set_verdict(queue, id, NF_ACCEPT, 0, nullptr);
    }
    const double wait = held.empty() ? 1e5 : std::clamp(held.begin()->first - now_us(), 0.0, 1e5);
    const timespec limit{0, static_cast<long>(wait * 1e3)};
    pollfd watch{.fd = nfq_fd(netlink), .events = POLLIN};
    if (ppoll(&watch, 1, &limit, nullptr) <= 0) continue;
    const ssize_t size = recv(watch.fd, message, sizeof message, 0);
    if (size > 0) nfq_handle_packet(netlink, message, static_cast<int>(size));
  }
}
