// A simulated group under load, with an operator who runs drills. The oracle judges what they show.
#pragma once

#include "base/check.h"
#include "inspect/site_drill.h"
#include "inspect/site_snapshots.h"
#include "inspect/verification.h"
#include "simulator/cluster.h"
#include "simulator/expect.h"
#include "status/outlook.h"

namespace tidemark::history {

using Images = std::map<std::string, simulator::Image>;  // By shard.

config::Config with_history(Nanos window = 4min);
config::Config staging_config();  // With history, and volumes larger than the journal.

class Rig : public simulator::Cluster {
 public:
  using Cluster::Cluster;

  // Calls `begin` with a callback, and runs the world until that is given a T.
  template <typename T, typename Begin>
  T wait_for(Begin begin) {
    bool is_done = false;
    T outcome;
    begin([&](T value) {
      outcome = std::move(value);
      is_done = true;
    });
    CHECK(world().run_until([&] { return is_done; }, 10min));
    return outcome;
  }
  void run_up_to(Nanos most) { run_for(world().random().between(0ns, most)); }

  env::Env env() { return console("west").env(); }
  inspect::DrillStatus inspect();
  Result<inspect::DrillStatus> start_drill(const proto::Point* past = nullptr);
  Result<inspect::DrillStatus> start_drill_at(std::optional<inspect::PointName> at);
  Status stop_drill();
  status::Outlook outlook();  // From the standby.
  Result<std::shared_ptr<nbd::Export>> open(const inspect::DrillStatus& drill,
                                            const std::string& shard, const std::string& volume);
  Result<Images> read(const inspect::DrillStatus& drill);
  // Reads it, and has the oracle check that it is exactly its cut.
  Status check(const inspect::DrillStatus& drill);
  // Starts a drill at each point, and checks it. Gives how many there were.
  Result<std::size_t> check_every_point();
  Result<proto::Point> reserve(const proto::Point& point);
  Result<wire::Epoch> promote_at(const wire::CutName& cut);

  Result<SnapshotStatus> create(inspect::SnapshotOrder order, const std::string& site = "west");
  SnapshotList snapshots();
  Status remove(const std::string& name, bool keeps_changes = false);
  Result<Bytes> read(const SnapshotStatus& snapshot, const std::string& node,
                     const std::string& volume);
  // Reads it on every copy that lists it, and has the oracle check that it is exactly its cut.
  Status check_snapshot(const std::string& name);

  inspect::Outcome verify(inspect::CheckOptions options, std::vector<inspect::Finding>& findings);
  // Brings about a cycle too large for the journal, and waits until west-0 stages some of it.
  Status begin_staging();
  // Soon, at a random one of its disk's next changes; it then starts again.
  void crash(const std::string& node);
};

}  // namespace tidemark::history
