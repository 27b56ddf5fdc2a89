#include "group/rebuilds.h"

#include <algorithm>

#include "group/placement.h"
#include "wire/owners.h"
#include "wire/record.h"

namespace tidemark::group {

bool keeps_two_copies(const config::Config& config, const wire::SiteRecord& record,
                      const std::string& site) {
  const wire::Role role = wire::role_of(record, site);
  if (!config.replicate || config.standby_copies < 2 || role == wire::Role::kDeposed) return false;
  return role == wire::Role::kStandby || config.source_copies > 1 ||
         wire::feeds_second_copies(record, site);
}

std::string third_voter_in(const config::Config& config, const wire::Epoch& epoch,
                           const config::Shard& shard, const std::string& site) {
  const Placement placement(config, epoch, shard);
  if (epoch.source_site() != site || placement.lasting_copy().empty()) return "";
  std::string third = placement.third_voter();
  return config.nodes.at(third).site == site ? third : "";
}

bool holds_a_copy(const config::Config& config, const std::string& node) {
  return std::ranges::any_of(config.shards, [&](const auto& shard) {
    return config.has_copy_on(shard.first, config.nodes.at(node));
  });
}

bool is_counted_on(const config::Config& config, const wire::Epoch& epoch,
                   const std::string& node) {
  auto has_its_vote = [&](const auto& shard) {
    return group::third_voter_in(config, epoch, shard.second, config.nodes.at(node).site) == node;
  };
  return holds_a_copy(config, node) || std::ranges::any_of(config.shards, has_its_vote);
}

Roster draft_rebuild(const config::Config& config, const wire::Epoch& epoch,
                     const config::Shard& shard, const std::string& absent,
                     const std::string& successor) {
  const std::string& site = config.nodes.at(successor).site;
  Roster roster = next_roster(config, shard, site);
  roster.set_is_unasked(true);
  roster.set_epoch(epoch.number());
  if (epoch.source_site() == site) roster.set_owner_number(wire::owner_number(epoch, shard.name));
  if (std::ranges::count(roster.members(), absent) == 0) {
    roster.set_third(successor);
    roster.set_stage(Roster::DONE);
    return roster;
  }
  roster.set_leaver(absent);
  roster.set_joiner(successor);
  // For the new members, the order of nodes could give one that is gone.
  if (const std::string third = third_voter_in(config, epoch, shard, site); !third.empty()) {
    roster.set_third(third);
  }
  return roster;
}

const std::string& successor_in(const Roster& rebuild) {
  return rebuild.joiner().empty() ? rebuild.third() : rebuild.joiner();
}

std::string describe_rebuild(const Roster& rebuild) {
  if (rebuild.joiner().empty()) {
    return fmt::format("make {} the third voter of {}", rebuild.third(), rebuild.shard());
  }
  return fmt::format("rebuild {} on {}, in place of {}", rebuild.shard(), rebuild.joiner(),
                     rebuild.leaver());
}

}  // namespace tidemark::group
