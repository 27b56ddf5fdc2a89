// What clients saw, in true time, and the cuts that the shards were told of.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tidemark::cut {

struct History {
  struct Write {
    Nanos submitted;
    Nanos shown = Nanos::max();  // First answer to it, or to a read that saw it.
  };
  struct Report {
    std::string shard;
    Cut cut;
    std::size_t writes_inside;
    Nanos not_before;
    Nanos reported;
  };

  std::map<std::string, std::vector<Write>> journals;  // One write takes one byte.
  std::vector<Report> reports;

  // One line for each cut that breaks real-time order or would understate lag.
  std::vector<std::string> violations() const;
  std::vector<std::uint64_t> numbers(const std::string& shard) const;
  // Cuts that every shard was told of.
  std::size_t whole_cuts() const;
  // The age of the newest such cut, at each millisecond of a span. Sorted.
  std::vector<Nanos> ages(Nanos from, Nanos to) const;

 private:
  struct Edges {
    std::size_t shards = 0;
    Nanos last_submitted_inside = Nanos::min();
    Nanos first_shown_outside = Nanos::max();
    Nanos latest_not_before = Nanos::min();
    Nanos last_reported = Nanos::min();
  };
  std::map<CutId, Edges> edges() const;
};

}  // namespace tidemark::cut
