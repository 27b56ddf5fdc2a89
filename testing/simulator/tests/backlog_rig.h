// A group whose link is down until it has a backlog, and then drains that slowly.
#pragma once

#include "simulator/backlog_loss.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {

class BacklogRig : public Cluster {
 public:
  BacklogRig(std::uint64_t seed, int source_copies)
      : Cluster(seed, {.east_nodes = 4,
                       .shards = 4,
                       .data_bytes = 2 * kMiB,
                       .source_copies = source_copies,
                       .move_after = 5s}) {
    oracle().expect_handover(source_copies > 1);
  }

  Status start_calmly() {
    TRY(start(kLight));
    run_for(3s);
    return oracle().verdict();
  }

  void write_without_the_link(Nanos duration) {
    network().partition("east", "west");
    traffic().start({.chain_gap = 50ms, .longest_chain = 5});
    run_for(duration);
    traffic().start(kLight);
  }

  void open_a_thin_link() {
    network().between_sites().bytes_per_second = 512 * kKiB;
    network().heal_all();
  }

  // One that does not lead.
  std::string follower() {
    return world().etcd("east").get("leader").value == "east-2" ? "east-1" : "east-2";
  }

  Result<Nanos> drain() { return await_drain(*this); }
};

}  // namespace tidemark::simulator
