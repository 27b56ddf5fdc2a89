// Cuts, for one node of the source site. Loop thread only.
//
// Every node follows the leader's clock and vouches for its shards. The node that is the leader
// also sets the grid of cut times, and numbers each cut once it is due. Two nodes that both think
// they lead cost cuts, never a wrong one.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "cut/budget.h"
#include "cut/gate.h"
#include "env/env.h"

namespace tidemark::cut {

struct Options {
  std::string node;
  std::uint64_t epoch = 0;              // Nodes of other epochs are refused.
  std::vector<std::string> site_nodes;  // Peers with other names are refused.
  std::vector<std::string> shards;      // A cut waits for these, and for any other that has joined.
  Nanos period = 25ms;
  Nanos hold_limit = 2ms;        // At most 20 ms.
  bool passes_laggards = false;  // See cut/laggards.h.

  bool has_node(const std::string& name) const { return std::ranges::count(site_nodes, name) > 0; }
};

struct Stats {
  // Of this node.
  std::optional<Nanos> bound_width;  // latest - earliest, now. None without a leader.
  std::uint64_t marked = 0;
  std::uint64_t completed = 0;
  std::uint64_t highest_number = 0;  // Of any cut that it has heard of.
  // How many replies were held for up to 1 us << index. Each counts in its first bucket only.
  std::vector<std::uint64_t> holds;
  Nanos longest_hold{};
  std::uint64_t long_holds = 0;  // Replies that were held past the limit, for whatever reason.
  // One was on purpose in the last ten minutes, because no cut had completed for long.
  bool has_held_long_lately = false;
  // At the leader: the laggards, and once no cut has completed for 1 s, all that did not vouch.
  std::vector<std::string> blocking_shards;
  Nanos period{};
};

class Cuts {
 public:
  // Listens on the service "cut" while it lives.
  static std::unique_ptr<Cuts> start(env::Env env, Options options);
  virtual ~Cuts() = default;

  // The site's leader, which may be this node; empty if none. Each time that this node becomes
  // the leader, it starts a new term.
  virtual void set_leader(const std::string& node) = 0;
  // This node answers for `shard` from now on. Destroy the gate before this object.
  // The shard has no other gate here.
  virtual std::unique_ptr<Gate> join(const std::string& shard, GateEvents events) = 0;
  // Replaces Options::shards.
  virtual void wait_for(std::vector<std::string> shards) = 0;
  // Takes all but the node, the epoch and the shards. A leader may start a new term for that.
  virtual void retune(const Options& options) = 0;
  virtual Budget& budget() = 0;
  virtual Stats stats() const = 0;
  // This node leads, and cuts are blocked since no other node can follow its clock.
  virtual bool is_out_of_reach() const = 0;
};

}  // namespace tidemark::cut
