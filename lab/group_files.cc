#include "lab/group_files.h"

#include <toml++/toml.h>

#include <random>
#include <sstream>

#include "config/load.h"
#include "pki/issue.h"

namespace tidemark::lab {
namespace {

constexpr const char* kGroup = "lab";

toml::table describe_sites(const Layout& layout) {
  toml::table sites;
  for (const Site site : kSites) {
    toml::array etcd;
    for (const Member& member : layout.etcd_of(site)) etcd.push_back(member.endpoint());
    sites.insert(name_of(site), toml::table{{"etcd", std::move(etcd)}});
  }
  return sites;
}

toml::table describe_node(const Layout& layout, const Member& node) {
  std::mt19937_64 random(std::random_device{}());
  std::uniform_int_distribution<std::int64_t> offset_us(0, 6h / 1us);
  std::uniform_int_distribution<int> drift_ppm(-50, 50);
  return toml::table{{"site", name_of(node.site)},
                     {"address", node.endpoint()},
                     {"data_dir", layout.data_of(node).string()},
                     {"nbd_socket", layout.nbd_socket_of(node).string()},
                     {"clock_offset", fmt::format("{}us", offset_us(random))},
                     {"clock_drift_ppm", 1.0 * drift_ppm(random)}};
}

toml::table describe_nodes(const Layout& layout, const Options& options) {
  toml::table nodes;
  for (const Site site : kSites) {
    const Members members = layout.nodes_of(site);
    for (std::size_t index = 0; index < members.size(); ++index) {
      toml::table node = describe_node(layout, members[index]);
      if (options.racks) {
        node.insert("rack", fmt::format("rack-{}", index * *options.racks / members.size()));
      }
      if (options.has_status_pages) {
        node.insert("http_address", fmt::format("{}:{}", members[index].address, kHttpPort));
      }
      nodes.insert(members[index].name, std::move(node));
    }
  }
  return nodes;
}

toml::table describe_volume(const std::string& name, std::uint64_t size) {
  return toml::table{{"name", name}, {"size", fmt::format("{}B", size)}};
}

toml::table describe_shard(const Member& east, const Member& west, toml::array volumes) {
  toml::table home{{"east", east.name}, {"west", west.name}};
  home.is_inline(true);
  return toml::table{{"home", std::move(home)}, {"volumes", std::move(volumes)}};
}

// Shard N is at home on node N, modulo the site's nodes. One with no volume is left out.
toml::table describe_shards(const Layout& layout, const Options& options) {
  const int count = options.hosts * options.shards_per_host;
  const int databases = options.databases.value_or(std::max(2 * options.hosts, count));
  std::vector<toml::array> volumes(count);
  const auto place = [&](int database, std::string_view kind, int shard) {
    volumes[shard % count].push_back(toml::table{
        {"name", fmt::format("db{:03}.{}", database, kind)}, {"size", options.volume_size}});
  };
  for (int database = 0; database < databases; ++database) {
    place(database, "log", database);
    place(database, "data", options.split ? database + 1 : database);
  }
  const Members east = layout.nodes_of(Site::kEast);
  const Members west = layout.nodes_of(Site::kWest);
  toml::table shards;
  for (std::size_t shard = 0; shard < volumes.size(); ++shard) {
    if (volumes[shard].empty()) continue;
    shards.insert(fmt::format("mbx{:03}", shard),
                  describe_shard(east[shard % east.size()], west[shard % west.size()],
                                 std::move(volumes[shard])));
  }
  return shards;
}

void merge(toml::table& base, const toml::table& changes) {
  for (const auto& [key, value] : changes) {
    if (auto* inner = base[key].as_table(); inner != nullptr && value.is_table()) {
      merge(*inner, *value.as_table());
    } else {
      base.insert_or_assign(key, value);
    }
  }
}

// A setting is a line of TOML, except that a string needs no quotes.
Result<toml::table> parse_setting(const std::string& setting) {
  const auto equals = setting.find('=');
  if (equals == std::string::npos) return fail("--set {}: write TABLE.KEY=VALUE", setting);
  std::ostringstream quoted;
  quoted << setting.substr(0, equals + 1) << toml::value(setting.substr(equals + 1));
  std::string problem;
  for (const auto& line : {setting, quoted.str()}) {
    try {
      return toml::parse(line);
    } catch (const toml::parse_error& error) {
      problem = error.description();
    }
  }
  return fail("--set {}: {}", setting, problem);
}

Status save(const Layout& layout, const toml::table& group) {
  std::ostringstream text;
  text << toml::toml_formatter(group, toml::format_flags::allow_unicode_strings) << '\n';
  TRY(write_file(layout.config_file(), text.str()));
  TRY(config::load_config(layout.config_file()));
  return {};
}

Status edit(const Layout& layout, const std::function<void(toml::table&)>& change) {
  toml::table group = toml::parse(read_file(layout.config_file()));
  change(group);
  return save(layout, group);
}

// Gives the shard's other volumes.
toml::array& drop_volume(toml::table& group, const std::string& shard, const std::string& volume) {
  auto& volumes = group["shards"][shard]["volumes"].ref<toml::array>();
  const auto found = std::find_if(volumes.begin(), volumes.end(), [&](const toml::node& entry) {
    return entry.at_path("name") == volume;
  });
  if (found != volumes.end()) volumes.erase(found);
  return volumes;
}

}  // namespace

Status write_config(const Layout& layout, const Options& options) {
  toml::table replication{{"enabled", options.replicate}};
  if (options.bandwidth_cap) replication.insert("bandwidth_cap", *options.bandwidth_cap);
  toml::table storage{{"journal_size", options.journal_size}};
  if (options.save_size) storage.insert("save_size", *options.save_size);
  toml::table group{{"group", kGroup},
                    {"first_source", name_of(Site::kEast)},
                    {"tls_dir", layout.tls_folder().string()},
                    {"replication", std::move(replication)},
                    {"storage", std::move(storage)},
                    {"sites", describe_sites(layout)},
                    {"nodes", describe_nodes(layout, options)},
                    {"shards", describe_shards(layout, options)}};
  for (const auto& setting : options.settings) {
    const auto change = parse_setting(setting);
    TRY(change);
    merge(group, *change);
  }
  return save(layout, group);
}

Status write_certificates(const Layout& layout) {
  TRY(pki::make_authority(layout.tls_folder(), kGroup));
  for (const Member& member : layout.everyone()) TRY(write_certificate(layout, member));
  return pki::issue(layout.tls_folder(), {kGroup, "operator", pki::Role::kOperator});
}

Status write_certificate(const Layout& layout, const Member& member) {
  const auto role = member.is_node() ? pki::Role::kNode : pki::Role::kEtcd;
  return pki::issue(layout.tls_folder(), {kGroup, member.name, role, {member.address}});
}

Status set_volume(const Layout& layout, const std::string& shard, const std::string& volume,
                  std::uint64_t size) {
  return edit(layout, [&](toml::table& group) {
    drop_volume(group, shard, volume).push_back(describe_volume(volume, size));
  });
}

Status remove_volume(const Layout& layout, const std::string& shard, const std::string& volume) {
  return edit(layout, [&](toml::table& group) { drop_volume(group, shard, volume); });
}

Status add_host(const Layout& layout, const Member& host, const std::string& shard,
                const std::string& volume, std::uint64_t size) {
  return edit(layout, [&](toml::table& group) {
    group["nodes"].ref<toml::table>().insert(host.name, describe_node(layout, host));
    group["shards"].ref<toml::table>().insert(
        shard, describe_shard(host, layout.nodes_of(Site::kWest).front(),
                              toml::array{describe_volume(volume, size)}));
  });
}

Status remove_host(const Layout& layout, const Member& host, const std::string& shard) {
  return edit(layout, [&](toml::table& group) {
    group["nodes"].ref<toml::table>().erase(host.name);
    group["shards"].ref<toml::table>().erase(shard);
  });
}

}  // namespace tidemark::lab
