#include "group/placement.h"

#include <algorithm>

#include "group/racks.h"
#include "wire/owners.h"

namespace tidemark::group {
namespace {

constexpr std::size_t kPeers = 2;

// The local copy comes first, since it applies what it holds as a mirror. A third voter that a
// roster names comes next, since the order of nodes may give one that is gone. But one mirror is
// enough for an answer, so that voter does not if it would be lost with the owner's rack.
std::vector<std::string> neighbours_for(const config::Config& config, const config::Shard& shard,
                                        const std::string& owner, std::size_t most) {
  std::vector<std::string> nodes = config.neighbours_of(owner, most);
  if (config.source_copies == 1 || nodes.empty()) return nodes;
  const std::string copy = config.partner_of(shard, config.nodes.at(owner));
  std::string third = config::seats_of(shard, config.nodes.at(owner).site).third;
  if (share_a_rack(config, owner, third)) third.clear();
  for (const std::string& first : {third, copy}) {
    if (first.empty() || first == owner) continue;
    if (std::erase(nodes, first) == 0) nodes.pop_back();
    nodes.insert(nodes.begin(), first);
  }
  return nodes;
}

// The loss of a rack must not take two voters. With two racks, the home's is the one to spare.
std::string third_beside(const config::Config& config, const std::vector<std::string>& copies) {
  std::vector<std::string> others = config.neighbours_of(copies.front(), SIZE_MAX);
  std::erase(others, copies.back());
  if (others.empty()) return "";
  const auto apart = std::ranges::find_if(others, [&](const std::string& other) {
    const std::string& rack = config.nodes.at(other).rack;
    return rack.empty() || std::ranges::none_of(copies, [&](const std::string& copy) {
             return config.nodes.at(copy).rack == rack;
           });
  });
  return apart == others.end() ? others.front() : *apart;
}

}  // namespace

const std::string& Placement::owner() const {
  if (const wire::Owner& moved = wire::last_move(epoch_, shard_.name); moved.number() != 0) {
    return moved.node();
  }
  if (const auto heir = epoch_.heirs().find(shard_.name); heir != epoch_.heirs().end()) {
    return heir->second.node();
  }
  const auto named = epoch_.owners().find(shard_.name);
  return named == epoch_.owners().end() ? shard_.home.at(epoch_.source_site()) : named->second;
}

std::vector<std::string> Placement::local_copies() const {
  // A handover or a promotion may overtake the move of a copy.
  const config::Seats& seats = config::seats_of(shard_, epoch_.source_site());
  if (seats.extra == owner()) return {seats.stayer};
  std::vector<std::string> copies = config_.copies_of(shard_, epoch_.source_site());
  std::erase(copies, owner());
  return copies;
}

std::string Placement::lasting_copy() const {
  if (config_.source_copies == 1 || !config_.replicate) return "";
  const std::vector<std::string> copies = local_copies();
  return copies.empty() ? "" : copies.front();
}

std::vector<std::string> Placement::standby_copies() const {
  return config_.copies_of(shard_, config_.other_site(epoch_.source_site()));
}

std::vector<std::string> Placement::neighbours() const {
  return neighbours_for(config_, shard_, owner(), SIZE_MAX);
}

std::vector<std::string> Placement::peers() const { return peers_of(config_, shard_, owner()); }

// One voter changes at a time, so the third stays until a move has ended. If it is the joiner, it
// trades places with the leaver.
std::string Placement::third_voter() const {
  const std::string& site = epoch_.source_site();
  const config::Seats& seats = config::seats_of(shard_, site);
  const auto copies = seats.former.empty() ? config_.copies_of(shard_, site) : seats.former;
  const bool is_named = !seats.third.empty() && std::ranges::count(copies, seats.third) == 0;
  std::string third = is_named ? seats.third : third_beside(config_, copies);
  if (third.empty()) return shard_.home.at(config_.other_site(site));
  if (seats.extra.empty() || (third != owner() && third != local_copies().front())) return third;
  return copies.front() == seats.stayer ? copies.back() : copies.front();
}

std::vector<std::string> peers_of(const config::Config& config, const config::Shard& shard,
                                  const std::string& node) {
  return neighbours_for(config, shard, node, kPeers);
}

}  // namespace tidemark::group
