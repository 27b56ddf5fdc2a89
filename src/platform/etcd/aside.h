// The client of client.h on a thread of its own, so that its TLS, HTTP and JSON hold up no write.
// Use it on `loop`. Destroying it, also from a callback, drops those still due.
#pragma once

#include "env/loop.h"
#include "etcd/client.h"

namespace tidemark::etcd {

Result<std::unique_ptr<env::Etcd>> connect_aside(env::Loop& loop, const config::Config& config,
                                                 const std::string& site,
                                                 const std::string& identity, Options options = {});

}  // namespace tidemark::etcd
