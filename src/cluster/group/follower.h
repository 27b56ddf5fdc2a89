// What runs on the group's config: a node. Until it runs, the calls may block. After that none
// does.
#pragma once

#include <map>
#include <set>

#include "group/edition.h"
#include "wire/record.h"

namespace tidemark::group {

// What a host's own file says.
struct Seat {
  std::string node;
  // Valid for the group's name, its sites, tls_dir, replication.enabled and the node's own entry.
  config::Config config;
  Result<config::Document> file;  // The whole of it, which may have mistakes elsewhere.
  config::Reader read;
  std::string machine_id;  // Tells the host from another that has had its address. May be empty.

  const config::Node& self() const { return config.nodes.at(node); }
};

class Follower {
 public:
  struct Standing {
    wire::SiteRecord record;
    bool is_informed = false;  // The record is the site's, not only what the node's disks say.
    bool leads = false;
    bool is_busy = false;  // It is stopping, or still following the last config.
  };

  using DiskJob = std::function<Status()>;  // Blocks, and may run on any thread.
  struct Rehearsal {
    proto::Changes changes;
    DiskJob check_room;
  };

  virtual ~Follower() = default;
  // Before it runs. Fails unless its disks were last opened with these volumes. Gives the shards
  // that are to be at home on this node, but that its disks lack.
  virtual Result<std::vector<std::string>> check_disks(const config::Config& config) = 0;
  // Before it runs: the volumes whose files have gone from its data folder.
  virtual std::set<std::string> missing_files(const config::Config& config) = 0;
  // Before it runs: lets it call those of these nodes that its host's file lacks.
  virtual void learn_nodes(const config::Config& config) = 0;
  // Before it runs. By shard: the last epoch in which its site's etcd saw it serve. That tells an
  // old or empty disk of that epoch. Empty if etcd is silent.
  using Epochs = std::map<std::string, std::uint64_t>;
  virtual void read_served_epochs(Callback<Epochs> done) = 0;
  // It starts on the first config, and takes each later one in place.
  virtual void run_on(config::Document document) = 0;

  // The rest is called only once it runs.
  virtual Standing standing() const = 0;
  virtual Result<Rehearsal> rehearse(config::Document next) = 0;
  // Ends the clients of every volume that is no longer its own in this later config.
  virtual void give_way_to(const config::Config& later) = 0;
  // Refuses what would harm its own volumes or their clients, or gives the job that makes room.
  // `is_settled`: another node of its site runs on it.
  virtual Result<DiskJob> prepare(config::Document next, bool is_settled) = 0;
  // Called often: finishes what the config that it runs on still asks for.
  virtual void retire(const Edition& edition) = 0;
  // An operator has handed it the config that it runs on.
  virtual void take_again() = 0;
  virtual void follow_rosters() {}  // The keeper has stored later ones.
  // Answers a request for its stock, or one that has drafts.
  virtual void consult(const proto::Request& /*request*/, bool /*is_operator*/,
                       Callback<proto::Reply> done) {
    done({});
  }
  virtual void stop_serving() = 0;  // Until it is restarted.
};

}  // namespace tidemark::group
