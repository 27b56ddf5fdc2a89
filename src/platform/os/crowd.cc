#include "os/crowd.h"

#include <fcntl.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>
#include <ranges>
#include <utility>

#include "config/config.h"
#include "os/descriptor.h"

namespace tidemark::os {
namespace {

constexpr std::size_t kSmallestCrowd = 8;

constexpr Nanos kLookInterval = 10ms;
constexpr double kCrowded = 1;
constexpr Nanos kRoundStep = 250us;
constexpr Nanos kShortestRound = 600us;  // A shorter one gathers too little to pay for its timer.
constexpr Nanos kLongestRound = 4ms;
constexpr int kFading = 1000;  // Calm for this many times a round's length ends the rounds.

long cores() { return std::max(sysconf(_SC_NPROCESSORS_ONLN), 1L); }

// The kernel calls an address of its own from that same address, and all of loopback from one.
// Nothing is sent. To bind would prove nothing where a balancer has allowed any address.
bool is_here(const config::Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(address.host.c_str(), "1", &hints, &found) != 0) return false;
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  const Descriptor probe(socket(found->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  auto* const from = reinterpret_cast<sockaddr*>(&own);
  if (connect(probe.get(), found->ai_addr, found->ai_addrlen) != 0 ||
      getsockname(probe.get(), from, &size) != 0) {
    return false;
  }
  const auto text_of = [size](const sockaddr* one) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(one, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    return std::string(text.data());
  };
  const std::string source = text_of(from);
  return source == text_of(found->ai_addr) || source.starts_with("127.");
}

}  // namespace

// The file reads "0.52 0.58 0.59 3/1021 4711", where 3 counts the caller too.
Gauge gauge_of_this_machine() {
  return [file = std::make_shared<Descriptor>(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)),
          count = static_cast<double>(cores())] {
    std::array<char, 128> room{};
    const ssize_t size = pread(file->get(), room.data(), room.size(), 0);
    std::string_view text(room.data(), std::max<ssize_t>(size, 0));
    text = text.substr(0, text.find('/'));
    text.remove_prefix(text.rfind(' ') + 1);
    int threads = 0;
    std::from_chars(text.begin(), text.end(), threads);
    return threads / count;
  };
}

std::size_t nodes_on_this_machine(const config::Config& config) {
  return std::ranges::count_if(config.nodes | std::views::values, is_here, &config::Node::address);
}

bool is_a_crowd(std::size_t nodes) {
  return nodes >= std::max<std::size_t>(kSmallestCrowd, cores() / 2);
}

Nanos Rounds::length(Nanos now) {
  if (now - looked_at_ >= kLookInterval) {
    length_ = std::max(length_ - (now - std::exchange(looked_at_, now)) / kFading, 0ns);
    if (gauge_() > kCrowded) length_ = std::min(length_ + kRoundStep, kLongestRound);
  }
  return length_ < kShortestRound ? 0ns : length_;
}

}  // namespace tidemark::os
