// The threads that answer lanes. A node is commonly the mirror of two shards, and each then has a
// thread to itself. Beyond kMostThreads, lanes share them.
#pragma once

#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "os/descriptor.h"

namespace tidemark::os {

class LaneThread {
 public:
  class Reader {
   public:
    enum class Next { kWait, kAgain, kNever };
    virtual Next read_some() = 0;  // Under the thread's lock.

   protected:
    ~Reader() = default;
  };

  LaneThread(Descriptor events, Descriptor bell);
  ~LaneThread();

  // It is fair: a flood of frames cannot keep the loop from it.
  std::unique_lock<std::mutex> lock();

  // Call these on the loop, without the lock. The first read follows at once.
  Status add(int socket, Reader& reader);
  void remove(int socket);  // No read of it runs once this returns.
  std::size_t lanes() const { return lanes_; }

 private:
  void run();
  void read(int socket);

  Descriptor events_;  // An epoll set.
  Descriptor bell_;
  std::size_t lanes_ = 0;
  std::mutex turnstile_;
  std::mutex mutex_;              // Guards the next three, and whatever the readers touch.
  std::vector<Reader*> readers_;  // By descriptor.
  std::vector<int> due_;          // They may have more, though their sockets are empty.
  bool is_ending_ = false;
  std::thread thread_;
};

class LaneThreads {
 public:
  static constexpr std::size_t kMostThreads = 4;
  Result<LaneThread*> least_busy();  // Loop thread only.

 private:
  std::list<LaneThread> threads_;
};

}  // namespace tidemark::os
