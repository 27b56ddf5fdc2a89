// Runs drills, snapshots and verifies amid the faults. Each may fail, but a drill or a snapshot
// must show exactly its cut, and a verify must find nothing but reads that a disk really failed.
#pragma once

#include "inspect/site_drill.h"
#include "inspect/site_snapshots.h"
#include "inspect/verification.h"
#include "simulator/bitmaps.h"
#include "simulator/cluster.h"
#include "simulator/snapshot_watch.h"

namespace tidemark::simulator {

class Auditor {
 public:
  explicit Auditor(Cluster& cluster) : cluster_(cluster) {}

  // Each interrupts the last of its kind. With an `age`, the drill is of a point in the history.
  void begin_drill(Nanos age);
  void begin_verify();
  void read_drill();  // If one has started.
  // Of one database or of all, in turn. It also deletes one, once there are several.
  void begin_snapshot(Nanos age);
  void read_snapshots();  // On every copy.
  bool has_snapshot() const { return !snapshots_.empty(); }
  Status await_snapshots() { return watch_.await_all(); }

 private:
  struct Reading {
    const Part& part;
    std::string node;
    wire::CutName cut;
    std::string prefix;  // Of its exports' names.
    std::optional<Bitmaps::Snapshot> snapshot;
  };
  struct Snapshot {
    history::SnapshotStatus status;
    const Parts* parts;
  };

  void read(const Reading& reading, std::size_t volume = 0, Image so_far = {});
  void check(const inspect::Finding& found);

  Cluster& cluster_;
  std::unique_ptr<inspect::SiteDrill> drill_;
  inspect::DrillStatus started_;
  const Parts* drill_parts_ = nullptr;
  std::unique_ptr<inspect::SiteSnapshots> site_snapshots_;
  std::vector<Snapshot> snapshots_;
  SnapshotWatch watch_{cluster_};
  Bitmaps bitmaps_{cluster_};
  std::size_t snapshots_begun_ = 0;
  std::unique_ptr<inspect::Verification> verification_;
  std::map<std::string, std::uint64_t> failed_reads_;  // By node, when it began.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
