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

// Commits that have its shard wait for the layout that has the volume. But a member may be left
// behind, and the standby must then know that the database has a part there.
bool is_known_to_commits(const Copy& copy, const config::Volume& volume) {
  if (!wire::is_member(copy.record, copy.shard.name)) return false;
  const proto::ShardState& state = copy.disk.state();
  if (!state.has_layout() || wire::feeds_second_copies(copy.record, copy.node.site)) return true;
  return std::ranges::any_of(copy.shard.volumes, [&](const config::Volume& other) {
    return other.database == volume.database && other.name != volume.name &&
           ship::find_volume(state.layout(), other.name) != nullptr &&
           std::ranges::count(state.new_volumes(), other.name) == 0;
  });
}

}  // namespace

void note_new_volume(Copy& copy, const config::Volume& volume) {
  if (is_known_to_commits(copy, volume)) return;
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
  silent_.clear();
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

std::vector<std::string> NewVolumeWait::standby_copies_of(const std::string& shard) const {
  return group::Placement(copy_.config, copy_.record.epoch(), copy_.config.shards.at(shard))
      .standby_copies();
}

bool NewVolumeWait::is_informed(const std::string& shard) const {
  auto has_it = [this](const std::string& node) {
    return node == copy_.node.name || informed_.contains(node);
  };
  const bool may_excuse = !wire::feeds_second_copies(copy_.record, copy_.node.site);
  return has_it(owner_of(shard)) ||
         (may_excuse && std::ranges::all_of(standby_copies_of(shard), has_it));
}

std::vector<std::string> NewVolumeWait::awaited_by(const std::string& volume) const {
  const config::Volume* own = configured_as(copy_.shard, volume);
  if (own == nullptr || std::ranges::count(copy_.disk.state().new_volumes(), volume) == 0)
    return {};
  std::vector<std::string> kin = group::kin_of(copy_.config, copy_.shard, own->database);
  std::erase_if(kin, [this](const std::string& shard) {
    return demanded_.contains(shard) && is_informed(shard);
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
  ask_nodes();
}

void NewVolumeWait::demand_config(const std::string& shard) {
  auto on_raised = [this, shard](const Status& raised) {
    if (raised) demanded_.insert(shard);
    timer_->set(raised ? 0ns : kAskInterval);
  };
  group::raise_needed_config(copy_.env.etcd, shard, own_config(), lifetime_.guard(on_raised));
}

void NewVolumeWait::ask_nodes() {
  std::set<std::string> nodes;
  for (const std::string& shard : awaited()) {
    nodes.insert(owner_of(shard));
    // No sooner, since a link that is down would then slow every round.
    if (!silent_.contains(owner_of(shard))) continue;
    std::ranges::copy(standby_copies_of(shard), std::inserter(nodes, nodes.end()));
  }
  if (nodes.empty()) {
    lines_.reset();
    copy_.disk.state().clear_new_volumes();
    return copy_.disk.save_state([] {});
  }
  group::proto::Request request;
  *request.mutable_known() = own_config();
  auto on_replies = [this, nodes, own = request.known()](const group::Replies& replies) {
    silent_ = nodes;
    for (const auto& [node, reply] : replies) {
      silent_.erase(node);
      if (std::is_gteq(group::compare(reply.version(), own))) informed_.insert(node);
    }
    timer_->set(awaited().empty() ? 0ns : kAskInterval);
  };
  if (!lines_) lines_.emplace(copy_.env);
  lines_->ask({nodes.begin(), nodes.end()}, request, {.in_all = 1s}, on_replies);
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
