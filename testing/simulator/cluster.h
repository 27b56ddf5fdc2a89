// A whole group in one process, from one seed, under the oracle: docs/contributing/simulator.md.
//
//   Cluster cluster(seed);
//   ASSERT_OK(cluster.start());  // Streaming, under load.
//   cluster.machine("west-0").power_cut();
//   cluster.run_for(2s);
//   cluster.hosts().start("west-0");
//   EXPECT_OK(cluster.catch_up());  // The sites are equal, and no promise was ever broken.
//   EXPECT_OK(cluster.promote("west"));
//
// Every call that gives a Status also fails once the oracle has seen a promise broken.
#pragma once

#include "admin/desk.h"
#include "simulator/console.h"
#include "simulator/shape.h"
#include "simulator/traffic.h"

namespace tidemark::simulator {

admin::Desk::Await await_in(fake::World& world);  // Runs the world meanwhile.

class Cluster {
 public:
  explicit Cluster(std::uint64_t seed = 1, const Shape& shape = {});
  // For settings that a Shape lacks: change what config_of() gives.
  Cluster(std::uint64_t seed, config::Config config);

  fake::World& world() { return world_; }
  fake::Network& network() { return world_.network(); }
  fake::Machine& machine(const std::string& name) { return world_.machine(name); }
  const config::Config& config() const { return hosts_.config(); }
  Hosts& hosts() { return hosts_; }
  Oracle& oracle() { return oracle_; }
  Traffic& traffic() { return traffic_; }
  Console& console(const std::string& site) { return consoles_.at(site); }
  admin::Desk desk();  // Its commands run the world while they wait.
  std::string source() const { return oracle_.epoch().source_site(); }
  std::string standby() const { return config().other_site(source()); }

  // Puts this file on every machine, and gives its new volumes clients.
  void edit(config::Config file);
  // Makes a part's files on a node, before the node does.
  void prefill(const std::string& node, const Part& part, ByteView image);

  // Starts every node and the load, and waits until the standby is promotable.
  Status start(Load load = {});
  void run_for(Nanos duration);
  // `what` names the awaited state for the error, which also lists the status of both sites.
  Status await(std::string_view what, const std::function<bool()>& is_done, Nanos limit = 30s);
  const status::SiteStatus& fresh_status(const std::string& site);

  // Stops the load, and waits until both sites say streaming and every copy equals the source.
  Status catch_up(Nanos limit = 30s);
  // Waits until the status calls each current, and its disk shows that. The load must have stopped.
  Status await_local_copies(Nanos limit = 30s);
  // Runs one promotion to its end, and checks the image through the exports.
  Status promote(const std::string& site, bool without_etcd = false);
  // Gives the operator's word to every node that runs.
  Status confirm(const std::string& site, bool trusts_etcd = false);
  Status rejoin(const std::string& site);
  Status switch_over(const std::string& site);
  Status await_command(const std::string& site);  // Gives the outcome of its console's command.
  // Waits until every part serves at the site, and has been read and checked afresh.
  Status read_back(const std::string& site);

 private:
  void prefill();
  std::string describe();

  fake::World world_;
  Hosts hosts_;
  Oracle oracle_;
  Traffic traffic_;
  std::map<std::string, Console> consoles_;
};

}  // namespace tidemark::simulator
