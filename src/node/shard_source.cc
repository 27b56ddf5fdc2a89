// The steps by which a shard comes to serve.
#include <cerrno>

#include "base/rules.h"
#include "node/shard.h"
#include "ship/resume.h"
#include "wire/members.h"

namespace tidemark::node {

Status Shard::become_source() {
  if (!is_owner() && rule_holds("one-owner-for-each-shard")) {
    leave_role(primary_ ? why_not_serving() : Error{});
    // As an heir it would have to go back too.
    if (disk_.is_open() && !record_.epoch().has_back_to()) disk_.history().forget_history();
    return {};
  }
  if (primary_) return {};
  if (!disk_.is_open()) TRY(disk_.open());
  proto::ShardState& state = disk_.state();
  if (state.served_epoch() == epoch()) {
    TRY(disk_.open_for_new_role());
    if (follow_configured_volumes()) {
      change_role();
      return {};
    }
    return config_.replicate ? start_primary(false) : start_unreplicated();
  }
  const bool has_no_image = !state.has_record() || state.served_epoch() != 0;
  if (epoch() == 1 || (has_no_image && !wire::began_with(record_.epoch(), shard_.name))) {
    leave_role({});  // It may still be fenced, if it missed its site's rejoin.
    *state.mutable_record() = record_;
    state.set_served_epoch(epoch());
    take_volumes_at(Lsn{UINT64_MAX});
    change_role();
    return {};
  }
  if (has_no_image) {
    give_up_as_lost("the promotion");
    return {};
  }
  if (!replica_) TRY(start_replica());
  door_.hang_up();
  if (replica_->inbox().is_settled()) promote();
  return {};
}

// Until the last step is durable, a restart finds the cut again and repeats the others.
void Shard::promote() {
  const bool is_covered = wire::began_with(record_.epoch(), shard_.name);
  auto held = replica_->inbox().find(record_.epoch().parent_cut());
  if (!held && (!is_covered || !rule_holds("serve-only-the-promoted-cut"))) {
    held = replica_->inbox().commitment().image;
  }
  if (!held && !is_covered) {  // What it has of a first copy.
    held.emplace().set_lsn(std::to_underlying(disk_.store().head()));
    held->mutable_source_position()->set_lsn(UINT64_MAX);
  }
  leave_role({});
  if (!held) return give_up_as_lost("the promotion");
  is_changing_role_ = true;
  *disk_.state().mutable_record() = record_;
  *disk_.state().mutable_image() = *held;
  auto roll_back = [this, held = *held, is_covered] {
    disk_.history().roll_back(
        is_covered ? disk_.state().record().epoch().back_to() : wire::CutName{},
        [this, held](const Status& rolled_back) { on_rolled_back(held, rolled_back); });
  };
  disk_.save_state(lifetime_.guard([this, end = Lsn{held->lsn()}, roll_back] {
    disk_.store().set_apply_limit(end);
    disk_.store().truncate(end, lifetime_.guard(roll_back));
  }));
}

void Shard::on_rolled_back(const ship::proto::HeldCut& held, const Status& rolled_back) {
  const wire::Epoch& epoch = disk_.state().record().epoch();
  has_failed_to_roll_back_ = !rolled_back;
  if (!rolled_back && rolled_back.error().code == ENOSPC) return stop(rolled_back.error());
  if (!rolled_back && epoch_without_rollback_ != epoch.number()) {
    rollback_failure_ = fmt::format(
        "cannot go back to cut {}: {}. {}`tidemark promote --without-history` keeps its volumes as "
        "they are, withheld",
        epoch.back_to().number(), rolled_back.error().message,
        may_have_an_heir() ? "`tidemark promote` moves it to its other copy. If that cannot go "
                             "back either, "
                           : "");
    return stop({rollback_failure_});
  }
  const auto heir = epoch.heirs().find(shard_.name);
  const bool follows_writes = heir != epoch.heirs().end() && heir->second.gives_up_writes();
  follows_writes ? outrun_lost_writes(held) : begin_epoch(held);
}

void Shard::begin_epoch(const ship::proto::HeldCut& held) {
  const wire::Epoch& entered = disk_.state().record().epoch();
  const bool is_covered = wire::began_with(entered, shard_.name);
  Status begun = disk_.remove_backlogs();
  // Going back in time changes the volumes outside the journal, so a rejoin must then compare.
  if (begun && is_covered && !entered.has_back_to()) {
    begun = ship::begin_chain(env_, disk_.backlog_folder(entered.number()), Lsn{held.lsn()},
                              entered.number() - 1, held.source_position());
  }
  if (!begun) return stop(begun.error());
  enter_epoch_at(Lsn{held.lsn()}, held);
  disk_.save_state(lifetime_.guard([this, is_covered] {
    is_changing_role_ = false;
    if (!stopped_because_.empty()) return;
    if (disk_.state().served_epoch() != epoch()) return settle_soon();
    if (const Status started = start_primary(is_covered); !started) stop(started.error());
  }));
}

void Shard::enter_epoch_at(Lsn begin, const ship::proto::HeldCut& held) {
  proto::ShardState& state = disk_.state();
  take_volumes_at(Lsn{held.source_position().lsn()});
  for (ship::proto::Volume& volume : *state.mutable_layout()->mutable_volumes()) {
    if (has_failed_to_roll_back_) volume.set_is_withheld(true);
  }
  state.set_served_epoch(state.record().epoch().number());
  state.set_unnoted_epoch(state.served_epoch());
  state.set_epoch_begin(std::to_underlying(begin));
  state.clear_image();
  state.clear_diverged_epoch();
}

Status Shard::start_primary(bool is_just_promoted) {
  disk_.history().forget_history();
  auto later = [this](auto act) {
    return [this, act](auto news) {
      env_.loop.post(lifetime_.guard([act, news = std::move(news)] { act(news); }));
    };
  };
  auto on_lost = [this](const std::string& evidence) {
    if (primary_) give_up_as_lost(evidence);
  };
  auto on_stranded = [this](const std::string& why) {
    if (primary_) give_up_as_stranded(why);
  };
  using Past = Clearance::Past;
  const bool is_unnoted = disk_.state().unnoted_epoch() == epoch();
  auto primary = Primary::start(
      env_, disk_.store(), events_.source(),
      {.shard = shard_,
       .folder = disk_.folder(),
       .backlog_folder = disk_.backlog_folder(epoch()),
       .epoch_begin = Lsn{disk_.state().epoch_begin()},
       .past = is_just_promoted ? Past::kJustPromoted
               : is_unnoted     ? Past::kNeverNoted
                                : Past::kAny,
       .is_newcomer = [this] { return is_informed_ && !wire::is_member(record_, shard_.name); }},
      {[this] {
         if (primary_) on_serving();
       },
       later([this](const wire::Epoch& higher) { events_.on_higher_epoch(higher); }),
       later(on_lost), later(on_stranded), [this] { on_noted(); }});
  TRY(primary);
  primary_ = std::move(*primary);
  primary_->set_terms(terms());
  primary_->watch_cuts([this](const cut::CompleteCut& cut) { disk_.history().on_complete(cut); });
  return {};
}

void Shard::on_noted() {
  if (disk_.state().unnoted_epoch() == 0) return;
  disk_.state().clear_unnoted_epoch();
  disk_.save_state([] {});
}

Status Shard::start_unreplicated() {
  // What changes from now on is not tracked, so the next replicated run must compare.
  TRY(disk_.remove_backlogs());
  primary_ = Primary::start_unreplicated(env_, disk_.store());
  on_serving();
  return {};
}

void Shard::quiesce(bool quiesced) {
  if (!primary_ || is_changing_role_ || quiesced == is_quiesced()) return;
  disk_.state().set_quiesced_epoch(quiesced ? epoch() : 0);
  if (!quiesced) {
    leave_role({});
  } else if (primary_->frontend() != nullptr) {
    primary_->frontend()->close(why_not_serving());
  }
  change_role();
}

void Shard::give_up_as_lost(const std::string& evidence) {
  proto::ShardState& state = disk_.state();
  state.set_lost(fmt::format(
      "its disk is old or empty: {} knows of writes that it lacks. It will not serve, and the "
      "standby's image is left alone. Put the right disk back, run `tidemark restore`, or promote "
      "the standby{}",
      evidence,
      may_have_an_heir() ? fmt::format(". If the standby has no image, `tidemark promote "
                                       "--without-node {}` serves the promoted cut from {}",
                                       node_.name, other_copy())
                         : ""));
  *state.mutable_record() = record_;
  state.clear_image();
  disk_.save_state([] {});
  is_stranded_ = false;
  stop({state.lost()});
  settle_soon();
}

void Shard::give_up_as_stranded(const std::string& why) {
  disk_.state().set_lost(fmt::format(
      "a power cut or a failed sync took writes that the standby may hold, and {}. Put that "
      "neighbour's own disk back and restart this node, or run `tidemark restore`",
      why));
  is_stranded_ = true;
  stop({disk_.state().lost()});
}

}  // namespace tidemark::node
