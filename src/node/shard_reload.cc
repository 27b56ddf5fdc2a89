// How a shard takes a new config. One that serves goes on serving throughout. If its volumes
// change, it opens their files, pauses its shipping, zeroes what has grown, stores the layout, and
// greets the standby with that. Until the layout is stored, a restart repeats the change.
#include "base/join.h"
#include "config/change.h"
#include "node/shard.h"

namespace tidemark::node {

bool Shard::follow_config(const config::Config& before) {
  const config::Shard& former = before.shards.at(shard_.name);
  const bool has_other_volumes = !config::has_same_volumes(former, shard_);
  auto has_other_copies = [&](const std::string& site) {
    return before.copies_of(former, site) != config_.copies_of(shard_, site);
  };
  const bool is_to_serve = role() == wire::Role::kSource && is_owner();
  disk_.follow_config(node_);
  if (primary_) primary_->follow_config();

  if (is_serving() && !is_quiesced()) {
    if (has_other_volumes || lacks_configured_volumes()) change_volumes();
    return true;
  }
  if (is_to_serve) {
    return !has_other_volumes && !(primary_ && lacks_configured_volumes()) &&
           !has_other_copies(config_.other_site(node_.site)) &&
           before.nodes_of(node_.site) == config_.nodes_of(node_.site);
  }
  // The others have only their next role to give the config to.
  if (!replica_ && stopped_because_.empty()) return true;
  return !has_other_volumes && !has_other_copies(node_.site) && before.history == config_.history;
}

// A promotion may have left volumes as they were at its cut.
bool Shard::lacks_configured_volumes() const {
  const ship::proto::Layout present = layout();
  return std::ranges::any_of(shard_.volumes, [&](const config::Volume& configured) {
    const ship::proto::Volume* volume = ship::find_volume(present, configured.name);
    return volume == nullptr || ship::size_of(*volume) < configured.size;
  });
}

bool Shard::has_settled_files() const {
  return !is_changing_volumes_ && std::ranges::all_of(shard_.volumes, [&](const auto& volume) {
    return disk_.store().volume_size(volume_id(volume.name)) == volume.size;
  });
}

void Shard::change_volumes() {
  is_changing_volumes_ = true;
  for (const ship::proto::Volume& volume : disk_.state().layout().volumes()) {
    if (std::ranges::count(shard_.volumes, volume.name(), &config::Volume::name) > 0) continue;
    copiers_.erase(volume.name());
    growing_.erase(volume.name());
    primary_->frontend()->withdraw(volume_id(volume.name()));
  }
  auto on_opened = [this](const Status& opened) {
    if (opened) return primary_->pause_shipping(role_lifetime_.guard([this] { zero_growth(); }));
    env_.log.error("{}: its volumes stay as they were: {}", shard_.name, opened.error().message);
    is_changing_volumes_ = false;
  };
  disk_.store().set_volumes(disk_.volumes(), role_lifetime_.guard(on_opened));
}

// The file of either site may hold anything there, so no cut has the new size without the zeroes.
void Shard::zero_growth() {
  if (is_quiesced()) return end_volume_change();
  auto on_zeroed = [this](const Status& zeroed) {
    // A closed front end fails them, also while its primary is being taken apart.
    env_.loop.post(role_lifetime_.guard(
        [this, zeroed] { zeroed ? store_changed_volumes() : end_volume_change(); }));
  };
  const auto one_done = join(shard_.volumes.size() + 1, role_lifetime_.guard(on_zeroed));
  for (const config::Volume& configured : shard_.volumes) {
    const ship::proto::Volume* volume = ship::find_volume(disk_.state().layout(), configured.name);
    const std::uint64_t size =
        volume == nullptr ? configured.size : std::min(configured.size, ship::size_of(*volume));
    primary_->frontend()
        ->open(volume_id(configured.name))
        ->zero(size, configured.size - size, true, one_done);
  }
  one_done(Status{});
}

void Shard::store_changed_volumes() {
  proto::ShardState& state = disk_.state();
  shown_layout_ = state.layout();
  const auto unzeroed = state.unzeroed();
  follow_configured_volumes();
  state.clear_unzeroed();
  for (const auto& [name, from] : unzeroed) {
    if (growing_.contains(name))
      state.mutable_unzeroed()->insert({name, from});  // Since its start.
  }
  announce_layout();
}

void Shard::end_volume_change() {
  is_changing_volumes_ = false;
  shown_layout_.reset();
  primary_->resume_shipping();
  if (is_quiesced()) return;  // It starts anew if it is to serve again.
  for (const ship::proto::Volume& volume : disk_.state().layout().volumes()) {
    if (!volume.has_whole_from()) start_copier(volume);
  }
}

}  // namespace tidemark::node
