#include <regex>

#include "base/ids.h"
#include "config/load.h"
#include "config/quantity.h"
#include "config/range.h"
#include "config/sections.h"

namespace tidemark::config {
namespace {

std::vector<std::string> read_databases(const Field& field) {
  auto names = expand_range(field.text());
  if (!names) field.refuse("{}", names.error().message);
  if (field.failed()) return {};
  for (const std::string& name : *names) field.checked_name(name);
  return std::move(*names);
}

// The kernel deals these out as it finds the disks, and nothing on a volume says which one it is.
bool is_kernel_name(const std::string& path) {
  static const std::regex kPattern(R"(/dev/((sd|vd|xvd|hd)[a-z]+\d*|nvme\d+n\d+(p\d+)?|dm-\d+))");
  return path.size() < 64 && std::regex_match(path, kPattern);
}

std::uint64_t read_volume_size(const Field& field) { return field.size("512 B", "1 PiB"); }

class ShardReader {
 public:
  ShardReader(Claims& claims, const Config& config) : claims_(claims), config_(config) {
    for (const auto& [name, node] : config.nodes) nodes_by_site_[node.site].push_back(name);
  }

  Shard read(const Field& entry) {
    Shard shard{.name = entry.checked_name(entry.key())};
    entry.allow_only({"home", "volumes", "databases", "log_size", "data_size"});
    read_homes(entry["home"], shard);
    if (!entry["volumes"] && !entry["databases"]) {
      entry.refuse("has no volumes: add `volumes` or `databases`");
    }
    if (const Field volumes = entry["volumes"]) {
      for (const Field& volume : volumes.elements()) read_volume(volume, shard);
    }
    read_short_form(entry, shard);
    return shard;
  }

 private:
  void read_homes(const Field& home, Shard& shard) {
    home.allow_only(names_in(config_.sites));
    for (const auto& [site, unused] : config_.sites) {
      if (!home[site]) {
        home.refuse("name the shard's node in each site: add {} = \"NODE\" to home", site);
      }
      shard.home[site] = home[site].one_of(nodes_by_site_[site], "a node of site " + site);
    }
  }

  void read_volume(const Field& entry, Shard& shard) {
    entry.allow_only({"name", "size", "database", "paths"});
    Volume volume{.name = entry["name"].name(), .size = read_volume_size(entry["size"])};
    const Field database = entry["database"];
    volume.database = database ? database.name() : volume.name.substr(0, volume.name.find('.'));
    if (const Field paths = entry["paths"]) {
      for (const Field& path : paths.entries()) {
        const auto node = config_.nodes.find(path.key());
        if (node == config_.nodes.end()) return paths.allow_only(names_in(config_.nodes));
        volume.paths[path.key()] = path.path();
        if (is_kernel_name(volume.paths[path.key()])) {
          path.refuse(
              "{} may be another disk after a reboot: use its name under /dev/disk or /dev/mapper",
              quote(volume.paths[path.key()]));
        }
        claims_.path(node->second.address, volume.paths[path.key()], path);
      }
    }
    add(std::move(volume), entry, shard);
  }

  void read_short_form(const Field& entry, Shard& shard) {
    if (!entry["databases"]) {
      for (const Field& size : {entry["log_size"], entry["data_size"]}) {
        if (size) size.refuse("applies only to `databases`: add that list, or remove this");
      }
      return;
    }
    const std::uint64_t log_size = read_volume_size(entry["log_size"]);
    const std::uint64_t data_size = read_volume_size(entry["data_size"]);
    for (const Field& item : entry["databases"].elements()) {
      for (const std::string& database : read_databases(item)) {
        add({item.checked_name(database + ".log"), log_size, database}, item, shard);
        add({item.checked_name(database + ".data"), data_size, database}, item, shard);
      }
    }
  }

  void add(Volume volume, const Field& by, Shard& shard) {
    if (by.failed()) return;
    const auto [slot, is_new] = seen_.try_emplace(volume_id(volume.name), volume.name, by);
    const auto& [other_name, other] = slot->second;
    if (seen_.size() > kMaxVolumes) {
      by.refuse("a group has at most {} volumes: split it", kMaxVolumes);
    } else if (is_new) {
      shard.volumes.push_back(std::move(volume));
    } else if (other_name == volume.name) {
      by.refuse("volume {} is already defined by {}: rename or remove one", quote(volume.name),
                other.where());
    } else {
      by.refuse("{} hashes to the same volume id as {} of {}: rename the newer one",
                quote(volume.name), quote(other_name), other.where());
    }
  }

  Claims& claims_;
  const Config& config_;
  std::map<std::string, std::vector<std::string>> nodes_by_site_;
  std::map<VolumeId, std::pair<std::string, Field>> seen_;
};

}  // namespace

void read_shards(const Field& shards, Claims& claims, Config& config) {
  ShardReader reader(claims, config);
  for (const Field& entry : shards.entries()) {
    config.shards[entry.key()] = reader.read(entry);
    if (entry.failed()) return;
  }
  if (config.shards.empty()) shards.refuse("add a [shards.NAME] with its home and volumes");
}

}  // namespace tidemark::config
