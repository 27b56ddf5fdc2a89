// What the parts of a store ask of the whole. Loop thread only.
#pragma once

#include "base/result.h"

namespace tidemark::store {

class Host {
 public:
  virtual ~Host() = default;
  // Something changed: give every part a turn, after the events that are ready now.
  virtual void wake() = 0;
  // Work in the background has failed, and will be tried again. Writes stop if that goes on.
  virtual void note_delay(const Error& cause) = 0;
  // Stops the store for good.
  virtual void halt(Error error) = 0;
  virtual bool is_halted() const = 0;
};

}  // namespace tidemark::store
