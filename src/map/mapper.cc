#include "map/mapper.h"

#include <fmt/format.h>

#include "map/protocol.h"

namespace tidemark::map {
namespace {

using proto::Volume;

bool is_of_drill(const std::string& name) { return name.starts_with(kDrillFolder); }

// Why the device must give errors from now on. Empty if it may go on, or wait.
std::string_view end_of(const Device& device, const Volume* volume) {
  if (volume == nullptr) return "this node no longer serves it";
  if (volume->connection() == Volume::BROKEN) return "its shard has stopped serving it";
  // A new drill may have the old one's name.
  if (volume->connection() == Volume::NONE && is_of_drill(device.name)) return "its drill ended";
  const bool is_another =
      !volume->export_name().empty() && volume->export_name() != device.export_name;
  return is_another ? "it has gone back, or was served elsewhere" : "";
}

}  // namespace

std::string target_of(const std::string& database, bool is_drill) {
  return fmt::format("tidemark-{}@{}.target", is_drill ? "drill" : "database", database);
}

Status Mapper::follow(const proto::Report& report) {
  const auto devices = devices_.list();
  TRY(devices);
  std::map<std::string, Database> databases;
  for (const Device& device : *devices) databases[device.target].devices[device.name] = device;
  for (const Volume& volume : report.volumes()) {
    databases[target_of(volume.database(), is_of_drill(volume.name()))].volumes[volume.name()] =
        &volume;
  }

  Status outcome;
  std::vector<std::string> to_start;
  for (auto& [target, database] : databases) {
    const auto is_whole = follow(target, database, report.is_released());
    if (!is_whole) outcome = std::unexpected(is_whole.error());
    if (is_whole.value_or(false) && orders_[target] != Order::kStart) to_start.push_back(target);
  }
  if (to_start.empty()) return outcome;
  TRY(targets_.start(to_start));
  for (const std::string& target : to_start) orders_[target] = Order::kStart;
  return outcome;
}

// True if the database can run.
Result<bool> Mapper::follow(const std::string& target, Database& database, bool is_released) {
  TRY(remove_what_ended(target, database));
  TRY(keep_connected(database));  // A stopping engine still writes.
  if (is_released && orders_[target] != Order::kStop) TRY(stop(target));
  if (targets_.is_stopping(target)) return false;
  if (is_released) {
    for (const auto& [name, device] : database.devices) {
      TRY(devices_.remove(device));
      log_.info("unmapped {}, for a switchover", name);
    }
    return false;
  }
  bool is_whole = !database.volumes.empty();
  for (const auto& [name, volume] : database.volumes) {
    is_whole &= !volume->export_name().empty();
    if (volume->export_name().empty() || database.devices.contains(name)) continue;
    TRY(devices_.add({name, target, volume->export_name(), volume->size()}));
    log_.info("mapped {}", name);
  }
  return is_whole;
}

// It does not wait for the target, whose engine may be waiting for this very device.
Status Mapper::remove_what_ended(const std::string& target, Database& database) {
  for (const auto& [name, device] : std::map(database.devices)) {
    const auto volume = database.volumes.find(name);
    const auto reason = end_of(device, volume == database.volumes.end() ? nullptr : volume->second);
    if (reason.empty()) continue;
    const Status stopping = stop(target);
    TRY(devices_.remove(device));
    database.devices.erase(name);
    log_.warn("unmapped {}: {}", name, reason);
    TRY(stopping);
  }
  return {};
}

Status Mapper::keep_connected(const Database& database) {
  for (const auto& [name, device] : database.devices) {
    const Volume& volume = *database.volumes.at(name);
    if (volume.export_name().empty()) continue;
    if (volume.connection() == Volume::NONE) {
      TRY(devices_.reconnect(device));
      log_.info("reconnected {}", name);
    } else if (volume.size() / kSectorBytes > device.size / kSectorBytes) {
      TRY(devices_.resize(device, volume.size()));
      log_.info("grew {} to {} bytes", name, volume.size());
    }
  }
  return {};
}

Status Mapper::stop(const std::string& target) {
  if (!targets_.is_stopping(target)) TRY(targets_.begin_stop(target));
  orders_[target] = Order::kStop;
  return {};
}

}  // namespace tidemark::map
