// The NBD server: listens, and runs a session for each connection. Loop thread only.
//
// Destroying it closes every connection and removes the Unix socket. The loop, the catalog and
// the logger must outlive it. docs/formats/nbd.md lists the features and the limits.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "env/poller.h"
#include "nbd/backend.h"
#include "nbd/pace.h"
#include "nbd/usage.h"

namespace spdlog {
class logger;
}

namespace tidemark::nbd {

struct TcpEndpoint {
  std::string host;
  std::uint16_t port = 0;  // Zero: any free one.
};

struct Endpoints {
  std::string unix_path;  // In a folder that exists. Only its owner may connect.
  std::optional<TcpEndpoint> tcp;
  // Gives the same for all names of one volume, whose connections must know of each other.
  std::function<std::string(const std::string&)> volume_behind = std::identity();
};

struct Limits {
  std::size_t connections = 4096;
  // For a handshake, and for a silent client that holds memory which others wait for.
  Nanos patience = 30s;
};

// A TCP client whose bytes another thread carries, to take them out of TLS and put them in.
class Tunnel : public Catalog {
 public:
  // The client's own socket, only to look at. What is sent to it stays in the tunnel's socket until
  // it is in this one.
  virtual int outer_socket() const = 0;
};

using Paces = std::map<std::string, std::shared_ptr<Pace>>;  // By volume.

class Server {
 public:
  // Replaces a socket that nobody listens on, and nothing else.
  static Result<std::unique_ptr<Server>> listen(env::Poller& loop, Catalog& catalog,
                                                const Endpoints& endpoints, spdlog::logger& log,
                                                Limits limits = {});
  virtual ~Server() = default;

  // Takes over that Unix socket. Its client sees the tunnel's exports.
  virtual void adopt(int socket, std::shared_ptr<Tunnel> tunnel) = 0;

  // After these return, nothing more is passed on from the connections that were open. Replies
  // that are ready get one attempt to leave. Both may be called from inside an Export's method.
  virtual void disconnect(const std::string& export_name) = 0;
  virtual void disconnect_all() = 0;

  // Reads no faster from those volumes' clients. Their requests wait in the socket, and none fails.
  // It holds for the connections that are open, so call it again and again.
  virtual void set_paces(const Paces& paces) = 0;

  virtual std::map<std::string, Usage> usage() const = 0;  // Since it began, by volume.
  virtual std::size_t connection_count() const = 0;
  virtual std::uint16_t tcp_port() const = 0;  // Zero without TCP.
};

}  // namespace tidemark::nbd
