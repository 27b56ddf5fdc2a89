// Splits any bytes into their runs of base64, at six bits a digit, and the rest. That is smaller
// than entropy coding makes them, and several times quicker both ways.
//
// The rest is a series of steps: a byte with a number of other bytes, those bytes, and a byte with
// the number of groups of four digits that follow them.
#pragma once

#include "base/result.h"
#include "base/units.h"

namespace tidemark::ship {

// Appends to both. The rest is at most twice the size of `data`.
void split_base64(ByteView data, Bytes& decoded, Bytes& rest);
// Fails unless the two make exactly `size` bytes.
Result<Bytes> join_base64(ByteView decoded, ByteView rest, std::size_t size);

}  // namespace tidemark::ship
