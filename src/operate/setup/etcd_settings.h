// The settings of one etcd member, as the environment file that tidemark-etcd.service reads.
#pragma once

#include <string>

#include "config/config.h"

namespace tidemark::setup {

// In a member's bundle: the certificates of the issuers whose holders it admits.
inline constexpr const char* kEtcdIssuers = "tls/etcd-admits.pem";
// And the certificates that it refuses all the same. etcd reads this for each new connection.
inline constexpr const char* kEtcdRefusals = "tls/etcd-refuses.crl";

// Also the name of its certificate.
std::string etcd_member_name(const config::Site& site, std::size_t member);

// Peers use the port after the client port. The TLS files are named relative to the bundle.
std::string etcd_settings(const config::Config& config, const config::Site& site,
                          std::size_t member);
// `settings`, which the operator may have edited, with the list of members that `fresh` has.
std::string with_members_of(const std::string& fresh, const std::string& settings);
// `settings`, which an earlier release may have written, with those that name kEtcdRefusals.
std::string with_refusals(std::string settings);

}  // namespace tidemark::setup
