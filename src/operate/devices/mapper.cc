#include "devices/mapper.h"

#include <fmt/format.h>

#include "devices/protocol.h"

namespace tidemark::devices {
namespace {

using proto::Volume;

// For an engine to let go of a device that has ended. One that waits for that device never will.
constexpr Nanos kPatience = 5s;

bool is_of_drill(const std::string& name) { return name.starts_with(kDrillFolder); }

std::uint64_t sector_of(const Volume& volume) {
  return std::max<std::uint64_t>(volume.sector_bytes(), kSectorBytes);
}

std::uint64_t size_of(const Volume& volume) {
  return volume.size() / sector_of(volume) * sector_of(volume);
}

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

// A volume that has a device is listed with that.
std::map<std::string, Mapper::Database> Mapper::by_target(const std::vector<Device>& devices,
                                                          const proto::Report& report) {
  std::map<std::string, Database> databases;
  for (const Device& device : devices) databases[device.target].devices[device.name] = device;
  for (const Volume& volume : report.volumes()) {
    const std::string wanted = target_of(volume.database(), is_of_drill(volume.name()));
    const auto device = std::ranges::find(devices, volume.name(), &Device::name);
    const std::string& present = device == devices.end() ? wanted : device->target;
    databases[present].volumes[volume.name()] = &volume;
    if (present == wanted) continue;
    databases[present].successors.insert(wanted);
    databases[wanted].awaits_a_device = true;
  }
  return databases;
}

Status Mapper::follow(const proto::Report& report) {
  const auto devices = devices_.list();
  TRY(devices);
  std::map<std::string, Database> databases = by_target(*devices, report);

  OwedOrders owed = owed_;
  std::erase_if(owed, [&](const auto& entry) {
    return !entry.second.stop && !databases.contains(entry.first);
  });
  for (const auto& [target, database] : databases) {
    bool& start = owed.try_emplace(target, Owed{database.devices.empty()}).first->second.start;
    // Units that need the new device start only if their target is started again.
    if (database.awaits_a_device && !start) start = !targets_.is_down(target);
  }
  // Devices must be reconnected even if this cannot be stored.
  Status outcome = note(owed);
  for (const auto& [target, orders] : owed) {
    if (Status stopped = stop_if_owed(target); !stopped) outcome = std::move(stopped);
  }
  in_use_.clear();
  std::set<std::string> chosen;
  for (const std::string& name : report.released_databases()) chosen.insert(target_of(name, false));
  auto is_chosen = [&](const std::string& target) {
    return report.is_released() || chosen.contains(target);
  };
  std::erase_if(released_, [&](const std::string& target) {
    return !is_chosen(target) &&
           (!databases.contains(target) || databases.at(target).successors.empty());
  });
  std::erase_if(winding_up_since_, [&](const auto& one) { return !databases.contains(one.first); });
  std::vector<std::string> to_start;
  for (auto& [target, database] : databases) {
    const bool is_released =
        is_chosen(target) || std::ranges::any_of(database.successors, is_chosen);
    const auto is_whole = follow(target, database, is_released);
    if (!is_whole) outcome = std::unexpected(is_whole.error());
    if (is_whole.value_or(false) && owed_[target].start) to_start.push_back(target);
  }
  owed = owed_;
  for (const std::string& target : to_start) {
    const Status started = targets_.start(target);
    if (!started) outcome = started;
    owed[target].start = !started;
  }
  TRY(note(owed));
  return outcome;
}

Status Mapper::give_up(const std::set<std::string>& served_elsewhere) {
  const auto devices = devices_.list();
  TRY(devices);
  Status outcome;
  for (auto& [target, database] : by_target(*devices, {})) {
    Reasons ended;
    for (const auto& [name, device] : database.devices) {
      if (served_elsewhere.contains(name)) ended[name] = "another node serves it";
    }
    if (ended.empty()) continue;
    if (Status cut = cut_off(target, database, ended); !cut) outcome = std::move(cut);
  }
  return outcome;
}

// True if the database can run.
Result<bool> Mapper::follow(const std::string& target, Database& database, bool is_released) {
  const auto is_winding_up = wind_up(target, database);
  TRY(keep_connected(database));  // A stopping engine still writes.
  TRY(is_winding_up);
  if (*is_winding_up) return false;
  if (is_released || !database.successors.empty()) {
    TRY(release(target, database, is_released));
    return false;
  }
  for (const auto& [name, device] : database.devices) TRY(devices_.keep(device));
  TRY(grow(target, database));
  // A database at rest needs no word from systemd.
  const bool has_work = owed_[target].start || database.devices.size() < database.volumes.size();
  if (owed_[target].stop || (has_work && targets_.is_stopping(target))) return false;
  bool is_whole = !database.volumes.empty() && !database.awaits_a_device;
  for (const auto& [name, volume] : database.volumes) {
    is_whole &= !volume->export_name().empty() && !volume->is_split();
    if (volume->export_name().empty() || database.devices.contains(name)) continue;
    TRY(devices_.add({name, target, volume->export_name(), size_of(*volume), sector_of(*volume)}));
    log_.info("mapped {}", name);
    if (volume->is_split()) log_.warn("{} is not started: it has volumes on another host", target);
  }
  return is_whole;
}

// True while the database has a device that has ended.
Result<bool> Mapper::wind_up(const std::string& target, Database& database) {
  Reasons ended;
  for (const auto& [name, device] : database.devices) {
    const std::string_view reason = end_of(device, database.volume(name));
    if (!reason.empty()) ended[name] = reason;
  }
  if (ended.empty()) {
    winding_up_since_.erase(target);
    return false;
  }
  const auto [since, is_new] = winding_up_since_.try_emplace(target, clock_());
  if (ended.size() == database.devices.size() || clock_() - since->second >= kPatience) {
    TRY(cut_off(target, database, ended));
    return false;
  }
  const Status stopping = stop(target, is_of_drill(ended.begin()->first));
  for (const auto& [name, reason] : ended) {
    if (is_new) log_.warn("unmapping {}: {}", name, reason);
    TRY(devices_.release(database.devices.at(name)));
  }
  TRY(stopping);
  return true;
}

// As a power cut would. It does not wait for the target, whose engine may be waiting for a device.
Status Mapper::cut_off(const std::string& target, Database& database, const Reasons& ended) {
  Status stopping = stop(target, is_of_drill(ended.begin()->first));
  for (const bool has_ended : {false, true}) {
    for (const auto& [name, device] : std::map(database.devices)) {
      if (ended.contains(name) != has_ended) continue;
      TRY(devices_.remove(device));
      database.devices.erase(name);
      log_.warn("unmapped {}: {}", name,
                has_ended ? ended.at(name) : "its database has lost a device");
    }
  }
  winding_up_since_.erase(target);
  return stopping;
}

Status Mapper::keep_connected(const Database& database) {
  for (const auto& [name, device] : database.devices) {
    const Volume* volume = database.volume(name);
    if (!end_of(device, volume).empty()) continue;
    if (volume->export_name().empty() || volume->connection() != Volume::NONE) continue;
    TRY(devices_.reconnect(device));
    log_.info("reconnected {}", name);
  }
  return {};
}

Status Mapper::grow(const std::string& target, Database& database) {
  for (const auto& [name, device] : database.devices) {
    const Volume& volume = *database.volumes.at(name);
    if (volume.connection() != Volume::LIVE || size_of(volume) <= device.size) continue;
    const auto grown = devices_.grow(device, size_of(volume));
    TRY(grown);
    if (grown == Grown::kDone) log_.info("grew {} to {} bytes", name, size_of(volume));
    if (grown == Grown::kBroken) {
      return cut_off(target, database, {{name, "its node stopped answering as it grew"}});
    }
  }
  return {};
}

Status Mapper::release(const std::string& target, const Database& database, bool is_ordered) {
  if (!released_.contains(target)) {
    TRY(stop(target));
    released_.insert(target);
    log_.info("stopping {} and unmapping its devices, as {}", target,
              is_ordered ? "a command asks" : "a volume has gone to another database");
  }
  if (targets_.is_stopping(target)) return {};
  for (const auto& [name, device] : database.devices) {
    const auto released = devices_.release(device);
    TRY(released);
    if (released == Released::kInUse && is_ordered) in_use_.push_back(name);
  }
  return {};
}

// The next drill is another one, so its target starts whatever became of this one's.
Status Mapper::stop(const std::string& target, bool is_drill) {
  // If systemd does not answer, a target counts as stopping, but not as down.
  if (targets_.is_stopping(target) && targets_.is_down(target) &&
      (!is_drill || owed_[target].start))
    return {};
  OwedOrders owed = owed_;
  owed[target] = {.start = owed[target].start || is_drill || !targets_.is_down(target),
                  .stop = true};
  Status noted = note(owed);
  TRY(stop_if_owed(target));
  return noted;
}

Status Mapper::stop_if_owed(const std::string& target) {
  if (!owed_[target].stop) return {};
  TRY(targets_.begin_stop(target));
  OwedOrders owed = owed_;
  owed[target].stop = false;
  return note(std::move(owed));
}

Status Mapper::note(OwedOrders owed) {
  if (owed == owed_) return {};
  owed_ = std::move(owed);
  return targets_.remember(owed_);
}

}  // namespace tidemark::devices
