// How a shard's volumes are added, grown, removed and withheld; see ship/layout.h.
#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "admin/coverage.h"
#include "base/rules.h"
#include "history/protocol.h"
#include "node/exports.h"
#include "node/shard.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {

using ship::proto::Layout;
using ship::proto::Volume;

constexpr std::uint64_t kCopyBacklogBytes = 8 * kMiB;

Layout first_layout(const config::Shard& shard) {
  Layout layout;
  for (const config::Volume& configured : shard.volumes) {
    Volume& volume = *layout.add_volumes();
    volume.set_name(configured.name);
    volume.add_sizes()->set_bytes(configured.size);
    volume.set_whole_from(0);
  }
  return layout;
}

const config::Volume* configured_as(const config::Shard& shard, const std::string& name) {
  const auto found = std::ranges::find(shard.volumes, name, &config::Volume::name);
  return found == shard.volumes.end() ? nullptr : &*found;
}

// Moves the volumes that `shard` does not name to the removed ones, and no others stay there.
Layout without_removed(const Layout& layout, const config::Shard& shard) {
  Layout kept;
  std::set<std::uint32_t> removed(layout.removed().begin(), layout.removed().end());
  for (const Volume& volume : layout.volumes()) {
    if (configured_as(shard, volume.name()) != nullptr) {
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

Volume& entry_of(Layout& layout, const std::string& name) {
  for (Volume& volume : *layout.mutable_volumes()) {
    if (volume.name() == name) return volume;
  }
  layout.add_volumes()->set_name(name);
  return *layout.mutable_volumes()->rbegin();
}

std::uint64_t cut_of_drill_export(const std::string& name) {
  return std::strtoull(&name[name.find('-') + 1], nullptr, 10);
}

bool joined_after(const proto::ShardState& state, const std::string& volume, std::uint64_t cut) {
  const auto since = state.whole_since_cut().find(volume);
  return since != state.whole_since_cut().end() && cut < since->second;
}

bool was_always_whole(const proto::ShardState& state, const Volume& volume) {
  return volume.has_whole_from() && volume.whole_from() == 0 &&
         (volume.restores().empty() || !state.whole_since_cut().contains(volume.name()));
}

}  // namespace

Layout Shard::layout() const {
  return disk_.state().has_layout() ? disk_.state().layout() : first_layout(shard_);
}

ship::Terms Shard::terms() const {
  return ship::terms_of(shard_.name, disk_.state().record().epoch(), layout());
}

// A power cut cannot take the journal back before durable(), so no later write lies before a step.
bool Shard::follow_configured_volumes() {
  proto::ShardState& state = disk_.state();
  Layout next = without_removed(layout(), shard_);
  for (const config::Volume& configured : shard_.volumes) {
    Volume& volume = entry_of(next, configured.name);
    const std::uint64_t size = ship::size_of(volume);
    if (size >= configured.size) continue;
    if (size == 0) {
      state.mutable_copied()->erase(configured.name);
      state.mutable_unzeroed()->erase(configured.name);
      // It had clients before the promotion, who must not take this file for their volume.
      volume.set_is_withheld(wire::withholds(state.record().epoch(), configured.name) &&
                             rule_holds("withhold-stale-volumes"));
    } else {
      state.mutable_unzeroed()->insert({configured.name, size});
    }
    Volume::Size& step = *volume.add_sizes();
    step.set_from(std::to_underlying(disk_.store().durable()) + 1);
    step.set_bytes(configured.size);
  }
  if (state.has_layout() && ship::same(next, state.layout())) return false;
  *state.mutable_layout() = std::move(next);
  return true;
}

void Shard::take_volumes_at(Lsn source_lsn) {
  proto::ShardState& state = disk_.state();
  const wire::Epoch& epoch = state.record().epoch();
  Layout next = without_removed(ship::layout_at(layout(), source_lsn), shard_);
  const bool is_stale = !wire::began_with(epoch, shard_.name) && state.has_layout();
  const auto named = admin::withheld_by(config_, epoch);
  for (Volume& volume : *next.mutable_volumes()) {
    const bool is_named = std::ranges::binary_search(named, volume.name());
    if ((is_stale || is_named || !volume.has_whole_from()) &&
        rule_holds("withhold-stale-volumes")) {
      volume.set_is_withheld(true);
    }
  }
  state.clear_unzeroed();
  // Where a volume has grown since, going back in time uncovers whatever its file held.
  const auto point = disk_.history().source_lsn_of(epoch.back_to());
  if (point && rule_holds("zero-a-later-growth-again")) {
    const Layout then = ship::layout_at(layout(), *point);
    for (const Volume& old : then.volumes()) {
      const Volume* volume = ship::find_volume(next, old.name());
      if (volume == nullptr || ship::size_of(*volume) <= ship::size_of(old)) continue;
      state.mutable_unzeroed()->insert({old.name(), ship::size_of(old)});
    }
  }
  *state.mutable_layout() = std::move(next);
  state.clear_copied();
  state.clear_whole_since_cut();
}

Status Shard::take_layout(const Layout& theirs) {
  for (const Volume& volume : theirs.volumes()) {
    const config::Volume* configured = configured_as(shard_, volume.name());
    if (configured != nullptr && configured->size >= ship::size_of(volume)) continue;
    return fail(
        "{}, as that of {} lacks volume {} at its present size: "
        "give both the same file, and run `tidemark reload`",
        admin::kConfigsDiffer, node_.name, volume.name());
  }
  const bool is_as_assumed = ship::same(theirs, layout());
  const bool has_same_volumes = ship::same_but_for_restores(theirs, layout());
  *disk_.state().mutable_layout() = theirs;
  if (is_as_assumed && unannounced_ == 0) return {};
  if (!has_same_volumes) {
    leave_role({"the shard's volumes have changed"});
    change_role();
  } else if (!is_as_assumed) {
    // It keeps its role, and so the views that the restore reads from.
    door_.hang_up();
    replica_->set_layout(theirs);
    ++unannounced_;
    disk_.save_state(role_lifetime_.guard([this] { --unannounced_; }));
  }
  return std::unexpected(Error{"the standby is storing the list of volumes", EAGAIN});
}

void Shard::note_whole_volumes(const ship::proto::HeldCut& image) {
  auto& since = *disk_.state().mutable_whole_since_cut();
  const std::uint64_t number = image.cut().name().number();
  for (const Volume& volume : disk_.state().layout().volumes()) {
    auto is_half_restored = [&](const ship::proto::HeldCut& held) {
      return held.cut().name().number() <= number &&
             ship::is_half_restored_at(volume, Lsn{held.source_position().lsn()});
    };
    // The history also keeps the cuts that lie between two images.
    const bool has_passed_a_restore =
        !volume.restores().empty() && replica_ &&
        std::ranges::any_of(replica_->inbox().cuts(), is_half_restored);
    if (!volume.has_whole_from() || volume.whole_from() > image.source_position().lsn() ||
        is_half_restored(image)) {
      since[volume.name()] = UINT64_MAX;
    } else if (has_passed_a_restore) {
      since[volume.name()] = number;
    } else if (was_always_whole(disk_.state(), volume)) {
      since.erase(volume.name());
    } else {
      std::uint64_t& cut = since.insert({volume.name(), UINT64_MAX}).first->second;
      cut = std::min(cut, number);
    }
  }
}

Result<std::shared_ptr<nbd::Export>> Shard::open_drill(const std::string& name) {
  if (!disk_.is_open()) return std::unexpected(why_not_serving());
  auto opened = disk_.history().open(name);
  TRY(opened);
  const proto::ShardState& state = disk_.state();
  const Layout then = ship::layout_at(layout(), Lsn{state.image().source_position().lsn()});
  const Volume* volume = ship::find_volume(then, history::volume_of_export(name));
  if (volume == nullptr || volume->is_withheld() || !volume->has_whole_from() ||
      joined_after(state, volume->name(), cut_of_drill_export(name))) {
    return std::unexpected(Error{"the drill's cut lacks this volume", EPERM});
  }
  return cut_to(std::move(*opened), ship::size_of(*volume));
}

// This runs in the turn in which the shard joins the cuts, so no cut comes before the zeroes.
void Shard::on_serving() {
  proto::ShardState& state = disk_.state();
  for (const Volume& volume : state.layout().volumes()) {
    const std::string& name = volume.name();
    const auto all = cut_to(primary_->frontend()->open(volume_id(name)), ship::size_of(volume));
    if (const auto old = state.unzeroed().find(name); old != state.unzeroed().end()) {
      // The file of either site may hold anything there.
      all->zero(old->second, all->size() - old->second, true,
                role_lifetime_.guard([this, name](const Status& zeroed) {
                  if (!zeroed) return;
                  disk_.state().mutable_unzeroed()->erase(name);
                  disk_.save_state(role_lifetime_.guard([this, name] {
                    growing_.erase(name);
                    events_.on_phase();
                  }));
                }));
      growing_.insert(name);
    }
    if (!volume.has_whole_from()) start_copier(volume);
  }
  events_.on_offer();
  events_.on_phase();
}

void Shard::start_copier(const Volume& volume) {
  const std::string& name = volume.name();
  auto all = cut_to(primary_->frontend()->open(volume_id(name)), ship::size_of(volume));
  if (copiers_.contains(name)) return copiers_[name]->widen(std::move(all));
  auto may_go_on = [this] {
    admin::proto::ShardStatus status;
    primary_->describe(status);
    return status.backlog_bytes() < std::min(kCopyBacklogBytes, disk_.store().capacity() / 4);
  };
  auto on_copied = [this, name](std::uint64_t offset) { note_copied(name, offset); };
  copiers_[name] = std::make_unique<Copier>(env_, all, (*disk_.state().mutable_copied())[name],
                                            Copier::Events{may_go_on, on_copied});
}

void Shard::note_copied(const std::string& name, std::uint64_t offset) {
  Volume& volume = entry_of(*disk_.state().mutable_layout(), name);
  (*disk_.state().mutable_copied())[name] = offset;
  if (offset < ship::size_of(volume)) return disk_.save_state([] {});
  env_.log.info("{}: all of volume {} is in the journal", shard_.name, name);
  volume.set_whole_from(std::to_underlying(disk_.store().durable()));
  disk_.state().mutable_copied()->erase(name);
  announce_layout();
}

void Shard::attach(const std::vector<std::string>& names) {
  if (!primary_) return;
  bool has_changed = false;
  for (Volume& volume : *disk_.state().mutable_layout()->mutable_volumes()) {
    if (!volume.is_withheld() || std::ranges::count(names, volume.name()) == 0) continue;
    volume.set_is_withheld(false);
    has_changed = true;
  }
  if (has_changed) announce_layout();
}

void Shard::announce_layout() {
  ++unannounced_;
  disk_.save_state(role_lifetime_.guard([this] {
    if (--unannounced_ > 0) return;
    std::erase_if(copiers_, [this](const auto& entry) {
      return ship::find_volume(disk_.state().layout(), entry.first)->has_whole_from();
    });
    primary_->set_terms(terms());
    if (shown_layout_) end_volume_change();
    events_.on_phase();
  }));
}

bool Shard::is_withheld(const std::string& name) const {
  const Volume* volume = ship::find_volume(disk_.state().layout(), name);
  return role() == wire::Role::kSource && volume != nullptr && volume->is_withheld();
}

Result<std::shared_ptr<nbd::Export>> Shard::open(const std::string& name, bool takes_stale) {
  const Volume* volume =
      ship::find_volume(shown_layout_ ? *shown_layout_ : disk_.state().layout(), name);
  if (salvage_ && !takes_stale) {
    if (!disk_.store().volume_size(volume_id(name))) return std::unexpected(why_not_serving());
    const auto all = salvage_->open(volume_id(name));
    return volume != nullptr ? cut_to(all, ship::size_of(*volume)) : all;
  }
  if (!primary_ || primary_->frontend() == nullptr || is_quiesced()) {
    return std::unexpected(why_not_serving());
  }
  auto refuse = [&](std::string_view why, int code) {
    return std::unexpected(Error{fmt::format("volume {} {}", name, why), code});
  };
  if (volume == nullptr && is_changing_volumes_) return refuse("is being added", EAGAIN);
  if (volume == nullptr) {
    return refuse("is newer than the promoted cut: `tidemark reload` adds it again", EPERM);
  }
  if (restore_.holds(volume_id(name))) return refuse("is being restored", EAGAIN);
  if (growing_.contains(name)) return refuse("is growing", EAGAIN);
  if (takes_stale && !volume->is_withheld()) return refuse("is not stale", ENOENT);
  if (volume->is_withheld() && !takes_stale) {
    return refuse("was not part of the promoted cut: see `tidemark attach`", EPERM);
  }
  const auto copier = copiers_.find(name);
  auto all = copier != copiers_.end()
                 ? copier->second->watched()
                 : cut_to(primary_->frontend()->open(volume_id(name)), ship::size_of(*volume));
  return takes_stale ? read_only(std::move(all), "the volume is stale") : all;
}

void Shard::describe_volumes(Lsn source_lsn, admin::proto::ShardStatus& status) const {
  if (primary_) restore_.add_problem(*status.mutable_problem());
  const Layout all = layout();
  const Layout then = ship::layout_at(all, source_lsn);
  auto is_committed = [&](const Volume& stored) {
    if (!config_.replicate) return stored.has_whole_from();
    // Its copier stays until the standby is told that it is whole.
    return stored.has_whole_from() && !copiers_.contains(stored.name()) &&
           stored.whole_from() <= status.committed_lsn() &&
           !ship::is_half_restored_at(stored, Lsn{status.committed_lsn()});
  };
  const auto& known = disk_.state().whole_since_cut();
  for (const config::Volume& configured : shard_.volumes) {
    const Volume* volume = ship::find_volume(then, configured.name);
    if (volume == nullptr || ship::size_of(*volume) < configured.size) {
      status.add_pending_volumes(configured.name);
    }
    if (volume == nullptr) continue;
    const Volume& stored = *ship::find_volume(all, configured.name);
    if (primary_ ? !is_committed(stored) : !volume->has_whole_from()) {
      status.add_incomplete_volumes(configured.name);
    } else if (replica_ && !was_always_whole(disk_.state(), stored)) {
      // The stored image may be older than the cut that this speaks of.
      const auto since = known.find(configured.name);
      const std::uint64_t cut = since == known.end() ? UINT64_MAX : since->second;
      if (cut != UINT64_MAX || rule_holds("date-a-volume-before-it-is-stored")) {
        (*status.mutable_whole_since_cut())[configured.name] =
            std::min(cut, status.committed_cut());
      }
    }
    if (!was_always_whole(disk_.state(), stored) || !stored.restores().empty()) {
      (*status.mutable_database_of())[configured.name] = configured.database;
    }
    if (volume->is_withheld()) status.add_withheld_volumes(configured.name);
  }
}

}  // namespace tidemark::node
