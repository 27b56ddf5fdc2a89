#include "status/block_health.h"

#include <algorithm>

#include "config/quantity.h"
#include "status/problem_code.h"
#include "store/blocks.h"

namespace tidemark::status {

std::vector<std::reference_wrapper<const admin::proto::ShardStatus>> every_copy_on(
    const admin::proto::NodeStatus& node) {
  std::vector<std::reference_wrapper<const admin::proto::ShardStatus>> all(node.shards().begin(),
                                                                           node.shards().end());
  all.insert(all.end(), node.second_copies().begin(), node.second_copies().end());
  return all;
}

BlockTotals total_blocks(const Answers& answers) {
  BlockTotals totals;
  bool is_all_scrubbed = true;
  for (const auto& [node, status] : answers.nodes) {
    for (const admin::proto::ShardStatus& shard : every_copy_on(status)) {
      if (!shard.has_blocks()) continue;
      const admin::proto::BlockHealth& blocks = shard.blocks();
      totals.bad += blocks.bad();
      totals.found += blocks.found();
      totals.mended += blocks.mended();
      totals.unknown_bytes += blocks.unknown_bytes();
      totals.disputed_files += blocks.disputed_files();
      totals.scrub_age = std::max(totals.scrub_age.value_or(0ns), Nanos{blocks.scrub_age_ns()});
      is_all_scrubbed &= blocks.has_scrub_age_ns();
    }
  }
  if (!is_all_scrubbed) totals.scrub_age.reset();
  return totals;
}

std::string describe(const BlockTotals& totals) {
  std::string text =
      fmt::format("{} bad, {} found, {} mended; ", totals.bad, totals.found, totals.mended);
  if (totals.unknown_bytes > 0) {
    return text + config::format_size(totals.unknown_bytes) + " have no checksums yet";
  }
  if (!totals.scrub_age) return text + "not yet scrubbed";
  return text + "all scrubbed in the last " + config::format_duration(*totals.scrub_age);
}

Problems block_problems(const admin::proto::ShardStatus& shard) {
  const admin::proto::BlockHealth& blocks = shard.blocks();
  Problems problems;
  if (blocks.bad() > 0) {
    problems.push_back(
        {Code::kBadBlocks,
         fmt::format("has {} bad blocks in {} that are not mended yet, the first in {}",
                     blocks.bad(), shard.name(),
                     blocks.first_bad().empty() ? "a removed volume" : blocks.first_bad())});
  }
  if (const Nanos age{blocks.scrub_age_ns()}; age > store::kScrubPeriod) {
    problems.push_back(
        {Code::kScrubBehind, fmt::format("is behind with the scrub of {}: a volume was last read "
                                         "{} ago, so rot may go unseen. If "
                                         "this lasts, its disk is too slow or too busy",
                                         shard.name(), config::format_duration(age))});
  }
  // A copy that takes no client's writes stages what its volumes do not keep up with.
  if (shard.is_slowed() && shard.phase() == admin::proto::ShardStatus::RECEIVING) {
    problems.push_back(
        {Code::kVolumesBehind,
         fmt::format(
             "its disk takes the writes to {} more slowly than they come, and what waits in "
             "staging keeps growing",
             shard.name())});
  } else if (shard.is_slowed()) {
    problems.push_back(
        {Code::kWritesSlowed,
         fmt::format("slows the writes to {} down, because its disk does not keep up with {}",
                     shard.name(),
                     shard.has_full_checksum_log()
                         ? "them. They are so scattered that their checksums cost it further writes"
                         : "them")});
  }
  if (blocks.follows_a_trust() && shard.phase() == admin::proto::ShardStatus::RECEIVING) {
    problems.push_back(
        {Code::kAtRisk,
         fmt::format(
             "has trusted a volume of {}, which the source has not yet found equal to its own. "
             "Until then it makes no snapshot or point of that shard",
             shard.name())});
  }
  if (blocks.disputed_files() > 0) {
    problems.push_back(
        {Code::kCopiesDisputed,
         fmt::format("the copies of {0} differed where no checksum decides: see the {1} files in "
                     "shards/{0}/disputed",
                     shard.name(), blocks.disputed_files())});
  }
  return problems;
}

}  // namespace tidemark::status
