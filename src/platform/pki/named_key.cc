#include "pki/named_key.h"

#include "pki/certificate_file.h"

namespace tidemark::pki {

Result<Subject> subject_in(const std::string& dir, const std::string& name) {
  const auto certificates = read_certificates(fmt::format("{}/{}.crt", dir, name));
  TRY(certificates);
  return read_subject(*certificates->front());
}

bool is_named_in(const std::string& dir, const std::string& name) {
  const auto key = subject_in(dir, name);
  return key && is_named(*key);
}

}  // namespace tidemark::pki
