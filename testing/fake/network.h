// The network of a World. Where a call takes a place, that is a machine's name or a site's.
//
// A partition is silent. It holds messages up, as TCP would, so they arrive if it heals in time.
// Otherwise an end that hears nothing closes after three quarters to all of the silence limit.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "env/network.h"
#include "fake/socket.h"
#include "fake/wire.h"

namespace tidemark::fake {

class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  LinkConditions& inside_sites() { return inside_sites_; }
  LinkConditions& between_sites() { return between_sites_; }
  // That machine's later channels with the other site have a link to themselves.
  LinkConditions& own_route(const std::string& machine) {
    return own_routes_.try_emplace(machine, between_sites_).first->second;
  }

  void block(const std::string& from, const std::string& to);  // One way.
  void unblock(const std::string& from, const std::string& to);
  void partition(const std::string& one, const std::string& other);  // Both ways.
  void heal(const std::string& one, const std::string& other);
  void isolate(const std::string& place) { partition(place, kAnywhere); }
  void rejoin(const std::string& place) { heal(place, kAnywhere); }
  void heal_all();
  bool is_blocked(const Process& from, const Process& to) const;
  // Breaks the channels between two places. Both ends get on_close.
  void reset(const std::string& one, const std::string& other = kAnywhere);

  // The sites may be the same. Counts some framing for each message.
  std::uint64_t bytes_sent(const std::string& from_site, const std::string& to_site) {
    return wire(from_site, to_site).bytes_sent();
  }

  struct Route {
    std::string from;
    std::string to;
    std::string service;
    bool is_reply = false;
  };
  // Sees, and may change, each message that is sent on a later channel.
  void tap(Callback<const Route&, env::Message&> on_send) { tap_ = std::move(on_send); }

  // For Machine.
  env::Network& attach(const Process& process);
  void detach(const Process& process, bool silently);
  void refresh();

 private:
  static constexpr const char* kAnywhere = "*";
  class Endpoint final : public env::Network {
   public:
    Endpoint(fake::Network& network, const Process& process) : network(network), process(process) {}
    std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                          env::ChannelOptions options,
                                          env::ChannelEvents events) override;
    void listen(const std::string& service,
                Callback<std::unique_ptr<env::Channel>> accept) override;
    Result<Bytes> sign(ByteView statement) override;
    Result<Bytes> secret_for(ByteView purpose) override;
    Result<env::Peer> signer_of(ByteView statement, ByteView signature) override;

    fake::Network& network;
    const Process& process;
    bool is_powered_off = false;
    // Shared with a running acceptor, which may replace itself.
    std::map<std::string, std::shared_ptr<Callback<std::unique_ptr<env::Channel>>>> acceptors;
  };
  struct Connection {
    std::shared_ptr<Socket> client;
    std::shared_ptr<Socket> server;
  };

  static bool is_in(const Process& process, const std::string& place);
  Wire& wire(const std::string& from_site, const std::string& to_site);
  Wire& wire(const Process& from, const Process& to);
  void refresh(const Connection& connection);

  Scheduler& scheduler_;
  Callback<const Route&, env::Message&> tap_;
  LinkConditions inside_sites_{.delay = {50us, 250us}};
  LinkConditions between_sites_{.delay = {10ms, 11ms}};
  std::map<std::string, LinkConditions> own_routes_;
  std::map<std::pair<std::string, std::string>, Wire> wires_;
  std::set<std::pair<std::string, std::string>> blocks_;
  std::vector<Connection> connections_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  std::map<std::string, Endpoint*> latest_endpoint_;     // By machine.
  std::map<Bytes, std::pair<Bytes, env::Peer>> signed_;  // By signature: what, and by whom.
  Process nobody_{.machine = "an unknown node", .site = "", .alive = false};
};

}  // namespace tidemark::fake
