// The steps by which an owner that cannot serve gives the shard to its other copy, and that copy
// takes over from writes that are lost; see admin/succession.h.
#include <algorithm>

#include "base/rules.h"
#include "node/shard.h"
#include "store/graft.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {

using Reply = admin::proto::SuccessionReply;

constexpr Nanos kPollInterval = 100ms;

}  // namespace

std::string Shard::other_copy() const {
  auto copies = config_.copies_of(shard_, node_.site);
  std::erase(copies, node_.name);
  return copies.empty() ? "" : copies.front();
}

bool Shard::may_have_an_heir() const {
  const wire::Epoch& epoch = record_.epoch();
  return epoch.number() > 1 && wire::began_with(epoch, shard_.name) &&
         !epoch.heirs().contains(shard_.name) && !other_copy().empty();
}

Reply::Standing Shard::standing_in_succession() {
  if (role() != wire::Role::kSource || !disk_.is_open()) return Reply::NONE;
  if (!is_owner())
    return may_have_an_heir() && holds_the_cut() ? Reply::HOLDS_THE_CUT : Reply::NONE;
  if (stopped_because_.empty()) return Reply::NONE;
  if (stopped_because_ == disk_.state().lost())
    return is_stranded_ ? Reply::NONE : Reply::LOST_DISK;
  return stopped_because_ == rollback_failure_ ? Reply::LOST_HISTORY : Reply::NONE;
}

bool Shard::holds_the_cut() {
  const proto::ShardState& state = disk_.state();
  if (!stopped_because_.empty() || is_changing_role_ || state.served_epoch() != 0 ||
      state.record().epoch().number() + 1 != epoch()) {
    return false;
  }
  const wire::Epoch& epoch = record_.epoch();
  leave_role({});
  const bool holds = start_replica() && replica_->inbox().find(epoch.parent_cut()) &&
                     (!epoch.has_back_to() || disk_.history().source_lsn_of(epoch.back_to()));
  leave_role({});
  return holds;
}

void Shard::on_succession(wire::CallerId caller, const admin::proto::SuccessionRequest& request) {
  Reply reply;
  if (request.epoch() == epoch()) reply.set_standing(standing_in_succession());
  const bool lost_history = reply.standing() == Reply::LOST_HISTORY;
  const bool may_cede =
      lost_history || (reply.standing() == Reply::LOST_DISK && request.cede().gives_up_writes());
  if (may_cede && may_have_an_heir() && request.cede().node() == other_copy()) {
    const bool must_revoke = !lost_history && rule_holds("revoke-a-disk-before-its-heir-is-named");
    return must_revoke ? revoke_and_cede(caller, request.cede()) : cede(caller, request.cede());
  }
  if (lost_history && request.skip_rollback()) {
    epoch_without_rollback_ = epoch();
    retry();
  }
  *reply.mutable_epoch() = record_.epoch();
  succession_.send(caller, wire::pack(reply));
}

// The lost disk knows of no heir. If it turned up, it would confirm writes that the heir then
// drops.
void Shard::revoke_and_cede(wire::CallerId caller, const wire::Heir& heir) {
  auto is_still_lost = [this, ordered_in = epoch()] {
    return epoch() == ordered_in && standing_in_succession() == Reply::LOST_DISK && !rebuild_;
  };
  auto conclude = [this, caller, heir, is_still_lost](const Status& revoked) {
    if (revoked && is_still_lost()) return cede(caller, heir);
    Reply reply;
    *reply.mutable_epoch() = record_.epoch();
    reply.set_problem(revoked ? "it is no longer waiting for a disk"
                              : "that needs the site's etcd: " + revoked.error().message);
    succession_.send(caller, wire::pack(reply));
  };
  auto revoke = [this, is_still_lost, conclude](const Result<StoredNote>& stored) {
    if (!stored) return conclude(std::unexpected(stored.error()));
    if (!is_still_lost()) return conclude({});
    revoke_disks(env_, shard_.name, epoch(), *stored, lifetime_.guard(conclude));
  };
  read_note(env_, shard_.name, lifetime_.guard(revoke));
}

void Shard::cede(wire::CallerId caller, const wire::Heir& heir) {
  leave_role({});
  is_changing_role_ = false;
  proto::ShardState& state = disk_.state();
  *state.mutable_record() = record_;
  wire::Epoch& ceded = *state.mutable_record()->mutable_epoch();
  (*ceded.mutable_heirs())[shard_.name] = heir;
  state.clear_image();
  state.set_ceded_epoch(epoch());
  state.set_lost(fmt::format("it has given the shard to {}", heir.node()));
  stopped_because_ = state.lost();
  env_.log.warn("{}: {}", shard_.name, stopped_because_);
  Reply reply;
  *reply.mutable_epoch() = ceded;
  disk_.save_state(lifetime_.guard([this, caller, reply] {
    env_.loop.post(lifetime_.guard([this, caller, reply] {
      events_.on_higher_epoch(reply.epoch());
      succession_.send(caller, wire::pack(reply));
    }));
  }));
}

// A disk that was given up may turn up again. Its writes must not pass for the epoch's last ones.
void Shard::note_an_heir() {
  proto::ShardState& state = disk_.state();
  if (role() != wire::Role::kSource || is_owner() ||
      !record_.epoch().heirs().contains(shard_.name) || !disk_.is_open() ||
      state.served_epoch() != epoch() || state.ceded_epoch() == epoch()) {
    return;
  }
  *state.mutable_record() = record_;
  state.set_ceded_epoch(epoch());
  disk_.save_state([] {});
}

// As in a restore that gives writes up, the journal goes on in an era past the lost disk's, so
// that nobody's note of those writes makes this disk an old one.
void Shard::outrun_lost_writes(const ship::proto::HeldCut& held) {
  auto on_note = [this, held](const Result<StoredNote>& stored) {
    if (!stored || !disk_.store().is_at_rest()) return heir_timer_->set(kPollInterval);
    const Lsn known{
        std::max({stored->note.position().lsn(), held.lsn(), held.source_position().lsn()})};
    const Lsn begin = ship::beyond_lost_writes(known);
    if (const Status removed = disk_.remove_backlogs(); !removed) return stop(removed.error());
    enter_epoch_at(begin, held);
    withhold_split_databases();
    const Bytes state = disk_.state().SerializeAsString();
    disk_.close();
    const Status grafted =
        store::graft(env_, disk_.folder(), {env_.loop.random() | 1U, begin}, state);
    grafted ? retry() : stop(grafted.error());
  };
  heir_timer_ = env_.loop.timer(role_lifetime_.guard(
      [this, on_note] { read_note(env_, shard_.name, role_lifetime_.guard(on_note)); }));
  heir_timer_->set(0ns);
}

// The rest of such a database may have gone on from the cut.
void Shard::withhold_split_databases() {
  std::set<std::string> elsewhere;
  for (const auto& [name, shard] : config_.shards) {
    if (name == shard_.name) continue;
    for (const config::Volume& volume : shard.volumes) elsewhere.insert(volume.database);
  }
  for (ship::proto::Volume& volume : *disk_.state().mutable_layout()->mutable_volumes()) {
    const auto configured = std::ranges::find(shard_.volumes, volume.name(), &config::Volume::name);
    if (configured != shard_.volumes.end() && elsewhere.contains(configured->database) &&
        rule_holds("an-heir-withholds-split-databases")) {
      volume.set_is_withheld(true);
    }
  }
}

}  // namespace tidemark::node
