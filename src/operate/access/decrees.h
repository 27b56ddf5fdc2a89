// The decrees that a node knows: for each kind and name, the latest that an operator has signed.
//
// A decree holds whoever passes it on, and also once its signer's key is revoked. So any two nodes
// that have exchanged theirs agree, in whichever order they heard of them.
#pragma once

#include <map>

#include "access/access.pb.h"
#include "env/network.h"

namespace tidemark::access {

Status sign(env::Network& network, proto::Decree& decree);

class Decrees {
 public:
  static constexpr std::size_t kMostOfAKind = 4096;  // Further names are refused.
  using All = std::map<std::pair<proto::Decree::Kind, std::string>, proto::Decree>;

  // False if it has this one, or a later one.
  Result<bool> take(env::Network& network, const proto::Decree& decree);
  const All& all() const { return all_; }
  std::uint64_t hash() const { return hash_; }

 private:
  All all_;
  std::map<proto::Decree::Kind, std::size_t> counts_;
  std::uint64_t hash_ = 0;
};

}  // namespace tidemark::access
