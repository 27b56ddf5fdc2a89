#include "node/config_checks.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/birth.h"
#include "base/rules.h"
#include "config/quantity.h"
#include "env/presence.h"
#include "group/placement.h"
#include "node/found_data.h"
#include "node/shard_disk.h"
#include "node/stored_shards.h"
#include "store/sum_tree.h"
#include "undo/protocol.h"
#include "wire/members.h"
#include "wire/owners.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

using Sizes = std::map<std::string, std::uint64_t>;

struct LastOpened {
  std::uint64_t epoch = 0;
  std::string source_site;
  Sizes volumes;
  std::set<std::string> removed;  // Of those. A store lists one until it is opened again.
  std::set<VolumeId> ever_had;
};

std::map<std::string, LastOpened> last_opened(const StoredShards& shards) {
  std::map<std::string, LastOpened> stores;
  for (const auto& [name, shard] : shards) {
    const auto& [superblock, state] = shard;
    stores[name].epoch = state.record().epoch().number();
    stores[name].source_site = state.record().epoch().source_site();
    for (const auto& volume : superblock.volumes()) {
      stores[name].volumes[volume.name()] = volume.size();
      const std::uint32_t id = std::to_underlying(volume_id(volume.name()));
      if (std::ranges::count(state.layout().removed(), id) > 0) {
        stores[name].removed.insert(volume.name());
      }
    }
    for (const auto& [id, birth] : superblock.births()) stores[name].ever_had.insert(VolumeId{id});
  }
  return stores;
}

const config::Volume* find_volume(const config::Config& config, const std::string& shard,
                                  const std::string& name) {
  if (!config.shards.contains(shard)) return nullptr;
  const std::vector<config::Volume>& volumes = config.shards.at(shard).volumes;
  const auto found = std::ranges::find(volumes, name, &config::Volume::name);
  return found == volumes.end() ? nullptr : &*found;
}

std::string path_on(const std::string& node, const config::Volume& volume) {
  return volume.paths.contains(node) ? volume.paths.at(node) : "";
}

Status check_volumes(const config::Shard& shard, const config::Config& next,
                     const std::string& node, const admin::proto::NodeStatus& status) {
  const bool uses_files = std::ranges::any_of(status.shards(), [&](const auto& copy) {
    return copy.name() == shard.name && !copy.is_absent() &&
           copy.phase() != admin::proto::ShardStatus::STOPPED;
  });
  const bool serves = std::ranges::any_of(status.shards(), [&](const auto& copy) {
    return copy.name() == shard.name && copy.phase() == admin::proto::ShardStatus::SERVING;
  });
  for (const config::Volume& volume : shard.volumes) {
    const config::Volume* kept = find_volume(next, shard.name, volume.name);
    auto is_its_client = [&](const auto& entry) {
      const std::string name = undo::volume_of_export(entry.first);
      return name.substr(0, name.find('@')) == volume.name;
    };
    if (kept == nullptr && std::ranges::any_of(status.fitness().clients(), is_its_client)) {
      return fail("a client still has volume {} open", volume.name);
    }
    if (kept == nullptr || !next.has_copy_on(shard.name, next.nodes.at(node))) continue;
    if (kept->born > known_birth(volume.born)) {  // Another of that name.
      const std::string path = path_on(node, *kept);
      if (!serves || path.empty() || path == path_on(node, volume)) continue;
      return fail("volume {} is still the removed one here: reload once without it", volume.name);
    }
    if (kept->size < volume.size) {
      return fail("volume {} has {} here and cannot shrink", volume.name,
                  config::format_size(volume.size));
    }
    if (uses_files && path_on(node, *kept) != path_on(node, volume)) {
      return fail("volume {} is in use at its old path: stop the node, and move the file first",
                  volume.name);
    }
  }
  return {};
}

// Such a volume would be served blank. A copy that is coming or going cannot serve its file either.
Status check_no_stray_path(const config::Config& running, const config::Config& next,
                           const config::Shard& shard, const std::string& owner) {
  for (const config::Volume& volume : shard.volumes) {
    if (volume.paths.contains(owner) || find_volume(running, shard.name, volume.name) != nullptr)
      continue;
    for (const auto& [name, path] : volume.paths) {
      const auto node = next.nodes.find(name);
      if (node == next.nodes.end()) continue;
      if (config::seats_of(shard, next.nodes.at(owner).site).extra == name) {
        return fail("volume {} has its file on {}, and shard {} is moving: let that end first",
                    volume.name, name, shard.name);
      }
      if (next.has_copy_on(shard.name, node->second)) continue;
      return fail("volume {} has its file on {}, which has no copy of shard {}: put it on {}",
                  volume.name, name, shard.name, owner);
    }
  }
  return {};
}

// XFS would take such a file, but no store could open it, and a volume never shrinks again.
Status check_none_is_too_large(const config::Config& running, const config::Shard& shard) {
  constexpr std::uint64_t kMostBytes = store::kMostBlocks * store::kBlockBytes;
  for (const config::Volume& volume : shard.volumes) {
    const config::Volume* old = find_volume(running, shard.name, volume.name);
    if (volume.size <= kMostBytes || (old != nullptr && old->size == volume.size)) continue;
    return fail("volume {} cannot be larger than {} TiB", volume.name, kMostBytes / kTiB);
  }
  return {};
}

Status make_room_in(env::Disk& disk, const std::string& path, std::uint64_t size, bool is_adopted,
                    bool is_dry_run) {
  if (!is_dry_run) TRY(disk.make_folders(std::filesystem::path(path).parent_path()));
  const auto file = disk.open(path, is_dry_run ? env::OpenMode::kExisting : env::OpenMode::kCreate);
  if (!file && is_dry_run && file.error().code == ENOENT) return {};
  TRY(file);
  const auto present = (*file)->size();
  TRY(present);
  if (*present > size && !is_adopted) {
    return fail("{} already has {} bytes, more than its volume", path, *present);
  }
  // A device cannot grow, so a rehearsal may try that too.
  std::error_code ignored;
  const bool tries = !is_dry_run || std::filesystem::is_block_file(path, ignored);
  return *present < size && tries ? (*file)->resize(size) : Status{};
}

}  // namespace

Result<std::vector<std::string>> check_last_volumes(env::Disk& disk, const config::Config& config,
                                                    const config::Node& self) {
  const auto shards = read_every_stored_shard(disk, self);
  TRY(shards);
  const auto stores = last_opened(*shards);
  std::uint64_t epoch = 0;
  for (const auto& [name, store] : stores) {
    epoch = std::max(epoch, store.epoch);
    if (store.epoch == 1 && store.source_site != config.first_source) {
      return fail("first_source is {}", store.source_site);
    }
  }
  std::vector<std::string> lacking;
  for (const auto& [name, shard] : config.shards) {
    if (shard.home.at(self.site) == self.name && !stores.contains(name)) lacking.push_back(name);
    for (const auto& [stored_name, store] : stores) {
      // A copy that has no part in the epoch, or that has moved away, is not kept up to date.
      const bool is_this = stored_name == name;
      if (store.epoch != epoch || (is_this && !config.has_copy_on(name, self))) continue;
      Sizes unnamed = store.volumes;
      for (const config::Volume& volume : shard.volumes) {
        const auto stored = unnamed.extract(volume.name);
        if (!is_this && stored && !store.removed.contains(volume.name)) {
          return fail("volume {} is in shard {}, not {}", volume.name, stored_name, name);
        }
        if (is_this && !stored) return fail("shard {} has no volume {}", name, volume.name);
        if (is_this && stored.mapped() != volume.size) {
          return fail("volume {} has {}", volume.name, config::format_size(stored.mapped()));
        }
      }
      for (const std::string& removed : store.removed) unnamed.erase(removed);
      if (is_this && !unnamed.empty()) {
        return fail("shard {} also has volume {}", name, unnamed.begin()->first);
      }
    }
  }
  return lacking;
}

std::set<std::string> find_missing_files(env::Disk& disk, const config::Config& config,
                                         const config::Node& self) {
  std::set<std::string> missing;
  const auto stores = last_opened(read_stored_shards(disk, self));
  for (const auto& [name, shard] : config.shards) {
    const std::string folder = ShardDisk::folder_of(self, name);
    if (!config.has_copy_on(name, self) || !stores.contains(name)) continue;
    const auto files = disk.list(folder + "/volumes").value_or(std::vector<std::string>{});
    for (const config::Volume& volume : shard.volumes) {
      if (stores.at(name).volumes.contains(volume.name) && !volume.paths.contains(self.name) &&
          std::ranges::count(files, volume.name) == 0) {
        missing.insert(volume.name);
      }
    }
  }
  return missing;
}

Status check_harmless(const config::Config& running, const config::Config& next,
                      const std::string& node, const admin::proto::NodeStatus& status,
                      bool is_accepted) {
  const config::Node& self = running.nodes.at(node);
  const wire::Epoch& epoch = status.record().epoch();
  const wire::Role role = wire::role_of(status.record(), self.site);
  auto owner_in = [&](const config::Config& config, const std::string& name) -> const std::string& {
    const config::Shard& shard = config.shards.at(name);
    return role == wire::Role::kSource ? group::Placement(config, epoch, shard).owner()
                                       : shard.home.at(self.site);
  };
  for (const auto& [name, shard] : next.shards) {
    const std::string& owner = owner_in(next, name);
    if (!is_accepted) TRY(check_none_is_too_large(running, shard));
    if (!is_accepted && role == wire::Role::kSource)
      TRY(check_no_stray_path(running, next, shard, owner));
    if (is_accepted || running.shards.contains(name)) continue;
    if (wire::owner_number(epoch, name) != 0) {
      return fail("an earlier shard {} was handed over: give the new one another name", name);
    }
    if (owner == shard.home.at(self.site)) continue;
    return fail("an earlier shard {} was on {}: give the new one that home, or another name", name,
                owner);
  }
  for (const admin::proto::ShardStatus& shard : status.shards()) {
    const auto heir = next.nodes.find(shard.local_copy().node());
    if (is_accepted || !shard.local_copy().is_handing_over() || heir == next.nodes.end()) continue;
    if (next.shards.contains(shard.name()) && !next.has_copy_on(shard.name(), heir->second)) {
      return fail("shard {} is being handed over to {}, which the new config would not give it",
                  shard.name(), heir->first);
    }
  }
  for (const auto& [name, shard] : running.shards) {
    if (running.has_copy_on(name, self)) TRY(check_volumes(shard, next, node, status));
    if (role == wire::Role::kStandby || !next.shards.contains(name)) continue;
    const std::string& owner = owner_in(running, name);
    // It left while this site was the standby, and this node has missed that.
    if (is_accepted && !next.nodes.contains(owner) && rule_holds("a-removed-node-owns-nothing")) {
      continue;
    }
    const config::Shard& then = next.shards.at(name);
    const bool leaves_home = owner == shard.home.at(self.site) && owner != then.home.at(self.site);
    const bool loses_it =
        !next.nodes.contains(owner) || !next.has_copy_on(name, next.nodes.at(owner));
    // The owner may be stopped, so all nodes judge for it until the config is accepted.
    const bool judges = owner == node || (!is_accepted && running.nodes.contains(owner));
    if (owner_in(next, name) != owner || (leaves_home && !is_accepted) || (loses_it && judges)) {
      return fail("shard {} has its data on {}, which the new config would not give it{}", name,
                  owner,
                  running.source_copies > 1 && owner != shard.home.at(self.site)
                      ? ": run `tidemark move --home` for it first"
                      : "");
    }
  }
  return {};
}

void add_copies_given_up(const config::Config& running, const config::Config& next,
                         const wire::SiteRecord& record, group::proto::Changes& changes) {
  for (const auto& [site, unused] : running.sites) {
    const bool is_standby = site != record.epoch().source_site();
    if (!is_standby && record.epoch().number() <= 1) continue;  // It has no snapshot or point.
    for (const auto& [name, shard] : running.shards) {
      if (!next.shards.contains(name)) continue;
      for (const std::string& node : running.copies_of(shard, site)) {
        if (next.has_copy_on(name, running.nodes.at(node))) continue;
        if (is_standby)
          changes.add_removals(fmt::format("give up the copy of {} on {}", name, node));
        group::proto::Changes::Copy& moved = *changes.add_moved_copies();
        moved.set_shard(name);
        moved.set_node(node);
      }
    }
  }
}

void add_adopters(const config::Config& running, const config::Config& next,
                  group::proto::Changes& changes) {
  for (const auto& [name, shard] : running.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (find_volume(next, name, volume.name) != nullptr) continue;
      for (const auto& [node, path] : volume.paths) {
        if (next.nodes.contains(node)) changes.add_adopters(node);
      }
    }
  }
}

void add_hosts_of_namesakes(const config::Config& running, const config::Config& next,
                            const group::proto::Edition& held, const wire::Epoch& epoch,
                            group::proto::Changes& changes) {
  std::set<std::string_view> removed;
  for (const auto& birth : held.births()) {
    if (birth.is_removed()) removed.insert(birth.volume());
  }
  auto is_namesake = [&](const config::Volume& volume) { return removed.contains(volume.name); };
  for (const auto& [name, shard] : next.shards) {
    if (std::ranges::none_of(shard.volumes, is_namesake)) continue;
    const std::string& owner = group::Placement(next, epoch, shard).owner();
    if (running.nodes.contains(owner)) changes.add_adopters(owner);
  }
}

std::set<std::string> superseded_volumes(const config::Config& running, const config::Config& next,
                                         const std::string& node) {
  std::map<std::string_view, std::uint64_t> births;
  for (const auto& [name, shard] : next.shards) {
    for (const config::Volume& volume : shard.volumes) births[volume.name] = volume.born;
  }
  std::set<std::string> superseded;
  for (const auto& [name, shard] : running.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!next.nodes.contains(node) || births[volume.name] > known_birth(volume.born)) {
        superseded.insert(volume.name);
      }
    }
  }
  return superseded;
}

Status check_returning_shards(env::Disk& disk, const config::Config& running,
                              const config::Config& next, const group::proto::Edition& held,
                              const wire::Epoch& epoch, const std::string& node) {
  const bool has_removed_any = std::ranges::any_of(
      held.births(), [&](const auto& birth) { return birth.stamp() >> 32U == epoch.number(); });
  for (const auto& [name, shard] : next.shards) {
    const std::uint64_t id = std::to_underlying(wire::shard_id(name));
    if (!has_removed_any || std::ranges::count(held.retired(), id) == 0) continue;
    const std::string& owner = group::Placement(next, epoch, shard).owner();
    if (owner != node) continue;
    const auto stored = read_every_stored_shard(disk, running.nodes.at(node));
    TRY(stored);
    if (stored->contains(name) && stored->at(name).state.served_epoch() == epoch.number()) continue;
    return fail(
        "the group remembers an earlier shard {}, so {} would pass for a lost disk: give the new "
        "one another name",
        name, owner);
  }
  return {};
}

Status check_new_files(env::Disk& disk, const config::Config& running, const config::Config& next,
                       const std::string& node) {
  const config::Node& self = running.nodes.at(node);
  for (const auto& [name, shard] : next.shards) {
    if (!next.has_copy_on(name, self)) continue;
    for (const config::Volume& volume : shard.volumes) {
      const bool is_new =
          find_volume(running, name, volume.name) == nullptr || !running.has_copy_on(name, self);
      if (is_new && volume.paths.contains(node) && store::holds_data(disk, volume.paths.at(node))) {
        TRY(check_may_overwrite(disk, self, volume));
      }
    }
  }
  return {};
}

Status make_room(env::Disk& disk, const config::Config& running, const config::Config& next,
                 const std::string& node, bool is_dry_run) {
  const config::Node& self = running.nodes.at(node);
  auto stores = last_opened(read_stored_shards(disk, self));
  for (const auto& [name, shard] : next.shards) {
    const std::string folder = ShardDisk::folder_of(self, name);
    // The group has no record of a shard that 0.1.0 removed, so its volumes would not be new.
    if (is_dry_run && !running.shards.contains(name) && next.has_copy_on(name, self) &&
        stores.contains(name) && stores.at(name).ever_had.empty()) {
      return fail("{} is left from a shard that 0.1.0 removed: give the new one another name",
                  folder);
    }
    if (!running.has_copy_on(name, self) || !next.has_copy_on(name, self)) continue;
    const Result<bool> has_store = env::has_folder(disk, folder);
    TRY(has_store);
    if (!*has_store) continue;
    for (const config::Volume& volume : shard.volumes) {
      const config::Volume* old = find_volume(running, name, volume.name);
      if (old != nullptr && old->size == volume.size) continue;
      const std::string adopted = path_on(node, volume);
      // The file is a removed volume's, which the store will set aside.
      const bool is_new = old == nullptr || volume.born > known_birth(old->born);
      if (is_new && adopted.empty() && stores[name].ever_had.contains(volume_id(volume.name)))
        continue;
      // A mistyped path or an absent device must not become an empty volume.
      if (!adopted.empty()) TRY(disk.open(adopted, env::OpenMode::kExisting));
      if (is_new)
        TRY(check_may_be_larger(disk, self.data_dir, {volume.name, volume.size, adopted}));
      TRY(make_room_in(disk, adopted.empty() ? folder + "/volumes/" + volume.name : adopted,
                       volume.size, !adopted.empty(), is_dry_run));
    }
  }
  return {};
}

}  // namespace tidemark::node
