// The real loop, for the edges that own file descriptors. Loop thread only.
#pragma once

#include "env/loop.h"

namespace tidemark::env {

// Destroy it before its descriptor is closed. That cancels its callbacks, also from inside them.
class Watch {
 public:
  virtual ~Watch() = default;
  // Each fires once, also if the descriptor is ready already or has failed, and now and then when
  // it is not. Asking again from inside the callback costs no system call.
  virtual void when_readable(Callback<> ready) = 0;
  virtual void when_writable(Callback<> ready) = 0;
};

class Poller : public Loop {
 public:
  virtual std::unique_ptr<Watch> watch(int descriptor) = 0;
};

}  // namespace tidemark::env
