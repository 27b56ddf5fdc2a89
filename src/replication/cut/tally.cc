#include "cut/tally.h"

#include <algorithm>
#include <utility>

namespace tidemark::cut {

namespace {
constexpr std::size_t kMostFailuresKept = 256;
}

void Tally::start_at(Nanos time) {
  open_.clear();
  failed_.clear();
  decided_before_ = time;
}

void Tally::open(Nanos time, const std::vector<bool>& is_left_out) {
  open_.emplace(
      time, Count{is_left_out, static_cast<std::size_t>(std::ranges::count(is_left_out, false))});
}

void Tally::vouch(Nanos time, std::span<const std::uint32_t> shards) {
  const auto cut = open_.find(time);
  if (cut == open_.end()) return;
  Count& count = cut->second;
  for (const std::uint32_t shard : shards) {
    if (!count.vouched[shard]) --count.missing;
    count.vouched[shard] = true;
  }
  if (count.missing > 0) return;
  open_.erase(cut);
  while (!open_.empty() && open_.begin()->first < time) fail(open_.begin()->first);
  decided_before_ = time + 1ns;
  failed_.erase(failed_.begin(), failed_.upper_bound(time));
  outcomes_.push_back({time, true});
}

void Tally::fail(Nanos time) {
  if (open_.erase(time) == 0) return;
  failed_.insert(time);
  if (failed_.size() > kMostFailuresKept) {
    decided_before_ = std::max(decided_before_, failed_.extract(failed_.begin()).value() + 1ns);
  }
  outcomes_.push_back({time, false});
}

std::vector<Outcome> Tally::take_outcomes() { return std::exchange(outcomes_, {}); }

std::optional<Nanos> Tally::oldest_open() const {
  return open_.empty() ? std::nullopt : std::optional(open_.begin()->first);
}

std::vector<std::uint32_t> Tally::missing(Nanos open_time) const {
  const Count& count = open_.at(open_time);
  std::vector<std::uint32_t> shards;
  for (std::uint32_t shard = 0; shard < count.vouched.size(); ++shard) {
    if (!count.vouched[shard]) shards.push_back(shard);
  }
  return shards;
}

}  // namespace tidemark::cut
