// Writes one trace to one database's two exports, open-loop and at an even rate of bytes.
#pragma once

#include <atomic>
#include <deque>

#include "bench/memory_volumes.h"
#include "bench/trace.h"
#include "workload/exports.h"
#include "workload/link.h"

namespace tidemark::bench {

class Player {
 public:
  Player(Trace trace, std::size_t database) : trace_(std::move(trace)), database_(database) {}

  // Blocks until the trace ends or `stop` is set, and every write has been answered.
  Status play(const workload::Exports& exports, double bytes_per_second,
              const std::atomic<bool>& stop);
  // Reads back all that was written. Gives the number of bytes.
  Result<std::uint64_t> verify(const workload::Exports& exports);

  // These two may be called while it plays.
  bool is_measured() const { return is_measured_; }
  double written_bytes() const { return written_bytes_; }

 private:
  struct Request {
    Trace::Change change;
    std::int64_t cookie = 0;
  };

  Status connect(const workload::Exports& exports);
  Status send(Trace::Change change);
  Status await_oldest();

  Trace trace_;
  std::size_t database_;
  std::deque<Request> requests_;
  std::vector<workload::NbdHandle> volumes_;
  MemoryVolumes expected_;
  std::atomic<bool> is_measured_;
  std::atomic<double> written_bytes_;
};

}  // namespace tidemark::bench
