// Reads and writes for a connection that has opened its lane (env/lane.h), in little code: a turn
// costs by how much code it touches. See journal/decisions/mirror-lane.md.
//
// The caller's end runs on the loop, but lends the stream to a job for a large frame. The callee's
// end is read by a LaneThread, whose lock covers reading a frame, answering it and sending the
// answer. Frames of other kinds go to the loop.
#pragma once

#include <atomic>
#include <vector>

#include "env/crew.h"
#include "env/lane.h"
#include "os/frame.h"
#include "os/lane_threads.h"
#include "os/reactor.h"
#include "os/tls_stream.h"

namespace tidemark::os {

// To encrypt less costs the loop no more than a job does.
inline std::size_t least_job_bytes(const Reactor& reactor) {
  return reactor.is_in_rounds() ? 256 * kKiB : 40 * kKiB;
}

class LaneStream final : private LaneThread::Reader {
 public:
  // On the loop. Both may destroy the stream, and the second must.
  struct Events {
    Callback<Frame> on_frame;
    Callback<Error> on_end;
  };

  struct Means {
    const env::Clock& clock;
    Reactor& reactor;
    env::Crew& crew;
    LaneThreads& threads;
  };

  // `tls` stands between two frames. Nobody else uses it from now on.
  LaneStream(Means means, std::unique_ptr<Socket> socket, std::shared_ptr<TlsStream> tls,
             Events events, env::LaneEvents lane_events);
  ~LaneStream();

  // What the socket does not take is queued. Too much of that ends the connection.
  void send_frame(ByteView head, ByteView body);
  void send_encoded(std::vector<Bytes> pieces, std::size_t packet_bytes);
  void stop_answering();

  int descriptor() const { return descriptor_; }
  std::uint64_t bytes_heard() const { return bytes_heard_.load(std::memory_order_relaxed); }
  Nanos heard_at() const { return heard_at_.load(std::memory_order_relaxed); }

 private:
  // What the loop has yet to see to.
  struct Errands {
    std::vector<Frame> frames;
    std::uint64_t frame_bytes = 0;
    std::optional<Error> end;
    bool wants_attention = false;
    bool is_posted = false;
  };

  std::unique_lock<std::mutex> lock() const;
  Next read_some() override;
  Result<bool> read_frames();
  Result<bool> take_whole_frames();
  Status take(const FrameHeader& header, ByteView head, ByteView body);
  void read_answers();
  void write(ByteView head, ByteView body);
  void enqueue(Bytes piece);
  void push();
  void push_in_job();
  void note_push(const Result<bool>& is_unblocked);
  void call_the_loop();
  void run_errands();

  const env::Clock& clock_;
  Reactor& reactor_;
  env::Crew& crew_;
  std::unique_ptr<Socket> socket_;
  const int descriptor_;
  LaneThread* thread_ = nullptr;  // Only at the callee. Its lock then guards the next group.

  std::shared_ptr<TlsStream> tls_;
  decltype(env::LaneEvents::respond) respond_;
  Bytes in_;
  std::size_t filled_ = 0;  // Of that.
  Bytes out_;
  bool is_blocked_ = false;
  bool is_broken_ = false;
  std::size_t packet_bytes_;
  Errands errands_;

  bool is_lent_ = false;
  bool is_read_due_ = false;      // Once the loan ends.
  std::vector<Bytes> held_back_;  // Until then.

  std::atomic<std::uint64_t> bytes_heard_;
  std::atomic<Nanos> heard_at_;
  Bytes answers_;  // At the caller: those of this read, each after its header.
  struct Callbacks : Events, env::LaneEvents {};
  std::shared_ptr<Callbacks> events_;  // Shared with a running one, which may end us.
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidemark::os
