// A simulated host, which runs one process at a time. Its disk and clocks outlive the process.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "env/env.h"
#include "fake/clock.h"
#include "fake/disk.h"
#include "fake/loop.h"

namespace tidemark::fake {

class World;

class Machine {
 public:
  Machine(World& world, Process identity);  // Through World::add_machine(). It starts running.
  Machine(const Machine&) = delete;

  const std::string& name() const { return identity_.machine; }
  const std::string& site() const { return identity_.site; }
  bool is_running() const { return run().process.alive; }  // Also while paused.
  bool is_paused() const { return run().process.paused; }

  void set_alias(const std::string& alias) { run().process.alias = identity_.alias = alias; }

  // Of the latest process. Once that has died nothing it registered runs, but it stays valid.
  env::Env env();
  env::Etcd& etcd_of(const std::string& site);  // For an operator, who reaches both.

  Clock& clock() { return clock_; }
  Disk& disk() { return disk_; }  // Also usable while no process runs. crash_after() kills it.
  Timing& timing() { return timing_; }
  // What its loops have used outside any job. A real disk that hung then would have silenced them.
  std::set<std::string>& paths_used_on_loop() { return paths_used_on_loop_; }

  // Runs after each death. Destroy the process's objects in it: none of them is on the stack, and
  // what their destructors do has no effect. It may not restart the machine, but may schedule that.
  void on_death(Callback<> hook) { on_death_ = std::move(hook); }

  // Called from the process's own callback or job, these stop its effects at once, but the hook
  // waits until that has returned.
  void kill();       // Peers see its channels close.
  void power_cut();  // Peers hear nothing. Unsynced data is torn, and the clocks start afresh.

  void restart();  // Kills the process if there is one, and starts another: take env() again.
  void pause();    // Like SIGSTOP: its events wait, and peers hear nothing.
  void resume();
  // From now on its processes run only for `awake` in each `period`. A period of zero ends that.
  void starve(Nanos awake, Nanos period);

 private:
  struct Run {
    Run(Machine& machine, Scheduler& scheduler)
        : process(machine.identity_),
          loop(scheduler, process, machine.timing_, machine.disk_, machine.clock_) {
      process.network_delay = &machine.timing_.network;
    }
    Process process;
    Loop loop;
    env::Network* network = nullptr;
    std::map<std::string, std::unique_ptr<env::Etcd>> etcd;  // By site.
  };

  Run& run() const { return *runs_.back(); }
  void start();
  void die(Crash crash);
  void bury();
  void take_turn(Nanos awake, Nanos period);

  World& world_;
  Process identity_;
  Timing timing_;
  Clock clock_;
  Disk disk_;
  spdlog::logger log_;
  std::set<std::string> paths_used_on_loop_;
  Callback<> on_death_;
  Scheduler::EventId next_turn_;
  bool awaits_burial_ = false;
  std::vector<std::unique_ptr<Run>> runs_;  // The dead stay, so that references to them hold.
};

}  // namespace tidemark::fake
