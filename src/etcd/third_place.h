// The client of the etcd that the config's [witness] names at the time of each call. It has no
// thread and no connection until the first. Use it on `loop`.
#pragma once

#include "etcd/aside.h"

namespace tidemark::etcd {

// `config` must outlive it.
std::unique_ptr<env::Etcd> connect_to_witness(env::Loop& loop, const config::Config& config,
                                              std::string identity);

}  // namespace tidemark::etcd
