// The event loop and its sockets, on Asio, behind an interface that keeps Asio out of other files.
// Destroying a Socket or a Listener closes it and cancels its callbacks, also from inside them.
#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "env/loop.h"

namespace boost::asio {
class io_context;
}

namespace tidemark::os {

// A non-blocking TCP connection with Nagle's algorithm off.
class Socket {
 public:
  virtual ~Socket() = default;
  // For a socket from Reactor::socket(). Tries each address that the host resolves to.
  virtual void connect(const config::Address& address, Callback<Status> done) = 0;
  virtual int descriptor() = 0;
  // Each fires once, also if the socket is ready already or has failed.
  virtual void when_readable(Callback<> ready) = 0;
  virtual void when_writable(Callback<> ready) = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;
};

// post() and stop() may be called from any thread. A timer never fires early by the given clock.
class Reactor : public env::Loop {
 public:
  using Accept = Callback<std::unique_ptr<Socket>>;

  static std::unique_ptr<Reactor> create(const env::Clock& clock);

  virtual std::unique_ptr<Socket> socket() = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const config::Address& address,
                                                   Accept accept) = 0;
  virtual boost::asio::io_context& context() = 0;
  virtual void on_signal(int number, Callback<> handler) = 0;
  virtual void run() = 0;
  virtual void stop() = 0;
};

}  // namespace tidemark::os
