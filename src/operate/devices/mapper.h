// Brings a host's devices and systemd targets in line with its node's report.
//
// Invariants: a device gets a new connection only to the export that it had. A target starts only
// when every volume of its database is mapped. A database that has lost a device is mapped again
// only after its target has stopped. A target that the operator has stopped stays so for as long as
// this node serves its database. With no report the devices wait, unless another node serves them.
//
// An engine that gets an error from one device can change no other: it might recover from its
// cache, and write pages that are ahead of its log. So a device that has ended waits for its users
// to stop. If they cannot, the database's other devices fail first.
//
// A device cannot change its target. If its volume goes to another database, the old target is
// stopped, and the device is mapped anew once nobody uses it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "devices/child.h"
#include "devices/devices.pb.h"
#include "devices/machine.h"
#include "env/env.h"

namespace tidemark::devices {

std::string target_of(const std::string& database, bool is_drill);

class Mapper {
 public:
  Mapper(Devices& devices, Targets& targets, spdlog::logger& log, std::function<Time()> clock = now)
      : devices_(devices),
        targets_(targets),
        log_(log),
        clock_(std::move(clock)),
        owed_(targets.recall()) {}

  // A step that fails is tried again in the next call, and holds up no other database.
  Status follow(const proto::Report& report);
  // For a node that gives no report.
  Status give_up(const std::set<std::string>& served_elsewhere);
  // The devices that the last call could not release.
  const std::vector<std::string>& in_use() const { return in_use_; }

 private:
  using Reasons = std::map<std::string, std::string_view>;  // Why each of these devices has ended.
  struct Database {
    std::map<std::string, const proto::Volume*> volumes;
    std::map<std::string, Device> devices;
    std::set<std::string> successors;  // The targets to which some of its volumes now belong.
    bool awaits_a_device = false;      // That still has another target.

    const proto::Volume* volume(const std::string& name) const {
      return volumes.contains(name) ? volumes.at(name) : nullptr;
    }
  };

  static std::map<std::string, Database> by_target(const std::vector<Device>& devices,
                                                   const proto::Report& report);
  Result<bool> follow(const std::string& target, Database& database, bool is_released);
  Result<bool> wind_up(const std::string& target, Database& database);
  Status cut_off(const std::string& target, Database& database, const Reasons& ended);
  Status keep_connected(const Database& database);
  Status grow(const std::string& target, Database& database);
  Status release(const std::string& target, const Database& database, bool is_ordered);
  Status stop(const std::string& target, bool is_drill = false);
  Status stop_if_owed(const std::string& target);
  Status note(OwedOrders owed);

  Devices& devices_;
  Targets& targets_;
  spdlog::logger& log_;
  std::function<Time()> clock_;
  OwedOrders owed_;
  std::map<std::string, Time> winding_up_since_;  // By target.
  std::set<std::string> released_;                // The targets that this release has stopped.
  std::vector<std::string> in_use_;
};

}  // namespace tidemark::devices
