#include "os/gate.h"

#include <netdb.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <utility>

#include "pki/named_key.h"

namespace tidemark::os {

bool may_call(const env::Peer& peer, std::string_view service) {
  return peer.guest == env::Peer::Guest::kNo || service == "admin" || service == "config" ||
         service == "access" || service == "etcd" || service.starts_with("history/");
}

std::string host_at_other_end(int socket) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  if (getpeername(socket, address, &length) != 0 ||
      getnameinfo(address, length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return "";
  }
  return host.data();
}

void Gate::revoke(const std::string& name, std::int64_t unix_ms) {
  std::int64_t& until = revoked_[name];
  until = std::max(until, unix_ms);
  for (const auto& given : passes_) {
    const auto pass = given.lock();
    if (pass && pass->key.name == name && !check(pass->key)) shutdown(pass->socket, SHUT_RDWR);
  }
}

void Gate::shut_out_expired(std::int64_t now_unix_ms) {
  for (const auto& given : passes_) {
    const auto pass = given.lock();
    if (pass && pass->key.role != pki::Role::kNode && pass->key.ends_unix_ms < now_unix_ms) {
      shutdown(pass->socket, SHUT_RDWR);
    }
  }
}

std::int64_t Gate::latest_birth_of(const std::string& name) const {
  const auto found = latest_births_.find(name);
  return found == latest_births_.end() ? 0 : found->second;
}

void Gate::set_unsure(bool is_unsure) {
  is_unsure_ = is_unsure;
  for (Callback<>& then : std::exchange(waiting_, {})) when_sure(std::move(then));
}

bool Gate::is_too_early_for(const pki::Subject& key) const {
  return is_unsure_ && pki::is_named(key) && check(key);
}

void Gate::when_sure(Callback<> then) {
  if (!is_unsure_) return then();
  waiting_.push_back(std::move(then));
}

Status Gate::check(const pki::Subject& key) const {
  const auto revoked = revoked_.find(key.name);
  if (revoked == revoked_.end() || key.born_unix_ms > revoked->second) return {};
  return std::unexpected(Error{fmt::format("the key of '{}' is revoked", key.name), EACCES});
}

Result<std::shared_ptr<Gate::Pass>> Gate::let_in(const pki::Subject& key, int socket) {
  TRY(check(key));
  if (is_too_early_for(key)) {
    return fail("it is starting, and has yet to hear which keys are revoked");
  }
  if (passes_.size() >= tidy_at_) {
    passes_.remove_if([](const auto& pass) { return pass.expired(); });
    tidy_at_ = 2 * passes_.size() + 1;
  }
  latest_births_[key.name] = std::max(latest_birth_of(key.name), key.born_unix_ms);
  auto pass = std::make_shared<Pass>(key, socket);
  passes_.push_back(pass);
  return pass;
}

void Gate::note(const Visit& visit) {
  if (on_visit_ && (visit.key.role != pki::Role::kNode || !visit.refusal.empty())) on_visit_(visit);
}

void Gate::set_errand(Bytes errand, Callback<const config::Node&> on_heard) {
  errand_ = std::move(errand);
  on_heard_ = std::move(on_heard);
}

void Gate::note_heard_by(const config::Node& node) {
  if (on_heard_) on_heard_(node);
}

}  // namespace tidemark::os
