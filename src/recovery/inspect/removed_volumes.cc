#include "inspect/removed_volumes.h"

#include <fmt/format.h>

namespace tidemark::inspect {

std::set<group::Removal> removed_since(const config::Config& config, const group::Edition& edition,
                                       const history::proto::Point& point) {
  return group::removed_since(edition, group::databases_in(config), point.epoch(),
                              point.cut().number(),
                              {point.removed().begin(), point.removed().end()});
}

std::string describe_removal(const group::Removal& removed) {
  return fmt::format("database {} then had volume {}, which has been removed since", removed.second,
                     removed.first);
}

}  // namespace tidemark::inspect
