#include "node/new_volume_wait.h"

#include <algorithm>

#include "group/companions.h"
#include "group/config_keeper.h"
#include "group/needed_config.h"
#include "node/layouts.h"
#include "source/source_site.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {
constexpr Nanos kAskInterval = 100ms;
}

void note_new_volume(Copy& copy, const config::Volume& volume) {
  // Commits that have its shard wait for the layout that has the volume.
  if (wire::is_member(copy.record, copy.shard.name)) return;
  if (copy.config.replicate && !group::kin_of(copy.config, copy.shard, volume.database).empty()) {
    copy.disk.state().add_new_volumes(volume.name);
  }
}

NewVolumeWait::NewVolumeWait(Copy& copy)
    : copy_(copy), timer_(copy.env.loop.timer([this] { ask(); })) {
  begin();
}

void NewVolumeWait::begin() {
  cancel();
  informed_.clear();
  demanded_.clear();
  if (!copy_.disk.state().new_volumes().empty()) timer_->set(0ns);
}

void NewVolumeWait::cancel() {
  timer_->cancel();
  lines_.reset();
  lifetime_.renew();
}

const group::proto::Version& NewVolumeWait::own_config() const {
  return copy_.events.source().keeper().edition().version();
}

const std::string& NewVolumeWait::owner_of(const std::string& shard) const {
  return group::Placement(copy_.config, copy_.record.epoch(), copy_.config.shards.at(shard))
      .owner();
}

std::vector<std::string> NewVolumeWait::awaited_by(const std::string& volume) const {
  const config::Volume* own = configured_as(copy_.shard, volume);
  if (own == nullptr || std::ranges::count(copy_.disk.state().new_volumes(), volume) == 0)
    return {};
  std::vector<std::string> kin = group::kin_of(copy_.config, copy_.shard, own->database);
  std::erase_if(kin, [this](const std::string& shard) {
    return demanded_.contains(shard) &&
           (owner_of(shard) == copy_.node.name || informed_.contains(owner_of(shard)));
  });
  return kin;
}

std::set<std::string> NewVolumeWait::awaited() const {
  std::set<std::string> shards;
  for (const std::string& volume : copy_.disk.state().new_volumes()) {
    std::ranges::copy(awaited_by(volume), std::inserter(shards, shards.end()));
  }
  return shards;
}

void NewVolumeWait::ask() {
  for (const std::string& shard : awaited()) {
    if (!demanded_.contains(shard)) return demand_config(shard);
  }
  ask_owners();
}

void NewVolumeWait::demand_config(const std::string& shard) {
  auto on_raised = [this, shard](const Status& raised) {
    if (raised) demanded_.insert(shard);
    timer_->set(raised ? 0ns : kAskInterval);
  };
  group::raise_needed_config(copy_.env.etcd, shard, own_config(), lifetime_.guard(on_raised));
}

void NewVolumeWait::ask_owners() {
  std::set<std::string> owners;
  for (const std::string& shard : awaited()) owners.insert(owner_of(shard));
  if (owners.empty()) {
    lines_.reset();
    copy_.disk.state().clear_new_volumes();
    return copy_.disk.save_state([] {});
  }
  group::proto::Request request;
  *request.mutable_known() = own_config();
  auto on_replies = [this, own = request.known()](const group::Replies& replies) {
    for (const auto& [node, reply] : replies) {
      if (std::is_gteq(group::compare(reply.version(), own))) informed_.insert(node);
    }
    timer_->set(awaited().empty() ? 0ns : kAskInterval);
  };
  if (!lines_) lines_.emplace(copy_.env);
  lines_->ask({owners.begin(), owners.end()}, request, {.in_all = 1s}, on_replies);
}

std::string NewVolumeWait::why_refused(const std::string& volume) const {
  const std::vector<std::string> shards = awaited_by(volume);
  if (shards.empty()) return "";
  if (!demanded_.contains(shards.front())) return "is new, and waits for etcd to note that";
  return fmt::format(
      "is new, and waits for {} to take the config, as shard {} has the rest of its database",
      owner_of(shards.front()), shards.front());
}

void NewVolumeWait::describe(admin::proto::ShardStatus& status) const {
  for (const std::string& shard : awaited()) status.add_awaited_shards(shard);
}

}  // namespace tidemark::node
