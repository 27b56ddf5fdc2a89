// What the mapper does to its host. Devices outlive the process. No call opens one: that could
// wait for a connection, which only the caller can bring.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::map {

inline constexpr std::uint64_t kSectorBytes = 512;

struct Device {
  std::string name;  // Under /dev/tidemark.
  std::string target;
  std::string export_name;
  std::uint64_t size = 0;
  int index = -1;  // The N of /dev/nbdN.
};

class Devices {
 public:
  virtual ~Devices() = default;
  virtual Result<std::vector<Device>> list() = 0;  // Those of this node.
  // Until it is removed, its requests wait whenever it has no connection.
  virtual Status add(Device device) = 0;
  virtual Status reconnect(const Device& device) = 0;  // Harmless if it has a connection.
  virtual Status resize(const Device& device, std::uint64_t size) = 0;
  // Its name goes, and whoever still has it open gets errors.
  virtual Status remove(const Device& device) = 0;
};

class Targets {
 public:
  virtual ~Targets() = default;
  virtual Status start(const std::vector<std::string>& targets) = 0;  // Does not wait for them.
  virtual Status begin_stop(const std::string& target) = 0;
  virtual bool is_stopping(const std::string& target) = 0;
};

}  // namespace tidemark::map
