#include "os/reactor.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/signal_set.hpp>
#include <list>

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

  void adopt(int descriptor) {
    watch_.reset();
    socket_ = Descriptor(descriptor);
    watch_ = reactor_.watch(descriptor);
    const int yes = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  }

  void connect(const config::Address& address, Callback<Status> done) override {
    on_connect_ = std::move(done);
    auto on_found = lifetime_.guard([this](const Result<Endpoints>& found) {
      untried_.clear();
      if (found) untried_.assign(found->begin(), found->end());
      try_next(found ? "the host has no address" : found.error().message);
    });
    query_.emplace(Names::of_the_system(), address,
                   [&reactor = reactor_, on_found](const Result<Endpoints>& found) {
                     reactor.post([found, on_found = on_found]() mutable { on_found(found); });
                   });
  }

  int descriptor() override { return socket_.get(); }
  void when_readable(Callback<> ready) override { watch_->when_readable(std::move(ready)); }
  void when_writable(Callback<> ready) override { watch_->when_writable(std::move(ready)); }

 private:
  void try_next(const std::string& last_failure) {
    if (untried_.empty()) return std::exchange(on_connect_, nullptr)(fail("{}", last_failure));
    const int made = ::socket(untried_.front().protocol().family(), SOCK_STREAM | kSocketFlags, 0);
    if (made < 0) return give_up_address(errno);
    adopt(made);
    go_on_connecting();
  }

  // Called again, connect(2) tells how the first call went.
  void go_on_connecting() {
    const tcp::endpoint& to = untried_.front();
    if (::connect(socket_.get(), to.data(), to.size()) == 0 || errno == EISCONN) {
      return std::exchange(on_connect_, nullptr)({});
    }
    if (errno != EINPROGRESS && errno != EALREADY) return give_up_address(errno);
    when_writable([this] { go_on_connecting(); });
  }

  void give_up_address(int code) {
    untried_.pop_front();
    try_next(std::generic_category().message(code));
  }

  Reactor& reactor_;
  Descriptor socket_{-1};
  std::unique_ptr<env::Watch> watch_;
  std::optional<Names::Query> query_;
  std::deque<tcp::endpoint> untried_;
  Callback<Status> on_connect_;
  Lifetime lifetime_;
};

class TcpListener final : public Listener {
 public:
  // Throws what Asio throws.
  TcpListener(Reactor& reactor, asio::io_context& side, const tcp::endpoint& endpoint,
              Reactor::Accept accept)
      : reactor_(reactor),
        socket_(listen_on(side, endpoint)),
        watch_(reactor.watch(socket_.get())),
        accept_(std::make_shared<Reactor::Accept>(std::move(accept))),
        pause_(reactor.timer([this] { wait(); })) {
    wait();
  }

 private:
  static int listen_on(asio::io_context& side, const tcp::endpoint& endpoint) {
    tcp::acceptor acceptor(side, endpoint);
    acceptor.non_blocking(true);
    return acceptor.release();
  }

  void wait() {
    watch_->when_readable([this] {
      const int accepted = accept4(socket_.get(), nullptr, nullptr, kSocketFlags);
      // Out of descriptors, most likely.
      if (accepted < 0) return errno == EAGAIN ? wait() : pause_->set(kAcceptPause);
      wait();
      auto socket = std::make_unique<TcpSocket>(reactor_);
      socket->adopt(accepted);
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
    try {
      const auto found =
          tcp::resolver(side_.context())
              .resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service);
      return std::make_unique<TcpListener>(*this, side_.context(), *found.begin(),
                                           std::move(accept));
    } catch (const boost::system::system_error& error) {
      return fail("cannot listen on {}:{}: {}", address.host, address.port, error.code().message());
    }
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
