#include "os/reactor.h"

#include <openssl/rand.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <optional>

#include "base/check.h"
#include "os/worker.h"

namespace tidemark::os {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Nanos kLongestDelay = std::chrono::years(100);  // Keeps deadlines from overflowing.
constexpr Nanos kAcceptPause = 100ms;

// Asio waits on a timerfd, which has no slack.
class AsioTimer final : public env::Timer {
 public:
  AsioTimer(asio::io_context& context, const env::Clock& clock, Callback<> on_fire)
      : clock_(clock),
        timer_(context),
        on_fire_(std::make_shared<Callback<>>(std::move(on_fire))) {}

  void set(Nanos delay) override {
    deadline_ = clock_.steady() + std::clamp(delay, 0ns, kLongestDelay);
    wait();
  }
  void cancel() override {
    deadline_.reset();
    timer_.cancel();
  }
  bool is_set() const override { return deadline_.has_value(); }

 private:
  void wait() {
    timer_.expires_after(*deadline_ - clock_.steady());
    timer_.async_wait(lifetime_.guard([this](error_code aborted) {
      if (aborted || !deadline_) return;
      // Asio's clock runs at another rate, and an expiry may predate the latest set().
      if (clock_.steady() < *deadline_) return wait();
      cancel();
      const auto on_fire = on_fire_;  // It may destroy this timer.
      (*on_fire)();
    }));
  }

  const env::Clock& clock_;
  asio::steady_timer timer_;
  std::shared_ptr<Callback<>> on_fire_;
  std::optional<Nanos> deadline_;
  Lifetime lifetime_;
};

class AsioSocket final : public Socket {
 public:
  explicit AsioSocket(tcp::socket socket)
      : socket_(std::make_shared<tcp::socket>(std::move(socket))),
        resolver_(socket_->get_executor()) {
    if (socket_->is_open()) tune();
  }
  ~AsioSocket() override {
    error_code ignored;
    std::ignore = socket_->close(ignored);
  }

  void connect(const config::Address& address, Callback<Status> done) override {
    on_connect_ = std::move(done);
    error_code not_numeric;
    const auto ip = asio::ip::make_address(address.host, not_numeric);
    // Look-ups share one thread, so a number does not wait behind a slow name server.
    if (!not_numeric) return try_each(std::vector{tcp::endpoint(ip, address.port)});
    resolver_.async_resolve(
        address.host, std::to_string(address.port), tcp::resolver::numeric_service,
        lifetime_.guard([this](error_code error, const tcp::resolver::results_type& found) {
          if (error) return finish_connect(error);
          try_each({found.begin(), found.end()});
        }));
  }

  int descriptor() override { return socket_->native_handle(); }
  void when_readable(Callback<> ready) override { wait(tcp::socket::wait_read, std::move(ready)); }
  void when_writable(Callback<> ready) override { wait(tcp::socket::wait_write, std::move(ready)); }

 private:
  void try_each(const std::vector<tcp::endpoint>& endpoints) {
    asio::async_connect(*socket_, endpoints,
                        lifetime_.guard([this, keep = socket_](error_code error, const auto&) {
                          finish_connect(error);
                        }));
  }

  void finish_connect(error_code error) {
    if (!error) tune();
    std::exchange(on_connect_, nullptr)(error ? Status(fail("{}", error.message())) : Status());
  }

  void tune() {
    error_code shows_on_first_use;
    std::ignore = socket_->non_blocking(true, shows_on_first_use);
    std::ignore = socket_->set_option(tcp::no_delay(true), shows_on_first_use);
  }

  void wait(tcp::socket::wait_type type, Callback<> ready) {
    socket_->async_wait(
        type, lifetime_.guard([ready = std::move(ready)](error_code) mutable { ready(); }));
  }

  std::shared_ptr<tcp::socket> socket_;  // async_connect looks at it even after being cancelled.
  tcp::resolver resolver_;
  Callback<Status> on_connect_;
  Lifetime lifetime_;
};

class AsioListener final : public Listener {
 public:
  AsioListener(Reactor& reactor, const tcp::endpoint& endpoint, Reactor::Accept accept)
      : acceptor_(reactor.context(), endpoint),
        accept_(std::make_shared<Reactor::Accept>(std::move(accept))),
        pause_(reactor.timer([this] { accept_next(); })) {
    accept_next();
  }

 private:
  void accept_next() {
    acceptor_.async_accept(lifetime_.guard([this](error_code error, tcp::socket socket) {
      if (error) return pause_->set(kAcceptPause);  // Out of descriptors, most likely.
      accept_next();
      const auto accept = accept_;  // It may destroy this listener.
      (*accept)(std::make_unique<AsioSocket>(std::move(socket)));
    }));
  }

  tcp::acceptor acceptor_;
  std::shared_ptr<Reactor::Accept> accept_;
  std::unique_ptr<env::Timer> pause_;
  Lifetime lifetime_;
};

class SignalWatch {
 public:
  SignalWatch(asio::io_context& context, int number, Callback<> handler)
      : signals_(context, number), handler_(std::move(handler)) {
    wait();
  }

 private:
  void wait() {
    signals_.async_wait([this](error_code aborted, int /*number*/) {
      if (aborted) return;
      wait();
      handler_();
    });
  }

  asio::signal_set signals_;
  Callback<> handler_;
};

class AsioReactor final : public Reactor {
 public:
  explicit AsioReactor(const env::Clock& clock) : clock_(clock) {}

  void post(Callback<> task) override { asio::post(context_, std::move(task)); }

  std::unique_ptr<env::Timer> timer(Callback<> on_fire) override {
    return std::make_unique<AsioTimer>(context_, clock_, std::move(on_fire));
  }

  std::unique_ptr<env::Worker> worker(std::string_view name, env::Priority priority) override {
    return make_worker(*this, name, priority);
  }

  std::uint64_t random() override {
    std::uint64_t value = 0;
    CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
    return value;
  }

  std::unique_ptr<Socket> socket() override {
    return std::make_unique<AsioSocket>(tcp::socket(context_));
  }

  Result<std::unique_ptr<Listener>> listen(const config::Address& address, Accept accept) override {
    try {
      const auto found = tcp::resolver(context_).resolve(address.host, std::to_string(address.port),
                                                         tcp::resolver::numeric_service);
      return std::make_unique<AsioListener>(*this, *found.begin(), std::move(accept));
    } catch (const boost::system::system_error& error) {
      return fail("cannot listen on {}:{}: {}", address.host, address.port, error.code().message());
    }
  }

  asio::io_context& context() override { return context_; }

  void on_signal(int number, Callback<> handler) override {
    signals_.emplace_back(context_, number, std::move(handler));
  }

  void run() override {
    {
      const auto even_when_idle = asio::make_work_guard(context_);
      context_.run();
    }
    context_.restart();
  }

  void stop() override { context_.stop(); }

 private:
  const env::Clock& clock_;
  asio::io_context context_{1};  // One thread runs it; others may still post.
  std::list<SignalWatch> signals_;
};

}  // namespace

std::unique_ptr<Reactor> Reactor::create(const env::Clock& clock) {
  return std::make_unique<AsioReactor>(clock);
}

}  // namespace tidemark::os
