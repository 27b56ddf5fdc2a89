#include "os/tls_context.h"

#include <sys/stat.h>

namespace tidemark::os {
namespace {

// AES-128 first: it is the fastest where the processor has AES instructions.
constexpr const char* kCiphers =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";

struct Paths {
  Paths(const std::string& tls_dir, const std::string& identity)
      : authority(tls_dir + "/ca.crt"),
        certificate(fmt::format("{}/{}.crt", tls_dir, identity)),
        key(fmt::format("{}/{}.key", tls_dir, identity)) {}

  std::string authority;
  std::string certificate;
  std::string key;
};

std::string stamp_of(const std::string& path) {
  struct stat facts{};
  stat(path.c_str(), &facts);  // A missing file has the stamp of all zeroes.
  return fmt::format("{} {} {}.{};", facts.st_ino, facts.st_size, facts.st_ctim.tv_sec,
                     facts.st_ctim.tv_nsec);
}

Status check_loaded(int outcome, const std::string& path) {
  if (outcome == 1) return {};
  return fail("cannot use {}: {}", path, pki::take_openssl_error());
}

}  // namespace

Result<TlsContext> make_tls_context(const std::string& tls_dir, const std::string& identity) {
  ERR_clear_error();
  TlsContext owned(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owned.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, kCiphers) != 1) {
    return fail("cannot set up TLS: {}", pki::take_openssl_error());
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);  // A resumed session would skip the certificate check.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // The peer has ca.crt already.

  const auto [authority, certificate, key] = Paths(tls_dir, identity);
  TRY(check_loaded(SSL_CTX_load_verify_file(context, authority.c_str()), authority));
  TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()), certificate));
  TRY(check_loaded(SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM), key));
  TRY(check_loaded(SSL_CTX_check_private_key(context), key));
  return owned;
}

Result<TlsIdentity> TlsIdentity::load(std::string tls_dir, std::string identity) {
  TlsIdentity loaded(std::move(tls_dir), std::move(identity));
  TRY(loaded.refresh());
  return loaded;
}

SSL_CTX* TlsIdentity::context() {
  std::ignore = refresh();
  return context_.get();
}

Status TlsIdentity::refresh() {
  const Paths paths(tls_dir_, identity_);
  std::string stamp = stamp_of(paths.authority) + stamp_of(paths.certificate) + stamp_of(paths.key);
  if (stamp == stamp_) return {};
  auto fresh = make_tls_context(tls_dir_, identity_);
  TRY(fresh);
  context_ = std::move(*fresh);
  stamp_ = std::move(stamp);
  return {};
}

}  // namespace tidemark::os
