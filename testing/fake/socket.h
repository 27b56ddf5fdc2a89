// One end of a simulated connection, with what it has sent that has not yet arrived. For Network.
//
// Keep-alives are not simulated. An end works out whether its peer's would reach it, each time
// that may have changed, and closes when they would have been missing for the silence limit.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "env/network.h"
#include "fake/scheduler.h"
#include "fake/wire.h"

namespace tidemark::fake {

class Socket final : public Wire::Sender, public std::enable_shared_from_this<Socket> {
 public:
  Socket(Scheduler& scheduler, const Process& process, Wire& wire, Nanos silence_limit)
      : scheduler_(scheduler), process_(process), wire_(wire), silence_limit_(silence_limit) {}

  // `accept` runs in the server's process after the handshake, and before any message.
  static void join(Socket& client, Socket& server, Callback<> accept);
  void tap(Callback<env::Message&> on_send) { tap_ = std::move(on_send); }
  // The owner's handle, which closes the socket when it is destroyed.
  std::unique_ptr<env::Channel> channel();

  const Process& process() const { return process_; }
  bool is_open() const { return is_open_; }

  // Whether what this end sends is held up. Call refresh() on both ends afterwards.
  void set_blocked(bool blocked) { is_blocked_ = blocked; }
  // Call when a partition, a pause or a death may have changed what this end can send or hear.
  void refresh();

  void close();    // The peer is told. Some of what was sent may be lost.
  void abandon();  // The peer is not told.
  void reset();    // Nothing more arrives from this end, and its owner is told.

  std::uint64_t bytes_ready() const override;
  void transmit(std::uint64_t bytes, Nanos time) override;

 private:
  class Channel;
  struct Packet {
    env::Message message;
    std::uint64_t bytes = 0;  // Zero marks the end of the stream.
    Nanos departure{};
    Nanos arrival{};
  };

  void send(env::Message message);
  std::uint64_t queued_bytes() const;
  void launch(Packet packet, Nanos departure);
  void schedule_delivery();
  void deliver();
  void watch_for_silence();
  void fail(const char* reason);
  void shut();

  Scheduler& scheduler_;
  const Process& process_;
  Wire& wire_;
  Nanos silence_limit_;
  Socket* peer_ = nullptr;  // The Network keeps both ends until both are closed.
  env::Peer peer_identity_;
  std::shared_ptr<env::ChannelEvents> events_;  // Shared with a running one, which may close us.
  Callback<> accept_;                           // Of the client, until the handshake is done.
  Callback<env::Message&> tap_;
  bool is_open_ = true;
  bool is_blocked_ = false;

  std::deque<Packet> unsent_;
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t sent_of_first_ = 0;
  std::deque<Packet> in_flight_;
  Nanos last_arrival_{};
  Scheduler::EventId delivery_;
  Scheduler::EventId silence_;
  Nanos heard_at_{};  // The last message, or the end of the last silence.
};

}  // namespace tidemark::fake
