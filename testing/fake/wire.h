// The delay and bandwidth between machines. It knows nothing of channels.
#pragma once

#include <deque>
#include <memory>

#include "fake/scheduler.h"

namespace tidemark::fake {

struct LinkConditions {
  Delay delay;  // One way.
  // Of a message, and so all behind it on its channel, waiting `stall` more, as after a lost
  // packet.
  double stall_chance = 0;
  Delay stall{20ms, 250ms};
  std::uint64_t bytes_per_second = 0;  // Each way, shared by all channels. Zero: no limit.
};

// One direction of a link. Senders take turns at its bandwidth.
class Wire {
 public:
  class Sender {
   public:
    virtual ~Sender() = default;
    virtual std::uint64_t bytes_ready() const = 0;
    // That many of them have left, the last at `time`.
    virtual void transmit(std::uint64_t bytes, Nanos time) = 0;

   private:
    friend Wire;
    bool is_in_line_ = false;
  };

  Wire(Scheduler& scheduler, const LinkConditions& conditions)
      : scheduler_(scheduler), conditions_(conditions) {}

  void offer(std::shared_ptr<Sender> sender);  // Call when it may have bytes ready.
  Nanos draw_delay();
  std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  void serve();

  Scheduler& scheduler_;
  const LinkConditions& conditions_;
  std::deque<std::shared_ptr<Sender>> line_;
  Nanos busy_until_{};
  Scheduler::EventId next_turn_;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace tidemark::fake
