#include "pki/issue.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "pki/authority.h"
#include "pki/openssl.h"

namespace tidemark::pki {
namespace {

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Stream = Owned<BIO, BIO_free>;

constexpr std::chrono::days kAuthorityLife{20 * 365};
constexpr int kBackdatedDays = 1;  // A host whose wall clock is behind must accept it too.
constexpr int kSerialBits = 127;

bool exists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

// `write_pem` takes a BIO*, and returns 1 on success.
Status save(const std::filesystem::path& path, mode_t mode, auto write_pem) {
  std::string draft = path.string() + ".XXXXXX";
  const int file = mkostemp(draft.data(), O_CLOEXEC);
  const int folder = open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const Stream stream(BIO_new_fd(file, BIO_CLOSE));
  const Stream folder_closer(BIO_new_fd(folder, BIO_CLOSE));
  if (file >= 0 && folder >= 0 && write_pem(stream.get()) == 1 && fchmod(file, mode) == 0 &&
      fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0 && fsync(folder) == 0) {
    return {};
  }
  const std::string cause = std::generic_category().message(errno);
  unlink(draft.c_str());
  return fail("cannot write {}: {}", path.string(), cause);
}

template <typename Object>
Result<Object> load(const std::string& path, auto read_pem) {
  const Stream stream(BIO_new_file(path.c_str(), "r"));
  Object object(stream ? read_pem(stream.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!object) return fail("cannot read {}: {}", path, take_openssl_error());
  return object;
}

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }
using Chain = Owned<STACK_OF(X509), free_chain>;

// Every certificate that can be read from the file.
Chain load_chain(const std::string& path) {
  const Stream stream(BIO_new_file(path.c_str(), "r"));
  Chain chain(sk_X509_new_null());
  while (const Certificate next{stream ? PEM_read_bio_X509(stream.get(), nullptr, nullptr, nullptr)
                                       : nullptr}) {
    X509_add_cert(chain.get(), next.get(), X509_ADD_FLAG_UP_REF);
  }
  ERR_clear_error();  // The end of the file counts as one.
  return chain;
}

Result<Key> load_or_make_key(const std::string& path) {
  if (exists(path)) return load<Key>(path, PEM_read_bio_PrivateKey);
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  if (!key) return fail("cannot make a key: {}", take_openssl_error());
  TRY(save(path, 0600, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return key;
}

// A key is as random as any secret, and its file shows damage.
Status make_marks_secret(const std::string& dir) {
  TRY(load_or_make_key(fmt::format("{}/{}", dir, kMarksSecret)));
  return {};
}

Result<Certificate> draft_certificate(const std::string& group, std::string_view role,
                                      const std::string& name, std::chrono::days life,
                                      std::int64_t born_unix_ms = 0) {
  Certificate draft(X509_new());
  auto add = [&](const char* field, std::string_view text) {
    return X509_NAME_add_entry_by_txt(X509_get_subject_name(draft.get()), field, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(text.data()),
                                      static_cast<int>(text.size()), -1, 0);
  };
  const Owned<BIGNUM, BN_free> serial(BN_new());
  if (draft && serial && X509_set_version(draft.get(), X509_VERSION_3) &&
      BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(draft.get())) &&
      X509_time_adj_ex(X509_getm_notBefore(draft.get()), -kBackdatedDays, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(draft.get()), static_cast<int>(life.count()), 0,
                       nullptr) &&
      add("O", group) && add("OU", role) && add("CN", name) &&
      (born_unix_ms == 0 || add("serialNumber", std::to_string(born_unix_ms)))) {
    return draft;
  }
  return fail("cannot certify '{}' of group '{}': {}", name, group, take_openssl_error());
}

Status add_hosts(X509& certificate, const std::vector<std::string>& hosts) {
  if (hosts.empty()) return {};
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    const int type = address ? GEN_IPADD : GEN_DNS;
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, type, host.c_str(), 0);
    if (name == nullptr || sk_GENERAL_NAME_push(names.get(), name) <= 0) {
      return fail("cannot certify host '{}': {}", host, take_openssl_error());
    }
  }
  if (X509_add1_ext_i2d(&certificate, NID_subject_alt_name, names.get(), 0, 0) == 1) return {};
  return fail("cannot certify the hosts: {}", take_openssl_error());
}

struct Signer {
  Certificate certificate;
  Key key;
};

Result<Signer> load_signer(const std::string& stem) {
  auto certificate = load<Certificate>(stem + ".crt", PEM_read_bio_X509);
  TRY(certificate);
  auto key = load<Key>(stem + ".key", PEM_read_bio_PrivateKey);
  TRY(key);
  return Signer{std::move(*certificate), std::move(*key)};
}

std::string stem_of_signer(const std::string& dir, const std::string& issuer) {
  return issuer.empty() ? dir + "/ca" : dir + "/issuers/" + issuer;
}

Status make_folder(const std::string& dir) {
  std::error_code error;
  std::filesystem::create_directories(dir, error);
  if (error) return fail("cannot make {}: {}", dir, error.message());
  return {};
}

enum class Rank { kAuthority, kIssuer, kHolder };

// Certifies the key at STEM.key, in STEM.crt. Only the authority has no `signer`.
Status certify(const std::string& stem, X509& draft, Rank rank, const Signer* signer) {
  const auto key = load_or_make_key(stem + ".key");
  TRY(key);
  X509* const above = signer != nullptr ? signer->certificate.get() : &draft;
  EVP_PKEY* const signing_key = signer != nullptr ? signer->key.get() : key->get();
  X509V3_CTX context{};
  X509V3_set_ctx(&context, above, &draft, nullptr, nullptr, 0);
  auto extend = [&](int nid, const char* value) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value));
    return extension && X509_add_ext(&draft, extension.get(), -1);
  };
  auto limit_uses = [&] {
    if (rank != Rank::kHolder) {
      return extend(NID_basic_constraints, rank == Rank::kAuthority
                                               ? "critical,CA:TRUE,pathlen:1"
                                               : "critical,CA:TRUE,pathlen:0") &&
             extend(NID_key_usage, "critical,keyCertSign,cRLSign");
    }
    return extend(NID_basic_constraints, "critical,CA:FALSE") &&
           extend(NID_key_usage, "critical,digitalSignature") &&
           extend(NID_ext_key_usage, "serverAuth,clientAuth");
  };
  if (X509_set_pubkey(&draft, key->get()) &&
      X509_set_issuer_name(&draft, X509_get_subject_name(above)) &&
      extend(NID_subject_key_identifier, "hash") && limit_uses() &&
      (signer == nullptr || extend(NID_authority_key_identifier, "keyid")) &&
      X509_check_private_key(above, signing_key) &&
      X509_sign(&draft, signing_key, EVP_sha256()) > 0) {
    const bool has_issuer = X509_self_signed(above, 0) != 1;  // A peer has only ca.crt.
    return save(stem + ".crt", 0644, [&](BIO* out) {
      const int outcome = PEM_write_bio_X509(out, &draft);
      return outcome == 1 && has_issuer ? PEM_write_bio_X509(out, above) : outcome;
    });
  }
  return fail("cannot sign {}.crt: {}", stem, take_openssl_error());
}

std::chrono::days life_left(const X509& certificate) {
  int days = 0, seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(&certificate));
  return std::chrono::days(days);
}

}  // namespace

Status make_authority(const std::string& dir, const std::string& group) {
  if (exists(dir + "/ca.crt")) return make_marks_secret(dir);
  const auto draft = draft_certificate(group, "authority", "Tidemark authority", kAuthorityLife);
  TRY(draft);
  TRY(make_folder(dir));
  TRY(make_marks_secret(dir));
  return certify(dir + "/ca", **draft, Rank::kAuthority, nullptr);
}

Result<std::string> make_issuer(const std::string& dir, const std::string& group,
                                const std::string& issuer) {
  const std::string stem = stem_of_signer(dir, issuer);
  if (exists(stem + ".crt")) return stem + ".crt";
  const auto authority = load_signer(dir + "/ca");
  TRY(authority);
  const auto draft = draft_certificate(group, "issuer", issuer, kAuthorityLife);
  TRY(draft);
  TRY(make_folder(dir + "/issuers"));
  TRY(certify(stem, **draft, Rank::kIssuer, &*authority));
  return stem + ".crt";
}

Status issue(const std::string& dir, const Subject& subject, std::chrono::days life,
             const std::string& issuer) {
  if (subject.name == "ca" || subject.name.find_first_of("/\0", 0, 2) != std::string::npos) {
    return fail("cannot certify '{}': the name must be a file name, and not 'ca'", subject.name);
  }
  const auto signer = load_signer(stem_of_signer(dir, issuer));
  TRY(signer);
  const auto draft = draft_certificate(subject.group, role_name(subject.role), subject.name, life,
                                       subject.born_unix_ms);
  TRY(draft);
  TRY(add_hosts(**draft, subject.hosts));
  return certify(dir + "/" + subject.name, **draft, Rank::kHolder, &*signer);
}

Result<Standing> inspect(const std::string& dir, const std::string& name) {
  const std::string path = dir + "/" + name + ".crt";
  const auto authority = load<Certificate>(dir + "/ca.crt", PEM_read_bio_X509);
  TRY(authority);
  const auto certificate = load<Certificate>(path, PEM_read_bio_X509);
  TRY(certificate);
  const Chain chain = load_chain(path);
  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  if (!trusted || !check || !X509_STORE_add_cert(trusted.get(), authority->get()) ||
      !X509_STORE_CTX_init(check.get(), trusted.get(), certificate->get(), chain.get())) {
    return fail("cannot check {}: {}", path, take_openssl_error());
  }
  if (X509_verify_cert(check.get()) != 1) {
    return fail("{} does not pass against ca.crt: {}", path,
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  auto subject = read_subject(**certificate);
  if (!subject) return fail("{}: {}", path, subject.error().message);
  return Standing{std::move(*subject), std::min(life_left(**certificate), life_left(**authority))};
}

}  // namespace tidemark::pki
