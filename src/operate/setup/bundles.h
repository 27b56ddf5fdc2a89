// The operator's folder for one group, and the bundles in it that go to other machines.
//
//   cluster.toml   the config
//   tls/           the authority's key, and every certificate and key
//   hosts/HOST/    that host's /etc/tidemark: the config, its own keys and perhaps etcd.env
//   operator/      the config and the operator's key, without the authority's
//   keys/NAME/     the config and one named key, which only this bundle has
//   tidemark-targets.yml   every http_address, for Prometheus
#pragma once

#include <chrono>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "pki/subject.h"

namespace tidemark::setup {

// In a tls folder: the key of a person or a backup machine, named as qemu and libnbd expect it.
inline constexpr const char* kNbdCertificates = "nbd";

// Makes the folder, which must not exist. After a failure it still does not.
Result<config::Config> make_group_folder(const std::string& dir, const std::string& config_text);

// Certifies every holder in the folder's config for `life` from now, and brings each bundle's
// certificates and config up to date. Keys are kept, and so is etcd.env, but for its list of
// members. Safe to repeat after a failure. It copies no config, and fails, if that would undo edits
// to the operator's.
Result<config::Config> renew_bundles(const std::string& dir, std::chrono::days life);

// Makes a new key, in place of the folder's earlier one of that name, and gives its bundle's path.
// The name "operator", and those of nodes and of etcd's members, keep their roles and their
// bundles, and each member's bundle then refuses the earlier key.
Result<std::string> issue_key(const std::string& dir, const std::string& name, pki::Role role,
                              std::chrono::days life);

}  // namespace tidemark::setup
