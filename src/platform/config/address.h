// Network addresses as text: "192.0.2.1:7400", "[2001:db8::1]:7400", "mbx1.example.org:7400".
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::config {

// The host comes without brackets and in one spelling, so that equal hosts compare equal.
Result<Address> parse_address(std::string_view text);
std::string format_address(const Address& address);

inline bool is_wildcard(const Address& address) {
  return address.host == "0.0.0.0" || address.host == "::";
}

// Where others find something that `node` listens on.
inline Address as_reached(const Address& listener, const Node& node) {
  return is_wildcard(listener) ? Address{node.address.host, listener.port} : listener;
}

}  // namespace tidemark::config
