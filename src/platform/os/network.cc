#include "os/network.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "env/spare.h"
#include "os/descriptor.h"
#include "os/lobby.h"
#include "os/signature.h"
#include "os/spare.h"

namespace tidemark::os {
namespace {

// The store's format. An earlier command would plan by answers that it understands only in part.
constexpr std::uint32_t kGeneration = 4;

using Acceptor = Callback<std::unique_ptr<env::Channel>>;

constexpr std::size_t kTlsThreads = 4;                  // Each moves over 1 GB a second.
constexpr std::size_t kHandshakeThreadsOfACommand = 4;  // It calls every node at once.

// In a process with threads, each doubling of the descriptor table stops the caller for an RCU
// grace period, some 20 ms. A new leader's callers would double it again and again.
void grow_descriptor_table() {
  constexpr int kDescriptors = 16384;
  const Descriptor any(eventfd(0, EFD_CLOEXEC));
  const Descriptor highest(
      fcntl(any.get(), F_DUPFD_CLOEXEC, std::min(kDescriptors, getdtablesize()) - 1));
}

// A service's name and its version: see env::Network.
std::pair<std::string_view, std::string_view> split_version(std::string_view service) {
  const std::size_t at = service.find('@');
  return {service.substr(0, at), at == std::string_view::npos ? "1" : service.substr(at + 1)};
}

// Owns each accepted connection until its hello.
class TlsNetwork final : public env::Network, private Connection::Owner {
 public:
  TlsNetwork(const config::Config& config, const std::string& name, TlsIdentity identity,
             const env::Clock& clock, Reactor& reactor, NetworkLimits limits,
             Introducer* introducer, const std::string* excuse, Gate* gate)
      : config_(config),
        excuse_(excuse),
        limits_(limits),
        transport_{clock,
                   reactor,
                   config.group,
                   std::move(identity),
                   {reactor, "tls", env::Priority::kUrgent, kTlsThreads},
                   {reactor, "handshakes", env::Priority::kBackground,
                    config.nodes.contains(name) ? 1 : kHandshakeThreadsOfACommand},
                   limits.greeting,
                   introducer,
                   &config,
                   gate},
        lobby_(reactor, clock, limits) {}

  Status open_port(const config::Address& address) {
    grow_descriptor_table();
    auto listener = transport_.reactor.listen(address, [this](std::unique_ptr<Socket> socket) {
      Owner& owner = *this;
      lobby_.add(std::make_unique<Connection>(transport_, owner, std::move(socket)));
    });
    TRY(listener);
    listener_ = std::move(*listener);
    return {};
  }

  std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                        env::ChannelOptions options,
                                        env::ChannelEvents events) override {
    const auto found = config_.nodes.find(node);
    if (service == env::kSpareService && found != config_.nodes.end()) {
      return std::make_unique<Spare>(transport_, found->second);
    }
    Hello hello;
    hello.set_service(service);
    hello.set_generation(kGeneration);
    hello.set_channel(transport_.reactor.random());
    hello.set_bulk(options.bulk);
    hello.set_silence_limit_ns(options.silence_limit.count());
    hello.set_read_delay_ns(options.read_delay.count());
    if (transport_.gate != nullptr) hello.set_errand(transport_.gate->errand());
    auto channel = std::make_unique<StripedChannel>(transport_, limits_.stripes, std::move(hello),
                                                    env::Peer{node});
    channel->set_events(std::move(events));
    if (found != config_.nodes.end()) {
      channel->dial(found->second, options.waits_its_turn);
    } else {
      channel->close_soon({"the config has no such node"});
    }
    return channel;
  }

  void listen(const std::string& service, Acceptor accept) override {
    if (accept) {
      services_[service] = std::make_shared<Acceptor>(std::move(accept));
    } else {
      services_.erase(service);
    }
  }

  Result<Bytes> sign(ByteView statement) override {
    return os::sign(*transport_.identity.context(), statement);
  }

  Result<Bytes> secret_for(ByteView purpose) override {
    return os::secret_for(*transport_.identity.context(), purpose);
  }

  Result<env::Peer> signer_of(ByteView statement, ByteView signature) override {
    const auto signer = os::signer_of(*transport_.identity.context(), statement, signature);
    TRY(signer);
    if (signer->group != transport_.group) return fail("it is signed in another group");
    return env::Peer{signer->name, signer->role == pki::Role::kOperator};
  }

 private:
  bool admit(Connection& /*from*/, const FrameHeader& header) override {
    return header.kind == FrameKind::kHello;  // Any other waits out the greeting limit, unread.
  }

  void on_frame(Connection& from, Frame frame) override {
    auto connection = lobby_.release(from);
    Hello hello;
    if (!hello.ParseFromString(frame.message.head)) return from.refuse("the hello is malformed");
    if (from.peer().is_operator && hello.generation() < kGeneration) {
      return from.refuse("this command is of an earlier release than the node: upgrade it");
    }
    const Status met = take_introduction(transport_, from.peer(), frame);
    if (!met) return from.refuse(met.error().message);
    if (hello.joins()) return join(std::move(connection), hello);
    from.note_visit(hello.errand());
    if (!may_call(from.peer(), hello.service())) return from.refuse("this needs an operator's key");
    open_channel(std::move(connection), hello);
  }

  void on_written(Connection& /*to*/) override {}  // Only the preamble is sent before the hello.
  void on_end(Connection& ended, Error /*error*/) override { lobby_.release(ended); }

  void open_channel(std::unique_ptr<Connection> connection, const Hello& hello) {
    const auto service = services_.find(hello.service());
    if (service == services_.end()) return connection->refuse(why_not_offered(hello.service()));
    auto channel =
        std::make_unique<StripedChannel>(transport_, limits_.stripes, hello, connection->peer());
    if (hello.bulk()) {
      std::erase_if(bulk_channels_, [](const auto& entry) { return entry.second.expired(); });
      bulk_channels_[key_of(*connection, hello)] = channel->while_open();
    }
    channel->accept(std::move(connection));
    const auto accept = service->second;  // It may replace itself.
    (*accept)(std::move(channel));
  }

  std::string why_not_offered(std::string_view service) const {
    const auto [name, wanted] = split_version(service);
    for (const auto& [offered, acceptor] : services_) {
      const auto [its_name, version] = split_version(offered);
      if (its_name != name) continue;
      return fmt::format("it speaks version {} of {}, and this program version {:.8}", version,
                         name, wanted);
    }
    return excuse_ != nullptr && !excuse_->empty() ? *excuse_ : "this service is not offered now";
  }

  void join(std::unique_ptr<Connection> connection, const Hello& hello) {
    const auto found = bulk_channels_.find(key_of(*connection, hello));
    const auto channel = found == bulk_channels_.end() ? nullptr : found->second.lock();
    if (!channel || !channel->can_widen())
      return connection->refuse("no channel takes this stripe");
    channel->accept(std::move(connection));
  }

  using ChannelKey = std::tuple<std::string, bool, std::uint64_t>;
  static ChannelKey key_of(const Connection& connection, const Hello& hello) {
    return {connection.peer().name, connection.peer().is_operator, hello.channel()};
  }

  const config::Config& config_;
  const std::string* excuse_;
  NetworkLimits limits_;
  Transport transport_;
  std::map<std::string, std::shared_ptr<Acceptor>> services_;
  std::map<ChannelKey, std::weak_ptr<StripedChannel>> bulk_channels_;
  Lobby lobby_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<env::Network>> make_network(const config::Config& config,
                                                   const std::string& identity,
                                                   const env::Clock& clock, Reactor& reactor,
                                                   NetworkLimits limits, Introducer* introducer,
                                                   const std::string* excuse, Gate* gate) {
  auto tls = TlsIdentity::load(config.tls_dir, identity);
  TRY(tls);
  auto network = std::make_unique<TlsNetwork>(config, identity, std::move(*tls), clock, reactor,
                                              limits, introducer, excuse, gate);
  if (const auto node = config.nodes.find(identity); node != config.nodes.end()) {
    TRY(network->open_port(node->second.address));
  }
  return network;
}

}  // namespace tidemark::os
