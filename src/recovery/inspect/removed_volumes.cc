#include "inspect/removed_volumes.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark::inspect {

std::set<group::Removal> removed_since(const config::Config& config, const group::Edition& edition,
                                       const history::proto::Point& point) {
  std::set<std::string> missed(point.removed().begin(), point.removed().end());
  // No copy is left to say which volumes a removed shard had.
  const auto& former = point.former_shards();
  if (std::ranges::find_first_of(former, edition.retired()) != former.end()) {
    for (const group::Edition::Birth& birth : edition.births()) missed.insert(birth.volume());
  }
  return group::removed_since(edition, group::databases_in(config), point.epoch(),
                              point.cut().number(), missed);
}

std::string describe_removal(const group::Removal& removed) {
  return fmt::format("database {} then had volume {}, which has been removed since", removed.second,
                     removed.first);
}

}  // namespace tidemark::inspect
