#include "setup/etcd_settings.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "config/address.h"

namespace tidemark::setup {
namespace {

constexpr int kClientPort = 0, kPeerPort = 1;  // Above the port in the config.

std::string url_of(const config::Address& address, int port_step) {
  return "https://" + config::format_address(
                          {address.host, static_cast<std::uint16_t>(address.port + port_step)});
}

// etcd refuses to listen on a host name.
config::Address listener_for(const config::Address& address) {
  in_addr parsed{};
  const bool is_ip =
      address.host.contains(':') || inet_pton(AF_INET, address.host.c_str(), &parsed) == 1;
  return {is_ip ? address.host : "0.0.0.0", address.port};
}

// Beside the data of the site's nodes.
std::string data_dir_of(const config::Config& config, const config::Site& site,
                        const std::string& name) {
  const config::Node& node = config.nodes.at(config.nodes_of(site.name).front());
  return std::filesystem::path(node.data_dir).replace_filename(name);
}

}  // namespace

std::string etcd_member_name(const config::Site& site, std::size_t member) {
  return fmt::format("{}-etcd-{}", site.name, member);
}

std::string etcd_settings(const config::Config& config, const config::Site& site,
                          std::size_t member) {
  const std::string name = etcd_member_name(site, member);
  const config::Address& address = site.etcd.at(member);
  std::vector<std::string> cluster;
  cluster.reserve(site.etcd.size());
  for (std::size_t peer = 0; peer < site.etcd.size(); ++peer) {
    cluster.push_back(etcd_member_name(site, peer) + "=" + url_of(site.etcd[peer], kPeerPort));
  }

  std::string text;
  const auto set = [&](const std::string& key, const std::string& value) {
    text += fmt::format(
        "ETCD_{}=\"{}\"\n", key,
        absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"$", "\\$"}, {"`", "\\`"}}));
  };
  set("NAME", name);
  set("DATA_DIR", data_dir_of(config, site, name));
  set("LISTEN_CLIENT_URLS", url_of(listener_for(address), kClientPort));
  set("ADVERTISE_CLIENT_URLS", url_of(address, kClientPort));
  set("LISTEN_PEER_URLS", url_of(listener_for(address), kPeerPort));
  set("INITIAL_ADVERTISE_PEER_URLS", url_of(address, kPeerPort));
  set("INITIAL_CLUSTER", fmt::to_string(fmt::join(cluster, ",")));
  set("INITIAL_CLUSTER_TOKEN", config.group + "-" + site.name);
  set("INITIAL_CLUSTER_STATE", "new");
  for (const std::string prefix : {"", "PEER_"}) {
    set(prefix + "CLIENT_CERT_AUTH", "true");
    set(prefix + "TRUSTED_CA_FILE", kEtcdIssuers);
    set(prefix + "CERT_FILE", "tls/" + name + ".crt");
    set(prefix + "KEY_FILE", "tls/" + name + ".key");
  }
  text += "# A peer needs the site's certificate, but may call from any of its host's addresses.\n";
  text += "# From etcd 3.6 on, take EXPERIMENTAL_ out of this name.\n";
  set("EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION", "true");
  text += "# No cut commits during an election, and none ends if syncs take half its timeout.\n";
  set("HEARTBEAT_INTERVAL", "50");
  set("ELECTION_TIMEOUT", "750");
  set("PRE_VOTE", "true");
  text += "# The commit record is rewritten about 40 times a second.\n";
  set("AUTO_COMPACTION_MODE", "revision");
  set("AUTO_COMPACTION_RETENTION", "10000");
  set("SNAPSHOT_COUNT", "10000");
  set("LOGGER", "zap");
  set("LOG_LEVEL", "warn");
  return with_refusals(text);
}

std::string with_members_of(const std::string& fresh, const std::string& settings) {
  auto lists_members = [](const std::string& line) {
    return line.starts_with("ETCD_INITIAL_CLUSTER=");
  };
  const std::vector<std::string> fresh_lines = absl::StrSplit(fresh, '\n');
  std::vector<std::string> lines = absl::StrSplit(settings, '\n');
  std::ranges::replace_if(lines, lists_members, *std::ranges::find_if(fresh_lines, lists_members));
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::string with_refusals(std::string settings) {
  for (const char* key : {"ETCD_CLIENT_CRL_FILE", "ETCD_PEER_CRL_FILE"}) {
    if (("\n" + settings).contains(fmt::format("\n{}=", key))) continue;
    if (!settings.ends_with('\n')) settings += '\n';
    settings += fmt::format("{}=\"{}\"\n", key, kEtcdRefusals);
  }
  return settings;
}

}  // namespace tidemark::setup
