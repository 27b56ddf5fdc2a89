// env::Network over TCP and mutual TLS: dials channels, and hands accepted ones to their service.
#pragma once

#include "env/network.h"
#include "os/striped_channel.h"

namespace tidemark::os {

struct NetworkLimits {
  Nanos greeting = 10s;
  std::size_t most_ungreeted = 4096;  // One more caller pushes the oldest out.
  // Of those, this many have TLS state. Others wait for a turn, the newest first, and take that of
  // one that has had it for `turn`.
  std::size_t most_shaking_hands = 256;
  Nanos turn = 2s;
  StripeLimits stripes;
};

// Listens if `identity` is a node of `config`. The references must outlive the network.
// A caller of a service that is not offered is told `excuse`, unless that is empty at the time.
Result<std::unique_ptr<env::Network>> make_network(
    const config::Config& config, const std::string& identity, const env::Clock& clock,
    Reactor& reactor, NetworkLimits limits = {}, Introducer* introducer = nullptr,
    const std::string* excuse = nullptr, Gate* gate = nullptr);

}  // namespace tidemark::os
