// The cap that `tidemark limit` sets: an order that reaches the nodes by way of etcd.
#pragma once

#include <optional>
#include <string>

#include "bandwidth/bandwidth.pb.h"
#include "env/env.h"

namespace tidemark::bandwidth {

inline constexpr const char* kCapKey = "bandwidth-cap";
inline constexpr std::uint32_t kCapFormat = 2;  // As format 1, which earlier releases write.

// Signs it, and puts it in that site's etcd. None: go back to the config's. Zero: no limit.
void set_cap(env::Env env, const std::string& site, std::optional<std::uint64_t> cap,
             Callback<Status> done);
// Fails unless an operator of this group has signed it for that site.
Status check_warrant(env::Network& network, const std::string& site, const proto::Cap& cap);

}  // namespace tidemark::bandwidth
