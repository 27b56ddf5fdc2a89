#include "pki/subject.h"

#include <openssl/x509.h>

#include <array>
#include <charconv>
#include <ctime>
#include <utility>

namespace tidemark::pki {
namespace {

// Empty unless the field occurs exactly once.
std::string field(const X509& certificate, int nid) {
  const X509_NAME* name = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(name, nid, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(name, nid, index) >= 0) return {};
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index));
  const unsigned char* bytes = ASN1_STRING_get0_data(text);
  return {bytes, bytes + ASN1_STRING_length(text)};
}

}  // namespace

std::string_view role_name(Role role) {
  static constexpr std::array kNames{"node", "operator", "etcd", "backup", "viewer"};
  return kNames.at(std::to_underlying(role));
}

Result<Subject> read_subject(const X509& certificate) {
  Subject subject{.group = field(certificate, NID_organizationName),
                  .name = field(certificate, NID_commonName)};
  if (subject.group.empty() || subject.name.empty()) {
    return fail("the certificate must name one group (O) and one holder (CN)");
  }
  const std::string born = field(certificate, NID_serialNumber);
  std::from_chars(born.data(), born.data() + born.size(), subject.born_unix_ms);
  std::tm end{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &end) != 1) {
    return fail("the certificate's end cannot be read");
  }
  subject.ends_unix_ms = std::int64_t{timegm(&end)} * 1000;
  for (const Role role :
       {Role::kNode, Role::kOperator, Role::kEtcd, Role::kBackup, Role::kViewer}) {
    subject.role = role;
    if (field(certificate, NID_organizationalUnitName) == role_name(role)) return subject;
  }
  return fail("the certificate must name one role (OU): node, operator, etcd, backup or viewer");
}

}  // namespace tidemark::pki
