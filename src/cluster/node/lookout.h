// Watches the nodes with which this one shares a shard, and signs an order that replaces one only
// by what it has seen itself; see group/rebuilds.h. So a new leader restarts no clock. Loop thread
// only.
#pragma once

#include "group/roster_book.h"
#include "node/node.h"

namespace tidemark::node {

class Lookout {
 public:
  // The references outlive it.
  Lookout(env::Env env, const config::Config& config, const config::Node& self, const Node& node,
          const group::RosterBook& book);

  void look();  // Call it regularly, while the config allows rebuilds.
  void forget() { missed_since_.clear(); }
  std::map<std::string, Nanos> missed() const;  // For how long, by node.
  bool has_given_up_on(const std::string& node) const;
  Result<Bytes> sign(const group::Roster& draft) const;

 private:
  std::vector<std::string> watched() const;
  Status check_as_witness(const group::Roster& draft, const std::string& absent) const;

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  const Node& node_;
  const group::RosterBook& book_;
  std::map<std::string, Nanos> missed_since_;
  bool is_looking_ = false;
  group::Lines lines_{env_};
};

}  // namespace tidemark::node
