// Writes pages of 8 KiB with FUA to places that are spread evenly over large volumes, and visits
// every place before it repeats one. For one thread.
#pragma once

#include <vector>

#include "workload/exports.h"
#include "workload/histogram.h"
#include "workload/link.h"

namespace tidemark::bench {

class ColdPages {
 public:
  static constexpr std::uint64_t kPageBytes = 8 * kKiB;

  struct Tally {
    std::uint64_t requests = 0;
    Nanos time{};
    workload::Distribution latency;  // From when each was due.
  };

  explicit ColdPages(std::uint64_t places) : places_(places) {}

  Status connect(const workload::Exports& exports);
  Result<Tally> write_each_place() { return run({.count = places_}); }
  // With no rate, a fixed number stay in flight.
  Result<Tally> write(double rate, Nanos time) { return run({.rate = rate, .time = time}); }
  Result<Tally> check_each_place() { return run({.is_read = true, .count = places_}); }

 private:
  struct Plan {
    bool is_read = false;
    double rate = 0;
    Nanos time = 24h;
    std::uint64_t count = UINT64_MAX;
  };
  struct Request;

  Result<Tally> run(const Plan& plan);
  Status send(std::uint64_t number, bool is_read, Nanos due);
  Status await_replies(Nanos longest);
  void on_reply(const Request& request, int error);

  std::uint64_t places_;
  std::uint64_t written_ = 0;
  std::uint64_t in_flight_ = 0;
  Status failure_;
  workload::Histogram latencies_;
  std::uint64_t volume_bytes_ = 0;
  std::vector<workload::NbdHandle> volumes_;  // Last, as closing one ends its requests.
};

}  // namespace tidemark::bench
