// Direct writes that are in flight together, by Linux AIO. Calls block. One thread at a time.
#pragma once

#include <libaio.h>

#include <map>
#include <memory>
#include <span>

#include "base/aligned_buffer.h"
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
  // The same for any data. Its copy is freed as the write ends, and so is soon used again.
  void start_copy(const env::Write& write);
  std::uint64_t copied_bytes() const { return copied_bytes_; }  // That are in flight.
  // Until no more than that many are in flight.
  void await(std::size_t most);
  std::size_t in_flight() const { return in_flight_; }
  // Zero, or the first errno. It is EAGAIN if other programs have used up fs.aio-max-nr.
  int failure() const { return failure_; }

 private:
  struct Copy {
    iocb request{};
    AlignedBuffer data;
  };

  void prepare(iocb& request, const env::Write& write) const;
  std::size_t submit(std::span<iocb*> requests);

  const int descriptor_;
  const int capacity_;
  io_context_t context_ = nullptr;
  std::size_t in_flight_ = 0;
  std::map<const iocb*, std::unique_ptr<Copy>> copies_;
  std::uint64_t copied_bytes_ = 0;
  int failure_ = 0;
};

}  // namespace tidemark::os
