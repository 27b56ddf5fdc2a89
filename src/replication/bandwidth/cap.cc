#include "bandwidth/cap.h"

#include <algorithm>

#include "wire/register.h"
#include "wire/warrant.h"

namespace tidemark::bandwidth {
namespace {

Bytes terms_of(const std::string& site, const proto::Cap& cap) {
  return fmt::format("cap\n{} {} {} {}", site, cap.stamp(), cap.is_set(), cap.bytes_per_second());
}

}  // namespace

void set_cap(env::Env env, const std::string& site, std::optional<std::uint64_t> cap,
             Callback<Status> done) {
  auto follow = [env, site, cap](const proto::Cap& last) -> Result<std::optional<proto::Cap>> {
    proto::Cap next;
    next.set_is_set(cap.has_value());
    next.set_bytes_per_second(cap.value_or(0));
    // The time puts it after an order that etcd has lost, and the nodes have not.
    const std::uint64_t least = check_warrant(env.network, site, last) ? last.stamp() + 1 : 1;
    next.set_stamp(std::max<std::uint64_t>(least, env.clock.wall().count()));
    auto warrant = env.network.sign(terms_of(site, next));
    TRY(warrant);
    next.set_warrant(std::move(*warrant));
    return next;
  };
  wire::change_key<proto::Cap>(env.etcd, kCapKey, kCapFormat, follow, std::move(done));
}

Status check_warrant(env::Network& network, const std::string& site, const proto::Cap& cap) {
  return wire::check_warrant(network, terms_of(site, cap), cap.warrant());
}

}  // namespace tidemark::bandwidth
