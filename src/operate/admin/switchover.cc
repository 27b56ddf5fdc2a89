#include "admin/switchover.h"

#include <ranges>

#include "admin/consent.h"
#include "admin/seen.h"
#include "base/rules.h"
#include "config/quantity.h"
#include "status/orders.h"
#include "wire/etcd_stall.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kBacklogPoll = 1s;
constexpr Nanos kDrainPoll = 10ms;
constexpr Nanos kDrainLimit = 20s;  // Writes resume if the last of them has not crossed by then.
constexpr Nanos kPatience = 1s;
constexpr Nanos kTimeToStart = 10s;
constexpr Nanos kStartPoll = 250ms;
constexpr const char* kCancellationKey = "switchover-cancelled";  // Only its revision counts.

// A shard that the config lacks would go on writing.
bool has_every_volume(const status::SiteStatus& site) {
  return site.coverage.unprotected_volumes.empty() && site.coverage.unconfirmed_volumes.empty() &&
         site.coverage.unknown_members.empty();
}

// A shard that only another run has stopped could be started again by that one's cancellation.
std::map<std::string, std::uint64_t> ends_of_stopped_journals(const status::Answers& answers,
                                                              std::uint64_t stop) {
  std::map<std::string, std::uint64_t> ends;
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& shard : answer.shards()) {
      if (shard.phase() != proto::ShardStatus::QUIESCED) continue;
      if (!shard.stops().empty() && std::ranges::count(shard.stops(), stop) == 0) continue;
      ends[shard.name()] = shard.journaled_bytes();
    }
  }
  return ends;
}

std::set<std::string> uncompared_shards(const status::Answers& answers) {
  std::set<std::string> shards;
  for (const auto& [node, answer] : answers.nodes) {
    for (const proto::ShardStatus& shard : answer.shards()) {
      if (shard.phase() == proto::ShardStatus::STARTING ||
          shard.phase() == proto::ShardStatus::STOPPED)
        continue;
      if (shard.blocks().awaits_comparison()) shards.insert(shard.name());
    }
  }
  return shards;
}

std::set<std::string> cramped_shards(const status::Answers& standby) {
  std::set<std::string> cramped, roomy;
  for (const auto& [node, answer] : standby.nodes) {
    for (const proto::ShardStatus& shard : answer.shards()) {
      if (shard.phase() != proto::ShardStatus::RECEIVING) continue;
      (shard.space_wanted_bytes() > 0 ? cramped : roomy).insert(shard.name());
    }
  }
  for (const std::string& shard : roomy) cramped.erase(shard);
  return cramped;
}

Status may_differ(const std::set<std::string>& shards) {
  return fail(
      "the copies of {} may differ, as a volume was trusted. Start every node that has one, settle "
      "what `tidemark status` calls disputed, and run this again once they have been compared",
      status::name_a_few({shards.begin(), shards.end()}));
}

void read_cancellations(env::Etcd& etcd, Callback<Result<env::Entry>> done) {
  wire::read_through_stall<env::Entry>(
      [&etcd](auto on_read) { etcd.get_latest(kCancellationKey, std::move(on_read)); },
      std::move(done));
}

}  // namespace

Switchover::Switchover(env::Env env, const config::Config& config, std::string site, std::string by,
                       Events events)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      old_site_(config.other_site(site_)),
      by_(std::move(by)),
      events_(std::move(events)),
      standby_(env, config, site_),
      source_(env, config, old_site_) {}

void Switchover::look(Callback<const status::SiteStatus&, const status::SiteStatus&> then) {
  source_.ask_afresh([this, then = std::move(then)](const status::Answers& old_answers) mutable {
    const auto nodes = std::views::keys(old_answers.nodes);
    source_nodes_ = {nodes.begin(), nodes.end()};
    uncompared_ = uncompared_shards(old_answers);
    standby_.ask_afresh([this, source = summarize(config_, old_site_, old_answers),
                         then = std::move(then)](const status::Answers& answers) mutable {
      uncompared_.merge(uncompared_shards(answers));
      cramped_ = cramped_shards(answers);
      then(source, summarize(config_, site_, answers));
    });
  });
}

void Switchover::run() {
  epoch_.Clear();
  last_cut_.reset();
  give_up_at_ = compared_by_ = env_.clock.steady() + kDrainLimit;
  await_small_backlog();
}

void Switchover::await_small_backlog() {
  look([this](const status::SiteStatus& source, const status::SiteStatus& standby) {
    for (const status::SiteStatus* site : {&source, &standby}) {
      if (site->state != status::State::kUnreachable) continue;
      return finish(
          fail("no node of site {} answers. A switchover needs both sites; after a "
               "disaster, use promote{}",
               site->site, causes_of(*site)));
    }
    if (standby.role == wire::Role::kSource && standby.epoch.number() >= source.epoch.number()) {
      // Rejoining gives up what the old source kept, so only a switchover's own epoch may do it.
      if (standby.epoch.is_planned() || source.role == wire::Role::kStandby) return promote();
      return finish(fail("site {} is already the source, by a promotion: salvage and rejoin {}",
                         site_, old_site_));
    }
    if (standby.role != wire::Role::kStandby) {
      return finish(fail("site {} is deposed: rejoin it first", site_));
    }
    if (source.role != wire::Role::kSource || (!source.is_serving && source.quiesced_shards == 0)) {
      return finish(fail("not every shard of site {} is running{}", old_site_, causes_of(source)));
    }
    if (epoch_.number() != 0 && epoch_.number() != source.epoch.number()) {
      return finish(fail("{}", kRolesHaveChanged));
    }
    epoch_ = source.epoch;
    for (const status::SiteStatus* site : {&source, &standby}) {
      if (has_every_volume(*site)) continue;
      // A first copy cannot end while an earlier run has the writes stopped.
      const Status refusal = lacks_volumes(*site);
      return source.quiesced_shards > 0 ? call_off(refusal) : finish(refusal);
    }
    // After an interrupted run, they have lost their disks already.
    if (spares_clients_ && source.quiesced_shards == 0 && !source.fitness.exports_in_use.empty()) {
      return finish(needs_yes(
          "nothing was changed: site {} has clients, which would lose their disks. Stop them, or "
          "add --yes{}",
          old_site_, status::list_exports(source.fitness.exports_in_use)));
    }
    if (!standby.fitness.obstacle.empty()) {
      return finish(fail("site {} cannot be promoted{}", site_, causes_of(standby)));
    }
    if (!cancellations_) return note_cancellations();
    // It streams until a journal is full, which the last writes may well bring about.
    const bool lacks_space = !cramped_.empty() && source.quiesced_shards == 0;
    if (standby.is_promotable && standby.state == status::State::kStreaming && !lacks_space) {
      if (uncompared_.empty()) return prepare(source);
      if (env_.clock.steady() > compared_by_) {
        const Status refusal = may_differ(uncompared_);
        return source.quiesced_shards > 0 ? call_off(refusal) : finish(refusal);
      }
      events_.on_step(fmt::format("Waiting for the copies of {} to be compared",
                                  status::name_a_few({uncompared_.begin(), uncompared_.end()})));
      return again(kBacklogPoll, &Switchover::await_small_backlog);
    }
    compared_by_ = env_.clock.steady() + kDrainLimit;
    if (standby.state != status::State::kDisconnected)
      give_up_at_ = env_.clock.steady() + kDrainLimit;
    if (env_.clock.steady() > give_up_at_) {
      return finish(fail("site {} does not reach {}{}", old_site_, site_, causes_of(source)));
    }
    events_.on_step(lacks_space
                        ? fmt::format("Waiting for disk space at {}{}", site_, causes_of(standby))
                        : fmt::format("Waiting for {} to catch up: {}, with a backlog of {}", site_,
                                      to_string(standby.state),
                                      config::format_size(source.backlog_bytes)));
    // A read that fails is passed over: it is repeated before any write is stopped.
    check_not_cancelled(
        [this](const Status&) { again(kBacklogPoll, &Switchover::await_small_backlog); });
  });
}

Status Switchover::lacks_volumes(const status::SiteStatus& as_seen) const {
  return fail("site {} does not have every volume yet{}", site_, causes_of(as_seen));
}

void Switchover::note_cancellations() {
  read_cancellations(env_.etcd, lifetime_.guard([this](const Result<env::Entry>& entry) {
    if (!entry) {
      return finish(fail("nothing was changed: a switchover needs the etcd of site {}: {}", site_,
                         entry.error().message));
    }
    cancellations_ = entry->revision;
    await_small_backlog();
  }));
}

void Switchover::check_not_cancelled(Callback<Status> done) {
  auto judge = [this, done = std::move(done)](const Result<env::Entry>& entry) mutable {
    if (!entry) return done(std::unexpected(entry.error()));
    entry->revision == cancellations_ ? done({}) : give_up("the switchover was cancelled");
  };
  read_cancellations(env_.etcd, lifetime_.guard(std::move(judge)));
}

// Also on nodes that had no client at the last look: a device may have come, or lost its
// connection.
void Switchover::stop_engines(Callback<Status> done) {
  if (!events_.stop_engines) return done({});
  events_.stop_engines(source_nodes_, lifetime_.guard(std::move(done)));
}

void Switchover::prepare(const status::SiteStatus& source) {
  const bool was_stopped = source.quiesced_shards > 0;
  auto go_on = [this, was_stopped](const Status& ready) {
    if (ready) return quiesce();
    if (was_stopped) return give_up(ready.error().message);
    finish(fail("site {} stays the source, and starts its databases again: {}", old_site_,
                ready.error().message));
  };
  auto check = [this, go_on](const Status& so_far) {
    so_far ? check_not_cancelled(go_on) : go_on(so_far);
  };
  if (source.is_quiesced) return stop_engines(check);
  try_source_etcd(
      [=, this, has_clients = !source.fitness.exports_in_use.empty()](const Status& tried) {
        if (!tried && was_stopped) return give_up(tried.error().message);
        if (!tried) return finish(fail("nothing was changed: {}", tried.error().message));
        if (events_.stop_engines && has_clients) {
          events_.on_step(fmt::format("Stopping the mapped databases at {}", old_site_));
        }
        stop_engines([this, check](const Status& stopped) {
          stopped ? try_source_etcd(check) : check(stopped);
        });
      });
}

void Switchover::try_source_etcd(Callback<Status> done) {
  trial_.emplace(env_, source_nodes_, std::move(done));
}

void Switchover::quiesce() {
  events_.on_step(fmt::format("Stopping writes at {}", old_site_));
  proto::Request order = planned_in(epoch_);
  order.set_quiesce(true);
  order.mutable_seen()->add_stops(stop_);
  give_order(source_, config_, old_site_, order, [this](const Result<status::SiteStatus>& source) {
    if (source_.highest().epoch().number() != epoch_.number()) return follow_later_epoch();
    if (!source) return call_off(std::unexpected(source.error()));  // The others may have stopped.
    if (!source->is_quiesced) {
      return call_off(fail("not every shard of {} stopped{}", old_site_, causes_of(*source)));
    }
    // A reload may have added one since the last look.
    if (!has_every_volume(*source)) return call_off(lacks_volumes(*source));
    // A node that has restarted meanwhile has started its databases again.
    stop_engines([this](const Status& still_stopped) {
      if (!still_stopped) return call_off(still_stopped);
      give_up_at_ = env_.clock.steady() + kDrainLimit;
      await_last_cut();
    });
  });
}

void Switchover::await_last_cut() {
  source_.ask({}, kPatience, [this](const status::Answers& answers) {
    const status::SiteStatus source = summarize(config_, old_site_, answers);
    if (source.epoch.number() != epoch_.number()) return follow_later_epoch();
    if (const auto shards = uncompared_shards(answers); !shards.empty()) {
      return call_off(may_differ(shards));
    }
    if (!last_cut_) {
      last_cut_ = source.drained_from_cut;
      stopped_at_ = ends_of_stopped_journals(answers, stop_);
      if (stopped_at_.size() < source.quiesced_shards) last_cut_.reset();
    }
    if ((last_cut_ && source.committed_cut >= *last_cut_) || !rule_holds("switchover-drains")) {
      return promote();
    }
    if (env_.clock.steady() < give_up_at_) return again(kDrainPoll, &Switchover::await_last_cut);
    call_off(
        fail("the last writes of {} were not committed in time{}", old_site_, causes_of(source)));
  });
}

void Switchover::promote() {
  auto done = [this](const Result<wire::Epoch>& epoch) {
    if (epoch) return reverse_roles(*epoch);
    // A reload may have added a volume or moved a copy at the last moment. That must not leave the
    // writes stopped.
    standby_.ask_afresh([this, why = epoch.error().message](const status::Answers& answers) {
      const status::SiteStatus standby = summarize(config_, site_, answers);
      if (standby.role != wire::Role::kStandby || is_overtaken_ || answers.nodes.empty()) {
        return give_up(why);
      }
      call_off(has_every_volume(standby) ? fail("{}", why) : lacks_volumes(standby));
    });
  };
  auto confirm = [this](const status::SiteStatus& standby) {
    if (standby.role == wire::Role::kSource) return false;  // The old source gives it the word.
    is_overtaken_ = standby.epoch.number() != epoch_.number();
    return !is_overtaken_;
  };
  promotion_ = std::make_unique<Promotion>(
      env::Env{env_.clock, env_.loop, env_.disk, env_.network, checked_etcd_, env_.log}, config_,
      PromotionOptions{.site = site_, .by = by_, .planned_from_cut = last_cut_.value_or(0)},
      Promotion::Events{confirm, done});
}

void Switchover::check_swap(Callback<Status> done) {
  auto withdraw = [this](const Status& why) {
    promotion_.reset();
    call_off(why);
  };
  auto ask_source = [=, this, done = std::move(done)](const Status& uncancelled) mutable {
    if (!uncancelled) return done(uncancelled);
    source_.ask_afresh([=, this, done = std::move(done)](const status::Answers& answers) mutable {
      if (answers.highest.epoch().number() != epoch_.number()) return follow_later_epoch();
      if (ends_of_stopped_journals(answers, stop_) == stopped_at_) {
        return check_no_volume_was_added(
            [withdraw, done = std::move(done)](const Status& none) mutable {
              none ? done({}) : withdraw(none);
            });
      }
      const Status doubt =
          fail("site {} cannot show that it has taken no write since it was drained{}", old_site_,
               causes_of(summarize(config_, old_site_, answers)));
      auto is_silent = [&](const std::string& node) { return !answers.nodes.contains(node); };
      std::ranges::any_of(source_nodes_, is_silent) ? give_up(doubt.error().message)
                                                    : withdraw(doubt);
    });
  };
  // A run that only finishes another has nothing to cancel, and its epoch of zero allows no swap.
  epoch_.number() == 0 ? ask_source({}) : check_not_cancelled(std::move(ask_source));
}

// A shard that a reload adds has not been stopped, and its node may be new too.
void Switchover::check_no_volume_was_added(Callback<Status> done) {
  auto judge = [this, done = std::move(done)](const group::Replies& replies) mutable {
    const group::Edition* latest = group::latest_in(replies);
    if (latest == nullptr) return done({});
    const auto shards = std::views::keys(config_.shards);
    const std::set<std::string> known = status::volumes_of(config_, {shards.begin(), shards.end()});
    for (const group::Edition::Birth& birth : latest->births()) {
      if (birth.is_removed() || known.contains(birth.volume())) continue;
      return done(
          fail("site {} has gained volume {} since this command began", old_site_, birth.volume()));
    }
    done({});
  };
  configs_.ask(config_.nodes_of(old_site_), {},
               {.in_all = kPatience, .stall_grace = wire::kStallGrace}, std::move(judge));
}

// Another run's swap has landed. That run is finished, but no later epoch is ended.
void Switchover::follow_later_epoch() {
  promotion_.reset();
  source_.highest().epoch().source_site() == site_ ? run() : finish(fail("{}", kRolesHaveChanged));
}

void Switchover::give_up(const std::string& why) {
  if (is_overtaken_) return finish(fail("{}", kRolesHaveChanged));
  finish(
      fail("{}\nIf site {} takes no writes now, run this again, or with --cancel", why, old_site_));
}

void Switchover::reverse_roles(const wire::Epoch& epoch) {
  events_.on_step(fmt::format("Site {} takes writes, in epoch {}", site_, epoch.number()));
  proto::Request order;
  *order.mutable_enter() = epoch;
  give_order(source_, config_, old_site_, order,
             [this, epoch](const Result<status::SiteStatus>& fenced) {
               if (!fenced) return finish(std::unexpected(fenced.error()));
               if (!epoch.is_planned() && fenced->role != wire::Role::kStandby) {
                 return finish(fail("site {} is the source by a promotion: salvage and rejoin {}",
                                    site_, old_site_));
               }
               if (fenced->wrote_until_fenced) {
                 return finish(
                     fail("site {0} took writes again before it was fenced, and {1} lacks them: "
                          "salvage and rejoin {0}",
                          old_site_, site_));
               }
               check_no_volume_was_added([this, epoch](const Status& none) {
                 if (none) return rejoin(epoch.number());
                 finish(fail("{}, and {} may lack its writes: salvage and rejoin {}",
                             none.error().message, site_, old_site_));
               });
             });
}

void Switchover::rejoin(std::uint64_t epoch) {
  order_rejoin(source_, config_, old_site_, epoch,
               [this](const Result<status::SiteStatus>& rejoined) {
                 if (!rejoined) return finish(std::unexpected(rejoined.error()));
                 give_up_at_ = env_.clock.steady() + kDrainLimit;
                 await_standby();
               });
}

void Switchover::await_standby() {
  source_.ask({}, kPatience, [this](const status::Answers& answers) {
    const status::SiteStatus standby = summarize(config_, old_site_, answers);
    if (standby.is_promotable) return await_protection();
    if (env_.clock.steady() < give_up_at_) return again(kDrainPoll, &Switchover::await_standby);
    events_.on_step(fmt::format("Site {} is not promotable yet{}", old_site_, causes_of(standby)));
    finish({});
  });
}

// Until the new source has heard of that commit, its stand-ins ship only to its second copies.
void Switchover::await_protection() {
  standby_.ask({}, kPatience, [this](const status::Answers& answers) {
    const bool has_heard = std::ranges::none_of(answers.nodes, [this](const auto& entry) {
      return wire::feeds_second_copies(entry.second.record(), site_);
    });
    if (has_heard || env_.clock.steady() >= give_up_at_) return finish({});
    again(kDrainPoll, &Switchover::await_protection);
  });
}

void Switchover::cancel(bool is_forced) {
  is_forced_ = is_forced;
  call_off({});
}

void Switchover::call_off(const Status& outcome) {
  source_.ask_afresh([this, outcome](const status::Answers& answers) {
    std::set stops{stop_};
    for (const auto& [node, answer] : answers.nodes) {
      for (const proto::ShardStatus& shard : answer.shards()) {
        stops.insert(shard.stops().begin(), shard.stops().end());
      }
    }
    resumption_ = planned_in(answers.highest.epoch());
    resumption_.set_quiesce(false);
    resumption_.mutable_seen()->mutable_stops()->Assign(stops.begin(), stops.end());
    announce_cancellation(outcome);
  });
}

void Switchover::announce_cancellation(const Status& outcome) {
  // If the key had moved, another cancellation has just done the same.
  auto on_said = [this, outcome](const auto& said) {
    said ? outrun_swaps(outcome) : resume_unless_promoted(outcome, std::unexpected(said.error()));
  };
  auto say_so = [this, on_said](const Result<env::Entry>& entry) {
    if (!entry) return on_said(entry);
    env_.etcd.compare_and_swap(kCancellationKey, entry->revision, by_, lifetime_.guard(on_said));
  };
  env_.etcd.get_latest(kCancellationKey, lifetime_.guard(say_so));
}

// An interrupted run's swap may still be on its way to etcd, so the key's revision must move first.
void Switchover::outrun_swaps(const Status& outcome) {
  auto judge = [this, outcome](const Result<site::StoredRecord>& stored) {
    resume_unless_promoted(outcome, stored);
  };
  auto read_again = [this, judge](const Result<std::optional<env::Revision>>& swapped) {
    if (!swapped) return judge(std::unexpected(swapped.error()));
    site::read_record(env_.etcd, lifetime_.guard(judge));
  };
  auto move_revision = [this, judge, read_again](const Result<site::StoredRecord>& stored) {
    if (!stored || !rule_holds("cancel-outruns-the-swap")) return judge(stored);
    const auto record =
        stored->exists() ? stored->record : wire::first_record(config_.first_source);
    env_.etcd.compare_and_swap(site::kRecordKey, stored->revision, record.SerializeAsString(),
                               lifetime_.guard(read_again));
  };
  site::read_record(env_.etcd, lifetime_.guard(move_revision));
}

void Switchover::resume_unless_promoted(const Status& outcome,
                                        const Result<site::StoredRecord>& stored) {
  if (!stored && !is_forced_) {
    return finish(fail(
        "{3}the etcd of {0} gives no record ({2}), so {0} may have been promoted, and "
        "{1} may take no writes. Run this again; or, if {0} is down, let {1} write "
        "with --cancel --yes",
        site_, old_site_, stored.error().message, outcome ? "" : outcome.error().message + "\n"));
  }
  if (stored) standby_.learn(stored->record);
  look([this, outcome](const status::SiteStatus& source, const status::SiteStatus& standby) {
    if (standby.role == wire::Role::kSource && standby.epoch.number() >= source.epoch.number()) {
      return finish(fail("site {} is already the source: run the switchover to its end", site_));
    }
    give_up_at_ = env_.clock.steady() + kTimeToStart;
    resume_writes(outcome);
  });
}

// A node answers the order only once all its shards have started, so its status must tell why one
// has not. A shard that was being opened has missed the order.
void Switchover::resume_writes(Status outcome) {
  auto judge = [this, outcome](const status::Answers& answers) {
    const status::SiteStatus source = summarize(config_, old_site_, answers);
    if (source.is_serving) {
      events_.on_step(fmt::format("Site {} takes writes again", old_site_));
      return finish(outcome);
    }
    if ((is_any_starting(answers) || source.quiesced_shards > 0) &&
        env_.clock.steady() < give_up_at_) {
      timer_ = env_.loop.timer([this, outcome] { resume_writes(outcome); });
      return timer_->set(kStartPoll);
    }
    finish(fail("{}not every shard of {} takes writes yet{}",
                outcome ? "" : outcome.error().message + "\n", old_site_, causes_of(source)));
  };
  source_.ask(resumption_, kPatience, [this, judge](const status::Answers& answers) {
    if (const Status obeyed = check_none_refuses(answers); !obeyed) return finish(obeyed);
    answers.silent.empty() ? judge(answers) : source_.ask_afresh(judge);
  });
}

void Switchover::again(Nanos delay, void (Switchover::*step)()) {
  timer_ = env_.loop.timer([this, step] { (this->*step)(); });
  timer_->set(delay);
}

void Switchover::finish(Status outcome) { std::exchange(events_.done, {})(std::move(outcome)); }

}  // namespace tidemark::admin
