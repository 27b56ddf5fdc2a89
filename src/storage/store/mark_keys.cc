#include "store/mark_keys.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/check.h"

namespace tidemark::store {
namespace {

std::mutex adding;
std::array<MarkKey, kMostMarkKeys> keys;  // The first `count` never change.
std::atomic<std::size_t> count = 0;

}  // namespace

void add_mark_key(MarkKey key) {
  const std::scoped_lock lock(adding);
  if (std::ranges::count(std::span(keys).first(count), key) > 0) return;
  CHECK(count < keys.size());
  keys[count] = key;
  ++count;
}

std::span<const MarkKey> mark_keys() {
  static constexpr MarkKey kZero{};
  const std::size_t known = count;
  if (known == 0) return {&kZero, 1};
  return {keys.data(), known};
}

}  // namespace tidemark::store
