// One site's etcd. Each call takes effect at one instant between its start and its answer, or, if
// it ended in an error, perhaps later or never. Partitions of the Network do not touch it.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "env/etcd.h"
#include "fake/scheduler.h"

namespace tidemark::fake {

struct EtcdFaults {
  Delay latency{200us, 1500us};  // Each way. A call that takes over two seconds ends as an error.
  bool down = false;
  std::set<std::string> unreachable_from;  // Machines.
  std::set<std::string> deaf;              // Their calls take effect, and time out.
  std::set<std::size_t> dead_members;      // The others go on, unless it is `down`.
  // Of a call ending as an error. A write is then lost, done, or done within `late_write`.
  double error_chance = 0;
  Delay late_write{10ms, 5s};
};

class Etcd {
 public:
  static constexpr std::size_t kMembers = 3;

  struct Snapshot {
    std::map<std::string, env::Entry> entries;
    std::int64_t revision = 1;
  };

  explicit Etcd(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::unique_ptr<env::Etcd> client(const Process& process);

  EtcdFaults& faults() { return faults_; }
  std::uint64_t calls() const { return calls_; }

  // For the test itself: these act at once, whatever the faults.
  env::Entry get(const std::string& key) const;
  std::map<std::string, env::Entry> get_prefix(const std::string& prefix) const;
  env::Revision put(const std::string& key, Bytes value);
  // Sees every write as it takes effect.
  void on_write(Callback<const std::string&, const env::Entry&> hook) {
    on_write_.push_back(std::move(hook));
  }

  Snapshot snapshot() const { return state_; }
  void restart(std::size_t member) { ++runs_.at(member); }
  void restart_all();
  // As any restore does, these restart every member. Revisions get used again.
  void roll_back(const Snapshot& snapshot);
  void wipe() { roll_back({}); }
  // As if the members' machines were reverted with their memory.
  void roll_back_unseen(const Snapshot& snapshot) { state_ = snapshot; }
  // Until catch_up(), plain reads show the present state, as a member that has paused may.
  void lag_behind() { stale_ = state_; }
  void catch_up() { stale_.reset(); }

 private:
  class Client;

  const Snapshot& seen_by_plain_reads() const { return stale_ ? *stale_ : state_; }

  Scheduler& scheduler_;
  Snapshot state_;
  std::array<std::uint64_t, kMembers> runs_{};
  std::optional<Snapshot> stale_;
  EtcdFaults faults_;
  std::uint64_t calls_ = 0;
  std::vector<Callback<const std::string&, const env::Entry&>> on_write_;
};

}  // namespace tidemark::fake
