#include "config/claims.h"

#include "config/address.h"
#include "config/quantity.h"

namespace tidemark::config {
namespace {

std::string machine_of(const Address& address) {
  return address.host.starts_with("127.") || address.host == "::1" ? "localhost" : address.host;
}

}  // namespace

void Claims::port(const Address& owner, const Address& listener, const Field& by) {
  auto& users = ports_[{machine_of(owner), listener.port}];
  for (const auto& [other, field] : users) {
    if (other.host == listener.host || is_wildcard(other) || is_wildcard(listener)) {
      return by.refuse("{} is also used by {}: choose another port", format_address(listener),
                       field.where());
    }
  }
  users.emplace_back(listener, by);
}

void Claims::path(const Address& owner, const std::string& path, const Field& by) {
  const auto [first, is_new] = paths_.try_emplace({machine_of(owner), path}, by);
  if (!is_new) {
    by.refuse("{} is also used on the same host by {}: choose another path", quote(path),
              first->second.where());
  }
}

}  // namespace tidemark::config
