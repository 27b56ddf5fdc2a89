// What a process must know before it takes a peer's messages. Loop thread only.
//
// Invariant: before a message is delivered, its receiver has taken the introduction that the sender
// had as it wrote it.
#pragma once

#include "env/network.h"

namespace tidemark::os {

class Introducer {
 public:
  // At most 3 KiB.
  virtual ByteView introduction() const = 0;
  // `theirs` is empty if it gave none. An error closes the channel.
  virtual Status meet(const env::Peer& peer, ByteView theirs) = 0;

 protected:
  ~Introducer() = default;
};

}  // namespace tidemark::os
