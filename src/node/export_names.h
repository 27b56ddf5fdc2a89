// The names under which NBD clients get the volumes. A client that reconnects knows nothing but the
// name, so a volume that may have lost an answered write begins a new life, and is then NAME@LIFE.
#pragma once

#include "node/host.h"

namespace tidemark::node {

class ExportNames : public nbd::Catalog {
 public:
  // `is_on_tcp`: clients may come here by an address that led to another node before.
  ExportNames(Host& host, bool is_on_tcp) : host_(host), is_on_tcp_(is_on_tcp) {}

  std::vector<std::string> names() const override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;

 private:
  std::map<std::string, std::string> lives() const;  // By volume.

  Host& host_;
  bool is_on_tcp_;
};

}  // namespace tidemark::node
