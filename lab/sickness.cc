#include "lab/sickness.h"

#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <poll.h>

#include <array>
#include <csignal>
#include <deque>
#include <thread>

#include "lab/disks.h"
#include "lab/network.h"
#include "lab/servant.h"

namespace tidemark::lab {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Nanos kCpuPeriod = 200ms;
constexpr int kMostHeldPackets = 65536;

timespec timespec_of(Nanos time) { return {time / 1s, (time % 1s).count()}; }

Status set_network_delay(const Layout& layout, const Member& member, Nanos delay) {
  const Servant servant{layout, member.name + "-network"};
  const std::string queue = std::to_string(member.group);
  const auto change_rule = [&](const char* change) {
    return configure_site(layout.slot, member.site,
                          {"iptables", "--table", "mangle", change, "OUTPUT", "--match", "owner",
                           "--gid-owner", queue, "!", "--destination", member.address, "--jump",
                           "NFQUEUE", "--queue-num", queue, "--queue-bypass"},
                          "");
  };
  if (servant.process()) {
    TRY(change_rule("--delete"));
    TRY(servant.end(SIGKILL));
  }
  if (delay == 0ns) return {};
  TRY(servant.start({kSlowNetwork, queue, fmt::format("--network={}us", delay / 1us)},
                    layout.slot.namespace_path(member.site)));
  return change_rule("--append");
}

Status set_cpu_share(const Layout& layout, const Member& member, double percent) {
  const Servant servant{layout, member.name + "-cpu"};
  TRY(servant.end(SIGTERM));
  if (percent >= 100) return {};
  return servant.start({kSlowCpu, layout.record_of(member.name), fmt::format("--cpu={}", percent)});
}

}  // namespace

Status set_sickness(const Layout& layout, const Member& member, const Sickness& sickness) {
  TRY(set_disk_delay(layout, member, sickness.disk));
  TRY(set_network_delay(layout, member, sickness.network));
  return set_cpu_share(layout, member, sickness.cpu_percent);
}

Status run_slow_network(std::uint16_t queue, Nanos delay) {
  struct Packet {
    std::uint32_t id;
    Clock::time_point arrived;
  };
  std::deque<Packet> held;
  const auto hold = [](nfq_q_handle*, nfgenmsg*, nfq_data* packet, void* list) {
    static_cast<decltype(held)*>(list)->push_back(
        {ntohl(nfq_get_msg_packet_hdr(packet)->packet_id), Clock::now()});
    return 0;
  };
  nfq_handle* netlink = nfq_open();
  nfq_q_handle* packets = netlink ? nfq_create_queue(netlink, queue, hold, &held) : nullptr;
  if (packets == nullptr || nfq_set_mode(packets, NFQNL_COPY_META, 0) < 0 ||
      nfq_set_queue_maxlen(packets, kMostHeldPackets) < 0) {
    return os::cannot("open", "a netfilter queue");
  }
  nfnl_rcvbufsiz(nfq_nfnlh(netlink), 16 * kMiB);
  say_ready();

  for (std::array<char, 8 * kKiB> message{};;) {
    for (; !held.empty() && held.front().arrived + delay <= Clock::now(); held.pop_front()) {
      nfq_set_verdict(packets, held.front().id, NF_ACCEPT, 0, nullptr);
    }
    const Nanos until_due = held.empty() ? 1h : held.front().arrived + delay - Clock::now();
    const timespec limit = timespec_of(std::max(until_due, 0ns));
    pollfd watch{.fd = nfq_fd(netlink), .events = POLLIN};
    if (::ppoll(&watch, 1, &limit, nullptr) <= 0) continue;
    const ssize_t size = ::recv(watch.fd, message.data(), message.size(), 0);
    if (size > 0) nfq_handle_packet(netlink, message.data(), static_cast<int>(size));
  }
}

Status run_slow_cpu(const Path& record, double percent) {
  const sigset_t end = block_sigterm();
  const auto awake = std::chrono::duration_cast<Nanos>(kCpuPeriod * percent / 100);
  const timespec asleep = timespec_of(kCpuPeriod - awake);
  say_ready();
  for (;; std::this_thread::sleep_for(awake)) {
    const auto process = Process::find(record);
    if (process) process->signal(SIGSTOP);
    const bool is_over = ::sigtimedwait(&end, nullptr, &asleep) == SIGTERM;
    if (process) process->signal(SIGCONT);
    if (is_over) return {};
  }
}

}  // namespace tidemark::lab
