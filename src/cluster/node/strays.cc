#include "node/strays.h"

#include <array>
#include <cerrno>
#include <set>

#include "base/join.h"
#include "group/placement.h"
#include "node/old_copy.h"
#include "ship/protocol.h"
#include "store/superblock.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr Nanos kFirstRest = 500ms;
constexpr Nanos kLongestRest = 10s;
constexpr std::array kTreasures{"salvage", "disputed", "replaced", "removed"};
constexpr const char* kHalfSetAside =
    "it has writes that it has yet to set aside, so its salvage is not whole";

std::string unreadable_past(const Error& error) {
  return "it may have snapshots or points, which cannot be read: " + error.message;
}

// Beside the shards, since those may have a disk of their own.
std::string bin_of(const config::Node& self) { return ShardDisk::folder_of(self, ".dropped"); }

Result<std::vector<std::string>> list_if_there(env::Disk& disk, const std::string& folder) {
  auto names = disk.list(folder);
  return !names && names.error().code == ENOENT ? std::vector<std::string>{} : names;
}

// From its first step on, the folder is no copy.
Status take_away(env::Disk& disk, const config::Node& self, const std::string& shard) {
  const std::string folder = ShardDisk::folder_of(self, shard);
  Status moved = disk.make_folders(bin_of(self));
  if (moved) moved = disk.rename(folder, bin_of(self) + "/" + shard);
  if (moved) return disk.sync_folder(bin_of(self));
  if (moved.error().code != ENOSPC) return moved;
  TRY(disk.remove(folder + "/superblock"));
  TRY(disk.sync_folder(folder));
  return disk.remove(folder);
}

bool is_setting_aside(const proto::ShardState& state) {
  auto is_open = [](const auto& part) { return part.ByteSizeLong() != 0 && !part.has_end(); };
  return is_open(state.rebuild()) || is_open(state.unpromoted()) ||
         (is_open(state.fork()) && state.fork().salvaged_epoch() != 0);
}

bool is_setting_aside(env::Disk& disk, const std::string& folder) {
  const std::string path = folder + "/superblock";
  const auto file = disk.open(path, env::OpenMode::kExisting);
  if (!file) return false;
  const auto superblock = store::SuperblockFile(*file, path).peek();
  if (!superblock) return false;
  const auto state = wire::unpack<proto::ShardState>(superblock->state());
  return state && is_setting_aside(*state);
}

}  // namespace

Strays::Strays(env::Env env, const config::Config& config, const config::Node& self,
               std::function<const wire::SiteRecord&()> record)
    : env_(env),
      config_(config),
      self_(self),
      record_(std::move(record)),
      timer_(env.loop.timer([this] { look(); })),
      worker_(env.loop.worker("strays", env::Priority::kBackground)) {}

void Strays::look_soon() {
  is_due_ = true;
  if (!is_looking_) timer_->set(0ns);
}

void Strays::close() {
  open_.clear();
  handed_on_.clear();
  if (std::exchange(is_offering_, false)) is_looking_ = false;
  look_soon();
}

bool Strays::is_stray(const std::string& shard) const {
  return config_.shards.contains(shard) && !config_.has_copy_on(shard, self_) &&
         config::seats_of(config_.shards.at(shard), self_.site).version != 0;
}

void Strays::describe(admin::proto::NodeStatus& status) const {
  for (const auto& [shard, reason] : reasons_) {
    if (is_stray(shard)) (*status.mutable_stray_copies())[shard] = reason;
  }
}

Result<Strays::Folder> Strays::inspect(env::Disk& disk, const std::string& folder,
                                       const config::Shard& shard) {
  for (const char* name : kTreasures) {
    const auto files = list_if_there(disk, folder + "/" + name);
    TRY(files);
    if (files->empty()) continue;
    return Folder{is_setting_aside(disk, folder) ? kHalfSetAside
                                                 : fmt::format("{}/{} has files", folder, name)};
  }
  const auto volumes = list_if_there(disk, folder + "/volumes");
  TRY(volumes);
  for (const std::string& name : *volumes) {
    if (std::ranges::count(shard.volumes, name, &config::Volume::name) > 0) continue;
    return Folder{fmt::format("{}/volumes/{} is no volume of the shard's", folder, name)};
  }
  const std::string path = folder + "/superblock";
  const auto file = disk.open(path, env::OpenMode::kExisting);
  if (!file && file.error().code == ENOENT) {
    return Folder{volumes->empty() ? "" : "its volumes have never been part of a copy"};
  }
  TRY(file);
  const auto superblock = store::SuperblockFile(*file, path).peek();
  TRY(superblock);
  const auto state = wire::unpack<proto::ShardState>(superblock->state());
  if (!state) return fail("its state cannot be parsed");
  if (state->served_epoch() != 0) return Folder{"it may have writes that no other copy took"};
  if (is_setting_aside(*state)) return Folder{kHalfSetAside};
  const auto held = wire::unpack<ship::proto::Progress>(superblock->checkpoint().note());
  return Folder{.epoch = state->record().epoch().number(),
                .era = held ? ship::era_of(Lsn{held->exact().lsn()}) : 0};
}

// One that stays for good may have the only copy of a snapshot too.
Strays::Folder Strays::weigh(env::Disk& disk, const config::Node& self,
                             const config::Shard& shard) {
  const std::string folder = ShardDisk::folder_of(self, shard.name);
  auto found = inspect(disk, folder, shard);
  if (!found) return {found.error().message};
  const Result<bool> has_a_past = OldCopy::has_a_past(disk, folder);
  if (has_a_past == false || found->treasure == kHalfSetAside) return *found;
  const Status opens =
      has_a_past ? OldCopy::check_files(disk, self, shard) : std::unexpected(has_a_past.error());
  found->has_a_past = opens.has_value();
  if (!opens && found->treasure.empty()) found->treasure = unreadable_past(opens.error());
  return *found;
}

void Strays::look() {
  is_looking_ = true;
  if (std::exchange(is_due_, false)) rest_ = {};
  std::vector<config::Shard> shards;
  for (const auto& [name, shard] : config_.shards) {
    if (is_stray(name)) shards.push_back(shard);
  }
  worker_->compute(
      [&disk = env_.disk, self = self_, shards = std::move(shards)] {
        const auto names = disk.list(self.data_dir + "/shards").value_or(std::vector<Bytes>{});
        if (std::ranges::count(names, ".dropped") > 0) std::ignore = disk.remove(bin_of(self));
        Folders folders;
        for (const config::Shard& shard : shards) {
          if (std::ranges::count(names, shard.name) == 0) continue;
          folders[shard.name] = weigh(disk, self, shard);
        }
        return folders;
      },
      [this](Folders folders) { ask_members(std::move(folders)); });
}

void Strays::ask_members(Folders folders) {
  std::erase_if(folders, [this](const auto& entry) { return !is_stray(entry.first); });
  std::erase_if(found_at_, [&](const auto& entry) { return !folders.contains(entry.first); });
  std::erase_if(reasons_, [&](const auto& entry) { return !folders.contains(entry.first); });
  std::erase_if(open_, [&](const auto& entry) { return !folders.contains(entry.first); });
  std::set<std::string> members;
  for (const auto& [shard, folder] : folders) {
    reasons_.try_emplace(shard, "it has just moved");
    if (!folder.treasure.empty()) continue;
    const config::Seats& seats = config::seats_of(config_.shards.at(shard), self_.site);
    members.insert(seats.members.begin(), seats.members.end());
  }
  survey_.emplace(env_, std::vector(members.begin(), members.end()), record_());
  survey_->ask_afresh([this, folders = std::move(folders)](const status::Answers& answers) {
    std::map<std::string, std::string> reasons;
    for (const auto& [shard, folder] : folders) {
      // It may have been a member again meanwhile.
      if (is_stray(shard) && !is_due_) reasons[shard] = why_it_stays(shard, folder, answers);
    }
    offer_pasts(folders, reasons);
    survey_.reset();
  });
}

void Strays::offer_pasts(const Folders& folders,
                         const std::map<std::string, std::string>& reasons) {
  const auto needless = std::make_shared<std::vector<std::string>>();
  is_offering_ = true;
  const auto one_done = join(reasons.size() + 1, [this, needless](const Status&) {
    is_offering_ = false;
    needless->empty() || is_due_ ? end_look() : drop(*needless);
  });
  for (const auto& [shard, reason] : reasons) {
    auto conclude = [=, this](const Result<std::string>& need) {
      if (need.value_or("").empty()) open_.erase(shard);
      if (need == "") handed_on_.insert(shard);
      std::string why = need ? *need : unreadable_past(need.error());
      if (!reason.empty()) why = why.empty() ? reason : fmt::format("{}. Also, {}", reason, why);
      why.empty() ? needless->push_back(shard) : void(reasons_[shard] = why);
      one_done();
    };
    if (!folders.at(shard).has_a_past || (!reason.empty() && handed_on_.contains(shard))) {
      conclude("");
      continue;
    }
    handed_on_.erase(shard);
    const config::Shard& configured = config_.shards.at(shard);
    std::shared_ptr<OldCopy>& copy = open_[shard];
    if (!copy) copy = std::make_shared<OldCopy>(env_, config_, self_, configured);
    copy->offer_past(config::seats_of(configured, self_.site).members, conclude);
  }
  one_done();
}

std::string Strays::why_it_stays(const std::string& shard, const Folder& folder,
                                 const status::Answers& answers) {
  auto for_good = [&](const std::string& why) {
    return fmt::format("{}. Delete {} once you need none of it", why,
                       ShardDisk::folder_of(self_, shard));
  };
  if (!folder.treasure.empty()) return for_good(folder.treasure);
  const wire::SiteRecord& record = answers.highest;
  const wire::Epoch& epoch = record.epoch();
  if (folder.epoch != 0 && folder.epoch != epoch.number() &&
      !(folder.epoch + 1 == epoch.number() && epoch.is_planned())) {
    return for_good("it may have writes that a failover lost");
  }
  const config::Shard& configured = config_.shards.at(shard);
  std::string need = status::why_copy_is_needed(config_, configured, self_.site, answers);
  if (!need.empty()) return need;
  if (wire::role_of(record, self_.site) == wire::Role::kStandby) {
    // A promotion that counted on this copy comes too late once another cut is committed.
    const std::pair now(epoch.number(), record.committed().number());
    return now > found_at_.try_emplace(shard, now).first->second ? "" : "no cut is being committed";
  }
  const std::string& owner = group::Placement(config_, epoch, configured).owner();
  for (const admin::proto::ShardStatus& copy : answers.nodes.at(owner).shards()) {
    if (copy.name() == shard && folder.epoch != 0 &&
        ship::era_of(Lsn{copy.journaled_bytes()}) > folder.era) {
      return for_good("it may have writes that a restore gave up");
    }
  }
  return "";
}

// The next look empties the bin, which may take long.
void Strays::drop(const std::vector<std::string>& shards) {
  is_dropping_ = true;
  worker_->compute(
      [&disk = env_.disk, self = self_, shards]() -> Status {
        for (const std::string& shard : shards) TRY(take_away(disk, self, shard));
        return disk.sync_folder(self.data_dir + "/shards");
      },
      [this, shards](const Status& dropped) {
        is_dropping_ = false;
        for (const std::string& shard : shards) {
          reasons_[shard] = dropped ? "it is being deleted" : dropped.error().message;
          if (dropped) env_.log.info("{}: deleting its copy, which has moved away", shard);
        }
        is_due_ |= dropped.has_value();
        end_look();
      });
}

void Strays::end_look() {
  is_looking_ = false;
  rest_ = std::clamp(2 * rest_, kFirstRest, kLongestRest);
  if (is_due_ || !reasons_.empty()) timer_->set(is_due_ ? 0ns : rest_);
}

}  // namespace tidemark::node
