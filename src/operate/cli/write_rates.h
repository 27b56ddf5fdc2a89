// How fast each database is written on this node, and the limits that `tidemark limit` sets on
// that.
#pragma once

#include <deque>

#include "access/decrees.h"
#include "config/config.h"
#include "nbd/server.h"
#include "status/fitness.pb.h"

namespace tidemark::cli {

class WriteRates {
 public:
  // Call it a few times a second. `usage` is by volume.
  void follow(const config::Config& config, const access::Decrees& decrees,
              const std::map<std::string, nbd::Usage>& usage, nbd::Server& server, Nanos now);
  void describe(admin::proto::Fitness& fitness) const;

 private:
  struct Sample {
    Nanos at{};
    std::map<std::string, std::uint64_t> written_bytes;  // By database, ever.
  };

  std::deque<Sample> samples_;
  std::map<std::string, std::shared_ptr<nbd::Pace>> paces_;  // By database.
};

}  // namespace tidemark::cli
