#include "node/inheriting.h"

#include "base/life.h"
#include "base/rules.h"
#include "node/far_data.h"
#include "node/last_image.h"
#include "node/layouts.h"
#include "node/promoted_place.h"
#include "node/unattached.h"
#include "ship/resume.h"
#include "status/problem_code.h"
#include "store/graft.h"

namespace tidemark::node {

bool holds_the_seal(const Copy& copy, const ship::proto::Progress& held) {
  const wire::Position& seal = copy.last_move().began();
  return (held.epoch() == copy.epoch() && ship::is_exact(held) && !held.has_newest() &&
          held.exact().incarnation() == seal.incarnation() && held.exact().lsn() == seal.lsn()) ||
         !rule_holds("inherit-only-the-seal");
}

Status Inheriting::follow() {
  if (stage_ != kNew) return {};
  stage_ = kStoring;
  copy_.env.log.info("{}: was handed over to this node", copy_.shard.name);
  copy_.disk.history().begin_inheriting();
  store().release_adopted_files_warily();
  *state().mutable_record() = copy_.record;
  if (wire::feeds_second_copies(copy_.record, copy_.node.site)) {
    *state().mutable_image() = last_image(copy_.epoch(), held_.exact(), store().head());
  } else {
    state().clear_image();  // The standby has a later one.
  }
  copy_.disk.save_state(lifetime_.guard([this] {
    stage_ = kApplying;
    store().hurry_to_graft();
    on_store_progress();
  }));
  return {};
}

void Inheriting::on_store_progress() {
  if (stage_ == kApplying && store().may_be_grafted()) {
    copy_.env.loop.post(lifetime_.guard([this] { graft(); }));
  }
}

proto::ShardState Inheriting::state_as_owner() const {
  const std::uint64_t seal = held_.exact().lsn();
  proto::ShardState next;
  next.set_format(state().format());
  *next.mutable_record() = copy_.record;
  next.set_served_epoch(copy_.epoch());
  next.set_epoch_begin(seal);
  if (copy_.last_move().is_quiesced() && rule_holds("an-heir-inherits-the-stop")) {
    next.set_quiesced_epoch(copy_.epoch());
  }
  if (const auto place = promoted_place_of(copy_)) *next.mutable_promoted() = *place;
  *next.mutable_refilled() = state().refilled();
  *next.mutable_layout() = copy_.layout();
  note_uninherited(copy_, next);
  for (ship::proto::Volume& volume : *next.mutable_layout()->mutable_volumes()) {
    if (rule_holds("an-heir-renames-its-volumes")) {
      volume.set_life(new_life(copy_).append(carry_mark_of(volume.life())));
    }
    if (seems_unattached(copy_, volume) &&
        wire::feeds_second_copies(copy_.record, copy_.node.site)) {
      next.add_unattached(volume.name());
    }
    // The old owner dated these by its own disk, which may have gone past the seal.
    if (volume.whole_from() > seal) volume.set_whole_from(seal);
    for (ship::proto::Volume::Restore& restore : *volume.mutable_restores()) {
      if (restore.until() > seal) restore.set_until(seal);
    }
  }
  return next;
}

void Inheriting::graft() {
  copy_.disk.end_refill();
  copy_.served_in = copy_.epoch();
  const store::Position seal = ship::from_wire(held_.exact());
  auto run_ends = ship::inherit_runs(ship::from_wire(state().owners_run_ends()), changes_, seal);
  auto graft = [env = copy_.env, remove_backlog = copy_.disk.backlog_removal(),
                folder = copy_.disk.folder(), seal, state = state_as_owner().SerializeAsString(),
                run_ends = std::move(run_ends),
                backlog = backlog::Options{.folder = copy_.disk.backlog_folder(copy_.epoch()),
                                           .random = copy_.env.loop.random()},
                changes = std::exchange(changes_, {})]() -> Status {
    TRY(remove_backlog());
    TRY(store::graft(env, folder, seal, state, run_ends));
    if (!changes || !rule_holds("an-heir-lists-what-the-standby-lacks")) return {};
    // A full disk must not stop a handover.
    return ship::inherit_chain(env.disk, backlog, *changes, seal.lsn) ? Status{} : remove_backlog();
  };
  copy_.reopen(graft, {});
}

void Inheriting::describe(const wire::SiteRecord&, admin::proto::ShardStatus& status) const {
  if (store().space_wanted() != 0) {
    status::set_problem(status,
                        {status::Code::kDiskFull, "its disk has no room for its last writes"});
  }
}

}  // namespace tidemark::node
