// Which keys a process lets in, and who has called. Loop thread only.
//
// TLS has shown that a key is the group's. The gate knows whether it has been revoked since.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "config/config.h"
#include "env/network.h"
#include "pki/subject.h"

namespace tidemark::os {

// A guest reaches only the services that tell it from a node.
bool may_call(const env::Peer& peer, std::string_view service);
std::string host_at_other_end(int socket);  // Empty if it has gone.

class Gate {
 public:
  struct Visit {
    pki::Subject key;
    std::string host;
    Bytes errand;         // As the caller gave it. Empty if it only reads.
    std::string refusal;  // Empty if it was let in.
    bool is_for_nbd = false;
  };
  // While it lasts, the revocation or the end of its key shuts the socket down.
  struct Pass {
    pki::Subject key;
    int socket = -1;
  };

  // Covers each key of that name that was made by then.
  void revoke(const std::string& name, std::int64_t unix_ms);
  // TLS checks a certificate's end only in the handshake. A node's connections are spared, so that
  // a missed renewal stops no mail.
  void shut_out_expired(std::int64_t now_unix_ms);
  // Of the keys of that name that this process has let in. Zero if there was none.
  std::int64_t latest_birth_of(const std::string& name) const;
  // Keeps named keys out, while this process may have missed a revocation.
  void set_unsure(bool is_unsure);
  // Whether let_in() would refuse it only for that doubt. Its caller is then kept waiting.
  bool is_too_early_for(const pki::Subject& key) const;
  void when_sure(Callback<> then);  // At once, if it is.

  Status check(const pki::Subject& key) const;
  // Code EACCES if it is revoked. Drop the pass before the socket is closed.
  Result<std::shared_ptr<Pass>> let_in(const pki::Subject& key, int socket);

  // At a node: of every call but those by nodes in good standing.
  void on_visit(Callback<const Visit&> note) { on_visit_ = std::move(note); }
  void note(const Visit& visit);

  // In a command: what each of its calls says that it is for, and which nodes have heard that.
  void set_errand(Bytes errand, Callback<const config::Node&> on_heard);
  const Bytes& errand() const { return errand_; }
  void note_heard_by(const config::Node& node);

 private:
  std::map<std::string, std::int64_t> revoked_;
  std::map<std::string, std::int64_t> latest_births_;
  bool is_unsure_ = false;
  std::vector<Callback<>> waiting_;  // The doubt lasts seconds, and each has cost a handshake.
  std::list<std::weak_ptr<Pass>> passes_;
  std::size_t tidy_at_ = 0;
  Callback<const Visit&> on_visit_;
  Bytes errand_;
  Callback<const config::Node&> on_heard_;
};

}  // namespace tidemark::os
