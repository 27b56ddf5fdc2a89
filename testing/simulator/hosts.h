// The machines of both sites, each running the product's own node, and what has been done to them.
// Kill, pause or cut the power through machine(); a node stays dead until start().
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "fake/world.h"
#include "simulator/files.h"
#include "simulator/part.h"
#include "simulator/wounds.h"

namespace tidemark::simulator {

class Seating;

class Hosts {
 public:
  Hosts(fake::World& world, config::Config config);  // Starts no node.
  ~Hosts();

  fake::World& world() const { return world_; }
  // The operator's file. References to either stay valid, and keep their content, but for the
  // seats, which are the latest that any node has had.
  const config::Config& config() const { return files_.back().seated; }
  const Parts& parts() const { return files_.back().parts; }
  // What a command at the site acts on: not a file that awaits its reload, if any node runs there.
  config::Config held_config(const std::string& site) const;
  bool was_added(const Part& part) const { return !files_.front().parts.contains(part.name); }
  // The nodes of the site that any version of the file has given a copy of the shard.
  std::set<std::string> holders_of(const std::string& shard, const std::string& site) const;
  void follow_rosters();  // It does so every few milliseconds by itself.
  std::uint64_t moved_copies() const { return moved_copies_; }
  // Copies it to every host that has no file of its own. A node that it adds waits for install().
  void edit(config::Config file);
  // From now on this is the file on that host. Its node goes on running.
  void give_own_file(const std::string& name, config::Config file);
  const config::Config& any_earlier_file(fake::Random& random) const {
    return random.pick(files_).document.config;
  }
  Status reload(admin::Desk& desk,
                admin::ReloadOptions options = {.may_remove = true, .leaves_stale_files = true});
  // Of a file that the operator does not keep. The desk must have its config.
  Status reload(admin::Desk& desk, config::Config file, admin::ReloadOptions options);
  // As Files::hand, with the operator's file or another.
  Status hand(const std::string& name);
  Status hand(const std::string& name, config::Config file);
  bool is_behind_the_file(const std::string& name) const;  // It runs, on an older one.
  fake::Machine& machine(const std::string& name) const { return world_.machine(name); }
  // Null unless it is running, has a config, and is not paused.
  node::Host* host(const std::string& name) const;
  node::Node* node(const std::string& name) const;
  std::uint64_t starts(const std::string& name) const { return hosts_.at(name).starts; }
  bool still_runs(const std::string& name, std::uint64_t starts_then) const {
    return machine(name).is_running() && starts(name) == starts_then;
  }

  // Kills it first if it runs.
  void start(const std::string& name);
  void start_the_dead();
  void stop(const std::string& name);  // Like SIGTERM.
  // Whether start() has any effect on it.
  void install(const std::string& name, bool is_installed) {
    hosts_.at(name).is_installed = is_installed;
  }
  // Nor has it while it is retired.
  void retire(const std::string& name, bool is_retired = true) {
    hosts_.at(name).is_retired = is_retired;
  }
  // Also those that were removed or replaced.
  std::vector<std::string> machines_of(const std::string& site) const;
  // The node gets a machine with an empty disk, which waits for start(). The old one runs on, as a
  // retired host under the name that this gives.
  std::string replace_living_machine(const std::string& name);
  void switch_off_replaced_machines();
  // From its next start on, it takes its machine for another.
  void replace_machine(const std::string& name) { hosts_.at(name).machine_id += "new"; }
  bool is_stopping(const std::string& name) const { return hosts_.at(name).is_stopping; }

  // These harm a disk, which excuses a copy that is missing from it. The first two kill the node.
  void wipe(const std::string& name);
  void restore(const std::string& name, const fake::Disk::Snapshot& snapshot);
  void flip_bit(const std::string& name, std::string_view path_part);
  void note_damage(const std::string& name);
  bool is_damaged(const std::string& name) const { return hosts_.at(name).is_damaged; }
  // Strikes at volume files harm no disk: they excuse only the blocks that they hit.
  Wounds& wounds() { return wounds_; }
  const Wounds& wounds() const { return wounds_; }
  // When its disk was last wiped or restored.
  Nanos swapped_at(const std::string& name) const { return hosts_.at(name).swapped_at; }
  bool is_harmed(const std::string& name) const {
    return is_damaged(name) || swapped_at(name) != Nanos::min();
  }

  // When its disk was last seen to be full, or to be failing otherwise.
  Nanos disk_filled_at(const std::string& name) const { return hosts_.at(name).disk_filled_at; }
  Nanos disk_failed_at(const std::string& name) const { return hosts_.at(name).disk_failed_at; }
  // Its own disk has given this run of it a reason to fail requests, or it was told to stop.
  bool may_fail(const std::string& name) const;
  // When a node of the site last started while no other ran.
  Nanos dark_until(const std::string& site) const { return dark_until_.at(site); }
  // When a machine, a disk, the network or etcd inside the site was last seen to have a fault.
  Nanos troubled_at(const std::string& site) const { return troubled_at_.at(site); }

 private:
  struct File {
    const config::Document& document;
    Parts parts;
    config::Config seated = document.config;
  };
  struct Host {
    config::Config config;
    const config::Document* own_file = nullptr;
    std::unique_ptr<node::Host> process;
    std::string machine_id;
    bool is_installed = false;
    bool is_retired = false;
    bool is_replaced = false;
    std::uint64_t starts = 0;
    Nanos disk_filled_at = Nanos::min();
    Nanos disk_failed_at = Nanos::min();
    bool is_damaged = false;
    Nanos swapped_at = Nanos::min();
    bool may_fail = false;
    bool is_stopping = false;
  };

  Host& add_host(fake::Machine& machine);
  const config::Document& file_on(const std::string& name) const;
  bool has_disk_fault(const std::string& name) const;
  bool is_troubled(const std::string& site) const;
  void watch();

  fake::World& world_;
  Files texts_{world_};
  std::deque<File> files_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Nanos> troubled_at_;
  std::map<std::string, Nanos> dark_until_;
  Wounds wounds_;
  std::shared_ptr<Seating> seating_;
  std::uint64_t moved_copies_ = 0;
};

}  // namespace tidemark::simulator
