#include "monitor/http.h"

#include <netinet/tcp.h>
#include <pthread.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "os/listening.h"

namespace tidemark::monitor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t kMostConnections = 32;
constexpr Nanos kPauseAfterAFailure = 10ms;
constexpr Nanos kPatience = 10s;
constexpr std::uint32_t kMostHeaderBytes = 8 * kKiB;
constexpr int kNice = 5;

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(tcp::socket socket, const HttpServer::Handler& handler)
      : socket_(std::move(socket)), deadline_(socket_.get_executor()), handler_(handler) {}

  void start() {
    deadline_.expires_after(kPatience);
    deadline_.async_wait([self = shared_from_this()](error_code) { self->close(); });
    parser_.header_limit(kMostHeaderBytes);
    http::async_read_header(
        socket_, buffer_, parser_,
        [self = shared_from_this()](error_code error, std::size_t) { self->respond(error); });
  }

  void close() {
    error_code ignored;
    std::ignore = socket_.close(ignored);
    deadline_.cancel();
  }

 private:
  std::pair<http::status, std::optional<Document>> outcome(error_code error) const {
    if (error) return {http::status::bad_request, {}};
    const auto& request = parser_.get();
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {http::status::method_not_allowed, {}};
    }
    const std::string_view target(request.target().data(), request.target().size());
    auto document = handler_(target.substr(0, target.find('?')));
    const http::status status = document ? http::status::ok : http::status::not_found;
    return {status, std::move(document)};
  }

  void respond(error_code error) {
    auto [status, document] = outcome(error);
    response_.result(status);
    if (!document) document = {"text/plain", std::string(response_.reason()) + "\n"};
    response_.keep_alive(false);
    response_.set(http::field::allow, "GET, HEAD");
    response_.set(http::field::content_type, document->type + "; charset=utf-8");
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; img-src data:");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.content_length(document->body.size());
    if (parser_.get().method() != http::verb::head) response_.body() = std::move(document->body);
    http::async_write(socket_, response_,
                      [self = shared_from_this()](error_code, std::size_t) { self->close(); });
  }

  tcp::socket socket_;
  asio::steady_timer deadline_;
  const HttpServer::Handler& handler_;
  boost::beast::flat_buffer buffer_{2 * std::size_t{kMostHeaderBytes}};
  http::request_parser<http::empty_body> parser_;
  http::response<http::string_body> response_;
};

class Server final : public HttpServer {
 public:
  explicit Server(Handler handler) : handler_(std::move(handler)) {}

  Status start(const config::Address& address) {
    auto acceptors = os::listen_on(context_, address);
    TRY(acceptors);
    for (tcp::acceptor& one : *acceptors) {
      // The kernel holds a caller until it has asked, so a crowd of checks pushes out none of its
      // own.
      const int seconds = kPatience / 1s;
      setsockopt(one.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);
      accept(ports_.emplace_back(std::move(one), asio::steady_timer(context_)));
    }
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      std::ignore = nice(kNice);  // On Linux, of this thread alone.
      context_.run();
    });
    return {};
  }

  ~Server() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  struct Port {
    tcp::acceptor acceptor;
    asio::steady_timer pause;
  };

  void accept(Port& port) {
    port.acceptor.async_accept([this, &port](error_code error, tcp::socket socket) {
      if (!error) {
        admit(std::move(socket));
        return accept(port);
      }
      port.pause.expires_after(kPauseAfterAFailure);
      port.pause.async_wait([this, &port](error_code) { accept(port); });
    });
  }

  void admit(tcp::socket socket) {
    std::erase_if(open_, [](const auto& exchange) { return exchange.expired(); });
    if (open_.size() == kMostConnections) {
      open_.front().lock()->close();
      open_.pop_front();
    }
    const auto exchange = std::make_shared<Exchange>(std::move(socket), handler_);
    open_.push_back(exchange);
    exchange->start();
  }

  Handler handler_;
  asio::io_context context_{1};
  std::deque<Port> ports_;
  std::deque<std::weak_ptr<Exchange>> open_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::listen(const config::Address& address,
                                                       Handler handler) {
  auto server = std::make_unique<Server>(std::move(handler));
  const Status started = server->start(address);
  if (started) return server;
  return fail("cannot listen on http_address {}:{}: {}", address.host, address.port,
              started.error().message);
}

}  // namespace tidemark::monitor
