// Keeps a fixed number of requests in flight on one volume, and checks every read. For one thread.
#pragma once

#include <random>
#include <vector>

#include "base/units.h"
#include "workload/content.h"
#include "workload/link.h"

namespace tidemark::bench {

class Hammer {
 public:
  struct Blows {
    bool is_write;
    std::size_t bytes;  // Whole blocks of 4 KiB.
    unsigned depth;
    Nanos limit = 24h;
    bool repeats = false;  // For reads: goes on once each place has had its turn.
  };

  struct Tally {
    std::size_t requests = 0;
    Nanos time{};
  };

  explicit Hammer(workload::Content content) : content_(content) {}

  Status connect(const std::string& uri);
  // Takes the places in a random order. Writes are new data, with
  // FUA. Only what has been written may be read.
  Result<Tally> run(const Blows& blows);

 private:
  struct Request {
    Bytes data;
    std::uint64_t offset = 0;
    std::int64_t cookie = 0;  // Zero: it is free.
  };

  Status send(Request& request, bool is_write);
  Status check(const Request& read) const;

  workload::Content content_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<Request> requests_;  // Outlives the connection, which may point into it.
  workload::NbdHandle volume_{nullptr, nullptr};
  std::vector<std::uint64_t> checksums_;  // Of each block.
};

}  // namespace tidemark::bench
