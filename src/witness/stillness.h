// For how long a number that is read again and again has stood still. No I/O.
#pragma once

#include "witness/tenure.h"

namespace tidemark::witness {

class Stillness {
 public:
  void note(std::uint64_t number, Nanos now) {
    const bool has_moved = read_at_ && number != number_;
    if (has_moved) moved_at_ = now;
    if (has_moved || !read_at_) first_seen_at_ = now;
    since_ = has_moved ? now : since(now);
    number_ = number;
    read_at_ = now;
  }

  // It has been watched from this time on, and has not moved.
  Nanos since(Nanos now) const { return read_at_ && now - *read_at_ <= kLease ? since_ : now; }
  Nanos first_seen_at() const { return first_seen_at_; }  // Of its present value.
  Nanos moved_at() const { return moved_at_; }            // When it was last seen to.

 private:
  std::uint64_t number_ = 0;
  std::optional<Nanos> read_at_;
  Nanos since_{};
  Nanos first_seen_at_{};
  Nanos moved_at_ = Nanos::min();
};

}  // namespace tidemark::witness
