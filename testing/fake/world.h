// Everything in env/, simulated on one thread from one seed. The same seed and calls give the
// same run. Set TIDEMARK_SIM_LOG to see the machines' logs, stamped with true time.
//
//   fake::World world(seed);  // Declare it before whatever is given an Env.
//   fake::Machine& a1 = world.add_machine("a1", "a");
//   auto node = std::make_unique<Node>(a1.env());
//   a1.on_death([&] { node.reset(); });
//   world.after(3s, [&] { a1.power_cut(); });
//   ASSERT_TRUE(world.run_until([&] { return !a1.is_running(); }, 10s));
//   a1.restart();
//   node = std::make_unique<Node>(a1.env());
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "fake/etcd.h"
#include "fake/machine.h"
#include "fake/network.h"
#include "fake/scheduler.h"

namespace tidemark::fake {

class World {
 public:
  explicit World(std::uint64_t seed = 1) : scheduler_(seed), network_(scheduler_) {}
  World(const World&) = delete;
  ~World() { scheduler_.drop_all_events(); }  // Runs no on_death hook.

  Machine& add_machine(const std::string& name, const std::string& site);
  // The same, but its peers see an operator's certificate.
  Machine& add_operator(const std::string& name, const std::string& site);
  // Gives the name to a new machine. The old one runs on with the same certificate, but is no
  // longer called. To machine() and to faults it is `alias`.
  Machine& replace_machine(const std::string& name, const std::string& alias);
  Machine& machine(const std::string& name) { return machines_.at(name); }
  Network& network() { return network_; }
  Etcd& etcd(const std::string& site) { return etcds_.try_emplace(site, scheduler_).first->second; }

  Nanos now() const { return scheduler_.now(); }  // True time, from zero.
  Random& random() { return scheduler_.random(); }
  // Runs `action` outside any machine, so no kill or pause stops it.
  void after(Nanos delay, Callback<> action) {
    scheduler_.at(now() + delay, nullptr, std::move(action));
  }

  void run_for(Nanos duration) {
    run_until([] { return false; }, duration);
  }
  // Asks after every event. False if `limit` of true time passed first.
  bool run_until(auto is_done, Nanos limit = 60s) {
    const Nanos deadline = now() + limit;
    while (!is_done()) {
      if (!scheduler_.step(deadline)) return static_cast<bool>(is_done());
    }
    return true;
  }

  // Covers the time and order of every event, each message's size, and whatever trace() was given.
  std::uint64_t trace_hash() const { return scheduler_.trace_hash(); }
  void trace(std::uint64_t value) { scheduler_.trace(value); }
  std::uint64_t events_run() const { return scheduler_.events_run(); }

 private:
  friend Machine;

  Machine& add(const Process& identity);

  Scheduler scheduler_;
  std::map<std::string, Etcd> etcds_;
  std::map<std::string, Machine> machines_;
  Network network_;  // Goes first: its acceptors may own things that need their machine.
};

}  // namespace tidemark::fake
