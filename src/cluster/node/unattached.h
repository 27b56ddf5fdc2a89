// Which withheld volumes a rejoin may still carry back. Only the owner's disk lists them, so an
// heir goes by what the promotion withheld.
#pragma once

#include "group/withheld.h"
#include "node/layouts.h"

namespace tidemark::node {

inline bool seems_unattached(const Copy& copy, const ship::proto::Volume& volume) {
  if (!volume.is_withheld()) return false;
  const config::Volume* configured = configured_as(copy.shard, volume.name());
  return configured != nullptr && group::was_withheld(copy.record.epoch(), *configured);
}

}  // namespace tidemark::node
