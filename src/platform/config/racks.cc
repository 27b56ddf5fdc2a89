// Which other nodes keep a node's records and second copies. See journal/decisions/placement.md.
//
// What is stored rests on this order: a change to it would move the copies of running groups.
#include <algorithm>
#include <string_view>

#include "config/config.h"

namespace tidemark::config {
namespace {

struct Seat {
  std::string_view rack;  // The name of its first node, so that renaming a rack moves nothing.
  std::string_view node;

  auto operator<=>(const Seat&) const = default;
};

// The site's nodes, rack by rack.
std::vector<Seat> ring_of(const Config& config, const std::string& site) {
  std::map<std::string_view, std::string_view> first_in;
  std::vector<Seat> ring;
  for (const auto& [name, node] : config.nodes) {
    if (node.site != site) continue;
    const std::string_view rack =
        node.rack.empty() ? name : first_in.try_emplace(node.rack, name).first->second;
    ring.push_back({rack, name});
  }
  if (!first_in.empty()) std::ranges::sort(ring);
  return ring;
}

}  // namespace

// The Nth node of a rack begins with the Nth node after that rack, which spreads the load. It goes
// on in steps of its rack's size, so that one choice and the next tend to be in different racks.
std::vector<std::string> Config::neighbours_of(const std::string& node, std::size_t most) const {
  if (!nodes.contains(node)) return {};
  std::vector<Seat> ring = ring_of(*this, nodes.at(node).site);
  const std::string_view rack = std::ranges::find(ring, node, &Seat::node)->rack;
  std::ranges::rotate(ring, std::ranges::find(ring, rack, &Seat::rack));
  const std::size_t place = std::ranges::find(ring, node, &Seat::node) - ring.begin();
  const std::size_t inside = std::ranges::count(ring, rack, &Seat::rack);
  const std::size_t outside = ring.size() - inside;

  std::vector<std::string> chosen;
  std::vector<bool> is_chosen(outside);
  for (std::size_t at = place; chosen.size() < std::min(most, outside); at += inside) {
    while (is_chosen[at % outside]) ++at;
    is_chosen[at % outside] = true;
    chosen.emplace_back(ring[inside + at % outside].node);
  }
  for (std::size_t step = 1; step < inside && chosen.size() < most; ++step) {
    chosen.emplace_back(ring[(place + step) % inside].node);
  }
  return chosen;
}

const Seats& seats_of(const Shard& shard, const std::string& site) {
  static const Seats none;
  const auto seats = shard.seats.find(site);
  return seats == shard.seats.end() ? none : seats->second;
}

const std::string& home_of(const Shard& shard, const std::string& site) {
  const Seats& seats = seats_of(shard, site);
  return seats.members.empty() ? shard.home.at(site) : seats.members.front();
}

std::vector<std::string> Config::copies_of(const Shard& shard, const std::string& site) const {
  if (const Seats& seats = seats_of(shard, site); !seats.members.empty()) return seats.members;
  const std::string& home = shard.home.at(site);
  std::vector<std::string> copies = neighbours_of(home, standby_copies - 1);
  copies.insert(copies.begin(), home);
  return copies;
}

std::string Config::partner_of(const Shard& shard, const Node& node) const {
  if (const Seats& seats = seats_of(shard, node.site); seats.extra == node.name)
    return seats.stayer;
  std::vector<std::string> copies = copies_of(shard, node.site);
  std::erase(copies, node.name);
  return copies.empty() ? "" : copies.front();
}

bool Config::has_copy_on(const std::string& shard, const Node& node) const {
  const auto found = shards.find(shard);
  return found != shards.end() &&
         (seats_of(found->second, node.site).extra == node.name ||
          std::ranges::count(copies_of(found->second, node.site), node.name) > 0);
}

}  // namespace tidemark::config
