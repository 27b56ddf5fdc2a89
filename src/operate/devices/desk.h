// The node's end of `tidemark map`: reports its volumes, and opens them for the kernel. Other
// clients pass through. Loop thread only.
//
// A device keeps its cache across a new connection, so the kernel's name for an export also holds
// the epoch and the volume's birth, and an earlier one is refused.
//
// No device gets an error because its export was closed: its database may have others that still
// work. Its connection ends instead, so it waits for the mapper.
#pragma once

#include <map>

#include "devices/protocol.h"
#include "devices/sysfs.h"
#include "node/host.h"
#include "wire/callers.h"

namespace tidemark::devices {

// The name under /dev/tidemark, which is the same for every export of a volume.
std::string device_of(const std::string& export_name);

class Desk : public nbd::Catalog {
 public:
  // `exports` are those of `host`, under their names for clients.
  Desk(env::Env env, const config::Config& config, const std::string& node, node::Host& host,
       nbd::Catalog& exports, std::function<Result<Links>()> read_devices = read_links);

  std::vector<std::string> names() const override { return exports_.names(); }
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  class Attachment;
  struct Attached {
    std::weak_ptr<Attachment> attachment;
    std::shared_ptr<bool> is_broken;  // Outlasts the connection.
  };

  void answer(wire::CallerId caller, const proto::Request& request);
  Status describe_release(const proto::Request& order, proto::Report& report) const;
  Status check_running() const;
  std::optional<proto::Volume> describe(const std::string& name);
  proto::Volume::Connection connection_of(const std::string& device);
  const config::Volume* volume_of(const std::string& name) const;
  std::string name_for_kernel(const std::string& name) const;

  const config::Config& config_;
  std::string node_;
  node::Host& host_;
  nbd::Catalog& exports_;
  std::function<Result<Links>()> read_devices_;
  std::map<std::string, Attached> attachments_;  // By the device's name.
  std::map<wire::CallerId, proto::Request> releasers_;
  std::map<wire::CallerId, proto::Request> mappers_;  // With what each said last.
  wire::Callers<proto::Request> callers_;
};

}  // namespace tidemark::devices
