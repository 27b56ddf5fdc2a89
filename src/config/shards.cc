#include <charconv>

#include "base/ids.h"
#include "config/load.h"
#include "config/quantity.h"
#include "config/sections.h"

namespace tidemark::config {
namespace {

struct Numbered {
  std::string prefix;
  std::size_t digits = 0;  // Zero if the name does not end in a usable number.
  std::uint32_t number = 0;
};

Numbered split_number(const std::string& name) {
  Numbered parts{.prefix = name.substr(0, name.find_last_not_of("0123456789") + 1)};
  const char* begin = name.data() + parts.prefix.size();
  if (std::from_chars(begin, name.data() + name.size(), parts.number).ec == std::errc{}) {
    parts.digits = name.size() - parts.prefix.size();
  }
  return parts;
}

// One name, or all of a range such as "db000..db006", with both its ends.
std::vector<std::string> read_databases(const Field& field) {
  const std::string text = field.text();
  const std::size_t dots = text.find("..");
  if (dots == std::string::npos) return {field.name()};

  const std::string last_name = field.checked_name(text.substr(dots + 2));
  const Numbered first = split_number(field.checked_name(text.substr(0, dots)));
  const Numbered last = split_number(last_name);
  const auto name = [&](std::uint64_t number) {
    return fmt::format("{}{:0{}}", first.prefix, number, first.digits);
  };
  if (first.digits == 0 || first.number > last.number || name(last.number) != last_name) {
    field.refuse("cannot read {}: write a rising range such as \"db000..db006\"", quote(text));
  } else if (last.number - first.number >= kMaxVolumes) {
    field.refuse("a group has at most {} volumes: shorten the range", kMaxVolumes);
  }
  std::vector<std::string> names;
  if (field.failed()) return names;
  for (std::uint64_t n = first.number; n <= last.number; ++n) names.push_back(name(n));
  return names;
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
