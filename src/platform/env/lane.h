// A channel with a lane beside its messages: the caller sends frames, and the callee answers each
// at once, without waking its loop. Neither end allocates for that. Loop thread only.
//
// Frames keep their order, and so do answers and messages. A frame is answered before any later
// message is delivered. There is no other order between them.
//
// Over a real connection the answers come from another thread; see os/lane_stream.h. Any other
// channel carries the frames as messages, and the same function answers them in a turn of the loop.
#pragma once

#include "env/loop.h"
#include "env/network.h"

namespace tidemark::env {

struct LaneReply {
  ByteView answer;  // None if it is empty. It must last until the next frame.
  bool wants_attention = false;
};

// A caller sets only the first, and a callee only the others. A view lasts as long as the call.
struct LaneEvents {
  Callback<ByteView> on_answer;
  // On any thread, one frame at a time. It must not block, nor call the lane.
  std::move_only_function<LaneReply(ByteView head, ByteView body)> respond;
  Callback<> on_attention;  // On the loop, once for one or more replies that wanted it.
};

// What a channel adds if it carries frames by itself. See Lane.
class LaneCarrier {
 public:
  virtual void open_lane(LaneEvents events) = 0;
  virtual void send_frame(ByteView head, ByteView body) = 0;
  virtual void stop_answering() = 0;
  virtual bool is_in_a_crowd() const = 0;

 protected:
  ~LaneCarrier() = default;
};

// Destroying it closes the channel, also from inside any event but `respond`.
class Lane {
 public:
  Lane(Loop& loop, std::unique_ptr<Channel> channel, ChannelEvents events);
  Channel& channel() const { return *channel_; }

  // Call it once, first thing in on_message. The callee does, and then tells the caller to.
  void open(LaneEvents events);
  bool is_open() const { return is_open_; }
  // Never blocks. The caller bounds what is unanswered.
  void send_frame(ByteView head, ByteView body);
  // When this or the destructor returns, `respond` is not running and never will again.
  void stop_answering();
  // The nodes of this machine queue for its cores, so more frames would only slow the answers.
  bool is_in_a_crowd() const { return carrier_ != nullptr && carrier_->is_in_a_crowd(); }

 private:
  void take_frame(const Message& message);

  Loop& loop_;
  std::unique_ptr<Channel> channel_;
  LaneCarrier* carrier_;                // Null if frames go as messages.
  std::shared_ptr<LaneEvents> events_;  // Only then. Shared with a running one, which may end us.
  bool is_open_ = false;
  Lifetime answering_;
};

// A frame that goes as a message has this before its head. No protobuf message begins so.
inline constexpr char kFrameMark = '\0';

}  // namespace tidemark::env
