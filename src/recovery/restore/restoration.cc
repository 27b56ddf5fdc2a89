#include "restore/restoration.h"

#include <algorithm>
#include <cerrno>

#include "base/join.h"
#include "base/rules.h"
#include "notes/etcd_note.h"
#include "restore/ended_names.h"
#include "restore/later_cut.h"
#include "restore/old_hosts.h"
#include "store/block.h"
#include "wire/etcd_stall.h"

namespace tidemark::restore {
namespace {

constexpr Nanos kPollInterval = 200ms;
constexpr Nanos kTakeoverPatience = 5s;  // Without progress.
constexpr Nanos kTailPatience = 30s;     // The same, once the last writes are known to be saved.
constexpr Nanos kPinPatience = 20s;
constexpr Nanos kServingPatience = 30s;
constexpr int kMostPins = 5;
constexpr int kPinsBeforeNotice = 2;
constexpr Nanos kNotice = 1s;  // Times the tries so far.
constexpr int kMostPlans = 4;
constexpr int kPlanAgain = EAGAIN;  // The code of an error that a new plan may get past.

Status check_all_serve(const Facts& facts) {
  for (const auto& [name, shard] : facts) {
    if (shard.standing.phase() == Standing::SERVING) continue;
    return fail("no running node has lost its disk, but {} does not serve: {}", name,
                shard.standing.problem());
  }
  return {};
}

proto::Request begin_order(const ShardPlan& plan) {
  proto::Request request;
  proto::Begin& begin = *request.mutable_begin();
  begin.set_epoch(plan.epoch);
  begin.set_is_lost(plan.is_lost);
  for (const config::Volume& volume : plan.volumes) begin.add_volumes(volume.name);
  return request;
}

wire::Position position_of(std::uint64_t incarnation, Lsn lsn) {
  wire::Position position;
  position.set_incarnation(incarnation);
  position.set_lsn(std::to_underlying(lsn));
  return position;
}

constexpr auto kBegin = [](auto& part, const auto& done) {
  proto::Request request = begin_order(part.plan);
  part.pull.announce_in(*request.mutable_begin());
  part.source.ask(request, {}, done);
};

constexpr auto kFinish = [](auto& part, const auto& done) {
  proto::Request request;
  if (part.plan.loses_because.empty()) {
    request.mutable_finish()->mutable_lives()->insert(part.plan.lives.begin(),
                                                      part.plan.lives.end());
  }
  request.mutable_finish()->mutable_sector_bytes()->insert(part.plan.sector_bytes.begin(),
                                                           part.plan.sector_bytes.end());
  *request.mutable_finish()->mutable_position() =
      position_of(part.incarnation, part.plan.goes_on_at);
  request.mutable_finish()->mutable_withheld()->Add(part.plan.withheld.begin(),
                                                    part.plan.withheld.end());
  request.mutable_finish()->mutable_unserved()->Add(part.plan.unserved.begin(),
                                                    part.plan.unserved.end());
  request.mutable_finish()->mutable_carried()->insert(part.plan.carried.begin(),
                                                      part.plan.carried.end());
  *request.mutable_finish()->mutable_mixed_by() = part.plan.mixed_by;
  if (part.plan.promoted) *request.mutable_finish()->mutable_promoted() = *part.plan.promoted;
  request.mutable_finish()->mutable_blank()->Add(part.plan.blank.begin(), part.plan.blank.end());
  for (const config::Volume& volume : part.plan.volumes) {
    (*request.mutable_finish()->mutable_sizes())[volume.name] = volume.size;
  }
  part.source.ask(request, {}, done);
};

}  // namespace

Restoration::Part::Part(env::Env env, ShardPlan& planned, Meter& meter, bool uses_both_copies)
    : plan(planned),
      source(env, plan.shard, plan.node),
      pull(env, source, plan.copy, plan.volumes_to_pull(), meter,
           uses_both_copies ? plan.other_copy : ""),
      incarnation(plan.goes_on_at == Lsn{plan.cut_position.lsn()} ? plan.cut_position.incarnation()
                                                                  : env.loop.random() | 1U),
      planned_cut(plan.point.cut().number()),
      uses_both_copies(uses_both_copies) {}

Restoration::Restoration(env::Env env, const config::Config& config, std::string site,
                         std::uint64_t rate, Events events, bool without_standby)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      events_(std::move(events)),
      without_standby_(without_standby),
      meter_{.rate = rate},
      patient_until_(env.clock.steady() + kTakeoverPatience),
      timer_(env.loop.timer([this] { (this->*timed_step_)(); })) {
  timer_->set(0ns);
}

void Restoration::inquire() {
  parts_.clear();
  abandoning_.clear();
  meter_.running = 0;
  meter_.progress = {.moved_bytes = meter_.progress.moved_bytes};
  cut_.Clear();
  inquiry_ = std::make_unique<Inquiry>(env_, config_, site_, [this](const Result<Facts>& facts) {
    const Status planned = facts ? on_facts(*facts) : std::unexpected(facts.error());
    if (!planned) finish(planned);
  });
}

Status Restoration::on_facts(Facts facts) {
  for (const std::string& shard : refused_) facts.at(shard).key.shard_key.set_is_void(true);
  auto plan = make_plan(config_, facts, without_standby_);
  // A node that has only just started is about to serve, or to find that its disk is lost.
  const bool is_any_starting = std::ranges::any_of(facts, [](const auto& entry) {
    return entry.second.standing.phase() == Standing::NOT_SERVING || entry.second.node.empty();
  });
  const bool may_change =
      (plan ? is_worth_waiting(*plan, facts) : plan.error().code == kPlanAgain) || is_any_starting;
  const Nanos more = is_any_starting ? notes::kPatienceWithStandby : 0ns;
  if (may_change && env_.clock.steady() < patient_until_ + more) {
    timer_->set(kPollInterval);
    return {};
  }
  TRY(plan);
  if (plan->is_empty()) {
    finish(check_all_serve(facts));
    return {};
  }
  plan_ = std::move(*plan);
  for (ShardPlan& shard : plan_.shards) {
    shard.host = facts.at(shard.shard).standing.host();
    parts_.emplace_back(env_, shard, meter_, lacking_.contains(shard.shard));
    const bool is_of_use =
        !shard.from_local_copy.empty() ||
        (shard.is_lost && !shard.is_second_copy && !begun_.contains(shard.shard));
    for (const auto& [node, copy] : facts.at(shard.shard).local_copies) {
      if (!is_of_use || !copy || !copy->is_standby() || copy->has_image_cut()) continue;
      parts_.back().pull.start_from_local_copy(node, shard.volumes_from_local_copy());
    }
  }
  pin();
  return {};
}

// A tail may take long to cross, and no cut that holds a part of it need commit meanwhile.
bool Restoration::is_worth_waiting(const Plan& plan, const Facts& facts) {
  std::uint64_t delivered = 0;
  Nanos patience = kTakeoverPatience;
  bool may_ship = false;
  bool is_stuck = false;
  for (const ShardPlan& shard : plan.shards) {
    if (shard.is_lost) delivered += shard.cut_position.lsn() + std::to_underlying(shard.received);
    if (shard.may_get_better && shard.has_image() &&
        shard.key.shard_key.state() == mirror::ShardKey::SEALED &&
        shard.cut_position.lsn() < shard.key.shard_key.end()) {
      patience = kTailPatience;
      may_ship |= !facts.at(shard.shard).awaits_confirm;
      is_stuck |= facts.at(shard.shard).is_stuck;
    }
  }
  if (std::ranges::none_of(plan.shards, &ShardPlan::may_get_better)) return false;
  delivered += patience / 1s;  // The seal is progress too.
  // The cut that holds the tail also needs what the other shards had written by then.
  std::uint64_t backlog = 0;
  for (const auto& [name, shard] : facts) backlog += shard.backlog_bytes;
  const bool is_draining = may_ship && backlog < least_backlog_;
  if (is_draining) least_backlog_ = backlog;
  if (std::exchange(delivered_, delivered) != delivered || is_draining) {
    progress_at_ = env_.clock.steady();
    patient_until_ = progress_at_ + patience;
  }
  // Even that can pass by itself, so a run that may give those writes up waits all its time.
  return !is_stuck || events_.may_agree_to_a_loss ||
         env_.clock.steady() < progress_at_ + kTakeoverPatience;
}

auto Restoration::then(std::size_t count, Step next) {
  return join(count, lifetime_.guard([this, next](const Status& outcome) {
    if (outcome) return (this->*next)();
    outcome.error().code == kPlanAgain && ++plans_ < kMostPlans ? plan_again() : finish(outcome);
  }));
}

void Restoration::plan_again() {
  lifetime_.renew();
  pins_ = 0;
  patient_until_ = env_.clock.steady() + kTakeoverPatience;
  timed_step_ = &Restoration::inquire;
  timer_->set(0ns);
}

template <typename Act>
void Restoration::for_each(Which which, const Act& act, Step next) {
  std::vector<Part*> chosen;
  for (Part& part : parts_) {
    if (which == Which::kAll || part.plan.is_lost == (which == Which::kLost)) {
      chosen.push_back(&part);
    }
  }
  if (chosen.empty()) return (this->*next)();
  const auto one_done = then(chosen.size(), next);
  for (Part* part : chosen) act(*part, one_done);
}

// A shard that loses nothing has the same content at the cut that was judged and at every later
// one.
bool Restoration::needs_common_cut(const ShardPlan& shard) const {
  return shard.is_in_step && !plan_.databases.empty() && !shard.has_only_parted_volumes();
}

void Restoration::pin() {
  inquiry_.reset();
  for (const ShardPlan& shard : plan_.shards) {
    if (shard.is_in_step && shard.point.cut().number() > cut_.number()) cut_ = shard.point.cut();
  }
  // Copies whose images keep moving agree only on a cut that is still to come.
  wire::CutName wanted = cut_;
  if (pins_ >= kPinsBeforeNotice && may_follow_the_cuts()) {
    wanted.set_time_ns(wanted.time_ns() + (kNotice * pins_).count());
  }
  auto pin_part = [this, wanted](Part& part, const auto& done) {
    if (part.pull.lines().empty()) return done(Status{});
    history::proto::Request request;
    history::proto::Pin& pin = *request.mutable_pin();
    pin.set_at_last_commit(part.plan.copy == part.plan.node);
    pin.set_with_partings(!part.plan.parted_at.empty());
    if ((part.uses_both_copies || pin.with_partings()) && part.plan.is_in_step) {
      *pin.mutable_not_before() = part.plan.point.cut();
    }
    // A copy tells of a commit at once, but shows that cut only when it has stored the news.
    if (part.plan.is_in_step && part.plan.point.cut().number() < part.planned_cut) {
      *pin.mutable_not_before() = part.plan.described.newest();
    }
    if (needs_common_cut(part.plan)) *pin.mutable_not_before() = wanted;
    auto on_pinned = [&part, done](const history::Answers& answers) {
      if (const Status pinned = history::check_all(answers); !pinned) return done(pinned);
      for (const auto& answer : answers) {
        const auto& now = answer->reply.state().parted_at();
        auto is_as_planned = [&](const auto& one) {
          return now.contains(one.first) && now.at(one.first) == one.second;
        };
        if (std::ranges::all_of(part.plan.parted_at, is_as_planned)) continue;
        return done(Status(std::unexpected(Error{"the standby's image has changed", kPlanAgain})));
      }
      auto number_of = [](const auto& answer) { return answer->reply.pinned().cut().number(); };
      const auto [oldest, newest] = std::ranges::minmax_element(answers, {}, number_of);
      part.plan.point = (*newest)->reply.pinned();
      part.oldest_view = number_of(*oldest);
      done(Status{});
    };
    history::ask_all(part.pull.lines(), request, kPinPatience, on_pinned);
  };
  for_each(Which::kAll, pin_part, &Restoration::describe_views);
}

bool Restoration::may_follow_the_cuts() const {
  return std::ranges::all_of(plan_.shards, [this](const ShardPlan& shard) {
    return !needs_common_cut(shard) || may_take_a_later_cut(shard);
  });
}

// A pin that had to wait is answered before the copy takes the new image, so each is asked again.
void Restoration::describe_views() {
  const bool have_moved = std::ranges::any_of(plan_.shards, [this](const ShardPlan& shard) {
    return needs_common_cut(shard) &&
           shard.point.cut().number() != shard.described.image_cut().number();
  });
  if (!have_moved || !may_follow_the_cuts()) return check_pins();
  auto describe = [](Part& part, const auto& done) {
    part.views.clear();
    if (part.pull.lines().empty()) return done(Status{});
    history::ask_all(part.pull.lines(), {}, kPinPatience, [&part, done](history::Answers answers) {
      for (auto& answer : answers) {
        if (answer) part.views.push_back(std::move(answer->reply));
      }
      done(history::check_all(answers));
    });
  };
  for_each(Which::kAll, describe, &Restoration::follow_the_cuts);
}

void Restoration::follow_the_cuts() {
  std::vector<Pinned> pinned;
  for (const Part& part : parts_) {
    if (needs_common_cut(part.plan)) pinned.push_back({part.plan, part.views});
  }
  const auto cut = later_cut(cut_, pinned);
  for (Part& part : parts_) {
    if (!cut || !needs_common_cut(part.plan)) continue;
    *part.plan.described.mutable_image_cut() = *part.plan.point.mutable_cut() = cut_ = *cut;
    part.oldest_view = cut->number();
  }
  check_pins();
}

void Restoration::check_pins() {
  for (const Part& part : parts_) {
    if (part.plan.has_only_parted_volumes() || part.plan.volumes_to_pull().empty()) continue;
    const std::uint64_t newest = part.plan.point.cut().number();
    const bool is_common = needs_common_cut(part.plan);
    const bool is_sealed = part.plan.is_lost && part.plan.loses_because.empty();
    const std::uint64_t wanted = is_common ? cut_.number() : part.planned_cut;
    // A later cut may have other volumes, or other sizes.
    const bool is_outdated = !is_sealed && newest != part.plan.described.image_cut().number() &&
                             rule_holds("plan-for-the-pinned-cut");
    const bool is_pinned =
        (is_sealed && !is_common) || (part.oldest_view == wanted && newest == wanted);
    if (is_pinned && !is_outdated) continue;
    if (++pins_ >= kMostPins) return finish(fail("the standby's committed cut is still moving"));
    return is_outdated ? timer_->set(kPollInterval) : pin();
  }
  find_old_hosts();
}

OldHost* Restoration::old_host_of(const Part& part) {
  const auto old = std::ranges::find(plan_.old_hosts, part.plan.shard, &OldHost::shard);
  return old == plan_.old_hosts.end() ? nullptr : &*old;
}

void Restoration::find_old_hosts() {
  auto call_witnesses = [this](Part& part, const auto& done) {
    OldHost* old = old_host_of(part);
    if (old == nullptr) return done(Status{});
    part.revocation.emplace(env_, part.plan.shard, witnesses_of(config_, part.plan), std::nullopt,
                            [this, old, done](notes::Revocation::Silent silent) {
                              old->silent = std::move(silent);
                              old->silent.insert(unrevoked_.begin(), unrevoked_.end());
                              done(Status{});
                            });
  };
  using Notes = std::map<std::string, env::Entry>;
  wire::read_through_stall<Notes>(
      [&etcd = env_.etcd](auto done) { etcd.get_prefix(notes::note_key_of(""), std::move(done)); },
      lifetime_.guard([this, call_witnesses](const Result<Notes>& notes) {
        if (!notes) return finish(std::unexpected(notes.error()));
        plan_.old_hosts = restore::find_old_hosts(plan_, *notes);
        for_each(Which::kLost, call_witnesses, &Restoration::confirm);
      }));
}

void Restoration::confirm() {
  const Status confirmed = events_.confirm(plan_);
  confirmed ? abandon() : finish(confirmed);
}

void Restoration::abandon() {
  if (plan_.abandoned.empty()) return begin_lost();
  const auto one_done = then(plan_.abandoned.size(), &Restoration::begin_lost);
  for (const Abandoned& left : plan_.abandoned) {
    proto::Request request;
    request.mutable_abandon()->set_epoch(left.epoch);
    request.mutable_abandon()->mutable_volumes()->Add(left.volumes.begin(), left.volumes.end());
    abandoning_.emplace_back(env_, left.shard, left.node).ask(request, {}, one_done);
  }
}

void Restoration::begin_lost() { for_each(Which::kLost, kBegin, &Restoration::fence); }

// Giving writes up also ends a seal, so nobody completes cuts in the shard's stead. The new run
// keeps an old host that wakes from taking the key back.
void Restoration::fence() {
  auto swap = [this](const Part& part, const auto& done) {
    const ShardPlan& plan = part.plan;
    mirror::ShardKey next = plan.key.shard_key;
    if (wire::is_later(mirror::owner_in(next, plan.epoch), plan.owner)) {
      return done(Status(std::unexpected(Error{plan.shard + " was handed over", kPlanAgain})));
    }
    if (!plan.loses_because.empty() && rule_holds("fence-the-lost-disk")) {
      next = mirror::alone_after(next, plan.epoch, plan.owner);
      *next.mutable_durable() = position_of(part.incarnation, plan.goes_on_at);
      next.set_run(env_.loop.random());
    } else if (is_fenced(plan)) {
      plan.key.pass_on_to(next);
      next.set_serial(next.serial() + 1);
      next.set_run(env_.loop.random());
    }
    auto edit = [next, planned = plan.key.entry.value, shard = plan.shard](
                    const mirror::ShardKey& now) -> Result<std::optional<mirror::ShardKey>> {
      if (now.SerializeAsString() == next.SerializeAsString()) return std::nullopt;
      if (now.SerializeAsString() == planned) return next;
      return std::unexpected(Error{shard + " has changed hands meanwhile", kPlanAgain});
    };
    wire::change_key<mirror::ShardKey>(env_.etcd, mirror::key_of(plan.shard), mirror::kVersion,
                                       edit, done);
  };
  for_each(Which::kLost, swap, &Restoration::revoke);
}

// No earlier disk holds the position at which the shard goes on.
void Restoration::revoke() {
  auto tell = [this](Part& part, const auto& done) {
    if (part.plan.loses_because.empty() || !rule_holds("revoke-the-old-run")) return done(Status{});
    mirror::proto::Note note;
    note.set_epoch(part.plan.epoch);
    *note.mutable_position() = position_of(part.incarnation, part.plan.goes_on_at);
    auto in_etcd = [this, &part, note, done](const notes::Revocation::Silent& silent) {
      const OldHost* old = old_host_of(part);
      if (old != nullptr && !old->must_be_off() && !silent.empty()) {
        unrevoked_.insert(silent.begin(), silent.end());
        return done(
            Status(std::unexpected(Error{*silent.begin() + " has stopped answering", kPlanAgain})));
      }
      notes::revoke_in_etcd(
          env_.etcd, part.plan.shard, note,
          lifetime_.guard([this, done, may_live = old != nullptr](const Status& revoked) {
            if (may_live) leases_end_at_ = env_.clock.steady() + mirror::kLeaseOutwait;
            done(revoked);
          }));
    };
    part.revocation.emplace(env_, part.plan.shard, witnesses_of(config_, part.plan), note, in_etcd);
  };
  for_each(Which::kLost, tell, &Restoration::lift_revocations);
}

// Release 0.1.0 revoked a shard's disks, by a note that no run can have made, before it named an
// heir. If the shard's owner is still its owner, no heir followed.
void Restoration::lift_revocations() {
  using mirror::proto::StoredNote;
  auto lift = [this](const Part& part, const auto& done) {
    auto edit = [position = position_of(part.incarnation, part.plan.goes_on_at),
                 epoch = part.plan.epoch](StoredNote note) -> std::optional<StoredNote> {
      if (note.epoch() != epoch || note.position().incarnation() != 0) return std::nullopt;
      *note.mutable_position() = position;
      return note;
    };
    wire::change_key<StoredNote>(env_.etcd, notes::note_key_of(part.plan.shard),
                                 notes::kStoredNoteFormat, edit, done);
  };
  for_each(Which::kLost, lift, &Restoration::begin_partners);
}

// A partner's volumes are renamed as they begin, and a lost shard's as it is revived.
void Restoration::begin_partners() {
  auto begin = [this](Part& part, const auto& done) {
    note_ended_names(env_.etcd, part.plan, lifetime_.guard([&part, done](const Status& noted) {
      noted && !part.plan.is_lost ? kBegin(part, done) : done(noted);
    }));
  };
  for_each(Which::kAll, begin, &Restoration::pull);
}

// A copy that has lost a block's checksum too cannot ask for the block, so both are then pinned at
// one cut. Not at first: a restore should not depend on a copy that it does not need.
void Restoration::pull() {
  auto run = [this](Part& part, const auto& done) {
    const bool has_another = !part.plan.other_copy.empty() && !part.uses_both_copies;
    auto on_pulled = [this, &pull = part.pull, shard = part.plan.shard, has_another,
                      done](Status pulled) {
      const bool is_first_try = begun_.insert(shard).second;
      // Its last writes may still be under way, and would land after the next comparison.
      if (!pulled && pull.is_at_local_copy()) {
        if (is_first_try)
          --plans_;  // Each shard's copies may fail once, however many shards there are.
        pulled.error().code = kPlanAgain;
      }
      if (!pulled && pulled.error().code == store::kBadBlock && has_another) {
        if (lacking_.insert(shard).second) --plans_;
        pulled.error().code = kPlanAgain;
      }
      done(pulled);
    };
    part.pull.run(on_pulled, part.plan.has_heard_every_copy() && !has_another);
  };
  for_each(Which::kAll, run, &Restoration::finish_partners);
}

void Restoration::finish_partners() {
  for_each(Which::kPartners, kFinish, &Restoration::outwait_leases);
}

void Restoration::outwait_leases() {
  if (env_.clock.steady() >= leases_end_at_) return revive();
  timed_step_ = &Restoration::revive;
  timer_->set(leases_end_at_ - env_.clock.steady());
}

void Restoration::revive() {
  timed_step_ = &Restoration::await_serving;
  patient_until_ = Nanos::max();
  for_each(Which::kLost, kFinish, &Restoration::await_serving);
}

void Restoration::await_serving() {
  patient_until_ = std::min(patient_until_, env_.clock.steady() + kServingPatience);
  auto check = [this](Part& part, const auto& done) {
    part.source.ask({}, {}, [this, &part, done](const Result<proto::Reply>& reply) {
      if (!reply || reply->standing().phase() == Standing::SERVING) return done(reply);
      if (reply->standing().phase() == Standing::NOT_SERVING &&
          env_.clock.steady() < patient_until_) {
        return timer_->set(kPollInterval);
      }
      const bool is_refused = reply->standing().phase() == Standing::LOST;
      if (is_refused) refused_.insert(part.plan.shard);
      done(Status(std::unexpected(Error{fmt::format("{} has its data, but does not serve: {}",
                                                    part.plan.shard, reply->standing().problem()),
                                        is_refused ? kPlanAgain : 0})));
    });
  };
  for_each(Which::kLost, check, &Restoration::succeed);
}

// In a turn of its own, since the lines are destroyed with this object.
void Restoration::finish(Status outcome) {
  lifetime_.renew();
  timer_->cancel();
  env_.loop.post(lifetime_.guard([this, outcome = std::move(outcome)] {
    timer_->cancel();
    parts_.clear();
    abandoning_.clear();
    std::exchange(events_.done, {})(outcome);
  }));
}

}  // namespace tidemark::restore
