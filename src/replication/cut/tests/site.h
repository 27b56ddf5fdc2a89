// A simulated source site: node "nI" runs Cuts and a model of shard "sI", under a client load.
// TIDEMARK_REMOVE_RULE names a rule to turn off, in a build with TIDEMARK_RULE_SWITCHES.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "cut/cuts.h"
#include "cut/tests/history.h"
#include "cut/tests/tunnel.h"
#include "fake/world.h"

namespace tidemark::cut {

class Site {
 public:
  struct Node {
    fake::Machine& machine;
    Options options;
    std::string shard;
    std::unique_ptr<Tunnel> tunnel;  // If its messages cost time.
    std::unique_ptr<Cuts> cuts;
    std::unique_ptr<Gate> gate;
    Lifetime life;
    int decisions = 0;
  };

  struct Load {
    Nanos mean_gap = 100us;  // Between independent requests, over the whole site.
    double reads = 0.3;
    double dependents = 0.5;      // The chance that an answer prompts a write at once.
    fake::Delay disk{0us, 60us};  // From sequencing to the reply being ready.
  };

  explicit Site(std::size_t size, std::uint64_t seed = 1);
  ~Site();

  Node& add_node(const std::string& name, const std::string& shard, Options options);
  void await_every_vouch();  // As a site that feeds second copies does.
  void restart(Node& node);
  void restart_behind_tunnel(Node& node, Tunnel::Costs costs);
  // Puts each node behind a tunnel, on a machine that is up to twice as slow as the best.
  void slow_down(double leader_slowness);
  void join(Node& node);
  void set_leader(const std::string& leader);
  void start_load(Load load);
  void stop_load() { is_loaded_ = false; }
  void submit(Node& node, bool is_read);
  void run_until_marked(Node& node);
  std::size_t whole_cuts_during(Nanos duration);
  // Checks order, lag and rising numbers over all that happened.
  void expect_right() const;

  fake::World world;
  std::deque<Node> nodes;
  History history;
  Nanos longest_hold{};  // In true time.
  std::size_t replies = 0;
  std::size_t replies_held_over_1ms = 0;

 private:
  void arrive();
  void serve(Node& node, bool is_read, Nanos submitted);
  void reply(Node& node, Ticket ticket, std::size_t shown_write);

  Load load_{.disk = {}};
  std::map<std::string, std::size_t> ready_;  // By shard: no later write has been ready to show.
  bool is_loaded_ = false;
};

}  // namespace tidemark::cut
