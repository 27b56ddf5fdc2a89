#include "cut/numbering.h"

#include <algorithm>
#include <utility>

#include "base/rules.h"
#include "cut/protocol.h"

namespace tidemark::cut {
namespace {
constexpr std::size_t kMostKept = 512;  // A member that is further behind loses the older cuts.
}

void Numbering::restart(const Grid& grid) {
  earlier_grid_ = {};
  grid_ = grid;
}

void Numbering::follow(const Grid& grid) { earlier_grid_ = std::exchange(grid_, grid); }

std::optional<Nanos> Numbering::take_due(Nanos now) {
  if (!grid_.has_cuts()) return std::nullopt;
  const Nanos after = std::max(taken_until_, now - kLongestEvidence);
  Nanos time = earlier_grid_.has_cuts() ? earlier_grid_.first_after(after) : grid_.from;
  if (time >= grid_.from) time = grid_.first_after(after);
  if (time >= now) return std::nullopt;
  return taken_until_ = time;
}

void Numbering::give(Nanos time, bool is_round) {
  const bool is_owed =
      std::exchange(owes_round_number_, false) && rule_holds("replace-a-broken-round-cut");
  if (is_round || is_owed) last_number_ += kRoundNumber - 1 - last_number_ % kRoundNumber;
  if (++last_number_ % kRoundNumber == 0) round_time_ = time;
  record(time, last_number_);
}

void Numbering::raise(std::uint64_t number) {
  if (rule_holds("number-above-seen")) last_number_ = std::max(last_number_, number);
}

void Numbering::record(Nanos time, std::uint64_t number) {
  recent_.push_back({time, number});
  ++decided_;
  if (recent_.size() > kMostKept) recent_.pop_front();
}

void Numbering::tell(std::uint64_t told, wire::ToMember& message) const {
  const std::size_t untold = std::min<std::uint64_t>(decided_ - told, recent_.size());
  for (std::size_t at = recent_.size() - untold; at < recent_.size(); ++at) {
    wire::Outcome& outcome = *message.add_outcomes();
    outcome.set_time(recent_[at].time.count());
    outcome.set_number(recent_[at].number);
  }
}

}  // namespace tidemark::cut
