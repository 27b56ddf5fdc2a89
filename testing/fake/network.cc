#include "fake/network.h"

#include <algorithm>

namespace tidemark::fake {

std::unique_ptr<env::Channel> Network::Endpoint::connect(const std::string& node,
                                                         const std::string& service,
                                                         env::ChannelOptions options,
                                                         env::ChannelEvents events) {
  std::erase_if(network.connections_, [](const Connection& connection) {
    return !connection.client->is_open() && !connection.server->is_open();
  });
  const auto found = network.latest_endpoint_.find(node);
  Endpoint* callee = found == network.latest_endpoint_.end() ? nullptr : found->second;
  if (node == process.machine && !process.alias.empty()) callee = this;
  const Process& remote = callee != nullptr ? callee->process : network.nobody_;
  const auto make_socket = [&](const Process& from, const Process& to) {
    return std::make_shared<Socket>(network.scheduler_, from, network.wire(from, to),
                                    options.silence_limit);
  };
  const Connection connection{make_socket(process, remote), make_socket(remote, process)};
  network.connections_.push_back(connection);
  if (network.tap_) {
    connection.client->tap(
        std::bind_front(std::ref(network.tap_), Route{process.machine, node, service, false}));
    connection.server->tap(
        std::bind_front(std::ref(network.tap_), Route{node, process.machine, service, true}));
  }

  Socket::join(*connection.client, *connection.server,
               [callee, service, server = connection.server.get()] {
                 std::unique_ptr<env::Channel> channel = server->channel();
                 if (const auto accept = callee->acceptors[service]; accept && *accept) {
                   (*accept)(std::move(channel));
                 }
               });
  std::unique_ptr<env::Channel> channel = connection.client->channel();
  channel->set_events(std::move(events));
  if (!process.alive) connection.client->close();
  if (callee != nullptr && callee->is_powered_off) connection.server->abandon();
  // A block may name a service in place of its destination.
  const bool is_barred = network.blocks_.contains({process.machine, service});
  if (!remote.alive || is_barred) connection.server->close();
  network.refresh(connection);
  return channel;
}

void Network::Endpoint::listen(const std::string& service,
                               Callback<std::unique_ptr<env::Channel>> accept) {
  acceptors[service] = std::make_shared<decltype(accept)>(std::move(accept));
}

Result<Bytes> Network::Endpoint::sign(ByteView statement) {
  Bytes signature = std::to_string(network.signed_.size());
  network.signed_[signature] = {Bytes(statement), {process.machine, process.is_operator}};
  return signature;
}

Result<Bytes> Network::Endpoint::secret_for(ByteView purpose) {
  return fmt::format("{:<32x}", std::hash<Bytes>{}(process.machine + Bytes(purpose)));
}

Result<env::Peer> Network::Endpoint::signer_of(ByteView statement, ByteView signature) {
  const auto found = network.signed_.find(Bytes(signature));
  if (found == network.signed_.end() || found->second.first != statement) {
    return fail("it is not signed");
  }
  return found->second.second;
}

env::Network& Network::attach(const Process& process) {
  endpoints_.push_back(std::make_unique<Endpoint>(*this, process));
  if (process.alias.empty()) latest_endpoint_[process.machine] = endpoints_.back().get();
  return *endpoints_.back();
}

void Network::detach(const Process& process, bool silently) {
  if (process.alias.empty()) latest_endpoint_.at(process.machine)->is_powered_off |= silently;
  for (const Connection& connection : connections_) {
    for (Socket* socket : {connection.client.get(), connection.server.get()}) {
      if (&socket->process() == &process) silently ? socket->abandon() : socket->close();
    }
  }
}

Wire& Network::wire(const std::string& from_site, const std::string& to_site) {
  const LinkConditions& conditions = from_site == to_site ? inside_sites_ : between_sites_;
  return wires_.try_emplace({from_site, to_site}, scheduler_, conditions).first->second;
}

Wire& Network::wire(const Process& from, const Process& to) {
  for (const auto& [machine, conditions] : own_routes_) {
    if (from.site == to.site || (machine != from.machine && machine != to.machine)) continue;
    const auto way =
        machine == from.machine ? std::pair(machine, to.site) : std::pair(from.site, machine);
    return wires_.try_emplace(way, scheduler_, conditions).first->second;
  }
  return wire(from.site, to.site);
}

bool Network::is_in(const Process& process, const std::string& place) {
  return place == process.place() || place == process.site || place == kAnywhere;
}

bool Network::is_blocked(const Process& from, const Process& to) const {
  return from.place() != to.place() && std::ranges::any_of(blocks_, [&](const auto& block) {
           const auto& [source, destination] = block;
           // An isolated site still works inside.
           if (source == kAnywhere) return is_in(to, destination) && !is_in(from, destination);
           if (destination == kAnywhere) return is_in(from, source) && !is_in(to, source);
           return is_in(from, source) && is_in(to, destination);
         });
}

void Network::refresh(const Connection& connection) {
  const auto& [client, server] = connection;
  if (!client->is_open() && !server->is_open()) return;
  client->set_blocked(is_blocked(client->process(), server->process()));
  server->set_blocked(is_blocked(server->process(), client->process()));
  client->refresh();
  server->refresh();
}

void Network::refresh() {
  for (const Connection& connection : connections_) refresh(connection);
}

void Network::block(const std::string& from, const std::string& to) {
  blocks_.emplace(from, to);
  refresh();
}

void Network::unblock(const std::string& from, const std::string& to) {
  blocks_.erase({from, to});
  refresh();
}

void Network::partition(const std::string& one, const std::string& other) {
  block(one, other);
  block(other, one);
}

void Network::heal(const std::string& one, const std::string& other) {
  unblock(one, other);
  unblock(other, one);
}

void Network::heal_all() {
  blocks_.clear();
  refresh();
}

void Network::reset(const std::string& one, const std::string& other) {
  for (const auto& [client, server] : connections_) {
    if ((is_in(client->process(), one) && is_in(server->process(), other)) ||
        (is_in(client->process(), other) && is_in(server->process(), one))) {
      client->reset();
      server->reset();
    }
  }
}

}  // namespace tidemark::fake
