#include "cut/tests/history.h"

#include <fmt/core.h>

#include <algorithm>

namespace tidemark::cut {

std::map<CutId, History::Edges> History::edges() const {
  std::map<CutId, Edges> cuts;
  for (const auto& [shard, writes] : journals) {
    std::vector<Nanos> submitted_before(writes.size() + 1, Nanos::min());
    std::vector<Nanos> shown_from(writes.size() + 1, Nanos::max());
    for (std::size_t i = 0; i < writes.size(); ++i) {
      submitted_before[i + 1] = std::max(submitted_before[i], writes[i].submitted);
      const std::size_t back = writes.size() - 1 - i;
      shown_from[back] = std::min(shown_from[back + 1], writes[back].shown);
    }
    for (const Report& report : reports) {
      if (report.shard != shard) continue;
      Edges& cut = cuts[report.cut.id];
      ++cut.shards;
      cut.last_submitted_inside =
          std::max(cut.last_submitted_inside, submitted_before[report.writes_inside]);
      cut.first_shown_outside = std::min(cut.first_shown_outside, shown_from[report.writes_inside]);
      cut.latest_not_before = std::max(cut.latest_not_before, report.not_before);
      cut.last_reported = std::max(cut.last_reported, report.reported);
    }
  }
  return cuts;
}

std::vector<std::string> History::violations() const {
  std::vector<std::string> found;
  for (const auto& entry : edges()) {
    const Edges& cut = entry.second;
    const auto must_precede_outside = [&](const char* what, Nanos time) {
      if (time <= cut.first_shown_outside) return;
      found.push_back(fmt::format("{} at {} ns, after an outside write was shown at {} ns", what,
                                  time.count(), cut.first_shown_outside.count()));
    };
    must_precede_outside("order: an inside write was submitted", cut.last_submitted_inside);
    must_precede_outside("lag: a cut was dated", cut.latest_not_before);
  }
  return found;
}

std::vector<std::uint64_t> History::numbers(const std::string& shard) const {
  std::vector<std::uint64_t> numbers;
  for (const Report& report : reports) {
    if (report.shard == shard) numbers.push_back(report.cut.number);
  }
  return numbers;
}

std::size_t History::whole_cuts() const {
  return std::ranges::count_if(
      edges(), [&](const auto& cut) { return cut.second.shards == journals.size(); });
}

std::vector<Nanos> History::ages(Nanos from, Nanos to) const {
  std::map<Nanos, Nanos> dates{{Nanos::min(), 0ns}};  // By when the last shard was told.
  for (const auto& [id, cut] : edges()) {
    if (cut.shards == journals.size()) dates[cut.last_reported] = cut.latest_not_before;
  }
  std::vector<Nanos> ages;
  for (Nanos now = from; now < to; now += 1ms)
    ages.push_back(now - std::prev(dates.upper_bound(now))->second);
  std::ranges::sort(ages);
  return ages;
}

}  // namespace tidemark::cut
