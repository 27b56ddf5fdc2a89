// Brings a host's devices and systemd targets in line with its node's report.
//
// Invariants: a device gets a new connection only to the export that it had. A target starts only
// when every volume of its database is mapped. A database that has lost a device is mapped again
// only after its target has stopped. With no report nothing is done, so the devices wait.
#pragma once

#include <map>
#include <set>

#include "env/env.h"
#include "map/machine.h"
#include "map/map.pb.h"

namespace tidemark::map {

std::string target_of(const std::string& database, bool is_drill);

class Mapper {
 public:
  Mapper(Devices& devices, Targets& targets, spdlog::logger& log)
      : devices_(devices), targets_(targets), log_(log) {}

  // A step that fails is tried again in the next call, and holds up no other database.
  Status follow(const proto::Report& report);

 private:
  enum class Order { kNone, kStart, kStop };  // The last that a target was given.
  struct Database {
    std::map<std::string, const proto::Volume*> volumes;
    std::map<std::string, Device> devices;
  };

  Result<bool> follow(const std::string& target, Database& database, bool is_released);
  Status remove_what_ended(const std::string& target, Database& database);
  Status keep_connected(const Database& database);
  Status stop(const std::string& target);

  Devices& devices_;
  Targets& targets_;
  spdlog::logger& log_;
  std::map<std::string, Order> orders_;
};

}  // namespace tidemark::map
