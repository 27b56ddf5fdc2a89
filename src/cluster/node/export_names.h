// The names under which NBD clients get the volumes. A client that reconnects knows nothing but the
// name, so a volume that may have lost an answered write, or that another node has served since,
// begins a new life, and is then NAME@LIFE.
#pragma once

#include "node/host.h"

namespace tidemark::node {

class ExportNames : public nbd::Catalog {
 public:
  explicit ExportNames(Host& host) : host_(host) {}

  std::vector<std::string> names() const override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  std::map<std::string, std::string> lives() const;  // By volume.
  bool keeps_plain_name(const std::string& life) const;

  Host& host_;
};

}  // namespace tidemark::node
