#include "node/new_shard_wait.h"

#include <algorithm>

#include "group/companions.h"
#include "group/config_keeper.h"
#include "group/needed_config.h"
#include "node/layouts.h"
#include "source/source_site.h"

namespace tidemark::node {
namespace {
constexpr Nanos kAskInterval = 100ms;
}

NewShardWait::NewShardWait(Copy& copy)
    : copy_(copy), timer_(copy.env.loop.timer([this] { ask(); })) {
  if (copy.disk.state().awaits_its_kin()) timer_->set(0ns);
}

void NewShardWait::cancel() {
  timer_->cancel();
  lines_.reset();
  lifetime_.renew();
}

const group::proto::Version& NewShardWait::own_config() const {
  return copy_.events.source().keeper().edition().version();
}

const std::string& NewShardWait::owner_of(const std::string& shard) const {
  return group::Placement(copy_.config, copy_.record.epoch(), copy_.config.shards.at(shard))
      .owner();
}

std::vector<std::string> NewShardWait::awaited() const {
  if (!copy_.disk.state().awaits_its_kin()) return {};
  std::vector<std::string> kin = group::kin_of(copy_.config, copy_.shard);
  std::erase_if(kin, [this](const std::string& shard) {
    return demanded_.contains(shard) &&
           (owner_of(shard) == copy_.node.name || informed_.contains(owner_of(shard)));
  });
  return kin;
}

void NewShardWait::ask() {
  for (const std::string& shard : awaited()) {
    if (!demanded_.contains(shard)) return demand_config(shard);
  }
  ask_owners();
}

void NewShardWait::demand_config(const std::string& shard) {
  auto on_raised = [this, shard](const Status& raised) {
    if (raised) demanded_.insert(shard);
    timer_->set(raised ? 0ns : kAskInterval);
  };
  group::raise_needed_config(copy_.env.etcd, shard, own_config(), lifetime_.guard(on_raised));
}

void NewShardWait::ask_owners() {
  std::set<std::string> owners;
  for (const std::string& shard : awaited()) owners.insert(owner_of(shard));
  if (owners.empty()) {
    lines_.reset();
    copy_.disk.state().clear_awaits_its_kin();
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

std::string NewShardWait::why_refused(const std::string& volume) const {
  const config::Volume* own = configured_as(copy_.shard, volume);
  for (const std::string& shard : awaited()) {
    const auto& theirs = copy_.config.shards.at(shard).volumes;
    if (std::ranges::count(theirs, own->database, &config::Volume::database) == 0) continue;
    if (!demanded_.contains(shard)) return "is new, and waits for etcd to note that";
    return fmt::format(
        "is new, and waits for {} to take the config, as shard {} has the rest of its database",
        owner_of(shard), shard);
  }
  return "";
}

void NewShardWait::describe(admin::proto::ShardStatus& status) const {
  for (const std::string& shard : awaited()) status.add_awaited_shards(shard);
}

}  // namespace tidemark::node
