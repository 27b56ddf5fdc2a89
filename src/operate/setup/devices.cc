#include "setup/devices.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kDevicePatience = 60s;

fs::path resolved(const fs::path& path) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(path, error);
  return error ? path : real;
}

// This node's, which are in `shards`, or that of another node on the machine.
bool is_in_a_store(const fs::path& path, const fs::path& shards) {
  std::error_code ignored;
  for (fs::path at = resolved(path); at.has_relative_path(); at = at.parent_path()) {
    if (at == resolved(shards) ||
        (fs::exists(at / "superblock", ignored) && fs::exists(at / "journal", ignored))) {
      return true;
    }
  }
  return false;
}

std::set<std::string> adopted_by(const config::Config& config, const std::string& node) {
  std::set<std::string> paths;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (const auto path = volume.paths.find(node); path != volume.paths.end()) {
        paths.insert(path->second);
      }
    }
  }
  return paths;
}

// Writes through one would pass the node by.
Status check_no_loop_device(const std::string& path) {
  const auto own = footprint_of(path);
  if (!own) return {};
  std::error_code ignored;
  for (const auto& device : std::filesystem::directory_iterator("/sys/block", ignored)) {
    if (!fs::exists(device.path() / "loop", ignored)) continue;
    const dev_t loop = device_in(device.path());
    if (own->devices.contains(loop) || !own->overlaps(footprint_of(loop))) continue;
    if (!own->devices.empty()) {  // Beside the volume's own device, an idle one is a leftover.
      const fs::path other = "/dev" / device.path().filename();
      const os::Descriptor trial(open(other.c_str(), O_RDONLY | O_CLOEXEC | O_EXCL));
      if (trial.is_open()) continue;
    }
    return fail("{} is in use by /dev/{}: stop its engine, unmount it and detach that device", path,
                device.path().filename().string());
  }
  return {};
}

}  // namespace

void wait_for_devices(const config::Config& config, const std::string& node) {
  const auto deadline = std::chrono::steady_clock::now() + kDevicePatience;
  for (const std::string& device : adopted_by(config, node)) {
    const auto is_ready = [&] { return access(device.c_str(), R_OK | W_OK) == 0; };
    if (!device.starts_with("/dev/") || is_ready()) continue;
    fmt::print(stderr, "tidemark: {}; waiting\n", os::cannot("use", device).error().message);
    while (!is_ready() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
    }
  }
}

Status check_own_files(const config::Config& config, const std::string& node) {
  std::map<std::string, Footprint> earlier;  // By volume.
  for (const auto& [name, shard] : config.shards) {
    if (!config.has_copy_on(name, config.nodes.at(node))) continue;
    const fs::path shards = fs::path(config.nodes.at(node).data_dir) / "shards";
    for (const config::Volume& volume : shard.volumes) {
      const fs::path own = shards / name / "volumes" / volume.name;
      const fs::path path = volume.paths.contains(node) ? fs::path(volume.paths.at(node)) : own;
      const auto footprint = footprint_of(path);
      const fs::path file = footprint && !footprint->file.empty() ? footprint->file : path;
      if (path != own && resolved(path) != resolved(own) && is_in_a_store(file, shards)) {
        return fail(
            "volume {} is to be {}, which lies in a shard's folder: give it a file of its own",
            volume.name, path.string());
      }
      if (!footprint) continue;
      for (const auto& [other, theirs] : earlier) {
        if (!footprint->overlaps(theirs)) continue;
        return fail("volumes {} and {} would share {}: give each a file or device of its own",
                    other, volume.name, file.string());
      }
      earlier[volume.name] = *footprint;
    }
  }
  return {};
}

Result<DeviceClaims::Claims> DeviceClaims::claim_new(const config::Config& config) const {
  TRY(check_own_files(config, node_));
  Claims claimed;
  for (const std::string& path : adopted_by(config, node_)) {
    const auto place = place_of(path);
    if (!place || claims_.contains(*place)) continue;
    const bool is_device = place->second == 0;
    TRY(check_no_loop_device(path));
    os::Descriptor claim(open(path.c_str(), O_RDONLY | O_CLOEXEC | (is_device ? O_EXCL : 0)));
    if (!claim.is_open()) {
      if (errno != EBUSY) continue;
      return fail("{} is mounted or in use: stop its engine and unmount it", path);
    }
    if (!is_device && flock(claim.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      return fail("{} is in use by another node or program: stop that, or correct the path", path);
    }
    claimed.emplace(*place, std::move(claim));
  }
  return claimed;
}

Status DeviceClaims::check(const config::Config& config) const {
  TRY(claim_new(config));
  return {};
}

Status DeviceClaims::claim(const config::Config& config) {
  std::set<std::optional<Place>> kept;
  for (const std::string& path : adopted_by(config, node_)) kept.insert(place_of(path));
  std::erase_if(claims_, [&](const auto& held) { return !kept.contains(held.first); });
  auto claimed = claim_new(config);
  TRY(claimed);
  claims_.merge(*claimed);
  return {};
}

}  // namespace tidemark::setup
