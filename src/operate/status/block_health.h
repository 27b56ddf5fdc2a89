// What the nodes of a site say of the blocks in their volumes.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "status/problem.h"
#include "status/survey.h"

namespace tidemark::status {

// Over every copy whose node answers. Each counts from when it was last opened.
struct BlockTotals {
  std::uint64_t bad = 0;
  std::uint64_t found = 0;
  std::uint64_t mended = 0;
  std::uint64_t unknown_bytes = 0;
  std::uint64_t disputed_files = 0;
  std::optional<Nanos> scrub_age;  // The greatest. None until every copy has been scrubbed.
};

// With the second copies of a source site, which say nothing but what concerns their disks.
std::vector<std::reference_wrapper<const admin::proto::ShardStatus>> every_copy_on(
    const admin::proto::NodeStatus& node);
BlockTotals total_blocks(const Answers& answers);
std::string describe(const BlockTotals& totals);
// What an operator should know of this copy, if anything.
Problems block_problems(const admin::proto::ShardStatus& shard);

}  // namespace tidemark::status
