// One TCP connection that carries frames under TLS, between two members of a group. No frame goes
// either way before the peer's certificate has passed, bar a refusal.
//
// The owner is never called from inside its own calls, and may destroy the connection when called.
//
// The loop encrypts and decrypts only what is too little to wake a thread for. For more, and for a
// handshake, it *lends* the stream to a job, and does not touch it until that is done.
#pragma once

#include <optional>
#include <vector>

#include "env/crew.h"
#include "os/beat.h"
#include "os/black_holes.h"
#include "os/frame.h"
#include "os/gate.h"
#include "os/introducer.h"
#include "os/lane_stream.h"
#include "os/reactor.h"
#include "os/tcp_flow.h"
#include "os/tls_stream.h"

namespace tidemark::os {

class Connection;

// What the connections of one network share.
struct Transport {
  const env::Clock& clock;
  Reactor& reactor;
  std::string group;
  TlsIdentity identity;
  env::Crew crew;
  env::Crew handshakes;  // One takes a millisecond, and callers come in crowds.
  Nanos greeting_limit;  // From the start of a connection to the peer's first frame.
  Introducer* introducer = nullptr;
  const config::Config* config = nullptr;
  Gate* gate = nullptr;
  Beats beats;
  BlackHoles black_holes;
  LaneThreads lane_threads;
  std::vector<std::weak_ptr<Connection>> spares;  // Those whose handshake is done.
};

class Connection {
 public:
  class Owner {
   public:
    // False stops the reading, before the payload is allocated, until resume().
    virtual bool admit(Connection& from, const FrameHeader& header) = 0;
    virtual void on_frame(Connection& from, Frame frame) = 0;
    // Writing that flush() left for later has stopped: the connection is idle, or blocked.
    virtual void on_written(Connection& to) = 0;
    virtual void on_end(Connection& ended, Error error) = 0;  // Must destroy it.

   protected:
    ~Owner() = default;
  };

  // A spare stops after its handshake. The next other connection to that node goes on from there.
  enum class Use { kNow, kSpare };

  Connection(Transport& transport, Owner& owner, const config::Node& dialled, Use use = Use::kNow);
  Connection(Transport& transport, Owner& owner, std::unique_ptr<Socket> accepted);
  // TLS takes far more memory than a socket, so an accepted one gets it only by answer(). Call that
  // once the caller has spoken.
  void when_called_on(Callback<> spoken) { socket_->when_readable(std::move(spoken)); }
  void answer();

  void hand_to(Owner& owner) { owner_ = &owner; }
  // Leaves little unsent in the kernel, where no other stripe can take it.
  void set_bulk(Congestion congestion);
  // See env::ChannelOptions.
  void set_read_delay(Nanos delay);
  TcpFlow flow() const { return tls_ ? flow_of(descriptor()) : TcpFlow{}; }
  void watch_the_path() { path_.note(flow()); }  // Call it when the peer was just heard.
  bool loses_large_packets() const { return path_.is_convinced(flow()); }
  std::size_t limit_later_packets();  // Gives the limit.
  const env::Peer& peer() const { return peer_; }
  void note_visit(const Bytes& errand);  // Tells the gate.

  // Call it first thing in on_frame(). The connection is always idle from then on.
  void open_lane(env::LaneEvents events);
  LaneStream* lane() const { return lane_.get(); }

  void enqueue(Frame frame);
  void flush();  // A few bytes go at once; more go later.
  void send(Frame frame);
  // Tells the peer why, as far as the socket takes it now. Destroy the connection next.
  void refuse(const std::string& reason);
  bool is_idle() const { return writing_ == Writing::kIdle; }
  bool is_blocked() const { return writing_ == Writing::kBlocked; }

  void resume();
  bool is_paused() const { return is_paused_; }
  // Whether anything has arrived since the last call, read or not.
  bool has_heard();
  std::optional<Nanos> heard_at() const { return tls_ ? heard().at : std::nullopt; }
  // Whether a message has been queued since the last call.
  bool has_spoken() { return std::exchange(has_spoken_, false); }
  bool is_established() const { return tls_ != nullptr; }  // As far as TCP goes.
  // TCP is connected, and the peer's first frame is still to come.
  bool awaits_greeting() const { return tls_ && greeting_timer_; }

 private:
  // kDue: it goes on as soon as the loop has the stream back.
  enum class Writing { kNotYet, kIdle, kDue, kBlocked, kBroken };
  struct Heard {
    std::uint64_t bytes = 0;
    std::optional<Nanos> at;
  };
  struct Loan {
    bool reads = false;
    Heard before;
  };

  Connection(Transport& transport, Owner& owner);
  void lend(auto& worker, bool reads, auto work, auto done);
  int descriptor() const { return lane_ ? lane_->descriptor() : socket_->descriptor(); }
  Heard heard() const;
  bool take_over_a_spare();
  void start_tls(TlsStream::Side side);
  void shake_hands();
  void on_handshake_step(const Result<bool>& is_done);
  void meet_peer();
  Status check_peer();

  void wait_to_read();
  void let_stream_gather();
  void read_soon();
  void read_slice();
  void read_in_job();

  BlackHoles::Peer far_end() const;
  std::size_t packet_limit();
  void write();
  void note_push(const Result<bool>& is_unblocked);
  void go_on_writing();
  void write_then_read();

  void end(Error error) { owner_->on_end(*this, std::move(error)); }

  Transport& transport_;
  Owner* owner_;
  std::optional<std::string> dialled_;
  Use use_ = Use::kNow;
  env::Peer peer_;
  std::string caller_host_;         // The socket forgets it once the caller has gone.
  std::unique_ptr<Socket> socket_;  // Until a lane takes it.
  // A loan is of these two and of the socket's descriptor, and may outlast the connection.
  std::shared_ptr<TlsStream> tls_;
  std::shared_ptr<FrameParser> parser_ = std::make_shared<FrameParser>();
  std::optional<Loan> loan_;
  std::unique_ptr<LaneStream> lane_;  // If there is one, only it reads and writes.
  std::shared_ptr<Gate::Pass> pass_;  // Ends before the descriptor is closed.
  std::unique_ptr<env::Timer> greeting_timer_;
  std::optional<Congestion> bulk_;
  BlackHoleWatch path_;
  std::size_t loosest_limit_ = 0;  // On the packets of its frames.

  bool is_read_due_ = false;  // Once the loan ends.
  bool is_flooded_ = false;   // A slice was not enough, and the socket has not run dry since.
  bool is_paused_ = false;
  std::uint64_t bytes_heard_ = 0;
  Nanos read_delay_{};
  std::unique_ptr<env::Timer> gather_timer_;  // Only with a read delay.
  int recent_frames_ = 0;                     // Since it was last set.
  bool is_gathering_ = false;

  bool has_spoken_ = false;
  Writing writing_ = Writing::kNotYet;
  std::vector<Bytes> pieces_;  // Not yet given to the stream.

  Lifetime lifetime_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidemark::os
