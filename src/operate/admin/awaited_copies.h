// Which silent copies a promotion leaves shards to. No I/O.
#pragma once

#include <set>

#include "status/survey.h"

namespace tidemark::admin {

// The cuts and images of any other node are not comparable with this epoch's.
inline bool is_in_epoch(const proto::NodeStatus& node, const status::Answers& answers) {
  return node.record().epoch().number() == answers.highest.epoch().number();
}

// A shard that the cut lacks is withheld anyway. If no copy that answers has its last image, it
// waits for one that may. Gives that node, by shard.
std::map<std::string, std::string> awaited_copies(const config::Config& config,
                                                  const wire::Epoch& epoch,
                                                  const wire::SiteRecord& record,
                                                  const status::Answers& answers,
                                                  const std::set<std::string>& gone);

}  // namespace tidemark::admin
