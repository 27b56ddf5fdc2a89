// Stands in for the config file's parser: a text is only the number of a config that was added
// here.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "admin/reload.h"
#include "fake/world.h"
#include "node/host.h"

namespace tidemark::simulator {

class Files {
 public:
  explicit Files(fake::World& world) : world_(world) {}

  const config::Document& add(config::Config config);
  // Overwrites `running`, which must outlive the host. Does not start it.
  std::unique_ptr<node::Host> make_host(const std::string& node, const config::Document& file,
                                        config::Config& running,
                                        const std::string& machine_id = "");
  Status reload(admin::Desk& desk, const config::Document& file, admin::ReloadOptions options);
  // As if a reload of `file` had reached this node alone, and others could not get it from there.
  // `host` is null for one that is not running, whose disk then gets it.
  // Unless it is told not to wait, it runs the world until the node has taken it.
  Status hand(const std::string& node, node::Host* host, const config::Document& file,
              bool waits = true);

 private:
  struct Handed {
    group::Edition edition;
    std::set<std::string> nodes;
  };

  Result<config::Document> read(const std::string& node, const std::string& text) const;

  fake::World& world_;
  std::map<std::string, std::unique_ptr<env::Etcd>> etcds_;  // The operator's, by site.
  std::deque<config::Document> documents_;
  std::map<std::uint64_t, Handed> handed_;  // By fingerprint.
};

}  // namespace tidemark::simulator
