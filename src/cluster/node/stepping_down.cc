#include "node/stepping_down.h"

#include "base/rules.h"
#include "node/far_data.h"
#include "node/promoted_place.h"
#include "status/problem_code.h"

namespace tidemark::node {

void testify_to_handover(Copy& copy, const mirror::proto::ToNotebook& question,
                         mirror::proto::Testimony& testimony) {
  const proto::ShardState& state = copy.disk.state();
  const bool is_open = copy.disk.is_open();
  if (!copy.is_owner()) {
    const bool may_object = !is_open || state.served_epoch() == copy.epoch();
    if (may_object && !question.will_tell()) testimony.set_is_incomplete(true);
    return;
  }
  wire::Owner next = copy.last_move();
  next.set_number(next.number() + 1);
  if (!question.has_sample() || question.owner_number() != next.number()) return;
  if (!is_open) return testimony.set_is_incomplete(true);
  // An owner journals a note before its first answer. An empty disk may have replaced one that did.
  const Lsn head = copy.disk.store().head();
  const bool may_have_served =
      head == Lsn{} || (state.served_epoch() != 0 && head != Lsn{next.began().lsn()});
  // The operator has then given the old owner's writes up.
  const bool is_restored = copy.disk.is_half_rebuilt() || state.epoch_begin() > next.began().lsn();
  if (is_restored || copy.other_copy().empty() ||
      (may_have_served && !question.has_served_since())) {
    return;
  }
  testimony.set_is_incomplete(true);
  if (may_have_served && state.lost().empty()) return;  // It has yet to read that note.
  next.set_node(copy.other_copy());
  copy.events.on_higher_epoch(wire::with_move(copy.record.epoch(), copy.shard.name, next));
}

bool is_reinstated(const Copy& copy) {
  const proto::ShardState& state = copy.disk.state();
  return copy.last_move().number() != 0 && state.served_epoch() == copy.epoch() &&
         !state.lacks_served_writes() &&
         copy.disk.store().has_in_history(ship::from_wire(copy.last_move().began()));
}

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

bool SteppingDown::objects() {
  const store::Position seal = ship::from_wire(copy_.last_move().began());
  if (state().served_epoch() == 0 || state().lacks_served_writes() || store().head() <= seal.lsn ||
      !store().has_in_history(seal) || !rule_holds("object-to-a-forgotten-handover")) {
    return false;
  }
  if (!objection_) {
    objection_.emplace(
        copy_.env, store(), copy_.shard.name, copy_.record.epoch(),
        takeover::Objection::Events{[this] { copy_.settle_soon(); },
                                    [this](const wire::Epoch& later) { copy_.learn_soon(later); }});
  }
  return !objection_->is_overruled();
}

Status SteppingDown::follow() {
  if (objects()) return {};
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

void SteppingDown::describe(const wire::SiteRecord& known,
                            admin::proto::ShardStatus& status) const {
  if (has_begun_ || !objection_ || !objection_->asks_the_heir())
    return Role::describe(known, status);
  status::set_problem(
      status,
      {status::Code::kHandover,
       fmt::format("{} has taken writes after a handover to {} that etcd forgot, and serves again "
                   "once that node answers. Start it, on an empty disk if necessary",
                   copy_.node.name, copy_.last_move().node())});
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
    if (last.has_layout()) {
      const Lsn seal{wire::last_move(record_.epoch(), copy_.shard.name).began().lsn()};
      *state().mutable_layout() = without_unbequeathed(copy_, last.layout(), seal);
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
