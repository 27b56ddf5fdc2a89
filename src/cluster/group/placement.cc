#include "group/placement.h"

#include <algorithm>

#include "wire/owners.h"

namespace tidemark::group {
namespace {

constexpr std::size_t kPeers = 2;

// The local copy comes first, since it applies what it holds as a mirror.
std::vector<std::string> neighbours_for(const config::Config& config, const config::Shard& shard,
                                        const std::string& owner, std::size_t most) {
  std::vector<std::string> nodes = config.neighbours_of(owner, most);
  if (config.source_copies == 1 || nodes.empty()) return nodes;
  const std::string copy = config.partner_of(shard, config.nodes.at(owner));
  if (std::erase(nodes, copy) == 0) nodes.pop_back();
  nodes.insert(nodes.begin(), copy);
  return nodes;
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

// The loss of a rack must not take two voters. With two racks, the home's is the one to spare.
std::string Placement::third_voter() const {
  const std::string& site = epoch_.source_site();
  const std::vector<std::string> copies = config_.copies_of(shard_, site);
  std::vector<std::string> others = config_.neighbours_of(copies.front(), SIZE_MAX);
  std::erase(others, copies.back());
  if (others.empty()) return shard_.home.at(config_.other_site(site));
  const auto apart = std::ranges::find_if(others, [&](const std::string& other) {
    const std::string& rack = config_.nodes.at(other).rack;
    return rack.empty() || std::ranges::none_of(copies, [&](const std::string& copy) {
             return config_.nodes.at(copy).rack == rack;
           });
  });
  return apart == others.end() ? others.front() : *apart;
}

std::vector<std::string> peers_of(const config::Config& config, const config::Shard& shard,
                                  const std::string& node) {
  return neighbours_for(config, shard, node, kPeers);
}

}  // namespace tidemark::group
