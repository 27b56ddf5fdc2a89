#include "admin/joined_databases.h"

#include <ranges>

#include "group/stays.h"

namespace tidemark::admin {

std::set<std::string> shards_of_joined_databases(const config::Config& before,
                                                 const config::Config& next) {
  struct Origins {
    std::set<std::string> databases;
    std::set<std::string> shards;
  };
  const group::DatabaseOf earlier = group::databases_in(before);
  std::map<std::string, Origins> origins;  // By database.
  for (const auto& [name, shard] : next.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!earlier.contains(volume.name)) continue;
      origins[volume.database].databases.insert(earlier.at(volume.name));
      origins[volume.database].shards.insert(name);
    }
  }
  std::set<std::string> shards;
  for (Origins& one : std::views::values(origins)) {
    if (one.databases.size() > 1 && one.shards.size() > 1) shards.merge(one.shards);
  }
  return shards;
}

}  // namespace tidemark::admin
