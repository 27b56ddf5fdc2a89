#include "group/needed_config.h"

#include "base/rules.h"
#include "group/needed_config.pb.h"
#include "wire/register.h"

namespace tidemark::group {
namespace {

using proto::NeededConfig;

constexpr std::uint32_t kFormat = 1;

std::string key_of(const std::string& shard) { return "needed-config/" + shard; }

}  // namespace

void raise_needed_config(env::Etcd& etcd, const std::string& shard, const proto::Version& version,
                         Callback<Status> done) {
  auto raise = [version](NeededConfig needed) -> Result<std::optional<NeededConfig>> {
    if (std::is_gteq(compare(needed.version(), version))) return std::nullopt;
    *needed.mutable_version() = version;
    return needed;
  };
  wire::change_key<NeededConfig>(etcd, key_of(shard), kFormat, raise, std::move(done));
}

void check_needed_config(env::Etcd& etcd, const std::string& shard, const proto::Version& own,
                         Callback<Status> done) {
  auto check = [shard, own](const Result<env::Entry>& entry) -> Status {
    if (!entry) return fail("etcd failed: {}", entry.error().message);
    const auto needed = wire::parse_value<NeededConfig>(key_of(shard), *entry, kFormat);
    TRY(needed);
    if (std::is_gteq(compare(own, needed->version())) ||
        !rule_holds("ship-under-no-earlier-config")) {
      return {};
    }
    return fail("the node that takes it over lacks config {}, which gave its database a new volume",
                needed->version().serial());
  };
  etcd.get_latest(key_of(shard), [check, done = std::move(done)](const auto& entry) mutable {
    done(check(entry));
  });
}

}  // namespace tidemark::group
