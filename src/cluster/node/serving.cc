#include "node/serving.h"

#include <algorithm>
#include <cerrno>

#include "node/layouts.h"
#include "node/unattached.h"
#include "ship/layout.h"
#include "status/problem_code.h"
#include "takeover/advice.h"
#include "takeover/handover.h"
#include "wire/members.h"

namespace tidemark::node {
namespace {
constexpr Nanos kBarTick = 20ms;
constexpr Nanos kLongestWaitForBar = 5s;
constexpr int kMostStops = 16;  // A run whose stop is forgotten promotes nothing.
}  // namespace

Status Serving::follow() {
  if (primary_) {
    follow_second_copies();
    if (is_serving()) volumes_->follow_owners();
    return {};
  }
  std::optional<backlog::Folder> backlog;
  if (copy_.config.replicate) {
    backlog =
        copy_.take_store_with(copy_.backlog_to_ship(copy_.epoch(), Lsn{state().epoch_begin()}));
    if (!backlog) return {};
  } else if (!copy_.take_store()) {
    return {};
  }
  if (follow_configured_volumes(copy_)) {
    copy_.change_role({});
    return {};
  }
  return backlog ? start(*backlog, false) : start_unreplicated();
}

Status Serving::start(const backlog::Folder& backlog, bool is_just_promoted) {
  ShardDisk& disk = copy_.disk;
  disk.history().begin_serving();
  auto later = [this](auto act) {
    return [this, act](const std::string& news) {
      copy_.env.loop.post(lifetime_.guard([act, news] { act(news); }));
    };
  };
  using Past = source::StartCheck::Past;
  const bool is_unnoted = state().unnoted_epoch() == copy_.epoch();
  auto is_newcomer = [this] {
    return copy_.is_informed && !wire::is_member(copy_.record, copy_.shard.name);
  };
  mirror::proto::Note owed;
  if (state().owed_epoch() == copy_.epoch()) {
    owed.set_epoch(state().owed_epoch());
    *owed.mutable_position() = state().owed();
  }
  auto primary = source::Primary::start(
      disk.loose_env(), store(), copy_.events.source(),
      {.shard = copy_.shard,
       .folder = disk.folder(),
       .backlog = backlog,
       .past = is_just_promoted ? Past::kJustPromoted
               : is_unnoted     ? Past::kNeverNoted
                                : Past::kAny,
       .has_run_all_along = copy_.served_in == copy_.epoch(),
       .is_first_owner = std::exchange(copy_.first_owner_in, 0) == copy_.epoch(),
       .is_newcomer = is_newcomer,
       .owed = std::move(owed),
       .bar = [this] { return bar_to_handover(); }},
      {[this] { on_serving(); }, [this](const wire::Epoch& higher) { copy_.learn_soon(higher); },
       later([this](const std::string& who) { copy_.give_up_as_lost(who); }),
       later([this](const std::string& why) {
         give_up_as_stranded(why + ". Put that neighbour's own disk back");
       }),
       [this] { on_noted(); }, [this](const mirror::proto::Note& note) { on_short(note); },
       [this] { copy_.env.loop.post(lifetime_.guard([this] { on_claimed(); })); },
       [this](const std::string& name, bool is_too_large) {
         copy_.env.loop.post(lifetime_.guard([=, this] {
           if (is_serving()) volumes_->set_too_large(name, is_too_large);
         }));
       },
       [&disk](bool waits) { disk.history().set_long_write_waits(waits); }});
  TRY(primary);
  primary_ = std::move(*primary);
  volumes_.emplace(copy_, *primary_);
  primary_->set_terms(copy_.terms());
  primary_->watch_cuts(
      [&disk](const cut::CompleteCut& cut) { return disk.history().on_complete(cut); });
  follow_second_copies();
  return {};
}

void Serving::follow_second_copies() {
  const bool feeds = wire::feeds_second_copies(copy_.record, copy_.node.site);
  copy_.disk.history().follow_second_copies(feeds ? &copy_.record.committed() : nullptr,
                                            [this](Lsn lsn) { primary_->apply_up_to(lsn); });
  primary_->follow_standby();
  // At its next start it must not take its local copy for the standby.
  if (!feeds && copy_.config.source_copies > 1 &&
      wire::feeds_second_copies(state().record(), copy_.node.site)) {
    *state().mutable_record() = copy_.record;
    copy_.disk.save_state([] {});
  }
}

// An heir would lack what only this disk's state says.
std::string Serving::bar_to_handover() const {
  const bool may_carry_back = wire::feeds_second_copies(copy_.record, copy_.node.site);
  for (const ship::proto::Volume& volume : state().layout().volumes()) {
    if (ship::is_being_restored(volume)) return "volume " + volume.name() + " is being restored";
    if (!volume.has_whole_from()) return "volume " + volume.name() + " is in its first copy";
    if (may_carry_back && volume.is_withheld() &&
        (state().carried().contains(volume.name()) ||
         seems_unattached(copy_, volume) !=
             (std::ranges::count(state().unattached(), volume.name()) > 0))) {
      return "volume " + volume.name() + " is withheld: attach it";
    }
  }
  if (std::string doubt = copy_.disk.mender().doubt_of_local_copy(); !doubt.empty()) return doubt;
  if (volumes_->is_changing() || !state().unzeroed().empty()) return "its volumes are changing";
  if (!state().new_volumes().empty()) {
    return "volume " + state().new_volumes(0) + " is new, and waits for the rest of its database";
  }
  return copy_.is_quiesced() ? takeover::kBarOfASwitchover : "";  // Last, as an heir takes it over.
}

void Serving::hand_over() {
  move_timer_ = copy_.env.loop.timer([this] {
    copy_.env.log.warn("{}: was not handed over in time, and serves again", copy_.shard.name);
    copy_.change_role({});
  });
  volumes_->cancel();
  primary_->hand_over(lifetime_.guard([this] { move_timer_->set(takeover::kLongestMove); }));
}

Status Serving::start_unreplicated() {
  // Its seal would stand, so the others would commit cuts without its writes. Nor could it be
  // fenced.
  if (copy_.disk.was_replicated().value_or(false) || copy_.epoch() > 1) {
    return fail(
        "it has been replicated, so it cannot serve with replication.enabled = false: turn that on "
        "again, and restart this node");
  }
  TRY(copy_.disk.was_replicated());
  primary_ = source::Primary::start_unreplicated(copy_.env, store());
  volumes_.emplace(copy_, *primary_);
  on_serving();
  return {};
}

void Serving::on_serving() {
  copy_.served_in = copy_.epoch();
  volumes_->on_serving();
  copy_.events.on_offer();
  copy_.events.on_phase();
}

void Serving::on_noted() {
  if (state().unnoted_epoch() == 0 && !state().has_owed()) return;
  state().clear_unnoted_epoch();
  state().clear_owed_epoch();
  state().clear_owed();
  copy_.disk.save_state([] {});
}

// Of two disks that start, only the first that etcd notes may serve.
void Serving::on_claimed() {
  if (!primary_->must_start_again()) return;
  copy_.env.log.warn("{}: a restore or another machine has claimed it, so its disk is judged anew",
                     copy_.shard.name);
  copy_.change_role({"the shard is starting again", ESHUTDOWN});
}

// At its next start the link may be down.
void Serving::on_short(const mirror::proto::Note& owed) {
  state().set_owed_epoch(owed.epoch());
  *state().mutable_owed() = owed.position();
  copy_.disk.save_state(lifetime_.guard([this] {
    copy_.env.loop.post(lifetime_.guard([this] {
      give_up_as_stranded(
          "a node that may have them does not answer. Start the site's other nodes");
    }));
  }));
}

// This is not stored unless a restore begins, since it does not blame the disk.
void Serving::give_up_as_stranded(const std::string& why) {
  state().set_lost(fmt::format(
      "a power cut or a failed sync took writes that the standby may hold, and {} and restart this "
      "node, or run `tidemark restore`",
      why));
  copy_.stop({StopReason::kStranded, state().lost()});
}

void Serving::resume() {
  if (!copy_.is_quiesced()) return;
  state().clear_quiesced_epoch();
  copy_.change_role({});
}

void Serving::quiesce(std::uint64_t stop) {
  auto& stops = *state().mutable_stops();
  if (!copy_.is_quiesced()) stops.Clear();
  if (stop != 0 && std::ranges::count(stops, stop) == 0) stops.Add(stop);
  if (stops.size() > kMostStops) stops.erase(stops.begin());
  state().set_quiesced_epoch(copy_.epoch());
  if (is_serving()) frontend().close(copy_.why_not_serving());
  ++unstored_stops_;
  copy_.disk.save_state(lifetime_.guard([this] {
    --unstored_stops_;
    bar_timer_ = copy_.env.loop.timer(
        [this, until = copy_.env.clock.steady() + kLongestWaitForBar] { await_bar(until); });
    await_bar(Nanos::max());
  }));
}

void Serving::await_bar(Nanos until) {
  if (primary_->may_be_handed_over() && copy_.env.clock.steady() < until) {
    return bar_timer_->set(kBarTick);
  }
  copy_.events.on_phase();
}

bool Serving::is_settled() const {
  return unstored_stops_ == 0 && !(bar_timer_ && bar_timer_->is_set()) && is_serving() &&
         volumes_->is_settled();
}

void Serving::on_store_progress() {
  if (!primary_) return;
  copy_.disk.history().on_store_progress();
  primary_->on_store_progress();
}

void Serving::note_the_end() {
  if (primary_) primary_->note_the_end();
}

void Serving::shut_down(Callback<> done) {
  volumes_->cancel();
  primary_->shut_down(lifetime_.guard(std::move(done)));
}

void Serving::leave(const Error& reason) {
  if (!primary_) return;
  lifetime_.renew();
  volumes_->cancel();
  primary_->close(reason);
}

Result<std::shared_ptr<nbd::Export>> Serving::open(const std::string& name, bool takes_stale) {
  if (!is_serving() || copy_.is_quiesced()) return std::unexpected(copy_.why_not_serving());
  return volumes_->open(name, takes_stale);
}

void Serving::describe(const wire::SiteRecord&, admin::proto::ShardStatus& status) const {
  using admin::proto::ShardStatus;
  if (!primary_) return;
  primary_->describe(status);
  volumes_->describe(status);
  copy_.disk.history().describe_problems(status);
  if (copy_.is_quiesced() && unstored_stops_ == 0 && status.phase() == ShardStatus::SERVING) {
    primary_->may_be_handed_over()
        ? status::set_problem(status,
                              {status::Code::kEtcdDown,
                               "waits for etcd, to rule out a handover during the switchover"})
        : status.set_phase(ShardStatus::QUIESCED);
  }
}

}  // namespace tidemark::node
