#include "nbd/server.h"

#include <linux/sockios.h>
#include <poll.h>
#include <spdlog/logger.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <filesystem>
#include <fstream>
#include <list>
#include <set>

#include "env/crew.h"
#include "nbd/parcel.h"
#include "nbd/rota.h"
#include "nbd/session.h"

namespace tidemark::nbd {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Protocol = asio::generic::stream_protocol;
using Executor = asio::io_context::executor_type;
using Socket = asio::basic_stream_socket<Protocol, Executor>;
using Acceptor = asio::basic_socket_acceptor<Protocol, Executor>;

constexpr int kSweepsPerPatience = 6;
constexpr int kWarningsPerSweep = 10;
constexpr Nanos kLongestWaitOfARead = 250ms;
constexpr int kUnixSendBufferBytes = 4 * kMiB;  // TCP sizes its own.
// Later ones keep the default, as that memory is the kernel's, and the loop has to fill it.
constexpr std::size_t kConnectionsWithLargeBuffers = 64;
// Less is sent at once, so the replies of writes alone wait for no job.
constexpr std::size_t kLeastParcelBytes = 4 * kKiB;
constexpr std::size_t kParcelsAtOnce = 8;

// Asio only opens, tunes and closes the sockets here. The loop does the waiting.

std::string program_at(Socket& unix_socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  std::string name;
  if (::getsockopt(unix_socket.native_handle(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0) {
    std::getline(std::ifstream(fmt::format("/proc/{}/comm", peer.pid)), name);
  }
  return name;
}

// Moves bytes between a socket and its session. A turn is at most one receive and one send.
class Connection final : public Link, public std::enable_shared_from_this<Connection> {
 public:
  // `on_closed` is given the reason, or nothing if the client left or the node asked for it.
  Connection(env::Poller& loop, Rota& rota, env::Crew& senders, Socket socket, bool is_tcp,
             Catalog& catalog, std::shared_ptr<Tunnel> tunnel, std::shared_ptr<Commons> commons,
             Callback<const Status&> on_closed)
      : loop_(loop),
        rota_(rota),
        senders_(senders),
        socket_(std::move(socket)),
        watch_(loop.watch(socket_.native_handle())),
        is_tcp_(is_tcp),
        program_(is_tcp ? std::nullopt : std::optional(program_at(socket_))),
        tunnel_(std::move(tunnel)),
        session_(
            std::make_shared<Session>(*this, tunnel_ ? *tunnel_ : catalog, std::move(commons))),
        on_closed_(std::move(on_closed)) {
    error_code ignored;
    if (is_tcp) {
      std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
      std::ignore = socket_.set_option(Socket::keep_alive(true), ignored);
    }
  }

  void wake() override {
    if (std::exchange(turn_posted_, true)) return;
    rota_.add(turn_bytes_, [self = shared_from_this()] {
      self->turn_posted_ = false;
      self->turn_bytes_ = 0;
      self->turn();
      return self->turn_bytes_ += self->session_->take_turn_cost();
    });
  }

  void wake_after(Nanos delay) override { alarm_->set(delay); }

  void hang_up() override {
    const auto self = shared_from_this();
    close({});
  }

  Peer peer() override {
    pollfd state{.fd = tunnel_ ? tunnel_->outer_socket() : socket_.native_handle(),
                 .events = POLLRDHUP};
    while (::poll(&state, 1, 0) < 0 && errno == EINTR) {
    }
    if (state.revents == 0) return Peer::kSending;
    return state.revents == POLLRDHUP && !is_tcp_ ? Peer::kListening : Peer::kGone;
  }

  Bytes peek() override {
    error_code ignored;
    Bytes unread(socket_.available(ignored), '\0');
    const ssize_t count =
        ::recv(socket_.native_handle(), unread.data(), unread.size(), MSG_DONTWAIT | MSG_PEEK);
    unread.resize(std::max<ssize_t>(count, 0));
    return unread;
  }

  std::size_t unconfirmed_bytes() override {
    int count = 0;
    int further_on = 0;
    if (::ioctl(socket_.native_handle(), SIOCOUTQ, &count) != 0 ||
        (tunnel_ && ::ioctl(tunnel_->outer_socket(), SIOCOUTQ, &further_on) != 0)) {
      return SIZE_MAX;
    }
    return count + further_on;
  }

  bool is_under_tls() const override { return tunnel_ != nullptr; }
  std::optional<std::string> program() override { return program_; }
  void set_pace(std::shared_ptr<Pace> pace) { pace_ = std::move(pace); }
  const Session& session() const { return *session_; }

  void send_and_close() {
    finish_parcel();
    send();
    close({});
  }

  void sweep(bool others_wait) {
    silent_sweeps_ = session_->waits_for_client() ? silent_sweeps_ + 1 : 0;
    if (session_->in_handshake() && ++handshake_sweeps_ > kSweepsPerPatience) {
      close(fail("the handshake took too long"));
    } else if (others_wait && silent_sweeps_ > kSweepsPerPatience) {
      close(fail("the client is stuck, and holds memory that others wait for"));
    }
  }

 private:
  using Wants = Session::Wants;
  enum class Ready { kYes, kNo, kWatched };

  void turn() {
    if (!socket_.is_open()) return;
    if (const Status status = session_->wants() == Wants::kInput ? receive() : session_->resume();
        !status) {
      return close(status);
    }
    const bool sent = send();
    if (session_->finished()) close({});
    if (!socket_.is_open()) return;

    if (!session_->read_waits()) {
      read_patience_->cancel();
    } else if (!read_patience_->is_set()) {
      read_patience_->set(kLongestWaitOfARead);
    }
    const Wants wants = session_->wants();
    if (wants == Wants::kTurn || (wants == Wants::kRoom && sent)) wake();
    if (wants == Wants::kInput) turn_when(readable_, &env::Watch::when_readable);
    if (session_->has_output() && !parcel_) turn_when(writable_, &env::Watch::when_writable);
  }

  void turn_when(Ready& ready, void (env::Watch::*event)(Callback<>)) {
    if (ready == Ready::kYes) wake();
    if (ready != Ready::kNo) return;
    ready = Ready::kWatched;
    (*watch_.*event)([this, &ready] {
      ready = Ready::kYes;
      wake();
    });
  }

  Status receive() {
    if (readable_ != Ready::kYes) return {};
    std::span<char> space = session_->space();
    space = space.first(std::min(
        space.size(), pace_ ? std::min(pace_->most_at_once(), kTurnBytes) : 2 * kTurnBytes));
    const ssize_t count = ::recv(socket_.native_handle(), space.data(), space.size(), MSG_DONTWAIT);
    if (count == 0 || (count < 0 && errno != EAGAIN)) {
      close({});
      return {};
    }
    // A short read has emptied the socket; another would only say EAGAIN.
    if (count < std::ssize(space)) readable_ = Ready::kNo;
    if (pace_ && count > 0) keep_pace(count);
    silent_sweeps_ = 0;
    turn_bytes_ += std::max<ssize_t>(count, 0);
    return session_->received(std::max<ssize_t>(count, 0));
  }

  void keep_pace(std::size_t bytes) {
    const Nanos wait = pace_->pay(bytes, std::chrono::steady_clock::now().time_since_epoch());
    if (wait <= 0ns) return;
    readable_ = Ready::kWatched;
    pause_->set(wait);
  }

  // True if anything has left.
  bool send() {
    if (!socket_.is_open() || writable_ != Ready::kYes || !session_->has_output() || parcel_) {
      return false;
    }
    std::array<iovec, 256> room;
    const std::span<iovec> pieces = session_->output(room);
    std::size_t bytes = 0;
    for (const iovec& piece : pieces) bytes += piece.iov_len;
    if (bytes < kLeastParcelBytes) return note_sent(send_now(socket_.native_handle(), pieces));
    parcel_ = std::make_shared<Parcel>(socket_.native_handle(), pieces);
    senders_.run([parcel = parcel_] { std::ignore = parcel->send_once(); },
                 [self = shared_from_this()] {
                   self->finish_parcel();
                   self->wake();
                 });
    return false;
  }

  void finish_parcel() {
    if (parcel_) note_sent(std::exchange(parcel_, nullptr)->send_once());
  }

  bool note_sent(Sent sent) {
    if (!sent) {
      writable_ = Ready::kNo;
      if (sent.error() != EAGAIN) close({});
      return false;
    }
    silent_sweeps_ = 0;
    session_->sent(*sent);
    return true;
  }

  void close(const Status& why) {
    if (!socket_.is_open()) return;
    if (parcel_) std::ignore = std::exchange(parcel_, nullptr)->send_once();
    watch_.reset();
    error_code ignored;
    std::ignore = socket_.close(ignored);
    session_->close();
    on_closed_(why);
  }

  env::Poller& loop_;
  Rota& rota_;
  env::Crew& senders_;
  Socket socket_;
  std::unique_ptr<env::Watch> watch_;
  std::unique_ptr<env::Timer> read_patience_ = loop_.timer([this] {
    session_->let_reads_trickle();
    wake();
  });
  std::unique_ptr<env::Timer> alarm_ = loop_.timer([this] { wake(); });
  std::shared_ptr<Pace> pace_;
  std::unique_ptr<env::Timer> pause_ = loop_.timer([this] {
    readable_ = Ready::kYes;
    wake();
  });
  bool is_tcp_;
  std::optional<std::string> program_;
  std::shared_ptr<Tunnel> tunnel_;
  std::shared_ptr<Session> session_;
  Callback<const Status&> on_closed_;
  std::shared_ptr<Parcel> parcel_;  // The front of the output, while a sender has it.
  Ready readable_ = Ready::kNo;
  Ready writable_ = Ready::kYes;
  bool turn_posted_ = false;
  std::size_t turn_bytes_ = 0;  // Of this turn, or the last.
  int handshake_sweeps_ = 0;
  int silent_sweeps_ = 0;
};

class SocketServer final : public Server {
 public:
  SocketServer(env::Poller& loop, Catalog& catalog, spdlog::logger& log, Limits limits,
               const Endpoints& endpoints)
      : loop_(loop), catalog_(catalog), log_(log), limits_(limits) {
    commons_->volume_behind = endpoints.volume_behind;
    sweep();
  }

  // NOLINTNEXTLINE(bugprone-exception-escape): a shared_ptr owns every connection.
  ~SocketServer() override {
    disconnect_all();
    if (!unix_path_.empty()) ::unlink(unix_path_.c_str());
  }

  // These two throw what Asio throws.
  void listen_unix(const std::string& path) {
    const Protocol::endpoint endpoint = asio::local::stream_protocol::endpoint(path);
    if (std::filesystem::is_socket(path)) {
      Socket probe(context_, endpoint.protocol());
      probe.non_blocking(true);
      if (::connect(probe.native_handle(), endpoint.data(), endpoint.size()) < 0 &&
          errno == ECONNREFUSED) {
        std::filesystem::remove(path);
      }
    }
    Listener& listener = listeners_.emplace_back(context_, endpoint.protocol());
    listener.acceptor.bind(endpoint);
    unix_path_ = path;
    // Nobody can connect before listen(), so the mode that bind() gave is never of use.
    using std::filesystem::perms;
    std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
    listener.acceptor.listen();
    start_accepting(listener, false);
  }

  void listen_tcp(const TcpEndpoint& where) {
    asio::ip::tcp::resolver resolver(context_);
    const auto found = resolver.resolve(where.host, std::to_string(where.port), resolver.passive);
    std::set<asio::ip::tcp::endpoint> addresses(found.begin(), found.end());
    while (!addresses.empty()) {
      try {
        listen_at(addresses.extract(addresses.begin()).value());
      } catch (const boost::system::system_error& error) {
        const int code = error.code().value();
        const bool is_elsewhere = code == EADDRNOTAVAIL || code == EAFNOSUPPORT;
        if (!is_elsewhere || (addresses.empty() && tcp_port_ == 0)) throw;
      }
    }
  }

  void listen_at(asio::ip::tcp::endpoint address) {
    Listener& listener = listeners_.emplace_back(context_, address.protocol());
    listener.acceptor.set_option(Acceptor::reuse_address(true));
    listener.acceptor.bind(address);
    listener.acceptor.listen();
    std::memcpy(address.data(), listener.acceptor.local_endpoint().data(), address.size());
    tcp_port_ = address.port();
    start_accepting(listener, true);
    log_.info(
        "NBD listens on {} port {}{}", address.address().to_string(), tcp_port_,
        address.address().is_loopback() ? ", which is loopback: no other host reaches it" : "");
  }

  void adopt(int socket, std::shared_ptr<Tunnel> tunnel) override {
    Socket adopted(context_);
    error_code error;
    std::ignore = adopted.assign(asio::local::stream_protocol(), socket, error);
    if (!error) return serve(std::move(adopted), true, std::move(tunnel));
    ::close(socket);
    warn("cannot take a connection over: " + error.message());
  }

  void disconnect(const std::string& export_name) override {
    for (const auto& connection : snapshot()) {
      const Session& session = connection->session();
      if (!session.in_handshake() && session.export_name() == export_name) {
        connection->send_and_close();
      }
    }
  }

  void disconnect_all() final {
    for (const auto& connection : snapshot()) connection->send_and_close();
  }

  void set_paces(const Paces& paces) override {
    if (paces.empty() && !std::exchange(has_paces_, false)) return;
    has_paces_ = !paces.empty();
    for (const auto& connection : connections_) {
      const Session& session = connection->session();
      if (session.in_handshake()) continue;
      const auto pace = paces.find(commons_->volume_behind(session.export_name()));
      connection->set_pace(pace == paces.end() ? nullptr : pace->second);
    }
  }

  std::map<std::string, Usage> usage() const override {
    std::map<std::string, Usage> all;
    for (const auto& [name, traffic] : commons_->traffic) all[name] = traffic.usage;
    for (const auto& connection : connections_) {
      const Session& session = connection->session();
      if (!session.in_handshake()) ++all[commons_->volume_behind(session.export_name())].clients;
    }
    return all;
  }

  std::size_t connection_count() const override { return connections_.size(); }
  std::uint16_t tcp_port() const override { return tcp_port_; }

 private:
  struct Listener {
    Listener(asio::io_context& context, const Protocol& protocol) : acceptor(context, protocol) {}
    Acceptor acceptor;
    std::unique_ptr<env::Watch> watch;
    std::unique_ptr<env::Timer> retry;
  };

  // Closing a connection takes it off the list.
  std::list<std::shared_ptr<Connection>> snapshot() const { return connections_; }

  void start_accepting(Listener& listener, bool is_tcp) {
    listener.acceptor.non_blocking(true);
    listener.watch = loop_.watch(listener.acceptor.native_handle());
    listener.retry = loop_.timer([=, this, &listener] { accept(listener, is_tcp); });
    accept(listener, is_tcp);
  }

  void accept(Listener& listener, bool is_tcp) {
    listener.watch->when_readable([this, &listener, is_tcp] {
      error_code error;
      Socket socket = listener.acceptor.accept(error);
      if (!error) serve(std::move(socket), is_tcp);
      if (!error || error == asio::error::would_block) return accept(listener, is_tcp);
      warn("cannot accept a connection: " + error.message());
      listener.retry->set(100ms);
    });
  }

  void serve(Socket socket, bool is_tcp, std::shared_ptr<Tunnel> tunnel = nullptr) {
    if (connections_.size() >= limits_.connections) {
      return warn(fmt::format("refused a connection: {} are open", connections_.size()));
    }
    if (error_code ignored; !is_tcp && connections_.size() < kConnectionsWithLargeBuffers) {
      std::ignore = socket.set_option(Socket::send_buffer_size(kUnixSendBufferBytes), ignored);
    }
    const auto place = connections_.emplace(connections_.end());
    *place = std::make_shared<Connection>(
        loop_, rota_, senders_, std::move(socket), is_tcp, catalog_, std::move(tunnel), commons_,
        [this, place](const Status& why) {
          if (!why) {
            warn(fmt::format("closed a connection to {:?}: {:?}", (*place)->session().export_name(),
                             why.error().message));
          }
          connections_.erase(place);
        });
    (*place)->wake();
  }

  void sweep() {
    if (const int warnings = std::exchange(warnings_, 0); warnings > kWarningsPerSweep) {
      log_.warn("nbd: {} more warnings were left out", warnings - kWarningsPerSweep);
    }
    for (const auto& connection : snapshot()) connection->sweep(commons_->budget.has_waiters());
    sweeper_->set(limits_.patience / kSweepsPerPatience);
  }

  void warn(const std::string& message) {
    if (++warnings_ <= kWarningsPerSweep) log_.warn("nbd: {}", message);
  }

  env::Poller& loop_;
  asio::io_context context_;  // Never run.
  Catalog& catalog_;
  spdlog::logger& log_;
  Limits limits_;
  std::shared_ptr<Commons> commons_ = std::make_shared<Commons>();
  Rota rota_{loop_};
  env::Crew senders_{loop_, "nbd-send", env::Priority::kBrief, kParcelsAtOnce};
  std::list<Listener> listeners_;
  std::list<std::shared_ptr<Connection>> connections_;
  std::unique_ptr<env::Timer> sweeper_ = loop_.timer([this] { sweep(); });
  std::string unix_path_;
  std::uint16_t tcp_port_ = 0;
  int warnings_ = 0;
  bool has_paces_ = false;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::listen(env::Poller& loop, Catalog& catalog,
                                               const Endpoints& endpoints, spdlog::logger& log,
                                               Limits limits) {
  auto server = std::make_unique<SocketServer>(loop, catalog, log, limits, endpoints);
  std::string place = endpoints.unix_path;
  const auto failure = [&](const std::error_code& error) {
    return fail("cannot listen for NBD on {}: {}{}", place, error.message(),
                error.value() == EADDRINUSE ? " (is this node already running?)" : "");
  };
  try {
    server->listen_unix(endpoints.unix_path);
    if (endpoints.tcp) {
      place = fmt::format("{} port {}", endpoints.tcp->host, endpoints.tcp->port);
      server->listen_tcp(*endpoints.tcp);
    }
  } catch (const boost::system::system_error& error) {
    return failure(error.code());
  } catch (const std::system_error& error) {
    return failure(error.code());
  }
  return server;
}

}  // namespace tidemark::nbd
