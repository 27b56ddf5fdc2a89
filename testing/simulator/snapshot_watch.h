// Holds that a snapshot ends only as docs/snapshots.md says. It goes by what the simulator has
// done, and not by the reason that a node gives.
#pragma once

#include <deque>

#include "history/snapshot_list.h"
#include "simulator/cluster.h"

namespace tidemark::simulator {

class SnapshotWatch {
 public:
  explicit SnapshotWatch(Cluster& cluster) : cluster_(cluster) {}

  // From now on it keeps asking each copy that has it. `parts` are those from when it was ordered.
  void note_made(const history::SnapshotStatus& status, const Parts& parts, Nanos ordered_at);
  void expect_deletion(const std::string& name);
  // Once the faults have healed: waits until each copy that owes one has shown it.
  Status await_all();

 private:
  struct Owed {  // By one copy.
    history::proto::NamedSnapshot about;
    std::string shard;
    std::string node;
    const Parts* parts;
    Nanos since;
    Nanos shown_at{};
  };

  bool may_have_ended(const Owed& owed) const;
  bool was_undone(const Owed& owed) const;
  void ask();
  void judge(const history::Line& line, const history::proto::State& state);

  Cluster& cluster_;
  std::vector<Owed> owed_;
  std::deque<history::Line> lines_;
  Lifetime asking_;
};

}  // namespace tidemark::simulator
