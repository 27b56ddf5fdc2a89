// Times how long after its own disk a neighbour has each write. No I/O.
#pragma once

#include <deque>

#include "base/ids.h"
#include "base/units.h"

namespace tidemark::mirror {

class Stopwatch {
 public:
  void add_write(Lsn end) { writes_.push_back({end}); }
  void clear() { *this = {}; }

  // Calls `on_wait` for each write that both now have.
  template <typename OnWait>
  void advance(Lsn durable, Lsn mirrored, Nanos now, OnWait on_wait) {
    for (; durable_writes_ < writes_.size() && writes_[durable_writes_].end <= durable;) {
      writes_[durable_writes_++].durable_at = now;
    }
    for (; durable_writes_ > 0 && writes_.front().end <= mirrored; --durable_writes_) {
      on_wait(now - writes_.front().durable_at);
      writes_.pop_front();
    }
  }

 private:
  struct Write {
    Lsn end{};
    Nanos durable_at{};
  };

  std::deque<Write> writes_;  // The journal's size bounds them.
  std::size_t durable_writes_ = 0;
};

}  // namespace tidemark::mirror
