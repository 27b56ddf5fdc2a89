#include "setup/bundles.h"

#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "config/load.h"
#include "os/descriptor.h"
#include "os/disk.h"
#include "pki/issue.h"
#include "setup/etcd_settings.h"

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kConfig = "cluster.toml";

struct Holder {
  pki::Subject subject;
  fs::path bundle;
  std::string etcd_settings;  // Only for a member of etcd.
};

Result<std::vector<Holder>> holders_of(const config::Config& config, const fs::path& dir) {
  std::vector<Holder> holders{{{config.group, "operator", pki::Role::kOperator}, dir / "operator"}};
  for (const auto& [name, node] : config.nodes) {
    const std::string& host = node.address.host;
    holders.push_back({{config.group, name, pki::Role::kNode, {host}}, dir / "hosts" / host});
  }
  std::set<std::string> etcd_hosts;
  for (const auto& [site_name, site] : config.sites) {
    for (std::size_t member = 0; member < site.etcd.size(); ++member) {
      const std::string name = etcd_member_name(site, member);
      const std::string& host = site.etcd[member].host;
      if (config.nodes.contains(name)) return fail("{} is the name of an etcd member", name);
      if (!etcd_hosts.insert(host).second) return fail("{} cannot run two etcd members", host);
      holders.push_back({{config.group, name, pki::Role::kEtcd, {host}},
                         dir / "hosts" / host,
                         etcd_settings(config, site, member)});
    }
  }
  return holders;
}

// A reader sees the old file or the new. It is for its owner only, as is a folder made for it.
Status replace_file(const fs::path& path, ByteView content) {
  os::Disk disk;
  const std::string draft = path.string() + ".new";
  TRY(disk.make_folders(path.parent_path()));
  const auto file = disk.open(draft, env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->resize(0));
  TRY((*file)->write(0, content));
  TRY((*file)->sync());
  TRY(disk.rename(draft, path));
  return disk.sync_folder(path.parent_path());
}

Status copy_into(const fs::path& folder, const fs::path& original) {
  const auto file = os::Disk().open(original, env::OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  Bytes content(*size, '\0');
  TRY((*file)->read(0, content));
  return replace_file(folder / original.filename(), content);
}

Status add_to_bundle(const Holder& holder, const fs::path& dir) {
  const std::string& name = holder.subject.name;
  for (const std::string& file : {std::string("ca.crt"), name + ".key", name + ".crt"}) {
    TRY(copy_into(holder.bundle / "tls", dir / "tls" / file));
  }
  if (holder.etcd_settings.empty()) return copy_into(holder.bundle, dir / kConfig);
  const fs::path settings = holder.bundle / "etcd.env";
  return fs::exists(settings) ? Status{} : replace_file(settings, holder.etcd_settings);
}

Result<config::Config> fill_new_folder(const fs::path& dir, const std::string& config_text,
                                       const std::string& group) {
  TRY(replace_file(dir / kConfig, config_text));
  TRY(pki::make_authority(dir / "tls", group));
  return renew_bundles(dir, pki::kCertificateLife);
}

}  // namespace

Result<config::Config> make_group_folder(const std::string& dir, const std::string& config_text) {
  const auto config = config::parse_config(config_text, kConfig);
  if (!config) {
    // Without the line number, since there is no file to look it up in.
    const std::string& message = config.error().message;
    return fail("the config would be wrong:{}", message.substr(message.find(' ')));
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
  auto config = config::load_config(folder / kConfig);
  TRY(config);
  std::error_code ignored;
  if (!fs::exists(folder / "tls" / "ca.key", ignored) ||
      !fs::equivalent(config->tls_dir, folder / "tls", ignored)) {
    return fail(
        "{} lacks tls/ca.key, or sets another tls_dir: name the folder that `tidemark init` made",
        dir);
  }
  const auto holders = holders_of(*config, folder);
  TRY(holders);
  for (const Holder& holder : *holders) {
    TRY(pki::issue(config->tls_dir, holder.subject, life));
    TRY(add_to_bundle(holder, folder));
  }
  return config;
}

}  // namespace tidemark::setup
