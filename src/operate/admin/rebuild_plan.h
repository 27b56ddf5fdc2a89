// What a site's leader does about the nodes that are away. Does no I/O, and keeps no state.
//
// It replaces only a member or third voter that is away, so a sound shard stays where it is.
#pragma once

#include <set>

#include "group/rosters.h"
#include "status/admin.pb.h"

namespace tidemark::admin {

struct SiteFacts {
  std::string site;
  wire::SiteRecord record;
  group::Rosters rosters;
  std::set<std::string> away;
  group::Replies stocks;
  std::string hold;  // Why nothing is to be rebuilt now, if so.
  // Nodes on which a rebuild was undone, each with the time since then.
  std::map<std::string, Nanos> failed_joiners;
};

struct Rebuild {
  proto::Absence absence;
  std::vector<group::Roster> drafts;  // To be ordered now, all or none.
  std::string witness;                // The member that signs those.
};

// Why so many are away that they more likely share a fault that will pass. Empty if not.
std::string why_too_many_are_away(const config::Config& config, const std::string& site,
                                  const std::set<std::string>& away);
// The config must have `rebuild_after`.
std::vector<Rebuild> plan_rebuilds(const config::Config& config, const SiteFacts& facts);

}  // namespace tidemark::admin
