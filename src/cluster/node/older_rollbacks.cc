#include "node/older_rollbacks.h"

#include <algorithm>

#include "node/layouts.h"
#include "ship/half_rollback.h"
#include "wire/members.h"

namespace tidemark::node {

using ship::proto::Volume;

void move_rollbacks_into_layout(proto::ShardState& state) {
  const bool is_owner = state.served_epoch() == state.record().epoch().number();
  for (const Volume& volume : state.layout().volumes()) {
    if (!ship::is_being_restored(volume)) continue;
    const std::string& name = volume.name();
    Volume::Restore& restore =
        *entry_of(*state.mutable_layout(), name).mutable_restores()->rbegin();
    if (state.old_rolling_back().contains(name)) {
      restore.mutable_rollback()->set_to(state.old_rolling_back().at(name));
    } else if (is_owner && volume.is_withheld() && !restore.has_rollback() &&
               std::ranges::count(state.unattached(), name) > 0) {
      restore.set_is_withheld(true);
    }
  }
  state.clear_old_rolling_back();
}

void doubt_withheld_volumes(proto::ShardState& state) {
  if (!state.has_layout()) return;
  for (Volume& volume : *state.mutable_layout()->mutable_volumes()) {
    if (!volume.is_withheld() || ship::rollback_of(volume) != nullptr) continue;
    volume.mutable_mixed_by()->set_is_presumed(true);
    // A carry-back may yet be given up.
    if (ship::is_being_restored(volume)) {
      *volume.mutable_restores()->rbegin()->mutable_rollback() = volume.mixed_by();
    }
  }
}

void end_doubt(Volume& volume) {
  if (!volume.mixed_by().is_presumed()) return;
  volume.clear_mixed_by();
  if (ship::is_being_restored(volume)) volume.mutable_restores()->rbegin()->clear_rollback();
}

void note_promoted_rollbacks(const Copy& copy, bool is_older_promotion,
                             ship::proto::Layout& layout) {
  auto was_promoted = [&](const std::string& shard) {
    return wire::began_with(copy.record.epoch(), shard);
  };
  for (Volume& volume : *layout.mutable_volumes()) {
    const bool is_noted = volume.has_mixed_by() && !volume.mixed_by().is_presumed();
    if (!volume.is_withheld() || is_noted || !volume.restores().empty() ||
        !(is_older_promotion || ship::is_life_of_an_older_promotion(volume.life()))) {
      continue;
    }
    const std::string& database = configured_as(copy.shard, volume.name())->database;
    for (const history::proto::NamedSnapshot& one : copy.disk.history().snapshots()) {
      // One that has ended may be of long ago, so it gives way to another reason for withholding.
      const bool tells =
          one.ended_because().empty() || std::ranges::all_of(one.shards(), was_promoted);
      if (tells && ship::is_name_of_an_undo(one.name()) && one.name() > volume.mixed_by().undo() &&
          std::ranges::count(one.databases(), database) > 0) {
        volume.mutable_mixed_by()->clear_is_presumed();
        volume.mutable_mixed_by()->set_undo(one.name());
        volume.mutable_mixed_by()->set_undo_id(one.id());
      }
    }
  }
}

}  // namespace tidemark::node
