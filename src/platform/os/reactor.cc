#include "os/reactor.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/signal_set.hpp>
#include <list>

#include "os/listening.h"
#include "os/names.h"
#include "os/side_thread.h"

namespace tidemark::os {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Nanos kAcceptPause = 100ms;
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

class TcpSocket final : public Socket {
 public:
  explicit TcpSocket(Reactor& reactor) : reactor_(reactor) {}

  void adopt(Descriptor socket) {
    *socket_ = std::move(socket);
    watch_ = reactor_.watch(descriptor());
    const int yes = 1;
    setsockopt(descriptor(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  }

  void connect(const config::Address& address, Callback<Status> done) override {
    on_connect_ = std::move(done);
    auto on_found = lifetime_.guard([this](const Result<Endpoints>& found) {
      if (!found) return std::exchange(on_connect_, nullptr)(std::unexpected(found.error()));
      for (const tcp::endpoint& to : *found) begin_attempt(to);
      go_on_connecting();
    });
    query_.emplace(Names::of_the_system(), address,
                   [&reactor = reactor_, on_found](const Result<Endpoints>& found) {
                     reactor.post([found, on_found = on_found]() mutable { on_found(found); });
                   });
  }

  int descriptor() override { return socket_->get(); }
  std::shared_ptr<const Descriptor> keep_open() override { return socket_; }
  void when_readable(Callback<> ready) override { watch_->when_readable(std::move(ready)); }
  void when_writable(Callback<> ready) override { watch_->when_writable(std::move(ready)); }

 private:
  struct Attempt {
    tcp::endpoint to;
    Descriptor socket;
    std::unique_ptr<env::Watch> watch;
  };

  void begin_attempt(const tcp::endpoint& to) {
    Descriptor made(::socket(to.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
    if (made.is_open()) {
      attempts_.push_back({to, std::move(made)});
    } else {
      last_failure_ = errno;
    }
  }

  // Called again, connect(2) tells how the first call went.
  void go_on_connecting() {
    for (auto one = attempts_.begin(); one != attempts_.end();) {
      if (::connect(one->socket.get(), one->to.data(), one->to.size()) == 0 || errno == EISCONN) {
        Descriptor won = std::move(one->socket);
        attempts_.clear();
        adopt(std::move(won));
        return std::exchange(on_connect_, nullptr)({});
      }
      if (errno != EINPROGRESS && errno != EALREADY) {
        last_failure_ = errno;
        one = attempts_.erase(one);
        continue;
      }
      one->watch.reset();
      one->watch = reactor_.watch(one->socket.get());
      one->watch->when_writable([this] { go_on_connecting(); });
      ++one;
    }
    if (!attempts_.empty()) return;
    std::exchange(on_connect_, nullptr)(fail("{}", std::generic_category().message(last_failure_)));
  }

  Reactor& reactor_;
  const std::shared_ptr<Descriptor> socket_ = std::make_shared<Descriptor>(-1);
  std::unique_ptr<env::Watch> watch_;
  std::optional<Names::Query> query_;
  std::list<Attempt> attempts_;
  int last_failure_ = EADDRNOTAVAIL;
  Callback<Status> on_connect_;
  Lifetime lifetime_;
};

class Port {
 public:
  Port(Reactor& reactor, int descriptor, std::shared_ptr<Reactor::Accept> accept)
      : reactor_(reactor),
        socket_(descriptor),
        watch_(reactor.watch(socket_.get())),
        accept_(std::move(accept)),
        pause_(reactor.timer([this] { wait(); })) {
    wait();
  }

 private:
  void wait() {
    watch_->when_readable([this] {
      const int accepted = accept4(socket_.get(), nullptr, nullptr, kSocketFlags);
      // Out of descriptors, most likely.
      if (accepted < 0) return errno == EAGAIN ? wait() : pause_->set(kAcceptPause);
      wait();
      auto socket = std::make_unique<TcpSocket>(reactor_);
      socket->adopt(Descriptor(accepted));
      const auto accept = accept_;  // It may destroy this listener.
      (*accept)(std::move(socket));
    });
  }

  Reactor& reactor_;
  Descriptor socket_;
  std::unique_ptr<env::Watch> watch_;
  std::shared_ptr<Reactor::Accept> accept_;
  std::unique_ptr<env::Timer> pause_;
};

struct TcpListener final : Listener {
  std::list<Port> ports;
};

class SignalWatch {
 public:
  SignalWatch(env::Loop& loop, asio::io_context& side, int number, Callback<> handler)
      : loop_(loop), signals_(side, number), handler_(std::move(handler)) {
    wait();
  }

 private:
  void wait() {
    signals_.async_wait([this](error_code aborted, int /*number*/) {
      if (aborted) return;
      wait();
      loop_.post([this] { handler_(); });
    });
  }

  env::Loop& loop_;
  asio::signal_set signals_;
  Callback<> handler_;
};

class SystemReactor final : public Reactor {
 public:
  using Reactor::Reactor;
  ~SystemReactor() override {
    side_.stop();
    drop_tasks();
  }

  std::unique_ptr<Socket> socket() override { return std::make_unique<TcpSocket>(*this); }

  Result<std::unique_ptr<Listener>> listen(const config::Address& address, Accept accept) override {
    auto acceptors = listen_on(side_.context(), address);
    if (!acceptors) {
      return fail("cannot listen on {}:{}: {}", address.host, address.port,
                  acceptors.error().message);
    }
    auto listener = std::make_unique<TcpListener>();
    const auto shared = std::make_shared<Accept>(std::move(accept));
    for (tcp::acceptor& one : *acceptors)
      listener->ports.emplace_back(*this, one.release(), shared);
    return listener;
  }

  void on_signal(int number, Callback<> handler) override {
    signals_.emplace_back(*this, side_.context(), number, std::move(handler));
  }

 private:
  SideThread side_{"signals"};
  std::list<SignalWatch> signals_;
};

}  // namespace

std::unique_ptr<Reactor> Reactor::create(const env::Clock& clock) {
  return std::make_unique<SystemReactor>(clock);
}

}  // namespace tidemark::os
