#include "node/layouts.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/birth.h"
#include "base/life.h"
#include "base/rules.h"
#include "group/withheld.h"
#include "node/far_data.h"
#include "node/new_volume_wait.h"
#include "node/older_rollbacks.h"
#include "ship/inbox.h"
#include "source/exports.h"
#include "status/coverage.h"
#include "undo/protocol.h"
#include "wire/images.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {

using ship::proto::Layout;
using ship::proto::Volume;

// Moves the volumes that the config does not name to the removed ones, and no others stay there.
Layout without_removed(const Layout& layout, const Copy& copy) {
  const config::Shard& shard = copy.shard;
  Layout kept;
  std::set<std::uint32_t> removed(layout.removed().begin(), layout.removed().end());
  for (const Volume& volume : layout.volumes()) {
    if (!has_left(copy, volume)) {
      *kept.add_volumes() = volume;
    } else {
      removed.insert(std::to_underlying(volume_id(volume.name())));
    }
  }
  for (const config::Volume& volume : shard.volumes) {
    removed.erase(std::to_underlying(volume_id(volume.name)));
  }
  kept.mutable_removed()->Assign(removed.begin(), removed.end());
  return kept;
}

std::uint64_t cut_of_drill_export(const std::string& name) {
  return std::strtoull(&name[name.find('-') + 1], nullptr, 10);
}

bool joined_after(const proto::ShardState& state, const std::string& volume, std::uint64_t cut) {
  // The layout knows just which cuts have half a rollback or restore.
  const Volume* known = ship::find_volume(state.layout(), volume);
  if (known != nullptr && !known->restores().empty()) return false;
  const auto since = state.whole_since_cut().find(volume);
  return since != state.whole_since_cut().end() && cut < since->second;
}

void put_back_sizes(Volume& told, const Volume& known, std::uint64_t held) {
  if (told.sizes().empty() || known.sizes().empty() || told.sizes(0).from() != 0) return;
  Volume::Size first = told.sizes(0);
  std::vector<Volume::Size> steps;
  first.set_from(held);
  for (const Volume::Size& step : known.sizes()) {
    if (step.bytes() >= first.bytes()) {
      first.set_from(std::min(step.from(), held));
      break;
    }
    if (step.from() < held) steps.push_back(step);
  }
  steps.push_back(first);
  steps.insert(steps.end(), told.sizes().begin() + 1, told.sizes().end());
  told.mutable_sizes()->Assign(steps.begin(), steps.end());
}

void put_back_restores(Volume& told, const Volume& known, std::uint64_t held) {
  const std::uint64_t end =
      told.restores().empty() ? held : std::min(held, told.restores(0).from());
  std::vector<Volume::Restore> restores;
  for (Volume::Restore restore : known.restores()) {
    if (restore.from() >= end) break;
    restore.set_until(restore.has_until() ? std::min(restore.until(), end) : end);
    restores.push_back(restore);
  }
  restores.insert(restores.end(), told.restores().begin(), told.restores().end());
  told.mutable_restores()->Assign(restores.begin(), restores.end());
}

bool had_a_namesake(const Volume& volume) { return volume.born() > known_birth(0); }

// No promotion can be sure that it is the first of its number, so the ballot tells them apart.
std::string first_life_in(const wire::Epoch& epoch) {
  return epoch.ballot() != 0 && rule_holds("an-overruling-promotion-renames")
             ? fmt::format("{}.{:08x}", epoch.number(), epoch.ballot() & UINT32_MAX)
             : std::to_string(epoch.number());
}

// The removed volume's clients may still ask for its export.
void name_apart(Volume& volume, const std::string& life) {
  volume.set_life(fmt::format("{}.{}", life, volume.born()));
}

// A promotion may take a volume further back than its image: into a rollback, or to before it.
void date_mix(const Copy& copy, const std::optional<Layout>& at_point, Volume& volume) {
  const proto::ShardState& state = copy.disk.state();
  auto take_from = [&](const Layout& layout) {
    const Volume* then = ship::find_volume(layout, volume.name());
    if (then == nullptr) return;
    if (then->has_whole_from()) volume.clear_mixed_by();
    if (then->has_mixed_by()) *volume.mutable_mixed_by() = then->mixed_by();
  };
  if (at_point) take_from(*at_point);
  for (const wire::Parting& parting : state.record().epoch().partings()) {
    const ship::proto::KeptCut* kept = ship::find_kept(state.kept(), parting.cut());
    if (kept == nullptr || !wire::lists(parting, volume_id(volume.name()))) continue;
    take_from(ship::layout_at(copy.layout(), Lsn{kept->held().source_position().lsn()}));
  }
}

}  // namespace

Layout with_past(Layout told, const Layout& known, std::uint64_t held) {
  for (Volume& volume : *told.mutable_volumes()) {
    const Volume* had = ship::find_volume(known, volume.name());
    if (had == nullptr || known_birth(had->born()) != known_birth(volume.born())) continue;
    put_back_sizes(volume, *had, held);
    put_back_restores(volume, *had, held);
    if (volume.has_whole_from() && volume.whole_from() == 0) {
      volume.set_whole_from(had->has_whole_from() ? std::min(had->whole_from(), held) : held);
    }
  }
  return told;
}

Layout first_layout(const config::Shard& shard) {
  Layout layout;
  for (const config::Volume& configured : shard.volumes) {
    Volume& volume = *layout.add_volumes();
    volume.set_name(configured.name);
    volume.set_born(configured.born);
    if (had_a_namesake(volume)) name_apart(volume, "1");
    volume.add_sizes()->set_bytes(configured.size);
    volume.set_whole_from(0);
  }
  return layout;
}

const config::Volume* configured_as(const config::Shard& shard, const std::string& name) {
  const auto found = std::ranges::find(shard.volumes, name, &config::Volume::name);
  return found == shard.volumes.end() ? nullptr : &*found;
}

Volume& entry_of(Layout& layout, const std::string& name) {
  for (Volume& volume : *layout.mutable_volumes()) {
    if (volume.name() == name) return volume;
  }
  layout.add_volumes()->set_name(name);
  return *layout.mutable_volumes()->rbegin();
}

bool has_left(const Copy& copy, const Volume& volume) {
  return configured_as(copy.shard, volume.name()) == nullptr || copy.disk.has_other_file(volume);
}

bool may_show_a_removed_volume(const Copy& copy, const std::string& name) {
  const bool is_adopted = configured_as(copy.shard, name)->paths.contains(copy.node.name);
  return !is_adopted && copy.disk.store().reborn_as(volume_id(name)) != 0 &&
         rule_holds("zero-a-reborn-volume");
}

bool was_always_whole(const proto::ShardState& state, const Volume& volume) {
  return volume.has_whole_from() && volume.whole_from() == 0 &&
         (volume.restores().empty() || !state.whole_since_cut().contains(volume.name()));
}

std::set<VolumeId> half_restored(const Layout& layout) {
  std::set<VolumeId> volumes;
  for (const Volume& volume : layout.volumes()) {
    if (ship::is_being_restored(volume) && rule_holds("hold-half-restored-volumes")) {
      volumes.insert(volume_id(volume.name()));
    }
  }
  return volumes;
}

std::vector<std::string> unattached_of(const Copy& copy) {
  const wire::Epoch& epoch = copy.record.epoch();
  const proto::ShardState& state = copy.disk.state();
  std::vector<std::string> names;
  for (const Volume& volume : state.layout().volumes()) {
    // 0.1.0 kept no list. But without second copies, no restore can have withheld it anew.
    if (std::ranges::count(state.unattached(), volume.name()) > 0 ||
        (!epoch.feeds_second_copies() && volume.is_withheld() &&
         wire::withholds(epoch, volume.name()))) {
      names.push_back(volume.name());
    }
  }
  return names;
}

Layout layout_of(const Copy& copy, const ship::proto::HeldCut& held) {
  if (is_a_cut(held) || copy.disk.state().diverged_epoch() == 0 || !copy.disk.state().has_fork()) {
    return copy.layout();
  }
  Layout served = copy.disk.state().fork().layout();
  // It has all of a volume whose first copy never reached the other site.
  for (Volume& volume : *served.mutable_volumes()) volume.set_whole_from(0);
  return served;
}

bool lacks_configured_volumes(const Copy& copy) {
  const Layout present = copy.layout();
  return std::ranges::any_of(copy.shard.volumes, [&](const config::Volume& configured) {
    const Volume* volume = ship::find_volume(present, configured.name);
    if (volume == nullptr && awaits_its_data(copy, configured)) return false;
    return volume == nullptr || has_left(copy, *volume) || ship::size_of(*volume) < configured.size;
  });
}

bool drop_removed_volumes(Copy& copy) {
  auto is_removed = [&](const Volume& volume) {
    return configured_as(copy.shard, volume.name()) == nullptr;
  };
  if (std::ranges::none_of(copy.layout().volumes(), is_removed)) return false;
  *copy.disk.state().mutable_layout() = without_removed(copy.layout(), copy);
  return true;
}

std::uint32_t adopted_sector_bytes(const Copy& copy, const std::string& name) {
  const std::uint32_t bytes = copy.disk.store().sector_bytes(volume_id(name));
  return bytes > 512 ? bytes : 0;
}

std::string new_life(const Copy& copy) {
  return fmt::format("{}.{:08x}", copy.epoch(), copy.env.loop.random() >> 32U);
}

// A power cut cannot take the journal back before durable(), so no later write lies before a step.
bool follow_configured_volumes(Copy& copy) {
  proto::ShardState& state = copy.disk.state();
  Layout next = without_removed(copy.layout(), copy);
  note_promoted_rollbacks(copy, state.promoted_lsn() != 0, next);
  // A promotion may have lost a volume that never crossed, whose clients still ask for that name.
  const wire::Epoch& epoch = state.record().epoch();
  for (const config::Volume& configured : copy.shard.volumes) {
    if (ship::find_volume(next, configured.name) == nullptr && awaits_its_data(copy, configured)) {
      continue;
    }
    Volume& volume = entry_of(next, configured.name);
    const std::uint64_t size = ship::size_of(volume);
    if (epoch.number() > 1 && size == 0) volume.set_life(first_life_in(epoch));
    if (size == 0) volume.set_sector_bytes(adopted_sector_bytes(copy, configured.name));
    if (size >= configured.size) continue;
    if (size == 0) {
      note_new_volume(copy, configured);
      state.mutable_copied()->erase(configured.name);
      state.mutable_unzeroed()->erase(configured.name);
      const std::uint64_t reborn_as = copy.disk.store().reborn_as(volume_id(configured.name));
      // Its file may be of a birth that a promotion has lost.
      volume.set_born(std::max(configured.born, reborn_as));
      if (reborn_as != 0 || had_a_namesake(volume)) name_apart(volume, first_life_in(epoch));
      if (may_show_a_removed_volume(copy, configured.name)) {
        state.mutable_unzeroed()->insert({configured.name, 0});
      }
      // It had clients before the promotion, who must not take this file for their volume.
      volume.set_is_withheld(group::was_withheld(epoch, configured) &&
                             rule_holds("withhold-stale-volumes"));
      if (volume.is_withheld()) state.add_unattached(configured.name);
      if (volume.is_withheld()) volume.set_life(new_life(copy));
    } else {
      state.mutable_unzeroed()->insert({configured.name, size});
    }
    Volume::Size& step = *volume.add_sizes();
    step.set_from(std::to_underlying(copy.disk.store().durable()) + 1);
    step.set_bytes(configured.size);
  }
  if (state.has_layout() && ship::same(next, state.layout())) return false;
  *state.mutable_layout() = std::move(next);
  return true;
}

void take_volumes_at(Copy& copy, Lsn source_lsn) {
  proto::ShardState& state = copy.disk.state();
  const wire::Epoch& epoch = state.record().epoch();
  Layout next = without_removed(ship::layout_at(copy.layout(), source_lsn), copy);
  note_promoted_rollbacks(copy, false, next);
  const bool is_stale = !wire::began_with(epoch, copy.shard.name) && state.has_layout();
  const auto named = status::withheld_by(copy.config, epoch);
  state.clear_unattached();
  state.clear_promoted_lsn();
  const auto then = copy.disk.history().layout_at(epoch.back_to());
  for (Volume& volume : *next.mutable_volumes()) {
    // A switchover loses no write, but a client that slept through it has missed this site's.
    if (epoch.number() > 1) {
      std::string life = epoch.has_back_to() ? new_life(copy) : first_life_in(epoch);
      const std::string_view mark = carry_mark_of(volume.life());
      if (epoch.is_planned() || (volume.is_withheld() && mark == kMixedLife)) life += mark;
      volume.set_life(life);
      if (!state.has_layout() && had_a_namesake(volume)) name_apart(volume, first_life_in(epoch));
    }
    if (!state.has_layout()) volume.set_sector_bytes(adopted_sector_bytes(copy, volume.name()));
    const bool is_named = std::ranges::binary_search(named, volume.name());
    date_mix(copy, then, volume);
    if ((is_stale || is_named || !volume.has_whole_from() || volume.has_mixed_by()) &&
        rule_holds("withhold-stale-volumes")) {
      volume.set_is_withheld(true);
      state.add_unattached(volume.name());
    }
  }
  state.clear_unzeroed();
  // Where a volume has grown since, going back in time uncovers whatever its file held.
  if (then && rule_holds("zero-a-later-growth-again")) {
    for (const Volume& old : then->volumes()) {
      const Volume* volume = ship::find_volume(next, old.name());
      if (volume == nullptr || ship::size_of(*volume) <= ship::size_of(old)) continue;
      state.mutable_unzeroed()->insert({old.name(), ship::size_of(old)});
    }
  }
  *state.mutable_layout() = std::move(next);
  state.clear_copied();
  state.clear_whole_since_cut();
}

Result<std::shared_ptr<nbd::Export>> open_drill_of(const Copy& copy, const std::string& name) {
  auto opened = copy.disk.history().open(name);
  if (!opened || !copy.disk.history().follows_layout(name)) return opened;
  const proto::ShardState& state = copy.disk.state();
  const Layout then = ship::layout_at(copy.layout(), Lsn{state.image().source_position().lsn()});
  const Volume* volume = ship::find_volume(then, undo::volume_of_export(name));
  // The history has checked that it was whole at the drill's own cut.
  if (volume == nullptr || volume->is_withheld() ||
      joined_after(state, volume->name(), cut_of_drill_export(name))) {
    return std::unexpected(Error{"the drill's cut lacks this volume", EPERM});
  }
  return source::cut_to(std::move(*opened), ship::size_of(*volume));
}

void describe_volumes(const Copy& copy, const Layout& all, Lsn source_lsn, const IsWhole& is_whole,
                      admin::proto::ShardStatus& status) {
  const Layout then = ship::layout_at(all, source_lsn);
  for (const config::Volume& configured : copy.shard.volumes) {
    const Volume* volume = ship::find_volume(then, configured.name);
    if (volume != nullptr && has_left(copy, *volume)) volume = nullptr;
    if (volume == nullptr || ship::size_of(*volume) < configured.size) {
      status.add_pending_volumes(configured.name);
    }
    if (volume == nullptr) {
      // Its first copy has not even begun here, so a promotion would serve it blank.
      if (copy.site() == wire::Role::kStandby) status.add_incomplete_volumes(configured.name);
      continue;
    }
    const Volume& stored = *ship::find_volume(all, configured.name);
    if (!is_whole(*volume, stored)) status.add_incomplete_volumes(configured.name);
    if (!was_always_whole(copy.disk.state(), stored) || !stored.restores().empty()) {
      (*status.mutable_database_of())[configured.name] = configured.database;
    }
    if (!stored.life().empty()) (*status.mutable_lives())[configured.name] = stored.life();
    if (stored.sector_bytes() != 0) {
      (*status.mutable_sector_bytes())[configured.name] = stored.sector_bytes();
    }
    if (volume->is_withheld()) status.add_withheld_volumes(configured.name);
  }
}

}  // namespace tidemark::node
