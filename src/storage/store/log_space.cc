#include "store/log_space.h"

#include "base/check.h"
#include "base/rules.h"
#include "store/record_format.h"

namespace tidemark::store {

// A frame does not wrap.
std::uint64_t LogSpace::next_for(std::uint64_t bytes) const {
  return end_ % size_ + bytes <= size_ ? end_ : round_up(end_, size_);
}

bool LogSpace::has_room(const FrameFacts& facts) const {
  const std::uint64_t bytes = facts.frame_bytes();
  const std::uint64_t at = next_for(bytes);
  const std::uint64_t oldest = taken_.empty() ? at : std::to_underlying(taken_.front().place);
  const bool is_last_resort = facts.stands_alone() && bytes <= kShortFrameBytes;
  return at + bytes + (is_last_resort ? 0 : 2 * kShortFrameBytes) <= oldest + size_;
}

LogSpace::Place LogSpace::take(const FrameFacts& facts) {
  CHECK(has_room(facts));
  const std::uint64_t at = next_for(facts.frame_bytes());
  end_ = at + facts.frame_bytes();
  return taken_.emplace_back(Place{at}, facts.to).place;
}

void LogSpace::on_durable(Place place, const FrameFacts& facts) {
  const bool frees_all = facts.stands_alone() || !rule_holds("keep-frames-until-in-the-ring");
  while (taken_.front().place < place && (frees_all || taken_.front().to <= facts.ring_to)) {
    taken_.pop_front();
  }
}

}  // namespace tidemark::store
