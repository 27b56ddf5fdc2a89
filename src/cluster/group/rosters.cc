#include "group/rosters.h"

#include <xxhash.h>

#include <algorithm>

#include "base/rules.h"
#include "group/marks.h"
#include "group/placement.h"
#include "group/rebuilds.h"
#include "wire/owners.h"
#include "wire/pack.h"
#include "wire/warrant.h"

namespace tidemark::group {
namespace {

using Nodes = std::vector<std::string>;

constexpr std::uint64_t kStages = 4;

auto key_of(const Roster& roster) {
  return std::pair<std::string_view, std::string_view>(roster.site(), roster.shard());
}

Roster roster_at(std::uint64_t version, const config::Shard& shard, const std::string& site,
                 const Nodes& members) {
  Roster roster;
  roster.set_site(site);
  roster.set_shard(shard.name);
  roster.set_serial(version / kStages);
  roster.set_stage(static_cast<Roster::Stage>(version % kStages));
  roster.mutable_members()->Assign(members.begin(), members.end());
  roster.set_third(config::seats_of(shard, site).third);
  return roster;
}

Nodes home_first(Nodes nodes, const std::string& home) {
  std::ranges::stable_partition(nodes, [&](const std::string& node) { return node == home; });
  return nodes;
}

// As many as the config asks for: its `members`, or else `spares`, the home and its neighbours.
// Of the last two, those that are `drained` come last.
Nodes choose_members(const config::Config& config, const config::Shard& shard,
                     const std::string& site, const Nodes& members, const Nodes& spares,
                     const std::set<std::string>& drained = {}) {
  const std::string& home = shard.home.at(site);
  Nodes chosen;
  auto take_from = [&](const Nodes& nodes) {
    for (const std::string& name : nodes) {
      const auto node = config.nodes.find(name);
      if (std::ssize(chosen) < config.standby_copies && node != config.nodes.end() &&
          node->second.site == site && std::ranges::count(chosen, name) == 0) {
        chosen.push_back(name);
      }
    }
    return std::ssize(chosen) == config.standby_copies;
  };
  if (!take_from(home_first(members, home)) && !take_from(spares)) {
    const bool takes_home = chosen.empty() || !drained.contains(home);
    if (!takes_home || !take_from({home})) {
      Nodes others = config.neighbours_of(chosen.front());
      std::ranges::stable_partition(others, [&](auto& node) { return !drained.contains(node); });
      take_from(others);
    }
  }
  return home_first(std::move(chosen), home);
}

config::Seats seats_by(const config::Config& config, const config::Shard& shard,
                       const Roster& roster) {
  const Nodes before(roster.members().begin(), roster.members().end());
  const Nodes members = members_of(roster);
  const std::string extra = roster.stage() == Roster::FILLING    ? roster.joiner()
                            : roster.stage() == Roster::SWITCHED ? roster.leaver()
                                                                 : "";
  Nodes spares = config::seats_of(shard, roster.site()).members;
  spares.insert(spares.begin(), extra);
  config::Seats seats{choose_members(config, shard, roster.site(), members, spares),
                      version_of(roster)};
  const auto third = config.nodes.find(roster.third());
  if (third != config.nodes.end() && third->second.site == roster.site())
    seats.third = third->first;
  if (members.size() != 2 || !std::ranges::is_permutation(seats.members, members) ||
      !config.nodes.contains(extra)) {
    return seats;
  }
  seats.extra = extra;
  seats.is_unasked = roster.is_unasked();
  seats.stayer = before.front() == roster.leaver() ? before.back() : before.front();
  if (roster.stage() == Roster::SWITCHED) {
    seats.former = home_first(before, shard.home.at(roster.site()));
  }
  return seats;
}

// The highest version that the roster of `version` can come to.
std::uint64_t last_version(std::uint64_t version) {
  return version == 0 ? 0 : version / kStages * kStages + Roster::UNDONE;
}

// A move goes on if the config allows that. Its own roster then stays later than this one.
Roster kept_roster(const config::Config& running, const config::Config& next,
                   const config::Shard& shard, const std::string& site,
                   const std::set<std::string>& drained) {
  const config::Shard& old = running.shards.at(shard.name);
  const config::Seats& seats = config::seats_of(old, site);
  const Nodes members = running.copies_of(old, site);
  const Nodes kept = choose_members(next, shard, site, members, {seats.extra}, drained);
  if (std::ranges::is_permutation(kept, members) && next.nodes.contains(seats.extra)) {
    return roster_at(last_version(seats.version) - kStages, old, site,
                     seats.former.empty() ? members : seats.former);
  }
  const bool is_done = seats.version % kStages == Roster::DONE;
  return roster_at(is_done ? seats.version : last_version(seats.version), old, site, kept);
}

Status check_both_nodes(env::Network& network, const Roster& rebuild) {
  const auto witness = network.signer_of(terms_of(rebuild), rebuild.warrant());
  TRY(witness);
  const auto successor = network.signer_of(terms_of(rebuild), rebuild.consent());
  TRY(successor);
  const bool are_the_two = std::ranges::count(rebuild.members(), witness->name) > 0 &&
                           witness->name != rebuild.leaver() &&
                           successor->name == successor_in(rebuild) &&
                           std::ranges::count(rebuild.members(), successor->name) == 0;
  if (are_the_two || !rule_holds("two-nodes-sign-a-rebuild")) return {};
  return fail("it is signed by {} and {}", witness->name, successor->name);
}

bool may_have_rebuilds(const config::Config& config) {
  auto is_rebuilt = [](const auto& shard) {
    return std::ranges::any_of(shard.second.seats, [](auto& one) { return one.second.is_unasked; });
  };
  return config.failover.rebuild_after || std::ranges::any_of(config.shards, is_rebuilt);
}

}  // namespace

std::uint64_t version_of(const Roster& roster) {
  return roster.serial() * kStages + static_cast<std::uint64_t>(roster.stage());
}

std::vector<std::string> members_of(const Roster& roster) {
  Nodes members(roster.members().begin(), roster.members().end());
  if (roster.stage() == Roster::SWITCHED || roster.stage() == Roster::DONE) {
    std::ranges::replace(members, roster.leaver(), roster.joiner());
  }
  return members;
}

// An etcd that went back can give one serial twice. Either may win, but all must pick the same.
bool outranks(const Roster& a, const Roster& b) {
  return std::pair(version_of(a), std::string_view(a.warrant())) >
         std::pair(version_of(b), std::string_view(b.warrant()));
}

const Roster* find_roster(const Rosters& rosters, const std::string& site,
                          const std::string& shard) {
  const std::pair<std::string_view, std::string_view> key(site, shard);
  const auto found = std::ranges::lower_bound(rosters.all(), key, {}, key_of);
  return found != rosters.all().end() && key_of(*found) == key ? &*found : nullptr;
}

bool raise(Rosters& rosters, const Roster& roster) {
  auto& all = *rosters.mutable_all();
  const auto place = std::ranges::lower_bound(all, key_of(roster), {}, key_of);
  if (place != all.end() && key_of(*place) == key_of(roster)) {
    if (!outranks(roster, *place)) return false;
    *place = roster;
    return true;
  }
  const int index = static_cast<int>(place - all.begin());
  *all.Add() = roster;
  for (int at = all.size() - 1; at > index; --at) all.SwapElements(at, at - 1);
  return true;
}

std::uint64_t checksum_of(const Rosters& rosters) {
  Bytes bytes;
  for (const Roster& roster : rosters.all()) roster.AppendToString(&bytes);
  for (const Mark& mark : rosters.marks()) mark.AppendToString(&bytes);
  return bytes.empty() ? 0 : XXH3_64bits(bytes.data(), bytes.size());
}

Bytes terms_of(Roster roster) {
  roster.clear_warrant();
  roster.clear_consent();
  roster.clear_stage();
  return "roster\n" + roster.SerializeAsString();
}

Status add_warrant(env::Network& network, Roster& roster) {
  auto signature = network.sign(terms_of(roster));
  TRY(signature);
  roster.set_warrant(std::move(*signature));
  return {};
}

Status check_warrant(env::Network& network, const Roster& roster) {
  if (!Roster::Stage_IsValid(roster.stage())) return fail("its stage is unknown");
  if (roster.is_unasked()) return check_both_nodes(network, roster);
  return wire::check_warrant(network, terms_of(roster), roster.warrant());
}

bool raise_by_signed(env::Network& network, Rosters& rosters, const Rosters& news) {
  bool has_risen = false;
  for (const Roster& roster : news.all()) {
    const Roster* known = find_roster(rosters, roster.site(), roster.shard());
    if (known != nullptr && !outranks(roster, *known)) continue;
    // The authority may have been replaced since the order.
    const bool is_known_order = known != nullptr && terms_of(*known) == terms_of(roster) &&
                                known->warrant() == roster.warrant() &&
                                known->consent() == roster.consent() &&
                                Roster::Stage_IsValid(roster.stage());
    if (is_known_order || check_warrant(network, roster)) has_risen |= raise(rosters, roster);
  }
  for (const Mark& mark : news.marks()) {
    if (is_news(rosters, mark) && check_warrant(network, mark)) has_risen |= raise(rosters, mark);
  }
  return has_risen;
}

void raise_by_replies(env::Network& network, Rosters& rosters, const Replies& replies) {
  std::map<Bytes, std::size_t> holders;
  for (const auto& [node, reply] : replies) {
    const Rosters theirs = unpack_rosters(reply.rosters());
    if (++holders[reply.rosters()] != std::min<std::size_t>(2, replies.size())) {
      raise_by_signed(network, rosters, theirs);
      continue;
    }
    for (const Roster& roster : theirs.all()) raise(rosters, roster);
    for (const Mark& mark : theirs.marks()) raise(rosters, mark);
  }
}

Rosters unpack_rosters(const Bytes& bytes) {
  return wire::unpack<Rosters>(bytes).value_or(Rosters{});
}

void seat(config::Config& config, const Rosters& rosters) {
  for (const Roster& roster : rosters.all()) {
    const auto found = config.shards.find(roster.shard());
    if (found == config.shards.end() || !found->second.home.contains(roster.site())) continue;
    config::Shard& shard = found->second;
    const config::Seats& seats = config::seats_of(shard, roster.site());
    if (!seats.members.empty() && version_of(roster) <= seats.version) continue;
    config::Seats next = seats_by(config, shard, roster);
    shard.seats[roster.site()] = std::move(next);
  }
}

void reseat(config::Config& config, const Bytes& of_edition, const Rosters& rosters) {
  for (auto& [name, shard] : config.shards) shard.seats.clear();
  seat(config, unpack_rosters(of_edition));
  seat(config, rosters);
}

std::optional<Roster> move_under_way(const config::Shard& shard, const std::string& site) {
  const config::Seats& seats = config::seats_of(shard, site);
  if (seats.extra.empty()) return std::nullopt;
  const bool has_switched = !seats.former.empty();
  const std::string& other =
      seats.members.front() == seats.stayer ? seats.members.back() : seats.members.front();
  Roster roster =
      roster_at(seats.version, shard, site, has_switched ? seats.former : seats.members);
  roster.set_leaver(has_switched ? seats.extra : other);
  roster.set_joiner(has_switched ? other : seats.extra);
  roster.set_is_unasked(seats.is_unasked);
  return roster;
}

Roster next_roster(const config::Config& config, const config::Shard& shard,
                   const std::string& site) {
  const std::uint64_t serial = config::seats_of(shard, site).version / kStages + 1;
  return roster_at(serial * kStages, shard, site, config.copies_of(shard, site));
}

Rosters keep_copies(const config::Config& running, const Rosters& known, const wire::Epoch& epoch,
                    const config::Config& next) {
  Rosters kept;
  kept.set_ends_rebuilds(may_have_rebuilds(running) && !next.failover.rebuild_after);
  const std::set<std::string> drained = drained_nodes(known);
  for (const auto& [site, unused] : next.sites) {
    // Such a site's second copies have never held anything.
    const bool has_only_homes =
        epoch.number() <= 1 && site == running.first_source && running.source_copies == 1;
    for (const auto& [name, shard] : next.shards) {
      const Nodes by_order = choose_members(next, shard, site, {}, {});
      const Roster* namesake = find_roster(known, site, name);
      Roster roster = roster_at(namesake != nullptr ? last_version(version_of(*namesake)) : 0,
                                shard, site, choose_members(next, shard, site, {}, {}, drained));
      if (running.shards.contains(name) &&
          (!has_only_homes || wire::owner_number(epoch, name) != 0 ||
           config::seats_of(running.shards.at(name), site).version != 0)) {
        roster = kept_roster(running, next, shard, site, drained);
      }
      if (version_of(roster) != 0 || !std::ranges::equal(roster.members(), by_order)) {
        *kept.add_all() = std::move(roster);
      }
    }
  }
  return kept;
}

bool is_overtaken(const config::Config& config, const wire::Epoch& epoch, const Roster& roster) {
  const auto shard = config.shards.find(roster.shard());
  return shard != config.shards.end() && epoch.source_site() == roster.site() &&
         std::pair(epoch.number(), wire::owner_number(epoch, roster.shard())) >
             std::pair(roster.epoch(), roster.owner_number()) &&
         Placement(config, epoch, shard->second).owner() == roster.leaver();
}

}  // namespace tidemark::group
