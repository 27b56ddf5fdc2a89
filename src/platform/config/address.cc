#include "config/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <array>
#include <charconv>
#include <optional>

#include "config/quantity.h"

namespace tidemark::config {
namespace {

std::optional<std::string> canonical_ip(int family, const std::string& host) {
  in6_addr binary{};
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (host.contains('\0') || inet_pton(family, host.c_str(), &binary) != 1) return std::nullopt;
  return inet_ntop(family, &binary, text.data(), text.size());
}

std::optional<std::string> canonical_host(const std::string& host) {
  if (host.starts_with('[') && host.ends_with(']')) {
    return canonical_ip(AF_INET6, host.substr(1, host.size() - 2));
  }
  // With the dash, so that "192.0.2.1-60" does not pass as a name.
  if (host.find_first_not_of("0123456789.-") == std::string::npos) {
    return canonical_ip(AF_INET, host);
  }
  constexpr std::size_t kLongestDnsName = 253;
  std::string name = absl::AsciiStrToLower(host);
  if (name.size() > kLongestDnsName || !absl::ascii_isalnum(name.front()) || name.contains("..") ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") != std::string::npos) {
    return std::nullopt;
  }
  return name;
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const auto host = canonical_host(std::string(text.substr(0, colon)));
  if (!host || colon == std::string_view::npos || text.ends_with(']')) {
    return fail(
        "cannot read {}: write HOST:PORT with no scheme, such as \"192.0.2.1:7400\" or "
        "\"[2001:db8::1]:7400\"",
        quote(text));
  }
  Address address{.host = *host};
  const std::string port(text.substr(colon + 1));
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), address.port);
  if (error != std::errc{} || end != port.data() + port.size() || address.port == 0) {
    return fail("the port in {} must be a number from 1 to 65535", quote(text));
  }
  return address;
}

std::string format_address(const Address& address) {
  if (address.host.contains(':')) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace tidemark::config
