// Starts and stops targets through `systemctl`. On a host without systemd it does nothing.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>

#include "map/machine.h"

namespace tidemark::map {

class SystemdTargets : public Targets {
 public:
  SystemdTargets();

  Status start(const std::vector<std::string>& targets) override;
  Status begin_stop(const std::string& target) override;
  bool is_stopping(const std::string& target) override;

 private:
  bool has_systemd_;
  std::chrono::steady_clock::time_point retry_at_;  // After a start that failed.
  std::map<std::string, pid_t> stops_;              // By target.
};

}  // namespace tidemark::map
