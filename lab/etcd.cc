#include "lab/etcd.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidemark::lab {
namespace {

std::string client_url(const Member& member) { return "https://" + member.endpoint(); }
std::string peer_url(const Member& member) {
  return fmt::format("https://{}:{}", member.address, kEtcdPeerPort);
}

Path wiped_mark(const Layout& layout, const Member& member) {
  return layout.data_folder() / (member.name + ".wiped");
}

Result<std::string> etcdctl(const Layout& layout, const Members& asked,
                            const std::vector<std::string>& words) {
  std::vector<std::string> urls;
  std::ranges::transform(asked, std::back_inserter(urls), client_url);
  Command command{{"etcdctl", fmt::format("--endpoints={}", fmt::join(urls, ",")), "--cacert",
                   layout.tls_file("ca", "crt"), "--cert", layout.tls_file("operator", "crt"),
                   "--key", layout.tls_file("operator", "key"), "--command-timeout=3s",
                   "--write-out=json"}};
  command.argv.insert(command.argv.end(), words.begin(), words.end());
  return run(command);
}

// Safe to repeat after a failure at any step.
Status replace_identity(const Layout& layout, const Member& member) {
  Members others = layout.etcd_of(member.site);
  std::erase_if(others, [&](const Member& peer) { return peer.name == member.name; });
  const auto list = etcdctl(layout, others, {"member", "list"});
  TRY(list);
  const auto cluster = nlohmann::json::parse(*list);
  for (const auto& known : cluster.at("members")) {
    if (known.at("peerURLs").at(0) != peer_url(member)) continue;
    const auto id = fmt::format("{:x}", known.at("ID").get<std::uint64_t>());
    TRY(etcdctl(layout, others, {"member", "remove", id}));
  }
  TRY(etcdctl(layout, others, {"member", "add", member.name, "--peer-urls", peer_url(member)}));
  return {};
}

}  // namespace

Result<std::int64_t> count_writes(const Layout& layout, Site site, const std::string& key) {
  const auto text = etcdctl(layout, layout.etcd_of(site), {"get", key});
  TRY(text);
  return nlohmann::json::parse(*text).value("/kvs/0/version"_json_pointer, std::int64_t{0});
}

Status note_wiped(const Layout& layout, const Member& member) {
  const Members cluster = layout.etcd_of(member.site);
  if (std::ranges::any_of(cluster, [&](const Member& m) { return exists(layout.data_of(m)); })) {
    return write_file(wiped_mark(layout, member), "");
  }
  for (const Member& peer : cluster) std::filesystem::remove(wiped_mark(layout, peer));
  return {};
}

bool needs_new_identity(const Layout& layout, const Member& member) {
  return exists(wiped_mark(layout, member)) && !exists(layout.data_of(member) / "member" / "wal");
}

Result<std::vector<std::string>> prepare_etcd(const Layout& layout, const Member& member) {
  const bool joins = needs_new_identity(layout, member);
  if (joins) {
    Status replaced;
    TRY(poll_until(20s, 200ms,
                   [&] { return (replaced = replace_identity(layout, member)).has_value(); }));
    if (!replaced) {
      return fail("{} was wiped, and needs both other members to take it back. {}", member.name,
                  replaced.error().message);
    }
  }
  std::vector<std::string> cluster;
  for (const Member& peer : layout.etcd_of(member.site)) {
    cluster.push_back(peer.name + "=" + peer_url(peer));
  }
  std::vector<std::string> argv{
      "env",
      "GOMAXPROCS=2",  // Idle threads on every core would spin beside the nodes.
      "etcd",
      "--name=" + member.name,
      "--data-dir=" + layout.data_of(member).string(),
      "--listen-client-urls=" + client_url(member),
      "--advertise-client-urls=" + client_url(member),
      "--listen-peer-urls=" + peer_url(member),
      "--initial-advertise-peer-urls=" + peer_url(member),
      fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
      fmt::format("--initial-cluster-state={}", joins ? "existing" : "new"),
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",  // A member that returns from a pause does not unseat the leader.
      "--strict-reconfig-check=false",  // Or a replacement waits for 5 s of full health.
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--logger=zap",
      "--log-level=warn"};
  for (const std::string prefix : {"--", "--peer-"}) {
    argv.push_back(prefix + "client-cert-auth");
    argv.push_back(prefix + "trusted-ca-file=" + layout.tls_file("ca", "crt").string());
    argv.push_back(prefix + "cert-file=" + layout.tls_file(member.name, "crt").string());
    argv.push_back(prefix + "key-file=" + layout.tls_file(member.name, "key").string());
  }
  return argv;
}

}  // namespace tidemark::lab
