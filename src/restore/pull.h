// Makes some volumes of a source shard equal to one target copy at one cut, moving only the blocks
// that differ. Each lane has a view of its own, and takes the next stretch when it is free.
#pragma once

#include <deque>

#include "history/line.h"
#include "restore/source_line.h"

namespace tidemark::restore {

struct Progress {
  std::uint64_t total_bytes = 0;   // Of the volumes, holes included.
  std::uint64_t passed_bytes = 0;  // Of those.
  std::uint64_t moved_bytes = 0;
};

// What all pulls of one restore share.
struct Meter {
  std::uint64_t rate = 0;  // Bytes a second that the standby reads, and so at most sends.
  Nanos next_scan_at{};
  Progress progress;
};

class Pull {
 public:
  Pull(env::Env env, SourceLine& source, const std::string& copy,
       std::vector<config::Volume> volumes, Meter& meter);

  history::Lines lines() const;  // Each needs a view before run().
  // `done` runs at the first error, while other lanes go on. It may not destroy this.
  void run(Callback<Status> done);

 private:
  struct Lane {
    std::unique_ptr<history::Line> line;
    std::unique_ptr<env::Timer> timer;
    Callback<> next;  // What the timer runs.
    Extent left;      // Of its stretch.
    std::deque<history::proto::Range> differing;
    Callback<Status> done;
  };

  void step(Lane& lane);
  void go_on_at(Lane& lane, Nanos time, Callback<> next) const;
  void scan(Lane& lane);
  void compare(Lane& lane, const history::proto::Scan& scan, const history::proto::Digests& found);
  void move(Lane& lane);
  // Wraps the handler of a success. An error ends the lane.
  template <typename Then>
  static auto unless_failed(Lane& lane, Then then);

  env::Env env_;
  SourceLine& source_;
  std::vector<config::Volume> volumes_;  // By id, since a view forgets what it has passed.
  Meter& meter_;
  std::deque<Extent> stretches_;
  std::deque<Lane> lanes_;
};

}  // namespace tidemark::restore
