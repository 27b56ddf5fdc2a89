#include "cut/tally.h"

#include <algorithm>
#include <utility>

#include "base/rules.h"

namespace tidemark::cut {

void Tally::open(Nanos time, const std::vector<bool>& is_excused) {
  open_.emplace(time,
                Count{is_excused, static_cast<std::size_t>(std::ranges::count(is_excused, false))});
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
  fail_before(time);
  outcomes_.push_back({time, ++last_number_});
}

void Tally::fail(Nanos time) {
  if (open_.erase(time) == 0) return;
  outcomes_.push_back({time, 0});
  if (!rule_holds("number-complete-cuts")) ++last_number_;
}

void Tally::fail_before(Nanos time) {
  while (!open_.empty() && open_.begin()->first < time) fail(open_.begin()->first);
}

void Tally::raise_number(std::uint64_t number) {
  if (rule_holds("number-above-seen")) last_number_ = std::max(last_number_, number);
}

std::vector<Outcome> Tally::take_outcomes() { return std::exchange(outcomes_, {}); }

std::optional<Nanos> Tally::oldest_open() const {
  return open_.empty() ? std::nullopt : std::optional(open_.begin()->first);
}

std::size_t Tally::awaited_before(Nanos time) const {
  const auto next = open_.lower_bound(time);
  return next == open_.begin() ? 0 : std::prev(next)->second.missing;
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
