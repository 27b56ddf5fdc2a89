// Slows clients' writes down while the volumes take them too slowly, so that the journal does not
// fill and stop them dead until the next checkpoint. Does no I/O.
//
// It spreads the room that is left over the time that room has lately taken to come back. If that
// takes longer, the pace falls further, so some room always remains.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace tidemark::store {

class Pacer {
 public:
  // Call after each change, while the journal waits for the volumes, and once when that ends.
  void note_journal(bool waits, bool has_gained_room, Nanos now);
  bool is_on() const { return is_on_; }
  // How long a write of `bytes` must wait before it asks again. With zero, it counts as taken.
  Nanos delay_for(std::uint64_t bytes, std::uint64_t room, Nanos now);

  Nanos slowed() const { return slowed_; }  // For so long, in all, some write has waited.
  bool has_slowed_lately(Nanos now) const;

 private:
  Nanos period(Nanos now) const;

  bool is_on_ = false;
  Nanos awaited_since_{};  // Room.
  Nanos longest_wait_{};   // For room, of late.
  Nanos longest_at_{};
  Nanos asked_at_{};
  double credit_ = 0;  // In bytes. A write goes whole, and may leave a debt.
  bool is_waiting_ = false;
  Nanos slowed_{};
  Nanos slowed_in_spell_{};
  Nanos slowed_at_{};
};

}  // namespace tidemark::store
