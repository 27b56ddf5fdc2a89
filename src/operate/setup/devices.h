// The files and block devices that a node has adopted as volumes.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "os/descriptor.h"
#include "setup/footprint.h"

namespace tidemark::setup {

// At boot, a volume's device may appear, or get its owner, after the node starts. Gives up after a
// while, so that the shard reports the cause.
void wait_for_devices(const config::Config& config, const std::string& node);

// Refuses two volumes of the node in one file or device, whatever their paths, and a volume in any
// other file of a store.
Status check_own_files(const config::Config& config, const std::string& node);

// Keeps the kernel from mounting the devices, and other nodes from adopting them or the files: a
// write that goes round the node is not replicated.
class DeviceClaims {
 public:
  explicit DeviceClaims(std::string node) : node_(std::move(node)) {}

  // Fails only if one is shared, mounted or claimed already. The shard reports any other fault.
  Status check(const config::Config& config) const;
  // The same, but keeps them, and lets go of all others.
  Status claim(const config::Config& config);

 private:
  using Claims = std::map<Place, os::Descriptor>;
  Result<Claims> claim_new(const config::Config& config) const;

  std::string node_;
  Claims claims_;
};

}  // namespace tidemark::setup
