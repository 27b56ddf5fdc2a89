#include "setup/bundles.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <set>

#include "config/address.h"
#include "config/load.h"
#include "env/whole_file.h"
#include "os/descriptor.h"
#include "os/disk.h"
#include "pki/authority.h"
#include "pki/issue.h"
#include "pki/named_key.h"
#include "pki/revocation_list.h"
#include "setup/etcd_settings.h"
#include "setup/serials.h"

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kConfig = "cluster.toml";
constexpr const char* kOperators = "_operators";  // An issuer. No site can have this name.
constexpr const char* kNamedKeys = "_named";      // Another, which no etcd admits.

struct Holder {
  pki::Subject subject;
  std::string issuer;  // Its site, or kOperators.
  fs::path bundle;
  std::string etcd_settings;  // Only for a member of etcd.
};

std::int64_t birth_of(const std::string& name, const config::Config& config) {
  return pki::subject_in(config.tls_dir, name).value_or(pki::Subject()).born_unix_ms;
}

Result<std::vector<Holder>> holders_of(const config::Config& config, const fs::path& dir) {
  const std::int64_t born = birth_of("operator", config);
  std::vector<Holder> holders{{{config.group, "operator", pki::Role::kOperator, {}, born},
                               born == 0 ? kOperators : kNamedKeys,
                               dir / "operator"}};
  for (const auto& [name, node] : config.nodes) {
    const std::string& host = node.address.host;
    std::vector hosts{host};
    const std::string other =
        config::as_reached(node.nbds_address.value_or(node.address), node).host;
    if (other != host) hosts.push_back(other);
    holders.push_back({{config.group, name, pki::Role::kNode, hosts, birth_of(name, config)},
                       node.site,
                       dir / "hosts" / host});
  }
  std::set<std::string> etcd_hosts;
  for (const auto& [site_name, site] : config.sites) {
    for (std::size_t member = 0; member < site.etcd.size(); ++member) {
      const std::string name = etcd_member_name(site, member);
      const std::string& host = site.etcd[member].host;
      if (config.nodes.contains(name)) return fail("{} is the name of an etcd member", name);
      if (!etcd_hosts.insert(host).second) return fail("{} cannot run two etcd members", host);
      holders.push_back({{config.group, name, pki::Role::kEtcd, {host}},
                         site_name,
                         dir / "hosts" / host,
                         etcd_settings(config, site, member)});
    }
  }
  return holders;
}

// It is for its owner only, as is a folder made for it.
Status replace_file(const fs::path& path, ByteView content) {
  os::Disk disk;
  return env::replace_file(disk, path, content);
}

Result<Bytes> read_file(const fs::path& path) {
  os::Disk disk;
  return env::read_file(disk, path, config::kMaxConfigBytes);
}

Status copy_into(const fs::path& folder, const fs::path& original) {
  const auto content = read_file(original);
  TRY(content);
  return replace_file(folder / original.filename(), *content);
}

// The issuers whose holders may use the site's etcd: the site's own, and that of the operator's key
// from `init`, until that is replaced.
Result<Bytes> issuers_for(const std::string& site, const config::Config& config) {
  Bytes certificates;
  for (const std::string& issuer : {site, std::string(kOperators)}) {
    if (issuer == kOperators && birth_of("operator", config) != 0) continue;
    const auto path = pki::make_issuer(config.tls_dir, config.group, issuer);
    TRY(path);
    const auto certificate = read_file(*path);
    TRY(certificate);
    certificates += *certificate;
  }
  return certificates;
}

// qemu checks its own certificate against ca-cert.pem, so that has the issuer too.
Status write_nbd_certificates(const fs::path& tls, const std::string& name) {
  const auto authority = read_file(tls / "ca.crt");
  TRY(authority);
  const auto chain = read_file(tls / (name + ".crt"));
  TRY(chain);
  const auto key = read_file(tls / (name + ".key"));
  TRY(key);
  const fs::path folder = tls / kNbdCertificates;
  TRY(replace_file(folder / "ca-cert.pem", *authority + chain->substr(chain->rfind("-----BEGIN"))));
  TRY(replace_file(folder / "client-cert.pem", *chain));
  return replace_file(folder / "client-key.pem", *key);
}

// An unedited copy that differs is older than the folder's config, and the hosts' bundles have it
// too.
bool has_operator_edited(const std::vector<Holder>& holders, const fs::path& dir) {
  const fs::path path = holders.front().bundle / kConfig;
  const auto text = read_file(path);
  if (!text) return text.error().code != ENOENT;
  if (read_file(dir / kConfig) == *text) return false;
  std::error_code ignored;
  return fs::last_write_time(path, ignored) > fs::last_write_time(dir / kConfig, ignored) ||
         std::none_of(holders.begin() + 1, holders.end(), [&](const Holder& host) {
           return read_file(host.bundle / kConfig) == *text;
         });
}

Status add_to_bundle(const Holder& holder, const config::Config& config, const fs::path& dir,
                     bool with_config) {
  const std::string& name = holder.subject.name;
  for (const std::string& file : {std::string("ca.crt"), name + ".key", name + ".crt"}) {
    TRY(copy_into(holder.bundle / "tls", dir / "tls" / file));
  }
  if (holder.subject.role == pki::Role::kNode) {
    TRY(copy_into(holder.bundle / "tls", dir / "tls" / pki::kMarksSecret));
  }
  if (holder.subject.role == pki::Role::kOperator) {
    for (const fs::path& folder : {dir, holder.bundle})
      TRY(write_nbd_certificates(folder / "tls", name));
  }
  if (holder.etcd_settings.empty())
    return with_config ? copy_into(holder.bundle, dir / kConfig) : Status{};
  const auto admitted = issuers_for(holder.issuer, config);
  TRY(admitted);
  TRY(replace_file(holder.bundle / kEtcdIssuers, *admitted));
  const auto refused = refused_serials(config.tls_dir);
  TRY(refused);
  const auto refusals = pki::make_revocation_list(config.tls_dir, *refused);
  TRY(refusals);
  TRY(replace_file(holder.bundle / kEtcdRefusals, *refusals));
  const fs::path settings = holder.bundle / "etcd.env";
  if (!fs::exists(settings)) return replace_file(settings, holder.etcd_settings);
  const auto present = read_file(settings);
  TRY(present);
  // A member whose settings name the list admits nobody without it, and older hosts have none.
  return replace_file(
      settings,
      with_members_of(holder.etcd_settings, refused->empty() ? *present : with_refusals(*present)));
}

// A host would start etcd on it, as a member that its site no longer has.
Status drop_former_etcd_settings(const std::vector<Holder>& holders) {
  os::Disk disk;
  for (const Holder& holder : holders) {
    const bool runs_etcd = std::ranges::any_of(holders, [&](const Holder& other) {
      return other.bundle == holder.bundle && !other.etcd_settings.empty();
    });
    if (!runs_etcd) TRY(disk.remove(holder.bundle / "etcd.env"));
  }
  return {};
}

// In the form of Prometheus's file-based service discovery.
Status write_scrape_targets(const config::Config& config, const fs::path& dir) {
  std::string targets;
  for (const auto& [name, node] : config.nodes) {
    if (!node.http_address) continue;
    const config::Address address = config::as_reached(*node.http_address, node);
    targets += fmt::format("    - \"{}\"\n", config::format_address(address));
  }
  if (targets.empty()) return {};
  return replace_file(dir / "tidemark-targets.yml", "- targets:\n" + targets);
}

Result<config::Config> fill_new_folder(const fs::path& dir, const std::string& config_text,
                                       const std::string& group) {
  TRY(replace_file(dir / kConfig, config_text));
  TRY(pki::make_authority(dir / "tls", group));
  return renew_bundles(dir, pki::kCertificateLife);
}

Result<config::Config> load_group_folder(const std::string& dir) {
  const fs::path folder = fs::absolute(dir);
  auto config = config::load_config(folder / kConfig);
  TRY(config);
  std::error_code ignored;
  if (!fs::exists(folder / "tls" / "ca.key", ignored) ||
      !fs::equivalent(config->tls_dir, folder / "tls", ignored)) {
    return fail(
        "{} lacks tls/ca.key, or sets another tls_dir: name the folder that `tidemark init` made",
        dir);
  }
  return config;
}

// The old certificate goes last. So a renewal after a crash never gives the old key the new birth.
Status certify_new_key(const config::Config& config, const Holder& holder, std::chrono::days life) {
  const std::string& name = holder.subject.name;
  TRY(pki::make_issuer(config.tls_dir, config.group, holder.issuer));
  TRY(os::Disk().remove(fmt::format("{}/{}.key", config.tls_dir, name)));
  TRY(pki::issue(config.tls_dir, holder.subject, life, holder.issuer));
  TRY(pki::inspect(config.tls_dir, name));
  return {};
}

Status make_named_bundle(const Holder& holder, const fs::path& dir) {
  const std::string& name = holder.subject.name;
  TRY(copy_into(holder.bundle / "tls", dir / "tls" / "ca.crt"));
  for (const std::string& file : {name + ".key", name + ".crt"}) {
    TRY(copy_into(holder.bundle / "tls", dir / "tls" / file));
    TRY(os::Disk().remove(dir / "tls" / file));
  }
  TRY(write_nbd_certificates(holder.bundle / "tls", name));
  const auto text = read_file(dir / kConfig);
  TRY(text);
  const std::regex own_folder(R"((^|\n)tls_dir *=.*\n)");
  return replace_file(holder.bundle / kConfig, std::regex_replace(*text, own_folder, "$1"));
}

}  // namespace

Result<config::Config> make_group_folder(const std::string& dir, const std::string& config_text) {
  const auto config = config::parse_config(config_text, kConfig);
  if (!config) {
    // Without line numbers, since there is no file to look them up in.
    const std::regex line_numbers(R"(^\S+| \(line \d+\))");
    return fail("the config would be wrong:{}",
                std::regex_replace(config.error().message, line_numbers, ""));
  }
  if (mkdir(dir.c_str(), 0700) != 0) {
    if (errno == EEXIST) return fail("{} exists, and is left alone: name a new folder", dir);
    return os::cannot("make the folder", dir);
  }
  auto made = fill_new_folder(dir, config_text, config->group);
  if (!made) std::ignore = os::Disk().remove(dir);
  return made;
}

Result<config::Config> renew_bundles(const std::string& dir, std::chrono::days life) {
  const fs::path folder = fs::absolute(dir);
  auto config = load_group_folder(dir);
  TRY(config);
  TRY(pki::make_authority(config->tls_dir, config->group));  // An older one lacks the secret.
  const auto holders = holders_of(*config, folder);
  TRY(holders);
  const bool is_edited = has_operator_edited(*holders, folder);
  for (const Holder& holder : *holders) {
    TRY(pki::make_issuer(config->tls_dir, config->group, holder.issuer));
    TRY(remember_serial(config->tls_dir, holder.subject.name));
    TRY(pki::issue(config->tls_dir, holder.subject, life, holder.issuer));
    TRY(pki::inspect(config->tls_dir, holder.subject.name));  // Never hand out a bad one.
    TRY(add_to_bundle(holder, *config, folder, !is_edited));
  }
  if (is_edited) {
    return fail(
        "{0}/operator/{1} has edits that {0}/{1} lacks, so only the certificates of the latter's "
        "hosts were renewed, and no config was copied. Make the two the same, and run this again. "
        "`tidemark config` prints the group's",
        dir, kConfig);
  }
  TRY(drop_former_etcd_settings(*holders));
  TRY(write_scrape_targets(*config, folder));
  return config;
}

Result<std::string> issue_key(const std::string& dir, const std::string& name, pki::Role role,
                              std::chrono::days life) {
  const auto config = load_group_folder(dir);
  TRY(config);
  if (!std::regex_match(name, std::regex("[A-Za-z0-9][-A-Za-z0-9_.@]{0,63}")) || name == "ca") {
    return fail("{:?} cannot name a key: use up to 64 letters, digits and -_.@, and not ca", name);
  }
  const auto holders = holders_of(*config, dir);
  TRY(holders);
  const auto known =
      std::ranges::find(*holders, name, [](const Holder& one) { return one.subject.name; });
  const bool is_known = known != holders->end();
  if (is_known && known->subject.role != role) {
    return fail("the key of {} has the role {}: take another name", name,
                pki::role_name(known->subject.role));
  }
  const bool is_member = role == pki::Role::kEtcd;
  const bool is_of_host = is_member || role == pki::Role::kNode;
  if (!is_known && is_of_host) {
    return fail("{}/{} has no {} {}", dir, kConfig, is_member ? "etcd member" : "node", name);
  }
  Holder holder =
      is_known ? *known : Holder{{config->group, name, role}, "", fs::path(dir) / "keys" / name};
  if (!is_of_host) holder.issuer = kNamedKeys;
  if (!is_member) {
    holder.subject.born_unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  }
  if (is_known) TRY(refuse_serials(config->tls_dir, name));
  TRY(certify_new_key(*config, holder, life));
  if (!is_known) TRY(make_named_bundle(holder, dir));
  for (const Holder& one : *holders) {
    const bool admits_fewer = is_known && one.subject.role == pki::Role::kEtcd;
    if (one.subject.name == name || admits_fewer) TRY(add_to_bundle(one, *config, dir, false));
  }
  return holder.bundle.string();
}

}  // namespace tidemark::setup
