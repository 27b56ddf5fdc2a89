#include "node/stepping_down.h"

#include "base/rules.h"
#include "node/far_data.h"
#include "node/last_image.h"
#include "node/promoted_place.h"
#include "ship/layout.h"

namespace tidemark::node {
namespace {

// Whether a disk that does not end just at the seal has the shard as it was at some moment, with
// the volumes that its layout names.
bool has_one_moment(const Copy& copy, const proto::ShardState& served, const wire::Owner& heir) {
  const store::Store& store = copy.disk.store();
  // An old folder's journal may lie over later files.
  const bool may_be_mixed = !store.has_in_history(ship::from_wire(heir.began())) &&
                            std::ranges::any_of(copy.shard.volumes, [&](const auto& one) {
                              return one.paths.contains(copy.node.name);
                            });
  const Lsn since = std::min(store.tail(), Lsn{heir.began().lsn()});
  return served.served_epoch() != 0 && !served.lacks_served_writes() && !may_be_mixed &&
         ship::same(ship::layout_at(served.layout(), since),
                    ship::layout_at(served.layout(), Lsn{UINT64_MAX}));
}

}  // namespace

bool SteppingDown::has_exactly(const store::Position& seal) const {
  auto is_unchanged = [&](const ship::proto::Volume& volume) {
    return store().changed_since({volume_id(volume.name()), 0, UINT64_MAX}, seal.lsn).empty();
  };
  return store().has_in_history(seal) &&
         (std::ranges::all_of(copy_.layout().volumes(), is_unchanged) ||
          !rule_holds("compare-an-owner-that-passed-the-seal"));
}

bool SteppingDown::has_only_part_of(const store::Position& seal) const {
  return store().head() < seal.lsn &&
         store().position(store().head()).incarnation == seal.incarnation;
}

Status SteppingDown::follow() {
  has_begun_ = true;
  record_ = copy_.record;
  if (!copy_.take_store()) return {};
  copy_.served_in = 0;
  copy_.env.log.info("{}: was handed over to {}, so this becomes its local copy", copy_.shard.name,
                     copy_.last_move().node());
  if (store().head() == Lsn{}) {
    finish();
    return {};
  }
  const store::Position seal = ship::from_wire(copy_.last_move().began());
  const bool is_old = state().served_epoch() == 0 || state().lacks_served_writes();
  ship::proto::Progress note;
  note.set_format(ship::kVersion);
  if (!is_old && has_exactly(seal)) {
    note.set_epoch(copy_.epoch());
    *note.mutable_exact() = copy_.last_move().began();
  } else if ((is_old || !has_only_part_of(seal)) && rule_holds("set-aside-what-passed-the-seal")) {
    if (is_old) store().doubt_adopted_files();
    copy_.disk.keep_writes_of_lost_disk();
    copy_.env.log.warn("{}: it may hold writes that the new owner lacks, which go to {}/{}",
                       copy_.shard.name, copy_.disk.folder(), state().unpromoted().folder());
  }
  // What is applied from now on is not tracked, so the chain must vouch for nothing.
  copy_.disk.run(copy_.disk.backlog_removal(), lifetime_.guard([this, note](const Status& removed) {
    if (!removed) return copy_.fail_with(removed.error());
    note_ = note;
    append_note();
  }));
  return {};
}

void SteppingDown::append_note() {
  if (store().has_room(note_->ByteSizeLong(), 1)) {
    noted_at_ = store().append_note(note_->SerializeAsString());
    return;
  }
  store().release_adopted_files_warily();
  store().set_apply_limit(store().durable());
}

void SteppingDown::on_store_progress() {
  if (note_ && !noted_at_) append_note();
  if (noted_at_ && store().durable() >= *noted_at_) {
    copy_.env.loop.post(lifetime_.guard([this] { finish(); }));
  }
}

// Of its state only what concerns its files is left.
void SteppingDown::finish() {
  const auto place = promoted_place_of(copy_);
  const proto::ShardState last = std::exchange(state(), {});
  state().set_format(last.format());
  if (noted_at_) {
    *state().mutable_record() = record_;
    const wire::Owner& heir = wire::last_move(record_.epoch(), copy_.shard.name);
    const Lsn seal{heir.began().lsn()};
    if (last.has_layout()) {
      *state().mutable_layout() = without_unbequeathed(copy_, last.layout(), seal);
    }
    if (wire::feeds_second_copies(record_, copy_.node.site) &&
        (note_->has_exact() || has_one_moment(copy_, last, heir)) &&
        rule_holds("a-former-owner-keeps-an-image")) {
      wire::Position source = note_->exact();
      source.set_lsn(std::to_underlying(note_->has_exact() ? seal : std::min(seal, *noted_at_)));
      *state().mutable_image() = last_image(record_.epoch().number(), source, *noted_at_);
    }
    if (place) *state().mutable_promoted() = *place;
    if (last.has_fork()) *state().mutable_fork() = last.fork();
    if (last.has_rebuild()) *state().mutable_rebuild() = last.rebuild();
    if (last.has_unpromoted()) *state().mutable_unpromoted() = last.unpromoted();
    *state().mutable_refilled() = last.refilled();
  }
  copy_.change_role({});
}

}  // namespace tidemark::node
