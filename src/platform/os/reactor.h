// The event loop with TCP sockets and signals.
// Destroying a Socket or a Listener closes it and cancels its callbacks, also from inside them.
#pragma once

#include <memory>

#include "base/result.h"
#include "config/config.h"
#include "os/descriptor.h"
#include "os/event_loop.h"

namespace tidemark::os {

// A non-blocking TCP connection with Nagle's algorithm off. It has one owner, and is never shared,
// so no callback that waits on it can outlive that owner.
class Socket : public env::Watch {
 public:
  // For a socket from Reactor::socket(). Calls all the host's addresses at once, as one may be
  // silent for minutes, and keeps the first that answers.
  virtual void connect(const config::Address& address, Callback<Status> done) = 0;
  virtual int descriptor() = 0;
  // For a job that may outlast the socket: the descriptor stays open while this is held.
  virtual std::shared_ptr<const Descriptor> keep_open() = 0;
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
