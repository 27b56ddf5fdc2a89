#include "store/run_ends.h"

#include <algorithm>

namespace tidemark::store {
namespace {

constexpr std::size_t kMostRuns = 64;

}  // namespace

Lsn unchecked_until(const pb::Superblock& superblock) {
  return Lsn{superblock.has_unchecked_until() ? superblock.unchecked_until()
                                              : superblock.grafted_at()};
}

std::vector<Position> run_ends_of(const pb::Superblock& superblock, Lsn head) {
  const pb::Lineage& lineage = superblock.lineage();
  const Lsn floor = unchecked_until(superblock);
  std::vector<Position> ends;
  Lsn end = head;
  for (int run = lineage.incarnations_size() - 1; run >= 0 && ends.size() < kMostRuns; --run) {
    ends.push_back({lineage.incarnations(run), end});
    end = std::max(Lsn{lineage.first_lsns(run)}, floor);
    if (end == floor) break;
  }
  ends.push_back({0, end});
  return ends;
}

bool rules_out(std::span<const Position> ends, const Position& position) {
  const auto run = std::ranges::find_if(
      ends.rbegin(), ends.rend(), [&](const Position& end) { return position.lsn <= end.lsn; });
  if (run == ends.rbegin()) return false;
  return run == ends.rend() || run->incarnation != position.incarnation;
}

bool lead_up_to(std::vector<Position> ends, const Position& end) {
  if (ends.size() < 2) return false;
  ends.front().lsn = std::max(ends.front().lsn, end.lsn);
  return std::ranges::is_sorted(ends, std::greater{}, &Position::lsn) &&
         ends.back().lsn < end.lsn && !rules_out(ends, end);
}

std::vector<Position> with_next_run(std::vector<Position> ends, const Position& last,
                                    const Position& next) {
  if (lead_up_to(ends, next)) return ends;
  const Position floor{0, Lsn{std::to_underlying(last.lsn) - 1}};
  if (!lead_up_to(ends, last)) ends = {last, floor};
  ends.erase(ends.begin(), std::ranges::find(ends, last.incarnation, &Position::incarnation));
  ends.front().lsn = last.lsn;
  ends.insert(ends.begin(), {next.incarnation, next.lsn});
  if (ends.size() > kMostRuns + 1) {
    ends.pop_back();
    ends.back().incarnation = 0;
  }
  return ends;
}

}  // namespace tidemark::store
