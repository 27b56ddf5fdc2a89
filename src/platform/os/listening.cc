#include "os/listening.h"

#include <ifaddrs.h>

#include <algorithm>
#include <cstring>
#include <set>

namespace tidemark::os {
namespace {

namespace ip = boost::asio::ip;
using Addresses = std::set<ip::address>;

Addresses of_the_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  Addresses addresses;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const int family = one->ifa_addr == nullptr ? AF_UNSPEC : one->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), one->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (!endpoint.address().is_loopback()) addresses.insert(endpoint.address());
  }
  return addresses;
}

bool asks_for_loopback(const std::string& host) {
  boost::system::error_code not_numeric;
  ip::make_address(host, not_numeric);
  return !not_numeric || host.contains("localhost") || host.contains("loopback");
}

}  // namespace

Result<std::vector<ip::tcp::acceptor>> listen_on(boost::asio::io_context& context,
                                                 const config::Address& address) {
  const auto found = ask_the_system(address.host);
  TRY(found);
  const Addresses named(found->begin(), found->end());
  Addresses all = named;
  if (!asks_for_loopback(address.host) && std::ranges::any_of(named, &ip::address::is_loopback)) {
    all.merge(of_the_interfaces());
  }
  std::vector<ip::tcp::acceptor> acceptors;
  boost::system::error_code failure;
  for (const ip::address& one : all) {
    try {
      acceptors.emplace_back(context, ip::tcp::endpoint(one, address.port)).non_blocking(true);
    } catch (const boost::system::system_error& error) {
      failure = error.code();
      const bool is_elsewhere = failure.value() == EADDRNOTAVAIL || failure.value() == EAFNOSUPPORT;
      if (!is_elsewhere && named.contains(one)) return fail("{}", failure.message());
    }
  }
  if (acceptors.empty()) return fail("{}", failure.message());
  return acceptors;
}

}  // namespace tidemark::os
