// Runs drills and verifies amid the faults. Either may fail, but a drill must show exactly its cut,
// and a verify must find nothing but reads that a disk really failed.
#pragma once

#include "history/site_drill.h"
#include "history/verification.h"
#include "simulator/cluster.h"

namespace tidemark::simulator {

class Auditor {
 public:
  explicit Auditor(Cluster& cluster) : cluster_(cluster) {}

  // Each interrupts the last of its kind. With an `age`, the drill is of a point in the history.
  void begin_drill(Nanos age);
  void begin_verify();
  void read_drill();  // If one has started.

 private:
  void read(const Part& part, const std::string& node, const wire::CutName& cut, std::size_t volume,
            Image so_far);
  void check(const history::Finding& found);

  Cluster& cluster_;
  std::unique_ptr<history::SiteDrill> drill_;
  history::DrillStatus started_;
  const Parts* drill_parts_ = nullptr;
  std::uint64_t drill_epoch_ = 0;
  std::unique_ptr<history::Verification> verification_;
  std::map<std::string, std::uint64_t> failed_reads_;  // By node, when it began.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
