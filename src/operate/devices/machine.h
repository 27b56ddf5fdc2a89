// What the mapper does to its host. Devices outlive the process. No call opens one: that could
// wait for a connection, which only the caller can bring.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::devices {

inline constexpr std::uint64_t kSectorBytes = 512;

struct Device {
  std::string name;  // Under /dev/tidemark.
  std::string target;
  std::string export_name;
  std::uint64_t size = 0;
  std::uint64_t sector_bytes = kSectorBytes;  // For one that is being added.
  std::string node;
  int index = -1;  // The N of /dev/nbdN.
};

enum class Grown { kNotYet, kDone, kBroken };  // Broken: requests may have failed, so remove it.
enum class Released { kNotYet, kInUse };

class Devices {
 public:
  virtual ~Devices() = default;
  virtual Result<std::vector<Device>> list() = 0;  // Those of this node.
  // Until it is removed, its requests wait whenever it has no connection.
  virtual Status add(Device device) = 0;
  virtual Status reconnect(const Device& device) = 0;  // Harmless if it has a connection.
  virtual Result<Grown> grow(const Device& device, std::uint64_t size) = 0;
  // It leaves the list once nothing has it mounted or open, and its cache is written out.
  virtual Result<Released> release(const Device& device) = 0;
  virtual Status keep(const Device& device) = 0;  // Ends a release, also an earlier process's.
  // Its name goes, and whoever still has it open gets errors.
  virtual Status remove(const Device& device) = 0;
};

// What systemd has yet to take from the mapper. A target that it has started is the operator's.
struct Owed {
  bool start = false;
  bool stop = false;  // It comes first.
  bool operator==(const Owed&) const = default;
};
using OwedOrders = std::map<std::string, Owed>;  // By target.

class Targets {
 public:
  virtual ~Targets() = default;
  virtual Status start(
      const std::string& target) = 0;  // Does not wait for it, and cancels no stop.
  virtual Status begin_stop(const std::string& target) = 0;
  virtual bool is_stopping(const std::string& target) = 0;  // Whoever began that. True if unknown.
  virtual bool is_down(const std::string& target) = 0;      // Or someone is stopping it.
  // These outlast the process, as the devices do.
  virtual OwedOrders recall() = 0;
  virtual Status remember(const OwedOrders& owed) = 0;
};

}  // namespace tidemark::devices
