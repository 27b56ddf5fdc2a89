// Buffers that are about to be overwritten, where zeroing them first would only cost time.
#pragma once

#include "base/units.h"

namespace tidemark {

inline void resize_unfilled(Bytes& bytes, std::size_t size) {
  bytes.resize_and_overwrite(size, [size](char*, std::size_t) { return size; });
}

}  // namespace tidemark
