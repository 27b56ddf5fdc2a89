#include "node/far_data.h"

#include <algorithm>

#include "base/rules.h"
#include "group/config_keeper.h"
#include "node/layouts.h"
#include "source/source_site.h"

namespace tidemark::node {
namespace {

bool is_home(const Copy& copy) { return copy.shard.home.at(copy.node.site) == copy.node.name; }

// Empty if the edition does not say.
std::string adopter_of(const Copy& copy, const config::Volume& volume) {
  const auto& births = copy.events.source().keeper().edition().births();
  const auto birth = std::ranges::find(births, volume.name, &group::Edition::Birth::volume);
  return birth == births.end() ? "" : birth->adopter();
}

// Another node of the site with a file for the volume, or the empty text. It need not hold a copy
// any more, as that may have been moved or rebuilt elsewhere.
std::string far_holder(const Copy& copy, const config::Volume& volume) {
  std::vector<std::string> nodes = copy.config.nodes_of(copy.node.site);
  nodes.insert(nodes.begin(), {adopter_of(copy, volume), copy.other_copy()});
  const auto holder = std::ranges::find_if(nodes, [&](const std::string& node) {
    return node != copy.node.name && volume.paths.contains(node) &&
           copy.config.nodes.at(node).site == copy.node.site;
  });
  return holder == nodes.end() ? "" : *holder;
}

}  // namespace

void note_uninherited(const Copy& heir, proto::ShardState& state) {
  for (const config::Volume& volume : heir.shard.volumes) {
    const ship::proto::Volume* had = ship::find_volume(state.layout(), volume.name);
    if ((had == nullptr || has_left(heir, *had)) && !far_holder(heir, volume).empty() &&
        !(heir.disk.occupied().contains(volume.name) && is_home(heir))) {
      (*state.mutable_uninherited())[volume.name] = volume.born;
    }
  }
}

bool awaits_its_data(const Copy& owner, const config::Volume& volume) {
  if (owner.last_move().number() == 0 || !rule_holds("add-a-volume-where-its-data-is"))
    return false;
  const std::string holder = far_holder(owner, volume);
  if (holder.empty()) return false;
  const auto& uninherited = owner.disk.state().uninherited();
  if (uninherited.contains(volume.name) && uninherited.at(volume.name) == volume.born) return true;
  // The config may reach an heir after the shard has.
  if (adopter_of(owner, volume) == holder) return true;
  return !is_home(owner) && !volume.paths.contains(owner.node.name);
}

std::string why_it_awaits_its_data(const Copy& owner, const std::string& volume) {
  const std::string holder = far_holder(owner, *configured_as(owner.shard, volume));
  if (holder != owner.other_copy()) {
    return fmt::format(
        "volume {} is not served, as its data may be on {}, which its shard has left: remove the "
        "volume, and add it again once its file and its shard are on one node",
        volume, holder);
  }
  return fmt::format(
      "volume {0} is not served, as its data may be on {1}: run `tidemark move {2} --to {1}`. If "
      "that has none, remove the volume and add it again",
      volume, holder, owner.shard.name);
}

// A first copy bars a handover.
ship::proto::Layout without_unbequeathed(const Copy& copy, ship::proto::Layout layout, Lsn seal) {
  auto is_only_here = [&](const ship::proto::Volume& volume) {
    const config::Volume* configured = configured_as(copy.shard, volume.name());
    return configured != nullptr && configured->paths.contains(copy.node.name) &&
           (!volume.has_whole_from() || Lsn{volume.sizes(0).from()} > seal);
  };
  auto& volumes = *layout.mutable_volumes();
  volumes.erase(std::remove_if(volumes.begin(), volumes.end(), is_only_here), volumes.end());
  return layout;
}

}  // namespace tidemark::node
