#include "setup/plan.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "config/address.h"
#include "config/quantity.h"

namespace tidemark::setup {
namespace {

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

Status check_plan(const Plan& plan) {
  if (plan.source.name == plan.standby.name) return fail("the two sites need different names");
  for (const SitePlan* site : {&plan.source, &plan.standby}) {
    if (site->hosts.empty()) return fail("site {} needs a host", config::quote(site->name));
  }
  if (plan.databases.empty() && plan.adoptions.empty()) {
    return fail("there is nothing to replicate: give --databases or --adopt");
  }
  for (const std::string& database : plan.databases) {
    if (!database.contains("..")) continue;  // The config would take it, all on one host.
    return fail("--databases {}: let the shell spell a range out, as in db{{000..399}}",
                config::quote(database));
  }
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
  return {};
}

toml::table describe_site(const Plan& plan, const SitePlan& site) {
  std::vector<std::string> hosts = site.etcd_hosts;
  // Two members would stop when either did.
  if (hosts.empty())
    hosts = {site.hosts.begin(), site.hosts.begin() + (site.hosts.size() < 3 ? 1 : 3)};
  toml::array etcd;
  for (const std::string& host : hosts) etcd.push_back(address_of(host, plan.port + 1));
  return toml::table{{"etcd", std::move(etcd)}};
}

void add_nodes(const Plan& plan, const SitePlan& site, toml::table& nodes) {
  for (std::size_t index = 0; index < site.hosts.size(); ++index) {
    const std::string name = node_name(site, index);
    toml::table node{{"site", site.name},
                     {"address", address_of(site.hosts[index], plan.port)},
                     {"data_dir", plan.data_dir + "/" + name}};
    if (plan.serves_http) node.insert("http_address", address_of(site.hosts[index], plan.port + 3));
    nodes.insert(name, std::move(node));
  }
}

// The volumes of one source host. Empty if it has none.
toml::table describe_volumes(const Plan& plan, std::size_t host) {
  const auto run_start = [&](std::size_t index) {
    const std::size_t hosts = plan.source.hosts.size();
    return (index * plan.databases.size() + hosts - 1) / hosts;
  };
  toml::table shard;
  toml::array databases;
  for (std::size_t i = run_start(host); i < run_start(host + 1); ++i) {
    databases.push_back(plan.databases[i]);
  }
  if (!databases.empty()) {
    shard.insert("databases", std::move(databases));
    shard.insert("log_size", plan.log_size);
    shard.insert("data_size", plan.data_size);
  }
  toml::array volumes;
  for (const Adoption& adoption : plan.adoptions) {
    if (adoption.host != plan.source.hosts[host]) continue;
    volumes.push_back(toml::table{
        {"name", adoption.volume},
        {"size", adoption.size},
        {"paths", on_one_line(toml::table{{node_name(plan.source, host), adoption.path}})}});
  }
  if (!volumes.empty()) shard.insert("volumes", std::move(volumes));
  return shard;
}

toml::table describe_shards(const Plan& plan) {
  toml::table shards;
  for (std::size_t host = 0; host < plan.source.hosts.size(); ++host) {
    toml::table shard = describe_volumes(plan, host);
    if (shard.empty()) continue;
    const std::size_t standby = shards.size() % plan.standby.hosts.size();
    shard.insert("home",
                 on_one_line(toml::table{{plan.source.name, node_name(plan.source, host)},
                                         {plan.standby.name, node_name(plan.standby, standby)}}));
    shards.insert(fmt::format("shard-{}", host), std::move(shard));
  }
  return shards;
}

}  // namespace

Result<std::string> write_out(const Plan& plan) {
  TRY(check_plan(plan));
  toml::table sites, nodes, replication, storage;
  for (const SitePlan* site : {&plan.source, &plan.standby}) {
    sites.insert(site->name, describe_site(plan, *site));
    add_nodes(plan, *site, nodes);
  }
  insert_if_given(replication, "bandwidth_cap", plan.bandwidth_cap);
  insert_if_given(storage, "journal_size", plan.journal_size);
  insert_if_given(storage, "save_size", plan.save_size);
  const toml::table group{{"group", plan.group},
                          {"first_source", plan.source.name},
                          {"replication", std::move(replication)},
                          {"storage", std::move(storage)},
                          {"sites", std::move(sites)},
                          {"nodes", std::move(nodes)},
                          {"shards", describe_shards(plan)}};
  std::ostringstream text;
  text << toml::toml_formatter(group, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace tidemark::setup
