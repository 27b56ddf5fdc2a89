#include "node/host.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "config/change.h"

namespace tidemark::node {
namespace {

Status make_room_in(env::Disk& disk, const std::string& path, std::uint64_t size, bool is_dry_run) {
  if (!is_dry_run) TRY(disk.make_folders(std::filesystem::path(path).parent_path()));
  const auto file = disk.open(path, is_dry_run ? env::OpenMode::kExisting : env::OpenMode::kCreate);
  if (!file && is_dry_run && file.error().code == ENOENT) return {};
  TRY(file);
  const auto present = (*file)->size();
  TRY(present);
  if (*present > size) return fail("{} already has {} bytes, more than its volume", path, *present);
  return *present < size && !is_dry_run ? (*file)->resize(size) : Status{};
}

}  // namespace

Host::Host(env::Env env, config::Config& config, std::string settings, std::string name,
           std::function<Result<File>()> read_file)
    : env_(env),
      config_(config),
      settings_(std::move(settings)),
      name_(std::move(name)),
      read_file_(std::move(read_file)),
      node_(std::make_unique<Node>(env, config, name_, [this](const admin::proto::Reload& order) {
        return reload(order);
      })) {}

Result<std::shared_ptr<nbd::Export>> Host::open(const std::string& name) {
  auto opened = node_->open(name);
  std::erase_if(opened_, [](const auto& entry) { return entry.second.expired(); });
  if (opened) opened_.emplace(name, *opened);
  return opened;
}

void Host::reload() {
  const auto changes = reload({});
  if (!changes) return env_.log.error("the config is not reloaded: {}", changes.error().message);
  if (!changes->is_needed()) env_.log.info("the config has not changed");
}

Result<admin::proto::Changes> Host::reload(const admin::proto::Reload& order) {
  if (node_->is_stopping() || node_->is_reloading()) return fail("it is stopping or reloading");
  auto file = read_file_();
  TRY(file);
  const config::Config& next = file->config;
  if (order.config_digest() != 0 && order.config_digest() != config::shape_digest(next)) {
    return fail("its config file names other nodes, shards or volumes: copy the file to it");
  }
  const auto change = config::find_change(config_, next, name_);
  if (!change) return fail("the new config cannot be taken, as {}", change.error().message);
  admin::proto::Changes changes;
  changes.mutable_additions()->Assign(change->additions.begin(), change->additions.end());
  changes.mutable_removals()->Assign(change->removals.begin(), change->removals.end());
  changes.set_removes_volumes(change->removes_from_a_shard);
  TRY(check_homes(next, changes));
  for (const auto& [volume, client] : opened_) {
    if (client.expired() || std::ranges::count(change->removed_volumes, volume) == 0) continue;
    return fail("a client still has volume {} open", volume);
  }
  auto is_same_here = [&](const auto& entry) {
    return !config_.has_copy_on(entry.first, config_.nodes.at(name_)) ||
           config::has_same_volumes(entry.second, next.shards.at(entry.first));
  };
  changes.set_is_needed(file->settings != settings_ ||
                        config::shape_digest(next) != config::shape_digest(config_) ||
                        !std::ranges::all_of(config_.shards, is_same_here) || lacks_volumes());
  if (!changes.is_needed()) return changes;
  TRY(make_room(next, order.is_dry_run()));
  if (order.is_dry_run()) return changes;
  if (changes.removals_size() > 0 && !order.may_remove()) {
    return fail("it would {}, which needs `tidemark reload --yes`", changes.removals(0));
  }
  take(std::move(*file));
  return changes;
}

// A promotion may have left volumes as they were at its cut.
bool Host::lacks_volumes() const {
  const admin::proto::NodeStatus status = node_->status({});
  return status.record().epoch().source_site() == config_.nodes.at(name_).site &&
         std::ranges::any_of(status.shards(),
                             [](const auto& shard) { return shard.pending_volumes_size() > 0; });
}

Status Host::check_homes(const config::Config& next, admin::proto::Changes& changes) const {
  const config::Node& self = config_.nodes.at(name_);
  const wire::SiteRecord& record = node_->record();
  const bool is_target = wire::role_of(record, self.site) == wire::Role::kTarget;
  for (const auto& [name, node] : config_.nodes) {
    const site::Membership* membership = node_->membership();
    if (next.nodes.contains(name) || membership == nullptr) continue;
    if (membership->knows_to_be_running(name))
      return fail("{} still runs: stop it before you remove it", name);
  }
  for (const auto& [name, shard] : config_.shards) {
    if (!next.shards.contains(name)) continue;
    const bool drops_copy = config_.has_copy_on(name, self) && !next.has_copy_on(name, self);
    if (is_target) {
      if (drops_copy)
        changes.add_removals(fmt::format("give up the copy of {} on {}", name, name_));
      continue;
    }
    const std::string& owner = wire::owner_of(record.epoch(), name, shard.home.at(self.site));
    const std::string& home = next.shards.at(name).home.at(self.site);
    if (wire::owner_of(record.epoch(), name, home) != owner || (owner == name_ && drops_copy)) {
      return fail("shard {} has its data on {}, which the new config would not give it", name,
                  owner);
    }
  }
  return {};
}

// A file that cannot be had would stop its whole shard, so that is found out first.
Status Host::make_room(const config::Config& next, bool is_dry_run) const {
  const config::Node& self = config_.nodes.at(name_);
  for (const auto& [name, shard] : next.shards) {
    const std::string folder = ShardDisk::folder_of(self, name);
    if (!config_.has_copy_on(name, self) || !next.has_copy_on(name, self) ||
        !env_.disk.list(folder))
      continue;
    const std::vector<config::Volume>& known = config_.shards.at(name).volumes;
    for (const config::Volume& volume : shard.volumes) {
      const auto old = std::ranges::find(known, volume.name, &config::Volume::name);
      if (old != known.end() && old->size == volume.size) continue;
      const std::string path = volume.paths.contains(name_) ? volume.paths.at(name_)
                                                            : folder + "/volumes/" + volume.name;
      // A mistyped path or an absent device must not become an empty volume.
      if (volume.paths.contains(name_)) TRY(env_.disk.open(path, env::OpenMode::kExisting));
      TRY(make_room_in(env_.disk, path, volume.size, is_dry_run));
    }
  }
  return {};
}

void Host::take(File file) {
  env_.log.info("reloading the config");
  before_change_();
  node_->drop_shards_not_in(file.config);
  const config::Config before = config_;
  config::overwrite(config_, std::move(file.config));
  settings_ = std::move(file.settings);
  node_->follow_config(before);
  after_change_();
}

void Host::around_change(Callback<> before, Callback<> after) {
  before_change_ = std::move(before);
  after_change_ = std::move(after);
}

}  // namespace tidemark::node
