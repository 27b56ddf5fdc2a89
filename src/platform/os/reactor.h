// The event loop with TCP sockets and signals.
// Destroying a Socket or a Listener closes it and cancels its callbacks, also from inside them.
#pragma once

#include <memory>

#include "base/result.h"
#include "config/config.h"
#include "os/event_loop.h"

namespace tidemark::os {

// A non-blocking TCP connection with Nagle's algorithm off.
class Socket : public env::Watch {
 public:
  // For a socket from Reactor::socket(). Calls all the host's addresses at once, as one may be
  // silent for minutes, and keeps the first that answers.
  virtual void connect(const config::Address& address, Callback<Status> done) = 0;
  virtual int descriptor() = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
};

class Reactor : public EventLoop {
 public:
  using Accept = Callback<std::unique_ptr<Socket>>;
  using EventLoop::EventLoop;

  static std::unique_ptr<Reactor> create(const env::Clock& clock);

  virtual std::unique_ptr<Socket> socket() = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const config::Address& address,
                                                   Accept accept) = 0;
  virtual void on_signal(int number, Callback<> handler) = 0;
};

}  // namespace tidemark::os
