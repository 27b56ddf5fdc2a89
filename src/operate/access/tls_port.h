// A node's `nbds_address`. Each client has a thread for its TLS, and reaches the NBD server through
// a socket pair, so the loop neither encrypts nor meets a stranger. Loop thread only.
#pragma once

#include <memory>

#include "config/config.h"
#include "env/env.h"
#include "nbd/server.h"
#include "os/gate.h"

namespace tidemark::access {

class TlsPort {
 public:
  // All must outlive it.
  struct Means {
    const env::Clock& clock;
    env::Poller& loop;
    os::Gate& gate;
    nbd::Server& server;
    nbd::Catalog& catalog;
    spdlog::logger& log;
  };

  // Null if the node has no such address.
  static Result<std::unique_ptr<TlsPort>> open(Means means, const config::Config& config,
                                               const config::Node& self);
  virtual ~TlsPort() = default;  // Closes every connection.
};

}  // namespace tidemark::access
