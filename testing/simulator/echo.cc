#include "simulator/echo.h"

#include <algorithm>

namespace tidemark::simulator {
namespace {
constexpr std::size_t kEndBytes = 16;
constexpr std::size_t kLongestRun = 16 * kKiB;
constexpr std::size_t kRememberedBytes = 512 * kKiB;
}  // namespace

void Echo::mix_into(Bytes& data, double chance, fake::Random& random) {
  if (chance == 0) return;
  for (std::size_t at = kEndBytes; at + kEndBytes < data.size() && !earlier_.empty();) {
    const std::size_t length =
        std::min(1 + random.below(kLongestRun), data.size() - kEndBytes - at);
    if (random.chance(chance)) earlier_.copy(&data[at], length, random.below(earlier_.size()));
    at += length;
  }
  earlier_ += data;
  if (earlier_.size() > 2 * kRememberedBytes) earlier_.erase(0, earlier_.size() - kRememberedBytes);
}

}  // namespace tidemark::simulator
