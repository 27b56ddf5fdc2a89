// Two sums over a payload's 4-byte words. If one word changes, the plain sum gives the change and
// the weighted sum its place. They only suggest a repair: the record's hash must confirm it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "base/units.h"

namespace tidemark::store {

struct Locator {
  std::uint32_t sum = 0;
  std::uint32_t weighted_sum = 0;
};

Locator locator_of(ByteView payload);

// Changes one word of `payload` so that it has the `wanted` sums and `is_right` agrees. If there is
// no such word, it changes nothing and returns false.
bool mend_word(std::span<char> payload, Locator wanted, absl::FunctionRef<bool()> is_right);

}  // namespace tidemark::store
