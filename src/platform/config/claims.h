// Finds ports and paths that two settings would both use. Private to the loader.
//
// Nodes share a machine if their addresses name the same host; all loopback hosts are one.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/field.h"

namespace tidemark::config {

class Claims {
 public:
  // `owner` is the address of the node or the etcd member that makes the claim.
  void port(const Address& owner, const Address& listener, const Field& by);
  void path(const Address& owner, const std::string& path, const Field& by);

 private:
  std::map<std::pair<std::string, std::uint16_t>, std::vector<std::pair<Address, Field>>> ports_;
  std::map<std::pair<std::string, std::string>, Field> paths_;
};

}  // namespace tidemark::config
