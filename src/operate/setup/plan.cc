#include "setup/plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <toml++/toml.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <sstream>

#include "config/address.h"
#include "config/quantity.h"
#include "config/range.h"

namespace tidemark::setup {
namespace {

constexpr std::size_t kEtcdMembers = 3;  // The fewest that outlast the loss of one.

std::string node_name(const SitePlan& site, std::size_t index) {
  return fmt::format("{}-{}", site.name, index);
}

std::string address_of(const std::string& host, int port) {
  return config::format_address({host, static_cast<std::uint16_t>(port)});
}

toml::table on_one_line(toml::table table) {
  table.is_inline(true);
  return table;
}

void insert_if_given(toml::table& table, const char* key, const std::string& value) {
  if (!value.empty()) table.insert(key, value);
}

// Lists are often pasted or read from a file, so white space parts words too.
Status spell_out(const std::string& option, std::vector<std::string>& list) {
  std::vector<std::string> names;
  for (const std::string& item : list) {
    for (const auto word : absl::StrSplit(absl::StripPrefix(item, "\xEF\xBB\xBF"),
                                          absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty())) {
      const auto range = config::expand_range(std::string(word));
      if (!range) return fail("{}: {}", option, range.error().message);
      names.insert(names.end(), range->begin(), range->end());
    }
  }
  list = std::move(names);
  return {};
}

// Gives the host as the config will have it.
Result<std::string> read_host(const std::string& option, const std::string& host) {
  const auto address =
      config::parse_address(host.starts_with('[') ? host + ":1" : address_of(host, 1));
  if (address) return address->host;
  return fail(
      "{}: {} is not a host: give a name or an address with no port, or a range such as "
      "192.0.2.1..192.0.2.60",
      option, config::quote(host));
}

Status spell_out_hosts(const std::string& option, std::vector<std::string>& hosts) {
  TRY(spell_out(option, hosts));
  std::set<std::string> seen;
  for (std::string& host : hosts) {
    const auto read = read_host(option, host);
    TRY(read);
    host = *read;
    if (!seen.insert(host).second) return fail("{} has {} twice", option, host);
  }
  return {};
}

Status spell_out_lists(Plan& plan) {
  TRY(spell_out_hosts("--source-hosts", plan.source.hosts));
  TRY(spell_out_hosts("--source-etcd", plan.source.etcd_hosts));
  TRY(spell_out_hosts("--standby-hosts", plan.standby.hosts));
  TRY(spell_out_hosts("--standby-etcd", plan.standby.etcd_hosts));
  for (Rack& rack : plan.racks) TRY(spell_out_hosts("--rack", rack.hosts));
  for (Adoption& adoption : plan.adoptions) {
    const auto host = read_host("--adopt", adoption.host);
    TRY(host);
    adoption.host = *host;
  }
  return spell_out("--databases", plan.databases);
}

// The config would read "2048" as bytes, which nobody means for a database.
Status check_unit(const char* option, const std::string& size) {
  std::uint64_t bytes = 0;
  if (!absl::SimpleAtoi(size, &bytes) || bytes >= kMiB) return {};
  return fail("{0} {1} would be {1} bytes: add a unit, as in {1}GiB", option, bytes);
}

// Empty if it is in none.
std::string rack_of(const Plan& plan, const std::string& host) {
  const auto rack = std::ranges::find_if(
      plan.racks, [&](const Rack& one) { return std::ranges::count(one.hosts, host) > 0; });
  return rack == plan.racks.end() ? "" : rack->name;
}

Status check_rack(const Plan& plan, const Rack& rack) {
  if (rack.name.empty() || rack.hosts.empty()) return fail("--rack takes a name, and then hosts");
  for (const std::string& host : rack.hosts) {
    if (std::ranges::count(plan.source.hosts, host) +
            std::ranges::count(plan.standby.hosts, host) ==
        0) {
      return fail("--rack {}: {} is not among --source-hosts or --standby-hosts",
                  config::quote(rack.name), config::quote(host));
    }
    if (rack_of(plan, host) == rack.name) continue;
    return fail("{} is in two racks, {} and {}", host, config::quote(rack_of(plan, host)),
                config::quote(rack.name));
  }
  return {};
}

// A site stops with its etcd, and a host that runs the only member is its own witness.
Status check_etcd(const char* role, const SitePlan& site) {
  if (!site.etcd_hosts.empty() || site.hosts.size() >= kEtcdMembers) return {};
  return fail(
      "site {} has too few hosts for an etcd that outlasts the loss of one machine. Give --{}-etcd "
      "three hosts, which need not be nodes. For a trial, give it one",
      config::quote(site.name), role);
}

Status check_plan(const Plan& plan) {
  if (plan.source.name == plan.standby.name) return fail("the two sites need different names");
  for (const SitePlan* site : {&plan.source, &plan.standby}) {
    if (site->hosts.empty()) return fail("site {} needs a host", config::quote(site->name));
  }
  for (const std::string& host : plan.source.hosts) {
    if (std::ranges::count(plan.standby.hosts, host) == 0) continue;
    return fail("{} is in both sites. On one machine, use 127.0.0.1, 127.0.0.2 and so on", host);
  }
  if (plan.databases.empty() && plan.adoptions.empty()) {
    return fail("there is nothing to replicate: give --databases or --adopt");
  }
  for (const Rack& rack : plan.racks) TRY(check_rack(plan, rack));
  TRY(check_unit("--log-size", plan.log_size));
  TRY(check_unit("--data-size", plan.data_size));
  if (!plan.data_dir.starts_with('/')) {
    return fail("--data-dir names a folder on every host, so it must be absolute");
  }
  for (const Adoption& adoption : plan.adoptions) {
    if (!adoption.path.starts_with('/')) {
      return fail("--adopt {}: the path must be absolute", config::quote(adoption.volume));
    }
    if (std::ranges::count(plan.source.hosts, adoption.host) == 0) {
      return fail("--adopt {}: {} is not among --source-hosts", config::quote(adoption.volume),
                  config::quote(adoption.host));
    }
  }
  TRY(check_etcd("source", plan.source));
  return check_etcd("standby", plan.standby);
}

std::vector<std::string> etcd_hosts_of(const Plan& plan, const SitePlan& site) {
  if (!site.etcd_hosts.empty()) return site.etcd_hosts;
  std::vector<std::string> hosts, others;
  std::set<std::string> racks;
  for (const std::string& host : site.hosts) {
    const std::string rack = rack_of(plan, host);
    (rack.empty() || racks.insert(rack).second ? hosts : others).push_back(host);
  }
  hosts.insert(hosts.end(), others.begin(), others.end());
  hosts.resize(kEtcdMembers);
  return hosts;
}

toml::table describe_site(const Plan& plan, const SitePlan& site) {
  toml::array etcd;
  for (const std::string& host : etcd_hosts_of(plan, site))
    etcd.push_back(address_of(host, plan.port + 1));
  return toml::table{{"etcd", std::move(etcd)}};
}

void add_nodes(const Plan& plan, const SitePlan& site, toml::table& nodes) {
  for (std::size_t index = 0; index < site.hosts.size(); ++index) {
    const std::string name = node_name(site, index);
    toml::table node{{"site", site.name},
                     {"address", address_of(site.hosts[index], plan.port)},
                     {"data_dir", plan.data_dir + "/" + name}};
    insert_if_given(node, "rack", rack_of(plan, site.hosts[index]));
    if (plan.serves_http) node.insert("http_address", address_of(site.hosts[index], plan.port + 3));
    if (plan.serves_nbds) node.insert("nbds_address", address_of(site.hosts[index], plan.port + 4));
    nodes.insert(name, std::move(node));
  }
}

std::string database_of(const Adoption& adoption) {
  return adoption.volume.substr(0, adoption.volume.find('.'));
}

// Those that are to be made on one source host.
std::vector<std::string> databases_on(const Plan& plan, std::size_t host) {
  const auto start = [&](std::size_t index) {
    const std::size_t hosts = plan.source.hosts.size();
    return plan.databases.begin() +
           static_cast<std::ptrdiff_t>((index * plan.databases.size() + hosts - 1) / hosts);
  };
  return {start(host), start(host + 1)};
}

// The volumes of each shard of one source host. No database is parted, and no shard is empty.
std::vector<toml::table> describe_volumes(const Plan& plan, std::size_t host) {
  const std::vector<std::string> made = databases_on(plan, host);
  auto adopted = plan.adoptions | std::views::filter([&](const Adoption& adoption) {
                   return adoption.host == plan.source.hosts[host];
                 });
  std::vector<std::string> all = made;
  for (const Adoption& adoption : adopted) {
    if (std::ranges::count(all, database_of(adoption)) == 0) all.push_back(database_of(adoption));
  }
  std::vector<toml::table> shards(std::min(plan.shards_per_host, all.size()));
  const auto append = [&](std::size_t database, const char* key, auto value) -> toml::table& {
    toml::table& shard = shards[database * shards.size() / all.size()];
    shard.emplace<toml::array>(key).first->second.as_array()->push_back(std::move(value));
    return shard;
  };
  for (std::size_t database = 0; database < made.size(); ++database) {
    toml::table& shard = append(database, "databases", made[database]);
    shard.insert("log_size", plan.log_size);
    shard.insert("data_size", plan.data_size);
  }
  for (const Adoption& adoption : adopted) {
    append(std::ranges::find(all, database_of(adoption)) - all.begin(), "volumes",
           toml::table{
               {"name", adoption.volume},
               {"size", adoption.size},
               {"paths", on_one_line(toml::table{{node_name(plan.source, host), adoption.path}})}});
  }
  return shards;
}

toml::table describe_shards(const Plan& plan) {
  toml::table shards;
  for (std::size_t host = 0; host < plan.source.hosts.size(); ++host) {
    std::size_t number = 0;
    for (toml::table& shard : describe_volumes(plan, host)) {
      const std::size_t standby = shards.size() % plan.standby.hosts.size();
      shard.insert("home",
                   on_one_line(toml::table{{plan.source.name, node_name(plan.source, host)},
                                           {plan.standby.name, node_name(plan.standby, standby)}}));
      shards.insert(plan.shards_per_host == 1 ? fmt::format("shard-{}", host)
                                              : fmt::format("shard-{}-{}", host, number++),
                    std::move(shard));
    }
  }
  return shards;
}

}  // namespace

Result<std::string> write_out(Plan plan) {
  TRY(spell_out_lists(plan));
  TRY(check_plan(plan));
  toml::table sites, nodes, replication, storage, history;
  for (const SitePlan* site : {&plan.source, &plan.standby}) {
    sites.insert(site->name, describe_site(plan, *site));
    add_nodes(plan, *site, nodes);
  }
  if (plan.source_copies > 1 && plan.source.hosts.size() > 1) {
    replication.insert("source_copies", plan.source_copies);
  }
  insert_if_given(replication, "bandwidth_cap", plan.bandwidth_cap);
  insert_if_given(storage, "journal_size", plan.journal_size);
  insert_if_given(storage, "save_size", plan.save_size);
  insert_if_given(history, "window", plan.history_window);
  insert_if_given(history, "size", plan.history_size);
  toml::table group{{"group", plan.group},
                    {"first_source", plan.source.name},
                    {"replication", std::move(replication)},
                    {"storage", std::move(storage)},
                    {"failover", toml::table{{"rebuild_after", "30 min"}}},
                    {"sites", std::move(sites)},
                    {"nodes", std::move(nodes)},
                    {"shards", describe_shards(plan)}};
  if (!history.empty()) group.insert("history", std::move(history));
  std::ostringstream text;
  text << toml::toml_formatter(group, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace tidemark::setup
