#include "setup/devices.h"

#include <fcntl.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

namespace tidemark::setup {
namespace {

constexpr Nanos kDevicePatience = 60s;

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
  std::error_code ignored;
  for (const auto& device : std::filesystem::directory_iterator("/sys/block", ignored)) {
    std::string backing;
    std::getline(std::ifstream(device.path() / "loop/backing_file"), backing);
    if (backing.empty() || !std::filesystem::equivalent(backing, path, ignored)) continue;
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

Result<DeviceClaims::Claims> DeviceClaims::claim_new(const config::Config& config) const {
  Claims claimed;
  for (const std::string& path : adopted_by(config, node_)) {
    std::error_code ignored;
    if (claims_.contains(path)) continue;
    if (!std::filesystem::is_block_file(path, ignored)) {
      TRY(check_no_loop_device(path));
      continue;
    }
    os::Descriptor claim(open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    if (claim.is_open()) {
      claimed.emplace(path, std::move(claim));
    } else if (errno == EBUSY) {
      return fail("{} is mounted or in use: stop its engine and unmount it", path);
    }
  }
  return claimed;
}

Status DeviceClaims::check(const config::Config& config) const {
  TRY(claim_new(config));
  return {};
}

Status DeviceClaims::claim(const config::Config& config) {
  const std::set<std::string> kept = adopted_by(config, node_);
  std::erase_if(claims_, [&](const auto& held) { return !kept.contains(held.first); });
  auto claimed = claim_new(config);
  TRY(claimed);
  claims_.merge(*claimed);
  return {};
}

}  // namespace tidemark::setup
