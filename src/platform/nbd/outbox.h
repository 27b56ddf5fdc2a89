// Bytes that wait to be sent. Small replies share a segment; large ones are never copied.
#pragma once

#include <sys/uio.h>

#include <deque>
#include <span>

#include "base/units.h"

namespace tidemark::nbd {

class Outbox {
 public:
  void append(ByteView bytes);
  void adopt(Bytes bytes);
  // Sends the first byte of what is appended next, ahead of the rest.
  void lead_with(char first);
  bool has_led() const { return has_led_; }

  bool empty() const { return held_ == 0; }
  // A segment counts until the whole of it is sent.
  std::size_t held() const { return held_; }

  // Points `pieces` at the first `most` unsent bytes, and returns those that it filled. The bytes
  // stay where they are until they are dropped, whatever is added.
  std::span<iovec> gather(std::span<iovec> pieces, std::size_t most);
  void drop_sent(std::size_t count);

 private:
  std::deque<Bytes> segments_;
  Bytes spare_;  // The memory of a small segment, for the next.
  std::size_t sent_of_first_ = 0;
  std::size_t held_ = 0;
  bool last_is_shared_ = false;
  bool has_led_ = false;
};

}  // namespace tidemark::nbd
