// A parity sector, and a checksum that can tell which one of many sectors it must mend.
#pragma once

#include <span>

#include "env/disk.h"

namespace tidemark::store {

using env::kSectorBytes;

// XORs each of `sectors` into `parity`, which is one sector long.
void add_to_parity(std::span<char> parity, ByteView sectors);

// Checksums of runs add up to that of the whole, if `first` numbers their sectors as in the whole.
std::uint64_t sum_of_sectors(ByteView sectors, std::uint64_t first = 0);

enum class Mending : std::uint8_t { kIntact, kMended, kBroken };

// Makes `sectors` match `sum`, if at most one of them is wrong.
Mending mend_sectors(std::span<char> sectors, ByteView parity, std::uint64_t sum);

}  // namespace tidemark::store
