#include "etcd/connection.h"

// With sanitizers on, GCC 12 reports a false use of an empty optional inside Beast.
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <optional>
#include <utility>

#include "config/address.h"
#include "os/names.h"
#include "os/tls_context.h"
#include "pki/expiry.h"

namespace tidemark::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::uint64_t kMaxReplyBytes = 64 * kMiB;
constexpr Nanos kHandshakeLimit = 20s;
// A connection ends with its member's process. But a step of that host's clock changes the start
// time that it shows, and all who ask must come to agree on that.
constexpr Nanos kStartTimeLasts = 30s;

}  // namespace

// Shared with the operation in progress, which needs its buffers until it ends.
class Connection::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& io, config::Address member, Credentials credentials)
      : member_(std::move(member)), credentials_(std::move(credentials)), socket_(io) {}

  void post(const Request& request, Callback<Result<std::string>> done) {
    request_ = {http::verb::post, request.path, 11, request.body};
    request_.set(http::field::host, config::format_address(member_));
    request_.set(http::field::content_type, "application/json");
    request_.prepare_payload();
    wants_ = request.wants;
    done_ = std::move(done);
    may_have_sent_ = false;
    if (!is_shaking_hands_) tls_ && !has_failed_ ? write() : dial();
  }

  void close() {
    done_ = nullptr;
    query_.reset();
    end_attempts();
    socket_ = tcp::socket(socket_.get_executor());
  }

  void redirect(Callback<Result<std::string>> done) { done_ = std::move(done); }

  bool may_have_sent() const { return may_have_sent_; }

  std::optional<std::chrono::seconds> certificate_time_left() {
    if (!tls_) return std::nullopt;
    const SSL* ssl = tls_->native_handle();
    if (SSL_get_verify_result(ssl) == X509_V_ERR_CERT_HAS_EXPIRED) return 0s;
    const X509* certificate = SSL_get0_peer_certificate(ssl);
    return certificate != nullptr ? std::optional(pki::time_left(*certificate)) : std::nullopt;
  }

  bool keep_handshake() {
    done_ = nullptr;
    return is_shaking_hands_ && std::chrono::steady_clock::now() < handshake_deadline_;
  }

 private:
  using Reply = http::response<http::string_body>;
  using OnReply = std::function<void(Reply&)>;

  // A handler that goes on to `next`, unless the step failed or the owner has gone.
  auto then(const char* step, const auto& next) {
    return
        [self = shared_from_this(), step, next](error_code error, const auto&... results) -> void {
          if (!self->done_) return;
          if (error) return self->finish(fail("cannot {}: {}", step, error.message()));
          next(results...);
        };
  }

  void dial() {
    query_.emplace(
        os::Names::of_the_system(), member_,
        [self = shared_from_this(), work = asio::make_work_guard(socket_.get_executor())](
            const Result<os::Endpoints>& found) mutable {
          asio::post(work.get_executor(),
                     [self = std::move(self), found] { self->connect(found); });
          work.reset();
        });
  }

  void connect(const Result<os::Endpoints>& found) {
    if (!done_) return;
    if (!found) return finish(fail("cannot resolve: {}", found.error().message));
    // All at once, as one may be silent for minutes.
    const auto attempts = std::make_shared<std::list<tcp::socket>>();
    attempts_ = attempts;
    for (const tcp::endpoint& to : *found) {
      const auto one = attempts->emplace(attempts->end(), socket_.get_executor());
      one->async_connect(to, [self = shared_from_this(), attempts, one](error_code error) {
        if (self->attempts_.lock() != attempts) return;
        if (!error) self->socket_ = std::move(*one);
        attempts->erase(one);
        if (error && !attempts->empty()) return;
        self->end_attempts();
        self->then("connect", [&exchange = *self] { exchange.shake_hands(); })(error);
      });
    }
  }

  void end_attempts() {
    const auto attempts = std::exchange(attempts_, {}).lock();
    if (!attempts) return;
    for (tcp::socket& one : *attempts) one = tcp::socket(one.get_executor());
  }

  void shake_hands() {
    error_code error;
    if (socket_.set_option(tcp::no_delay(true), error)) return finish(fail("{}", error.message()));
    const auto loaded = os::TlsIdentity::load(credentials_.tls_dir, credentials_.identity);
    if (!loaded) return finish(std::unexpected(loaded.error()));
    asio::ssl::context context(loaded->context().release());
    tls_.emplace(socket_, context);  // Takes its own reference to the context.
    tls_->set_verify_callback(asio::ssl::host_name_verification(member_.host));
    is_shaking_hands_ = true;
    handshake_deadline_ = std::chrono::steady_clock::now() + kHandshakeLimit;
    tls_->async_handshake(
        asio::ssl::stream_base::client,
        [this, next = then("agree on TLS", [this] { write(); })](error_code failure) {
          is_shaking_hands_ = false;
          has_failed_ = failure.failed();
          next(failure);
        });
  }

  void write() {
    may_have_sent_ = true;
    const bool lacks_start_time = std::chrono::steady_clock::now() >= start_time_expiry_;
    if (wants_ == Request::Wants::kStartTime && lacks_start_time) return read_start_time();
    exchange(request_, [this](Reply& reply) {
      if (wants_ == Request::Wants::kBody) return finish(std::move(reply.body()));
      finish(wants_ == Request::Wants::kDate ? std::string(reply[http::field::date]) : start_time_);
    });
  }

  void read_start_time() {
    metrics_request_ = {http::verb::get, kMetricsPath, 11};
    metrics_request_.set(http::field::host, config::format_address(member_));
    exchange(metrics_request_, [this](const Reply& reply) {
      auto time = parse_start_time(reply.body());
      if (!time) return finish(std::move(time));
      start_time_ = std::move(*time);
      start_time_expiry_ = std::chrono::steady_clock::now() + kStartTimeLasts;
      write();
    });
  }

  void exchange(const http::request<http::string_body>& request, OnReply next) {
    http::async_write(*tls_, request,
                      then("send", [this, next = std::move(next)](std::size_t) { read(next); }));
  }

  void read(OnReply next) {
    parser_.emplace();
    parser_->body_limit(kMaxReplyBytes);
    http::async_read(
        *tls_, buffer_, *parser_,
        then("read the reply", [this, next = std::move(next)](std::size_t) {
          Reply& reply = parser_->get();
          if (reply.result() == http::status::ok) return next(reply);
          finish(fail("HTTP {}: {}", reply.result_int(), describe_refusal(reply.body())));
        }));
  }

  void finish(Result<std::string> result) { std::exchange(done_, nullptr)(std::move(result)); }

  config::Address member_;
  Credentials credentials_;
  std::optional<os::Names::Query> query_;
  std::weak_ptr<std::list<tcp::socket>> attempts_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  Callback<Result<std::string>> done_;
  Request::Wants wants_ = Request::Wants::kBody;
  http::request<http::string_body> metrics_request_;
  std::string start_time_;
  std::chrono::steady_clock::time_point start_time_expiry_;
  bool may_have_sent_ = false;
  bool is_shaking_hands_ = false;
  bool has_failed_ = false;  // The last handshake.
  std::chrono::steady_clock::time_point handshake_deadline_;
};

Connection::Connection(asio::io_context& io, config::Address member, Credentials credentials)
    : exchange_(std::make_shared<Exchange>(io, std::move(member), std::move(credentials))) {}

Connection::~Connection() { exchange_->close(); }

void Connection::post(const Request& request, Callback<Result<std::string>> done) {
  exchange_->post(request, std::move(done));
}

void Connection::redirect(Callback<Result<std::string>> done) {
  exchange_->redirect(std::move(done));
}

bool Connection::keep_handshake() { return exchange_->keep_handshake(); }

std::optional<std::chrono::seconds> Connection::certificate_time_left() const {
  return exchange_->certificate_time_left();
}

bool Connection::may_have_sent() const { return exchange_->may_have_sent(); }

}  // namespace tidemark::etcd
