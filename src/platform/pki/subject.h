// Who a certificate speaks for: O is the group, OU the role and CN the name.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tidemark::pki {

enum class Role { kNode, kOperator, kEtcd, kBackup, kViewer };
std::string_view role_name(Role role);

struct Subject {
  std::string group;
  std::string name;
  Role role = Role::kNode;
  std::vector<std::string> hosts;  // IP addresses or DNS names, for clients that check them.
  // When its key was made, which a renewal keeps. Zero for a key that `certs issue` did not make.
  std::int64_t born_unix_ms = 0;
  std::int64_t ends_unix_ms = INT64_MAX;  // As read from its certificate.
};

// Leaves `hosts` empty. Verifies nothing.
Result<Subject> read_subject(const X509& certificate);

}  // namespace tidemark::pki
