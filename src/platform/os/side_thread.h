// An Asio context on a thread of its own, for slow protocols that must not hold up the loop.
#pragma once

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

namespace tidemark::os {

class SideThread {
 public:
  explicit SideThread(const char* name)
      : thread_([this, name] {
          pthread_setname_np(pthread_self(), name);
          const auto even_when_idle = boost::asio::make_work_guard(context_);
          context_.run();
        }) {}
  ~SideThread() { stop(); }

  boost::asio::io_context& context() { return context_; }
  // After it, what was made on the context may be destroyed by the caller.
  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  boost::asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace tidemark::os
