// A site's etcd, reached through whichever of its nodes answers first; see etcd_desk.h. After an
// error, the next call goes through another. No call is sent twice. Loop thread only.
#pragma once

#include <memory>

#include "config/config.h"
#include "env/env.h"

namespace tidemark::access {

// The references must outlive it. It dials only when called upon.
std::unique_ptr<env::Etcd> relay_etcd(env::Loop& loop, env::Network& network,
                                      const config::Config& config, const std::string& site);

}  // namespace tidemark::access
