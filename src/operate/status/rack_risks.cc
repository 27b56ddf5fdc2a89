#include "status/rack_risks.h"

#include <algorithm>

#include "group/racks.h"
#include "group/rebuilds.h"
#include "status/problem_code.h"
#include "status/site_status.h"

namespace tidemark::status {

Problems rack_risks_of(const config::Config& config, const wire::SiteRecord& record,
                       const std::string& site) {
  if (!group::keeps_two_copies(config, record, site)) return {};
  const std::vector<std::string> nodes = config.nodes_of(site);
  const bool has_one_rack = std::ranges::all_of(nodes, [&](const std::string& node) {
    return group::share_a_rack(config, node, nodes.front());
  });
  if (has_one_rack) return {};
  std::vector<std::string> with_copies_together;
  std::vector<std::string> with_misplaced_voters;
  for (const auto& [name, shard] : config.shards) {
    if (group::copies_beside(config, shard, config::home_of(shard, site)) > 1) {
      with_copies_together.push_back(name);
    } else if (group::has_misplaced_voter(config, record.epoch(), shard, site)) {
      with_misplaced_voters.push_back(name);
    }
  }
  Problems problems;
  if (!with_copies_together.empty()) {
    problems.push_back(
        {Code::kAtRisk,
         fmt::format("{}: both copies in {} are in one rack: part them with `tidemark move`",
                     name_a_few(with_copies_together), site)});
  }
  if (!with_misplaced_voters.empty()) {
    problems.push_back(
        {Code::kAtRisk,
         fmt::format("{}: two voters are in one rack, until a node in another takes that vote{}",
                     name_a_few(with_misplaced_voters),
                     config.failover.rebuild_after ? "" : ": set failover.rebuild_after")});
  }
  return problems;
}

}  // namespace tidemark::status
