// One HTTPS connection to one etcd member, kept alive, with one request at a time and no timeout.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "base/callback.h"
#include "base/result.h"
#include "config/config.h"
#include "etcd/gateway.h"

namespace boost::asio {
class io_context;
}

namespace tidemark::etcd {

// Names an os::TlsIdentity.
struct Credentials {
  std::string tls_dir;
  std::string identity;
};

class Connection {
 public:
  Connection(boost::asio::io_context& io, config::Address member, Credentials credentials);
  ~Connection();  // Closes it, and `done` is not called. Allowed inside `done`.

  // Dials if need be. Gives the body of a 200 reply. After an error, destroy the connection.
  void post(const Request& request, Callback<Result<std::string>> done);
  void redirect(Callback<Result<std::string>> done);  // In place of that of the open request.
  // Whether any of the latest request may have reached the member.
  bool may_have_sent() const;
  // If the TLS handshake is under way, drops the request and lets the handshake go on for the next
  // post(). False if the connection is of no further use.
  bool keep_handshake();
  // Of the member's certificate. Zero if it was refused as expired, and none if none was accepted.
  std::optional<std::chrono::seconds> certificate_time_left() const;

 private:
  class Exchange;
  std::shared_ptr<Exchange> exchange_;
};

}  // namespace tidemark::etcd
