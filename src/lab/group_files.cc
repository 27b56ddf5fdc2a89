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

toml::table describe_nodes(const Layout& layout) {
  std::mt19937_64 random(std::random_device{}());
  std::uniform_int_distribution<std::int64_t> offset_us(0, 6h / 1us);
  std::uniform_int_distribution<int> drift_ppm(-50, 50);
  toml::table nodes;
  for (const Member& node : layout.everyone()) {
    if (!node.is_node()) continue;
    nodes.insert(node.name, toml::table{{"site", name_of(node.site)},
                                        {"address", node.endpoint()},
                                        {"data_dir", layout.data_of(node).string()},
                                        {"nbd_socket", layout.nbd_socket_of(node).string()},
                                        {"clock_offset", fmt::format("{}us", offset_us(random))},
                                        {"clock_drift_ppm", 1.0 * drift_ppm(random)}});
  }
  return nodes;
}

// One shard for each host that has a volume.
toml::table describe_shards(const Layout& layout, const Options& options) {
  std::vector<toml::array> volumes(options.hosts);
  const auto place = [&](int database, std::string_view kind, int host) {
    volumes[host % options.hosts].push_back(toml::table{
        {"name", fmt::format("db{:03}.{}", database, kind)}, {"size", options.volume_size}});
  };
  for (int database = 0; database < options.databases.value_or(2 * options.hosts); ++database) {
    place(database, "log", database);
    place(database, "data", options.split ? database + 1 : database);
  }
  const Members east = layout.nodes_of(Site::kEast);
  const Members west = layout.nodes_of(Site::kWest);
  toml::table shards;
  for (std::size_t host = 0; host < volumes.size(); ++host) {
    if (volumes[host].empty()) continue;
    toml::table home{{"east", east[host].name}, {"west", west[host % west.size()].name}};
    home.is_inline(true);
    shards.insert(fmt::format("mbx{:03}", host),
                  toml::table{{"home", std::move(home)}, {"volumes", std::move(volumes[host])}});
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
                    {"nodes", describe_nodes(layout)},
                    {"shards", describe_shards(layout, options)}};
  for (const auto& setting : options.settings) {
    const auto change = parse_setting(setting);
    TRY(change);
    merge(group, *change);
  }
  std::ostringstream text;
  text << toml::toml_formatter(group, toml::format_flags::allow_unicode_strings) << '\n';
  TRY(write_file(layout.config_file(), text.str()));
  TRY(config::load_config(layout.config_file()));
  return {};
}

Status write_certificates(const Layout& layout) {
  const std::string folder = layout.tls_folder();
  TRY(pki::make_authority(folder, kGroup));
  for (const Member& member : layout.everyone()) {
    const auto role = member.is_node() ? pki::Role::kNode : pki::Role::kEtcd;
    TRY(pki::issue(folder, {kGroup, member.name, role, {member.address}}));
  }
  return pki::issue(folder, {kGroup, "operator", pki::Role::kOperator});
}

}  // namespace tidemark::lab
