// env::Network over TCP and mutual TLS: dials channels, and hands accepted ones to their service.
#pragma once

#include "env/network.h"
#include "os/striped_channel.h"

namespace tidemark::os {

struct NetworkLimits {
  Nanos greeting = 10s;
  std::size_t most_ungreeted = 4096;  // One more caller pushes the oldest out.
  StripeLimits stripes;
};

// Listens if `identity` is a node of `config`. The references must outlive the network.
Result<std::unique_ptr<env::Network>> make_network(const config::Config& config,
                                                   const std::string& identity,
                                                   const env::Clock& clock, Reactor& reactor,
                                                   NetworkLimits limits = {},
                                                   Introducer* introducer = nullptr);

}  // namespace tidemark::os
