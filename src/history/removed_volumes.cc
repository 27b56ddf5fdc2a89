#include "history/removed_volumes.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark::history {

group::DatabaseOf removed_since(const config::Config& config, const group::Edition& edition,
                                const proto::Point& point) {
  group::DatabaseOf removed =
      group::removed_since(edition, point.epoch(), point.cut().number(),
                           {point.removed().begin(), point.removed().end()});
  std::erase_if(removed, [&](const auto& gone) {
    return std::ranges::none_of(config.shards, [&](const auto& shard) {
      return std::ranges::count(shard.second.volumes, gone.second, &config::Volume::database) > 0;
    });
  });
  return removed;
}

std::string describe_removal(const group::DatabaseOf::value_type& removed) {
  return fmt::format("database {} then had volume {}, which has been removed since", removed.second,
                     removed.first);
}

}  // namespace tidemark::history
