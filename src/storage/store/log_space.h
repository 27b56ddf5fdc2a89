// Gives frames their places in the log, one after another and round and round.
// Invariant: a place is given out again only once a durable frame says that the ring has its bytes.
#pragma once

#include <deque>
#include <optional>

#include "store/frame.h"

namespace tidemark::store {

class LogSpace {
 public:
  // Counts the bytes of all laps.
  enum class Place : std::uint64_t {};

  explicit LogSpace(std::uint64_t size) : size_(size) {}

  // Only a short frame that stands alone may take the last room, since that one frees all the rest.
  bool has_room(const FrameFacts& facts) const;
  Place take(const FrameFacts& facts);
  std::uint64_t offset_of(Place place) const { return std::to_underlying(place) % size_; }
  void on_durable(Place place, const FrameFacts& facts);

 private:
  struct Taken {
    Place place;
    Lsn to;
  };

  std::uint64_t next_for(std::uint64_t bytes) const;

  std::uint64_t size_;
  std::uint64_t end_ = 0;
  std::deque<Taken> taken_;
};

}  // namespace tidemark::store
