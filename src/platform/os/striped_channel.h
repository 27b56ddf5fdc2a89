// env::Channel on one connection or, for bulk traffic that backs up, on several: its stripes.
// Messages are numbered, and each goes whole to a stripe that can send it soon. The end of any
// stripe that may have carried a message closes the channel, so no gap is ever skipped.
#pragma once

#include <deque>
#include <vector>

#include "os/connection.h"
#include "os/hello.pb.h"
#include "os/reorder_buffer.h"

namespace tidemark::os {

struct StripeLimits {
  std::size_t most_stripes = 8;
  // The stripes double when this much in a row has found none that could send it promptly.
  std::uint64_t backlog_bytes = 128 * kKiB;
  std::uint64_t reorder_bytes = 32 * kMiB;  // Beyond it, stripes that are ahead are not read.
};

// Of a hello or a welcome.
Status take_introduction(Transport& transport, const env::Peer& peer, const Frame& frame);

class StripedChannel final : public env::Channel,
                             public env::LaneCarrier,
                             private Connection::Owner {
 public:
  StripedChannel(Transport& transport, StripeLimits limits, Hello hello, env::Peer peer);

  // Call one of these first.
  void dial(const config::Node& node, bool waits_its_turn);
  void accept(std::unique_ptr<Connection> connection);  // Also for each further stripe.
  void close_soon(Error error);

  bool can_widen() const;
  // Expires when the channel closes or is destroyed.
  std::weak_ptr<StripedChannel> while_open() const { return open_; }

  void send(env::Message message) override;
  std::uint64_t queued_bytes() const override;
  bool is_taken() const override;
  void set_events(env::ChannelEvents events) override;
  const env::Peer& peer() const override { return peer_; }

  void open_lane(env::LaneEvents events) override;
  void send_frame(ByteView head, ByteView body) override;
  void stop_answering() override;
  bool is_in_a_crowd() const override { return transport_.reactor.is_in_rounds(); }

 private:
  struct Stripe {
    std::unique_ptr<Connection> connection;
    bool may_carry = false;           // A dialled stripe after the first waits for its welcome.
    std::uint64_t writing_bytes = 0;  // Counts while the connection is not idle.
    int silent_ticks = 0;
    Bytes introduction;  // The last that was sent on it.
  };

  struct Choice {
    Stripe* stripe = nullptr;  // Null if all are blocked.
    Nanos wait = Nanos::max();
  };

  bool admit(Connection& from, const FrameHeader& header) override;
  void on_frame(Connection& from, Frame frame) override;
  void on_written(Connection& to) override;
  void on_end(Connection& ended, Error error) override;

  Stripe& add_stripe(std::unique_ptr<Connection> connection, bool may_carry);
  std::vector<Stripe>::iterator stripe_of(const Connection& connection);
  LaneStream* lane() const;
  Congestion congestion_of(std::size_t stripe) const;
  void set_backlog_ticks(int ticks);
  ByteView introduction() const;
  void introduce(Stripe& stripe, FrameKind kind, Bytes head = {});
  void dial_up_to(std::size_t stripes);
  Choice choose_stripe(std::uint64_t bytes);
  void dispatch();
  void write_to(Stripe& stripe);
  void widen_if_backed_up(std::uint64_t stuck_bytes);
  void receive(std::uint64_t number, env::Message message);
  void set_ticker();
  void tick();
  Nanos silence_limit() const { return Nanos(hello_.silence_limit_ns()); }
  void drop_everything();
  void close(Error error);

  Transport& transport_;
  StripeLimits limits_;
  Hello hello_;
  env::Peer peer_;
  std::optional<config::Node> dialled_;
  bool waits_its_turn_ = false;
  std::shared_ptr<env::ChannelEvents> events_;  // Shared with a running event, which may end us.

  std::vector<Stripe> stripes_;
  std::size_t asked_stripes_ = 0;  // Of the dialler.
  std::deque<env::Message> queue_;
  std::uint64_t queue_bytes_ = 0;
  std::uint64_t late_bytes_ = 0;  // Sent since a message last found a prompt stripe.
  int backlog_ticks_ = 0;         // Until the last message of a backlog is forgotten.
  std::uint64_t next_number_ = 0;
  ReorderBuffer arrivals_;

  std::shared_ptr<const Beat> beat_;
  std::unique_ptr<env::Timer> ticker_;
  std::shared_ptr<StripedChannel> open_{this, [](StripedChannel*) {}};
  Lifetime lifetime_;
};

}  // namespace tidemark::os
