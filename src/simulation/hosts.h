// The machines of both sites, each running the product's own node, and what has been done to them.
// Kill, pause or cut the power through machine(); a node stays dead until start().
#pragma once

#include <map>
#include <memory>
#include <string>

#include "node/node.h"
#include "sim/world.h"

namespace tidemark::simulation {

class Hosts {
 public:
  Hosts(sim::World& world, config::Config config);  // Starts no node.
  ~Hosts();

  sim::World& world() const { return world_; }
  const config::Config& config() const { return config_; }
  sim::Machine& machine(const std::string& name) const { return world_.machine(name); }
  // Null unless it is running, and not paused.
  node::Node* node(const std::string& name) const;
  std::uint64_t starts(const std::string& name) const { return hosts_.at(name).starts; }

  // Kills it first if it runs. `config` must outlive the node.
  void start(const std::string& name, const config::Config& config);
  void start(const std::string& name) { start(name, config_); }
  void start_the_dead();
  void stop(const std::string& name);  // Like SIGTERM.
  bool is_stopping(const std::string& name) const { return hosts_.at(name).is_stopping; }

  // These harm a disk, which excuses a copy that is missing from it. The first two kill the node.
  void wipe(const std::string& name);
  void restore(const std::string& name, const sim::Disk::Snapshot& snapshot);
  void flip_bit(const std::string& name, std::string_view path_part);
  void note_damage(const std::string& name);
  bool is_damaged(const std::string& name) const { return hosts_.at(name).is_damaged; }
  // When its disk was last wiped or restored.
  Nanos swapped_at(const std::string& name) const { return hosts_.at(name).swapped_at; }
  bool is_harmed(const std::string& name) const {
    return is_damaged(name) || swapped_at(name) != Nanos::min();
  }

  // Its own disk has given this run of it a reason to fail requests, or it was told to stop.
  bool may_fail(const std::string& name) const;
  // Changes whenever it may have lost unflushed writes.
  std::uint64_t loss_mark(const std::string& name) const;
  // When a machine, a disk, the network or etcd inside the site was last seen to have a fault.
  Nanos troubled_at(const std::string& site) const { return troubled_at_.at(site); }

 private:
  struct Host {
    std::unique_ptr<node::Node> node;
    std::uint64_t starts = 0;
    std::uint64_t flips = 0;
    bool is_damaged = false;
    Nanos swapped_at = Nanos::min();
    bool may_fail = false;
    bool is_stopping = false;
  };

  bool has_disk_fault(const std::string& name) const;
  bool is_troubled(const std::string& site) const;
  void watch();

  sim::World& world_;
  config::Config config_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Nanos> troubled_at_;
};

}  // namespace tidemark::simulation
