// The steps by which a shard comes to serve.
#include <cerrno>

#include "base/rules.h"
#include "node/shard.h"
#include "ship/resume.h"
#include "wire/members.h"

namespace tidemark::node {

Status Shard::become_source() {
  if (primary_) return {};
  if (!is_owner() && rule_holds("one-owner-for-each-shard")) {
    leave_role({});
    if (disk_.is_open()) disk_.history().forget_history();
    return {};
  }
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
  const Lsn end{held->lsn()};
  auto serve = [this, is_covered] {
    is_changing_role_ = false;
    if (!stopped_because_.empty()) return;
    if (disk_.state().served_epoch() != epoch()) return settle_soon();
    if (const Status started = start_primary(is_covered); !started) stop(started.error());
  };
  auto begin_epoch = [this, end, serve, is_covered,
                      parent = held->source_position()](Status begun) {
    proto::ShardState& state = disk_.state();
    const std::uint64_t epoch = state.record().epoch().number();
    if (begun) begun = disk_.remove_backlogs();
    // Going back in time changes the volumes outside the journal, so a rejoin must then compare.
    if (begun && is_covered && !state.record().epoch().has_back_to()) {
      begun = ship::begin_chain(env_, disk_.backlog_folder(epoch), end, epoch - 1, parent);
    }
    if (!begun) return stop(begun.error());
    take_volumes_at(Lsn{parent.lsn()});
    state.set_served_epoch(epoch);
    state.set_unnoted_epoch(epoch);
    state.set_epoch_begin(std::to_underlying(end));
    state.clear_image();
    state.clear_diverged_epoch();
    disk_.save_state(lifetime_.guard(serve));
  };
  auto roll_back = [this, begin_epoch, is_covered] {
    if (!is_covered) return begin_epoch({});
    disk_.history().roll_back(disk_.state().record().epoch().back_to(), begin_epoch);
  };
  disk_.save_state(lifetime_.guard([this, end, roll_back] {
    disk_.store().set_apply_limit(end);
    disk_.store().truncate(end, lifetime_.guard(roll_back));
  }));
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
      "the standby",
      evidence));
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
