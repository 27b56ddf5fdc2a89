// Puts the messages of a channel's stripes back in order, in bounded memory.
//
// Each stripe carries rising numbers, so the message that is due is first on one of them. That one
// is always admitted, so refusing the others cannot stall the channel.
#pragma once

#include <map>
#include <optional>

#include "os/frame.h"

namespace tidemark::os {

class ReorderBuffer {
 public:
  explicit ReorderBuffer(std::uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Reserves room for a message that is about to be read. False: ask again after a pop().
  bool admit(std::uint64_t number, std::uint64_t bytes);
  // Takes an admitted message. Fails if its number was seen before.
  Status push(std::uint64_t number, env::Message message);
  std::optional<env::Message> pop();

 private:
  std::uint64_t limit_bytes_;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t due_ = 0;
  std::map<std::uint64_t, env::Message> held_;
};

}  // namespace tidemark::os
