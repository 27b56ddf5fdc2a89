#include "node/host.h"

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "config/change.h"

namespace tidemark::node {
namespace {

// Clients wait meanwhile, and a clean stop may wait seconds for the standby. A kill is as safe.
constexpr Nanos kLongestStop = 250ms;

// Empty for the export of a drill, or of a withheld volume.
std::string shard_with(const config::Config& config, const std::string& volume) {
  for (const auto& [name, shard] : config.shards) {
    if (std::ranges::count(shard.volumes, volume, &config::Volume::name) > 0) return name;
  }
  return "";
}

bool holds(const config::Config& config, const std::string& shard, const config::Node& node) {
  return config.shards.contains(shard) &&
         std::ranges::count(config.copies_of(config.shards.at(shard), node.site), node.name) > 0;
}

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
      switchboard_(env.loop),
      restart_timer_(env.loop.timer([this] { start_next_node(); })) {
  start_node();
}

void Host::start_node() {
  node_ = std::make_unique<Node>(
      env_, config_, name_, [this](const admin::proto::Reload& order) { return reload(order); },
      std::bind_front(&Switchboard::cut_off, &switchboard_));
}

Result<std::shared_ptr<nbd::Export>> Host::open(const std::string& name) {
  if (switchboard_.is_holding()) return std::unexpected(Error{"the node is reloading", EAGAIN});
  auto opened = node_->open(name);
  TRY(opened);
  auto reopen = [this, name, epoch = node_->record().epoch().number()]() -> decltype(opened) {
    if (node_->record().epoch().number() == epoch) return node_->open(name);
    return std::unexpected(Error{"a promotion has ended this connection's epoch", EPERM});
  };
  return switchboard_.plug(name, shard_with(config_, name), std::move(*opened), reopen);
}

void Host::reload() {
  const auto changes = reload({});
  if (!changes) return env_.log.error("the config is not reloaded: {}", changes.error().message);
  if (!changes->is_needed()) env_.log.info("the config has not changed");
}

Result<admin::proto::Changes> Host::reload(const admin::proto::Reload& order) {
  if (is_ending_ || node_->is_reloading()) return fail("it is stopping or reloading");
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
  for (const std::string& volume : change->removed_volumes) {
    if (switchboard_.is_in_use(volume)) return fail("a client still has volume {} open", volume);
  }
  const bool is_source = node_->record().epoch().source_site() == config_.nodes.at(name_).site;
  const bool restarts = needs_new_node(*file);
  changes.set_is_needed(restarts || config::shape_digest(next) != config::shape_digest(config_));
  if (!changes.is_needed()) return changes;
  TRY(make_room(next, order.is_dry_run()));
  if (order.is_dry_run()) return changes;
  if (changes.removals_size() > 0 && !order.may_remove()) {
    return fail("it would {}, which needs `tidemark reload --yes`", changes.removals(0));
  }
  if (!restarts) {
    for (auto& [name, shard] : config_.shards) {
      if (!holds(config_, name, config_.nodes.at(name_)))
        shard.volumes = next.shards.at(name).volumes;
    }
    node_->on_other_volumes_changed();
    env_.log.info("took the new config, which changes only other nodes' volumes");
    return changes;
  }
  node_->set_reloading(true);
  if (!is_source || !config_.replicate) {
    replace_node(std::move(*file));
    return changes;
  }
  // A shard serves again only once etcd has confirmed its disk.
  auto on_answer = [this, file = std::move(*file)](const Result<env::Entry>& entry) mutable {
    if (is_ending_) return;
    if (entry) return replace_node(std::move(file));
    node_->set_reloading(false);
    env_.log.error("the config is not reloaded, as etcd fails: {}", entry.error().message);
  };
  env_.etcd.get(site::kRecordKey, lifetime_.guard(std::move(on_answer)));
  return changes;
}

bool Host::needs_new_node(const File& file) const {
  const config::Node& self = config_.nodes.at(name_);
  auto is_same_here = [&](const auto& before, const auto& after) {
    return before.first == after.first && before.second.home == after.second.home &&
           (!holds(config_, before.first, self) ||
            config::has_same_volumes(before.second, after.second));
  };
  if (file.settings != settings_ ||
      !std::ranges::equal(config_.shards, file.config.shards, is_same_here)) {
    return true;
  }
  // A promotion may have left volumes as they were at its cut.
  const admin::proto::NodeStatus status = node_->status({});
  return status.record().epoch().source_site() == self.site &&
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
    const bool drops_copy = holds(config_, name, self) && !holds(next, name, self);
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
    if (!holds(config_, name, self) || !holds(next, name, self) || !env_.disk.list(folder))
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

void Host::replace_node(File file) {
  env_.log.info("reloading the config");
  next_file_ = std::move(file);
  switchboard_.hold([this] {
    restart_timer_->set(kLongestStop);
    node_->shut_down(stopping_.guard([this] { restart_timer_->set(0ns); }));
  });
}

void Host::start_next_node() {
  stopping_.renew();
  if (is_ending_) return std::exchange(on_stopped_, {})();
  before_change_();
  node_.reset();
  config_ = std::move(next_file_->config);
  settings_ = std::move(next_file_->settings);
  start_node();
  switchboard_.release();
  after_change_();
}

void Host::around_change(Callback<> before, Callback<> after) {
  before_change_ = std::move(before);
  after_change_ = std::move(after);
}

void Host::shut_down(Callback<> done) {
  is_ending_ = true;
  if (!switchboard_.is_holding()) return node_->shut_down(std::move(done));
  on_stopped_ = std::move(done);
}

}  // namespace tidemark::node
