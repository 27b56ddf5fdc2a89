#include "group/racks.h"

#include <algorithm>

#include "group/rebuilds.h"

namespace tidemark::group {

bool share_a_rack(const config::Config& config, const std::string& a, const std::string& b) {
  if (a.empty() || b.empty()) return false;
  const std::string& rack = config.nodes.at(a).rack;
  return !rack.empty() && rack == config.nodes.at(b).rack;
}

std::ptrdiff_t copies_beside(const config::Config& config, const config::Shard& shard,
                             const std::string& node) {
  return std::ranges::count_if(
      config.copies_of(shard, config.nodes.at(node).site),
      [&](const std::string& member) { return share_a_rack(config, node, member); });
}

bool has_misplaced_voter(const config::Config& config, const wire::Epoch& epoch,
                         const config::Shard& shard, const std::string& site) {
  const config::Seats& seats = config::seats_of(shard, site);
  if (seats.third.empty() || !seats.extra.empty()) return false;
  const std::string third = third_voter_in(config, epoch, shard, site);
  if (third.empty()) return false;
  const std::ptrdiff_t beside = copies_beside(config, shard, third);
  return beside > 0 && std::ranges::any_of(config.nodes_of(site), [&](const std::string& node) {
           return !config.has_copy_on(shard.name, config.nodes.at(node)) &&
                  copies_beside(config, shard, node) < beside;
         });
}

}  // namespace tidemark::group
