#include "group/placement.h"

namespace tidemark::group {
namespace {
constexpr std::size_t kPeers = 2;
}

const std::string& Placement::owner() const {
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

std::vector<std::string> Placement::peers() const { return peers_of(config_, owner()); }

std::vector<std::string> peers_of(const config::Config& config, const std::string& node) {
  return config.neighbours_of(node, kPeers);
}

}  // namespace tidemark::group
