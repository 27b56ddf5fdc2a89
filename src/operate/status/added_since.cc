#include "status/added_since.h"

#include <algorithm>

#include "group/withheld.h"
#include "wire/members.h"

namespace tidemark::status {

std::set<std::string> shards_added_since(const config::Config& config, const std::string& site,
                                         const Answers& answers) {
  const wire::Epoch& epoch = answers.highest.epoch();
  std::set<std::string> added;
  for (const auto& [name, shard] : config.shards) {
    // An epoch of 0.1.0 names few owners, but it withheld each shard that its cut lacked.
    auto is_withheld = [&](const auto& volume) { return group::was_withheld(epoch, volume); };
    if (epoch.owners().contains(name) || wire::began_with(epoch, name) ||
        std::ranges::any_of(shard.volumes, is_withheld)) {
      continue;
    }
    auto has_none_of_it = [&](const std::string& node) {
      const auto answer = answers.nodes.find(node);
      return answer != answers.nodes.end() &&
             answer->second.record().epoch().number() == epoch.number() &&
             std::ranges::count(answer->second.shards(), name, &admin::proto::ShardStatus::name) ==
                 0;
    };
    if (std::ranges::all_of(config.copies_of(shard, site), has_none_of_it)) added.insert(name);
  }
  return added;
}

}  // namespace tidemark::status
