// An epoch lists by name the volumes that its promotion withheld. A name may be given out again.
#pragma once

#include "config/config.h"
#include "wire/members.h"

namespace tidemark::group {

// A birth's upper half is the epoch in which the last volume of that name was removed.
inline bool was_withheld(const wire::Epoch& epoch, const config::Volume& volume) {
  return wire::withholds(epoch, volume.name) && volume.born >> 32U < epoch.number();
}

}  // namespace tidemark::group
