#include "access/key_catalog.h"

#include <cerrno>

namespace tidemark::access {

Status check_may_use_nbd(const pki::Subject& key) {
  if (key.role == pki::Role::kOperator || key.role == pki::Role::kBackup) return {};
  return std::unexpected(
      Error{fmt::format("a {} key opens no export", pki::role_name(key.role)), EACCES});
}

std::vector<std::string> exports_for(const pki::Subject& key, const nbd::Catalog& all) {
  return key.role == pki::Role::kOperator ? all.names() : std::vector<std::string>{};
}

Result<std::shared_ptr<nbd::Export>> open_for(const pki::Subject& key, nbd::Catalog& all,
                                              const std::string& name) {
  TRY(check_may_use_nbd(key));
  if (key.role == pki::Role::kOperator) return all.open(name);
  // Opening a volume can have effects, such as on the record of which devices are connected.
  if (name.starts_with("snapshot-")) {
    auto opened = all.open(name);
    if (!opened || ((*opened)->read_only() && (*opened)->made_by() == key.name)) return opened;
  }
  return std::unexpected(Error{"a backup key opens only the snapshots that it has made", EACCES});
}

}  // namespace tidemark::access
