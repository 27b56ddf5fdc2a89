#include "os/tls_context.h"

#include <sys/stat.h>

#include <map>
#include <mutex>

#include "pki/expiry.h"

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

struct TlsIdentity::Shared {
  Shared(std::string folder, std::string name)
      : tls_dir(std::move(folder)), identity(std::move(name)) {}

  const std::string tls_dir;
  const std::string identity;
  std::mutex mutex;   // For the rest. Never held while a file is read.
  std::string stamp;  // Of the files that `context` was made from.
  TlsContext context;
};

Result<TlsIdentity> TlsIdentity::load(const std::string& tls_dir, const std::string& identity) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::string>, std::weak_ptr<Shared>> usable;
  std::unique_lock lock(mutex);
  if (auto known = usable[{tls_dir, identity}].lock()) return TlsIdentity(std::move(known));
  lock.unlock();
  TlsIdentity first(std::make_shared<Shared>(tls_dir, identity));
  TRY(first.refresh());
  lock.lock();
  usable[{tls_dir, identity}] = first.shared_;
  return first;
}

TlsContext TlsIdentity::context() const {
  std::ignore = refresh();
  const std::scoped_lock lock(shared_->mutex);
  SSL_CTX_up_ref(shared_->context.get());
  return TlsContext(shared_->context.get());
}

Status TlsIdentity::refresh() const {
  const Paths paths(shared_->tls_dir, shared_->identity);
  std::string stamp = stamp_of(paths.authority) + stamp_of(paths.certificate) + stamp_of(paths.key);
  if (const std::scoped_lock lock(shared_->mutex); stamp == shared_->stamp) return {};
  auto fresh = make_tls_context(shared_->tls_dir, shared_->identity);
  TRY(fresh);
  const std::scoped_lock lock(shared_->mutex);
  shared_->context.swap(*fresh);
  shared_->stamp = std::move(stamp);
  return {};
}

std::chrono::seconds TlsIdentity::time_left() const {
  const TlsContext in_use = context();
  std::chrono::seconds least = pki::time_left(*SSL_CTX_get0_certificate(in_use.get()));
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(in_use.get(), static_cast<void*>(&issuers));
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(in_use.get()));
  for (const auto* more : {issuers, authorities}) {
    for (int index = 0; index < sk_X509_num(more); ++index) {
      least = std::min(least, pki::time_left(*sk_X509_value(more, index)));
    }
  }
  sk_X509_pop_free(authorities, X509_free);
  return least;
}

}  // namespace tidemark::os
