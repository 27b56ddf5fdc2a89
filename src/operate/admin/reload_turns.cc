#include "admin/reload_turns.h"

#include <algorithm>
#include <set>

namespace tidemark::admin {

std::vector<std::vector<std::string>> reload_turns(const config::Config& next,
                                                   const status::Answers& standby) {
  std::vector<std::vector<std::string>> turns;
  std::set<std::pair<std::size_t, std::string>> taken;  // A turn, and a shard.
  for (const auto& [node, answer] : standby.nodes) {
    std::set<std::string> shards;
    for (const proto::ShardStatus& copy : answer.shards()) shards.insert(copy.name());
    for (const auto& [name, shard] : next.shards) {
      if (next.has_copy_on(name, next.nodes.at(node))) shards.insert(name);
    }
    std::size_t turn = 0;
    const auto is_taken = [&](const std::string& shard) { return taken.contains({turn, shard}); };
    while (std::ranges::any_of(shards, is_taken)) ++turn;
    if (turn == turns.size()) turns.emplace_back();
    turns[turn].push_back(node);
    for (const std::string& shard : shards) taken.emplace(turn, shard);
  }
  return turns;
}

}  // namespace tidemark::admin
