// Starts and stops targets through `systemctl`. On a host without systemd it does nothing.
#pragma once

#include <map>

#include "map/child.h"
#include "map/machine.h"

namespace tidemark::map {

class SystemdTargets : public Targets {
 public:
  explicit SystemdTargets(const std::string& folder);  // For its memory. A reboot must empty it.

  Status start(const std::vector<std::string>& targets) override;
  Status begin_stop(const std::string& target) override;
  bool is_stopping(const std::string& target) override;
  bool is_down(const std::string& target) override;
  OwedStarts recall() override;
  Status remember(const OwedStarts& owed) override;

 private:
  bool has_systemd_;
  std::string memory_path_;
  Time retry_at_;                       // After a start that failed.
  std::map<std::string, Child> stops_;  // By target.
};

}  // namespace tidemark::map
