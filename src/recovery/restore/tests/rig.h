// A simulated group that loses source disks, and an operator who restores them.
#pragma once

#include "restore/restoration.h"
#include "simulator/cluster.h"
#include "simulator/expect.h"

namespace tidemark::restore {

using Contents = std::map<std::string, Bytes>;  // By volume.

// After the plan, for steps up to 14: in the pull, around the new start, and while the store
// settles.
inline Nanos fault_time(int step) {
  if (step < 5) return step * 30ms;
  return step < 9 ? 2s + (step - 5) * 25ms : 140ms + (step - 9) * (step - 9) * 30ms;
}

proto::Request begin_of_s1();  // As a lost shard.

// Shard sN is on east-N. Database "split" is s1.log and s2.data; s0 and s3 are whole databases.
inline constexpr std::uint64_t kTicket = 7;

inline proto::Request let_send(proto::Request begin, const std::string& sender) {
  begin.mutable_begin()->add_senders(sender);
  begin.mutable_begin()->set_ticket(kTicket);
  return begin;
}

class Rig {
 public:
  explicit Rig(std::uint64_t seed, config::Mirrors mirrors, std::uint64_t data_bytes = 448 * kKiB,
               const std::function<void(config::Config&)>& edit = {});

  simulator::Cluster& cluster() { return cluster_; }
  simulator::Hosts& hosts() { return cluster_.hosts(); }
  // Unlike the cluster's, these go on after the oracle has seen answered writes being given up.
  void run_for(Nanos time);
  Status await(std::string_view what, const std::function<bool()>& is_done);

  // Kills the node, and starts it again on an empty disk or on `old`.
  void lose_disk(const std::string& node, const fake::Disk::Snapshot* old = nullptr);
  void begin(bool yes, const std::string& machine = "east-operator");
  void interrupt() { restoration_.reset(); }
  bool is_busy() const { return restoration_ != nullptr; }
  const Progress& progress() const { return restoration_->progress(); }  // While it is busy.
  Status await_outcome();
  Status restore(bool yes);
  Status order(SourceLine& line, const proto::Request& request);
  // As a copy on `from` would send it. The shard must have begun with let_send().
  Status send(const std::string& from, const std::string& shard, const Extent& extent,
              const Bytes& data, std::uint64_t ticket = kTicket);
  const Plan& plan() const { return plan_; }  // That the last run showed.
  std::uint64_t moved_bytes() const { return moved_bytes_; }

  Result<std::shared_ptr<nbd::Export>> open(const std::string& volume);
  Result<Bytes> read(const Result<std::shared_ptr<nbd::Export>>& opened);  // All of it.
  Result<Bytes> read(const std::string& volume) { return read(open(volume)); }
  Result<Contents> served();  // By the source.
  // At the committed cut, from disk. Fails if copies differ, or none holds a shard.
  Result<Contents> committed();
  void stop_clients();
  // Waits until every copy holds what the source serves.
  Status await_equal_sites();

  std::set<std::string> without_old_hosts;  // As the operator's option.

 private:
  simulator::Cluster cluster_;
  std::unique_ptr<Restoration> restoration_;
  Plan plan_;
  std::uint64_t moved_bytes_ = 0;
  Status outcome_;
};

}  // namespace tidemark::restore
