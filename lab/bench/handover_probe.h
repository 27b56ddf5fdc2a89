// Clients that follow their volumes from one site to the other, and time how long they cannot
// write.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"
#include "workload/exports.h"

namespace tidemark::bench {

// One client a host. Each zeroes its volume's last sector, which the load must not reach.
class HandoverProbe {
 public:
  // Returns once each client's first write has been answered. The new site's names are known only
  // once it is the source, so `to` is asked at each try.
  HandoverProbe(const workload::Exports& from, std::function<Result<workload::Exports>()> to);

  // Waits until each has written to the new site. Gives the time from the first client's last
  // write at the old site to the last client's first at the new.
  Result<Nanos> finish();

 private:
  struct Client {
    Nanos last_at_old{};
    Nanos first_at_new{};
    std::jthread thread;
  };

  std::string new_uri_of(const std::string& volume);

  std::function<Result<workload::Exports>()> to_;
  std::mutex asking_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace tidemark::bench
