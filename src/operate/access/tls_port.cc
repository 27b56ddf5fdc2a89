#include "access/tls_port.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <list>
#include <thread>

#include "access/key_catalog.h"
#include "access/starttls.h"
#include "config/address.h"
#include "os/cores.h"
#include "os/descriptor.h"
#include "os/listening.h"
#include "os/scheduling.h"

namespace tidemark::access {
namespace {

constexpr Nanos kPatience = 10s;             // For the handshakes.
constexpr std::size_t kMostStrangers = 128;  // One more pushes the oldest out.
constexpr std::size_t kMostOfAKey = 256;     // Further ones are refused.
constexpr std::size_t kMostClients = 1024;
constexpr Nanos kWarningInterval = 1s;
constexpr int kPairBufferBytes = kMiB;

using SharedSocket = std::shared_ptr<const os::Descriptor>;

// A key that is refused gets a session too, since only that can tell it why.
class KeyTunnel final : public nbd::Tunnel {
 public:
  KeyTunnel(SharedSocket socket, nbd::Catalog& all, Result<std::shared_ptr<os::Gate::Pass>> pass)
      : socket_(std::move(socket)), all_(all), pass_(std::move(pass)) {}

  int outer_socket() const override { return socket_->get(); }
  std::vector<std::string> names() const override {
    return pass_ ? exports_for((*pass_)->key, all_) : std::vector<std::string>{};
  }
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override {
    TRY(pass_);
    return open_for((*pass_)->key, all_, name);
  }

 private:
  SharedSocket socket_;
  nbd::Catalog& all_;
  Result<std::shared_ptr<os::Gate::Pass>> pass_;
};

class Port final : public TlsPort {
 public:
  Port(Means means, std::string group, os::TlsIdentity identity)
      : means_(means), group_(std::move(group)), identity_(std::move(identity)) {}
  ~Port() override {
    for (const Client& client : clients_) client.hang_up();
    clients_.clear();
  }

  Status listen(const config::Address& address) {
    auto acceptors = os::listen_on(context_, address);
    if (!acceptors) {
      return fail("cannot listen for NBD over TLS on {}: {}", config::format_address(address),
                  acceptors.error().message);
    }
    for (auto& acceptor : *acceptors) {
      Listener& listener = listeners_.emplace_back(std::move(acceptor));
      listener.watch = means_.loop.watch(listener.acceptor.native_handle());
      listener.retry = means_.loop.timer([this, &listener] { accept(listener); });
      // Until then, clients wait in the kernel's queue.
      means_.gate.when_sure(lifetime_.guard([this, &listener] { accept(listener); }));
    }
    means_.log.info("NBD over TLS listens on {}", config::format_address(address));
    return {};
  }

 private:
  struct Listener {
    boost::asio::ip::tcp::acceptor acceptor;
    std::unique_ptr<env::Watch> watch;
    std::unique_ptr<env::Timer> retry;
  };
  struct Client {
    void hang_up() const { ::shutdown(socket->get(), SHUT_RDWR); }

    SharedSocket socket;
    std::string host;
    std::string key;  // Once it is let in.
    bool is_pushed_out = false;
    std::jthread thread;
  };
  using Place = std::list<Client>::iterator;

  void accept(Listener& listener) {
    listener.watch->when_readable([this, &listener] {
      os::Descriptor socket(::accept4(listener.acceptor.native_handle(), nullptr, nullptr,
                                      SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open() && errno != EAGAIN) return listener.retry->set(100ms);
      if (socket.is_open()) greet(std::move(socket));
      accept(listener);
    });
  }

  void greet(os::Descriptor socket) {
    const std::string host = os::host_at_other_end(socket.get());
    if (clients_.size() >= kMostClients) return warn(host, "too many connections are open");
    auto is_stranger = [](const Client& one) { return one.key.empty() && !one.is_pushed_out; };
    if (std::cmp_greater_equal(std::ranges::count_if(clients_, is_stranger), kMostStrangers)) {
      Client& oldest = *std::ranges::find_if(clients_, is_stranger);
      oldest.is_pushed_out = true;
      oldest.hang_up();
    }
    const int yes = 1;
    setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &yes, sizeof yes);
    const auto place =
        clients_.emplace(clients_.end(), std::make_shared<os::Descriptor>(std::move(socket)), host);
    auto on_secured = lifetime_.guard(std::bind_front(&Port::admit, this, place));
    auto on_end = lifetime_.guard([this, place](const Status& why) {
      if (!why && why.error().code != ECONNABORTED) warn(place->host, why.error().message);
      clients_.erase(place);
    });
    try {
      place->thread = std::jthread([=, this, socket = place->socket->get()] {
        const Status why = serve(socket, on_secured);
        ::shutdown(socket, SHUT_RDWR);
        means_.loop.post(std::bind_front(on_end, why));
      });
    } catch (const std::system_error& error) {
      on_end(Status(fail("cannot start a thread: {}", error.what())));
    }
  }

  // On the client's thread.
  Status serve(int socket, auto on_secured) const {
    pthread_setname_np(pthread_self(), "nbd-tls");
    os::schedule_as(env::Priority::kBackground);
    os::keep_to_cores_of(env::Priority::kBackground);
    TlsClient client(socket, means_.clock);
    const auto key = client.secure(*identity_.context(), kPatience);
    TRY(key);
    if (key->group != group_) return fail("its certificate is for group '{}'", key->group);
    std::array<int, 2> pair{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0) {
      return os::cannot("make", "a socket pair");
    }
    for (const int end : pair) {
      setsockopt(end, SOL_SOCKET, SO_SNDBUF, &kPairBufferBytes, sizeof kPairBufferBytes);
    }
    const os::Descriptor inner(pair[0]);
    means_.loop.post([on_secured, key, servers = os::Descriptor(pair[1])]() mutable {
      on_secured(*key, servers);
    });
    std::ignore = client.carry(inner.get());  // Most clients just close.
    return {};
  }

  void admit(Place place, const pki::Subject& key, const os::Descriptor& inner) {
    const Status may = check_may_use_nbd(key);
    auto pass = may ? means_.gate.let_in(key, place->socket->get()) : std::unexpected(may.error());
    if (pass &&
        std::cmp_greater_equal(std::ranges::count(clients_, key.name, &Client::key), kMostOfAKey)) {
      pass = fail("this key has {} connections, which is the most", kMostOfAKey);
    }
    if (pass) place->key = key.name;
    if (pass || pass.error().code == EACCES) {
      means_.gate.note({key, place->host, {}, pass ? "" : pass.error().message, true});
    }
    const int socket = ::fcntl(inner.get(), F_DUPFD_CLOEXEC, 0);
    if (socket < 0) return warn(place->host, "no descriptor is free");
    means_.server.adopt(
        socket, std::make_shared<KeyTunnel>(place->socket, means_.catalog, std::move(pass)));
  }

  void warn(const std::string& host, const std::string& why) {
    if (means_.clock.steady() < quiet_until_) return;
    quiet_until_ = means_.clock.steady() + kWarningInterval;
    means_.log.warn("nbd: refused {} at nbds_address: {:?}", host, why);
  }

  const Means means_;
  const std::string group_;
  const os::TlsIdentity identity_;
  boost::asio::io_context context_;  // Never run.
  std::list<Listener> listeners_;
  std::list<Client> clients_;  // Oldest first.
  Nanos quiet_until_ = Nanos::min();
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<TlsPort>> TlsPort::open(Means means, const config::Config& config,
                                               const config::Node& self) {
  if (!self.nbds_address) return nullptr;
  auto identity = os::TlsIdentity::load(config.tls_dir, self.name);
  TRY(identity);
  auto port = std::make_unique<Port>(means, config.group, std::move(*identity));
  TRY(port->listen(*self.nbds_address));
  return port;
}

}  // namespace tidemark::access
