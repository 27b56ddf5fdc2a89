#include "fake/wire.h"

#include <algorithm>
#include <utility>

namespace tidemark::fake {

void Wire::offer(std::shared_ptr<Sender> sender) {
  if (!std::exchange(sender->is_in_line_, true)) line_.push_back(std::move(sender));
  serve();
}

void Wire::serve() {
  constexpr std::uint64_t kTurnBytes = 32 * kKiB;
  const std::uint64_t rate = conditions_.bytes_per_second;
  while (!line_.empty() && busy_until_ <= scheduler_.now()) {
    std::shared_ptr<Sender> sender = std::move(line_.front());
    line_.pop_front();
    std::uint64_t bytes = sender->bytes_ready();
    if (rate != 0) {
      bytes = std::min(bytes, kTurnBytes);
      busy_until_ = scheduler_.now() + Nanos(bytes * std::nano::den / rate);
    }
    bytes_sent_ += bytes;
    if (bytes > 0) sender->transmit(bytes, std::max(busy_until_, scheduler_.now()));
    sender->is_in_line_ = sender->bytes_ready() > 0;
    if (sender->is_in_line_) line_.push_back(std::move(sender));
  }
  if (!line_.empty() && !scheduler_.is_pending(next_turn_)) {
    next_turn_ = scheduler_.at(busy_until_, nullptr, [this] { serve(); });
  }
}

Nanos Wire::draw_delay() {
  Random& random = scheduler_.random();
  const Nanos delay = random.draw(conditions_.delay);
  return random.chance(conditions_.stall_chance) ? delay + random.draw(conditions_.stall) : delay;
}

}  // namespace tidemark::fake
