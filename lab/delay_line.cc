#include "lab/delay_line.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <cstdio>
#include <deque>
#include <random>
#include <thread>

#include "lab/servant.h"

namespace tidemark::lab {
namespace {

using Clock = std::chrono::steady_clock;

Result<os::Descriptor> open_wan(const Path& network) {
  const os::Descriptor space(::open(network.c_str(), O_RDONLY));
  if (::setns(space.get(), CLONE_NEWNET) != 0) return os::cannot("enter", network.string());
  os::Descriptor tun(::open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  if (!tun.is_open()) return os::cannot("open", "/dev/net/tun");
  ifreq request{{"wan"}};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (::ioctl(tun.get(), TUNSETIFF, &request) != 0) return os::cannot("attach to", "wan");
  return tun;
}

void wait_for_packet(int device, Nanos limit) {
  pollfd watch{.fd = device, .events = POLLIN};
  const timespec time{limit / 1s, (limit % 1s).count()};
  ::ppoll(&watch, 1, &time, nullptr);
}

[[noreturn]] void carry(int from, int to, const Passage& passage) {
  struct Packet {
    Clock::time_point due;
    Bytes bytes;
  };
  std::deque<Packet> under_way;
  Bytes buffer(kLinkMtu, '\0');
  std::mt19937_64 random(std::random_device{}());
  std::bernoulli_distribution lost(passage.loss_percent / 100);
  std::uniform_int_distribution jitter(-passage.jitter.count(), passage.jitter.count());

  for (;;) {
    const ssize_t size = ::read(from, buffer.data(), buffer.size());
    if (size < 0 && errno != EAGAIN) {
      std::perror("wan");
      ::_exit(1);
    }
    if (size > 0 && !lost(random)) {
      under_way.push_back(
          {Clock::now() + passage.round_trip / 2 + Nanos(jitter(random)), buffer.substr(0, size)});
    }
    const auto now = Clock::now();
    if (!under_way.empty() && under_way.front().due <= now) {
      // A packet that the far side does not take is lost, as on any link.
      const Bytes& bytes = under_way.front().bytes;
      std::ignore = ::write(to, bytes.data(), bytes.size());
      under_way.pop_front();
    } else if (size < 0) {
      const Nanos until_due = under_way.empty() ? 1h : under_way.front().due - now;
      wait_for_packet(from, until_due);
    }
  }
}

}  // namespace

Status run_delay_line(const Path& one_namespace, const Path& other_namespace,
                      const Passage& passage) {
  const auto one = open_wan(one_namespace);
  TRY(one);
  const auto other = open_wan(other_namespace);
  TRY(other);
  ::setpriority(PRIO_PROCESS, 0, -10);  // A real link does not slow down when the hosts are busy.
  const std::jthread back([&] { carry(other->get(), one->get(), passage); });
  say_ready();
  carry(one->get(), other->get(), passage);
}

}  // namespace tidemark::lab
