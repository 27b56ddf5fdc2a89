// Direct writes that are in flight together, by Linux AIO. Calls block. One thread at a time.
#pragma once

#include <libaio.h>

#include <span>

#include "env/disk.h"

namespace tidemark::os {

class WriteQueue {
 public:
  // The caller never has more than `capacity` writes in flight.
  WriteQueue(int descriptor, int capacity);
  WriteQueue(const WriteQueue&) = delete;
  WriteQueue& operator=(const WriteQueue&) = delete;
  ~WriteQueue();

  // The data is aligned, and lasts until its write has ended. After a failure this does nothing.
  void start(std::span<const env::Write> writes);
  // Until no more than that many are in flight.
  void await(std::size_t most);
  std::size_t in_flight() const { return in_flight_; }
  // Zero, or the first errno. It is EAGAIN if other programs have used up fs.aio-max-nr.
  int failure() const { return failure_; }

 private:
  const int descriptor_;
  const int capacity_;
  io_context_t context_ = nullptr;
  std::size_t in_flight_ = 0;
  int failure_ = 0;
};

}  // namespace tidemark::os
