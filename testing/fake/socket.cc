#include "fake/socket.h"

#include <algorithm>
#include <utility>

namespace tidemark::fake {
namespace {

constexpr std::uint64_t kFramingBytes = 32;
constexpr int kHandshakeTrips = 3;

}  // namespace

class Socket::Channel final : public env::Channel {
 public:
  explicit Channel(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~Channel() override {
    socket_->close();
    socket_->events_.reset();
  }

  void send(env::Message message) override { socket_->send(std::move(message)); }
  std::uint64_t queued_bytes() const override { return socket_->queued_bytes(); }
  bool is_taken() const override {
    const Socket& own = *socket_;
    return own.is_open_ &&
           (!own.accept_ || (own.peer_->is_open_ && !own.is_blocked_ && !own.peer_->is_blocked_));
  }
  void set_events(env::ChannelEvents events) override {
    socket_->events_ = std::make_shared<env::ChannelEvents>(std::move(events));
  }
  const env::Peer& peer() const override { return socket_->peer_identity_; }

 private:
  std::shared_ptr<Socket> socket_;
};

std::unique_ptr<env::Channel> Socket::channel() {
  return std::make_unique<Channel>(shared_from_this());
}

void Socket::join(Socket& client, Socket& server, Callback<> accept) {
  client.peer_ = &server;
  server.peer_ = &client;
  client.peer_identity_ = {server.process_.machine, server.process_.is_operator};
  server.peer_identity_ = {client.process_.machine, client.process_.is_operator};
  client.accept_ = std::move(accept);
  client.last_arrival_ = client.scheduler_.now();
  for (int trip = 0; trip < kHandshakeTrips; ++trip) {
    client.last_arrival_ += client.wire_.draw_delay();
  }
  client.in_flight_.push_back({.message = {}, .bytes = 1, .arrival = client.last_arrival_});
}

void Socket::send(env::Message message) {
  if (!is_open_) return;
  const std::uint64_t bytes = message.head.size() + message.body.size();
  if (bytes > env::kMaxMessageBytes) return reset();
  scheduler_.trace(bytes);
  if (tap_) tap_(message);
  unsent_.push_back({std::move(message), bytes + kFramingBytes});
  unsent_bytes_ += bytes + kFramingBytes;
  wire_.offer(shared_from_this());
}

std::uint64_t Socket::bytes_ready() const {
  return is_blocked_ || unsent_.empty() ? 0 : unsent_.front().bytes - sent_of_first_;
}

void Socket::transmit(std::uint64_t bytes, Nanos time) {
  unsent_bytes_ -= bytes;
  sent_of_first_ += bytes;
  if (sent_of_first_ < unsent_.front().bytes) return;
  sent_of_first_ = 0;
  launch(std::move(unsent_.front()), time);
  unsent_.pop_front();
}

// What is overdue at the peer counts too, since it would fill the kernel's buffers.
std::uint64_t Socket::queued_bytes() const {
  if (!is_open_) return 0;
  std::uint64_t bytes = unsent_bytes_;
  for (const Packet& packet : in_flight_) {
    if (packet.arrival >= scheduler_.now()) break;
    bytes += packet.bytes;
  }
  return bytes;
}

void Socket::launch(Packet packet, Nanos departure) {
  if (process_.network_delay != nullptr && peer_->process_.machine != process_.machine) {
    departure += *process_.network_delay;
  }
  packet.departure = departure;
  packet.arrival = last_arrival_ = std::max(last_arrival_, departure + wire_.draw_delay());
  in_flight_.push_back(std::move(packet));
  schedule_delivery();
}

void Socket::schedule_delivery() {
  if (in_flight_.empty() || !peer_->is_open_ || scheduler_.is_pending(delivery_)) return;
  delivery_ = scheduler_.at(in_flight_.front().arrival, &peer_->process_, [this] { deliver(); });
}

void Socket::deliver() {
  if (is_blocked_ || (accept_ && peer_->is_blocked_)) return;
  Packet packet = std::move(in_flight_.front());
  in_flight_.pop_front();
  schedule_delivery();
  peer_->heard_at_ = scheduler_.now();
  // Each of these runs the owner's code, after which both ends may be gone.
  if (packet.bytes == 0) return peer_->fail("the peer closed the channel");
  if (accept_) return std::exchange(accept_, nullptr)();
  if (const auto events = peer_->events_; events && events->on_message) {
    events->on_message(std::move(packet.message));
  }
}

void Socket::refresh() {
  schedule_delivery();
  if (bytes_ready() > 0) wire_.offer(shared_from_this());
  watch_for_silence();
}

void Socket::watch_for_silence() {
  if (!is_open_) return;
  const bool shaking_hands = accept_ || peer_->accept_;
  const bool hears_peer = peer_->is_open_ && !peer_->process_.paused && !peer_->is_blocked_ &&
                          !(shaking_hands && is_blocked_);
  if (hears_peer) {
    if (scheduler_.is_pending(silence_)) heard_at_ = scheduler_.now();
    return scheduler_.cancel(silence_);
  }
  if (scheduler_.is_pending(silence_)) return;
  // The last keep-alive came some time ago.
  const Nanos quiet = scheduler_.random().between(0ns, silence_limit_ / 4);
  const Nanos wait = silence_limit_ - std::min(quiet, scheduler_.now() - heard_at_);
  silence_ =
      scheduler_.at(scheduler_.now() + wait, &process_, [this] { fail("the peer is silent"); });
}

void Socket::shut() {
  is_open_ = false;
  unsent_.clear();
  unsent_bytes_ = 0;
  scheduler_.cancel(silence_);
  scheduler_.cancel(peer_->delivery_);
  peer_->watch_for_silence();
}

void Socket::abandon() {
  if (!is_open_) return;
  // What was sent this instant may still have been in the process.
  while (!in_flight_.empty() && in_flight_.back().departure >= scheduler_.now() &&
         scheduler_.random().chance(0.5)) {
    in_flight_.pop_back();
  }
  if (accept_) in_flight_.clear();
  if (in_flight_.empty()) scheduler_.cancel(delivery_);
  shut();
}

void Socket::close() {
  if (!is_open_) return;
  abandon();
  launch({}, scheduler_.now());
}

void Socket::reset() {
  if (!is_open_) return;
  in_flight_.clear();
  scheduler_.cancel(delivery_);
  close();
  scheduler_.at(scheduler_.now() + wire_.draw_delay(), &process_,
                [self = shared_from_this()] { self->fail("the connection was reset"); });
}

void Socket::fail(const char* reason) {
  close();
  if (const auto events = std::exchange(events_, nullptr); events && events->on_close) {
    events->on_close(Error{fmt::format("{}: {}", peer_identity_.name, reason)});
  }
}

}  // namespace tidemark::fake
