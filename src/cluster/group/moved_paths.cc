#include "group/moved_paths.h"

#include <algorithm>

namespace tidemark::group {
namespace {

constexpr std::size_t kMostPeers = 3;  // A whole site may be starting.

std::map<std::string, const config::Volume*> adopted_on(const std::string& node,
                                                        const config::Config& config) {
  std::map<std::string, const config::Volume*> adopted;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (volume.paths.contains(node)) adopted[volume.name] = &volume;
    }
  }
  return adopted;
}

}  // namespace

std::vector<std::string> peers_to_ask_for_paths(const Seat& seat, const config::Config& stored) {
  if (!seat.config.replicate || adopted_on(seat.node, stored).empty()) return {};
  std::vector<std::string> peers = seat.config.nodes_of(seat.self().site);
  std::ranges::rotate(peers, std::ranges::find(peers, seat.node));
  std::erase(peers, seat.node);
  if (peers.empty()) peers = seat.config.nodes_of(seat.config.other_site(seat.self().site));
  peers.resize(std::min(peers.size(), kMostPeers));
  return peers;
}

bool moves_an_adopted_volume(env::Disk& disk, const Seat& seat, const config::Config& stored,
                             const Edition& later) {
  const auto document = open_edition(later, seat.read);
  if (!document || !document->config.nodes.contains(seat.node)) return false;
  const auto before = adopted_on(seat.node, stored);
  for (const auto& [name, shard] : document->config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      const auto old = before.find(volume.name);
      if (old == before.end() || old->second->born != volume.born) continue;
      const std::string path =
          volume.paths.contains(seat.node)
              ? volume.paths.at(seat.node)
              : fmt::format("{}/shards/{}/volumes/{}", seat.self().data_dir, name, volume.name);
      if (path != old->second->paths.at(seat.node) && disk.open(path, env::OpenMode::kExisting))
        return true;
    }
  }
  return false;
}

}  // namespace tidemark::group
