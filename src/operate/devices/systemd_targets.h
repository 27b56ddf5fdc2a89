// Starts and stops targets through `systemctl`. On a host without systemd it does nothing.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "devices/child.h"
#include "devices/machine.h"

namespace tidemark::devices {

class SystemdTargets : public Targets {
 public:
  explicit SystemdTargets(const std::string& folder);  // For its memory. A reboot must empty it.

  Status start(const std::string& target) override;
  Status begin_stop(const std::string& target) override;
  bool is_stopping(const std::string& target) override;
  bool is_down(const std::string& target) override;
  OwedOrders recall() override;
  Status remember(const OwedOrders& owed) override;

 private:
  bool has_systemd_;
  std::string memory_path_;
  std::map<std::string, Time> retry_at_;  // By target, after a start that failed.
  // The units with a stop job, from one look that does for all targets of a round.
  std::optional<std::set<std::string>> stopping_;
  Time look_again_at_;
};

}  // namespace tidemark::devices
