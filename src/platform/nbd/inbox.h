// Bytes received and not yet used, always in one piece.
//
// All connections receive into one scratch buffer, which stays in the CPU's cache, so an idle one
// holds no memory. Only what is left over, and large writes, get a buffer of their own.
#pragma once

#include <memory>
#include <span>

#include "base/units.h"

namespace tidemark::nbd {

// `need` is the size of the message at the front, as far as it is known.
class Inbox {
 public:
  explicit Inbox(std::span<char> scratch) : scratch_(scratch) {}

  // Only while unread() is shorter than `need`. Call park() before another inbox's space().
  std::span<char> space(std::size_t need);
  void add(std::size_t count) { end_ += count; }

  ByteView unread() const { return {buffer_.data() + begin_, end_ - begin_}; }
  void consume(std::size_t count) { begin_ += count; }
  // Moves what is unread out of the scratch buffer.
  void park(std::size_t need);
  // Gives away the buffer of the large message that was just consumed.
  std::shared_ptr<const void> release();

 private:
  void move_to(std::span<char> buffer, std::unique_ptr<char[]> owner);

  std::span<char> scratch_;
  std::unique_ptr<char[]> owner_;  // Of buffer_, unless that is the scratch buffer.
  std::span<char> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace tidemark::nbd
