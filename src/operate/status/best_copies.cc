#include "status/best_copies.h"

#include <algorithm>
#include <tuple>

#include "wire/members.h"

namespace tidemark::status {

std::map<std::string, std::set<std::string>> best_copies(const Answers& answers) {
  std::map<std::string, std::tuple<bool, std::uint64_t, int>> ranks;
  std::map<std::string, std::set<std::string>> best;
  for (const auto& [node, answer] : answers.nodes) {
    if (answer.record().epoch().number() != answers.highest.epoch().number()) continue;
    for (const admin::proto::ShardStatus& copy : answer.shards()) {
      if (!copy.is_in_step() && !copy.has_image()) continue;
      const bool is_current = copy.is_in_step() && wire::is_member(answers.highest, copy.name());
      const std::tuple<bool, std::uint64_t, int> rank(
          copy.is_in_step(), is_current ? 0 : copy.image_cut(), copy.keeping().cuts_size());
      auto& highest = ranks[copy.name()];
      if (rank > highest) best[copy.name()].clear();
      if (rank >= highest) best[copy.name()].insert(node);
      highest = std::max(highest, rank);
    }
  }
  return best;
}

}  // namespace tidemark::status
