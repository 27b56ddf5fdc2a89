#include "inspect/site_snapshots.h"

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <system_error>

#include "base/rules.h"
#include "config/quantity.h"
#include "history/backup_id.h"
#include "inspect/timetable.h"
#include "ship/half_rollback.h"
#include "undo/protocol.h"
#include "wire/pack.h"

namespace tidemark::inspect {
namespace {

constexpr Nanos kPatience = 5s;
constexpr Nanos kDiskPatience = 1min;
constexpr Nanos kDiskGrace = 10s;  // For a shard's other copy, which can catch up by itself.
constexpr Nanos kTimeToRepeat = 1h;
constexpr Nanos kRetryPause = 100ms;
constexpr Nanos kPauseForRoom = 500ms;
constexpr int kMostWaitsForRoom = 20;
constexpr int kMostAttempts = 12;
constexpr int kAttemptsForEveryCopy = 5;
constexpr std::uint64_t kMostCutsBehind = 40;  // A copy that is further back is not waited for.

// A refusal has no code.
bool has_no_room(const Result<history::Answer>& answer) {
  return !answer && answer.error().message.contains(std::generic_category().message(ENOSPC));
}

// Only an owner knows: a local copy may still have the last image from before the rejoin.
bool feeds_second_copies(const history::Answers& answers) {
  return std::ranges::any_of(answers, [](const Result<history::Answer>& answer) {
    return answer && answer->reply.state().has_newest() && answer->reply.state().has_second_copy();
  });
}

}  // namespace

history::Answers of_second_copies(history::Answers answers) {
  for (Result<history::Answer>& answer : answers) {
    if (!answer) continue;
    const history::proto::State second = answer->reply.state().second_copy();
    *answer->reply.mutable_state() = second.has_image_source() ? second : history::proto::State{};
  }
  return answers;
}

SiteSnapshots::SiteSnapshots(env::Env env, const config::Config& config, std::string site)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      lines_(env, config, {site_}),
      retry_timer_(env.loop.timer([this] { look(); })) {}

void SiteSnapshots::list(Callback<history::SnapshotList> done) {
  history::proto::Request request;
  request.set_lists_snapshots(true);
  auto on_states = [this, done = std::move(done)](history::Answers states) mutable {
    states_ = std::move(states);
    done(list_snapshots(lines_.all(), states_));
  };
  lines_.describe(std::move(on_states), request);
}

void SiteSnapshots::create(SnapshotOrder order, Callback<Result<history::SnapshotStatus>> done) {
  order_ = std::move(order);
  on_created_ = std::move(done);
  attempts_ = 0;
  etcd_read_.emplace(env_, [this](const wire::CutName& committed) {
    committed_in_etcd_ = committed;
    const Status chosen = choose_volumes();
    chosen ? look() : finish(std::unexpected(chosen.error()));
  });
}

Status SiteSnapshots::choose_volumes() {
  TRY(undo::check_snapshot_name(order_.name));
  std::set<std::string> unknown = order_.databases;
  wanted_ = config_.shards;
  for (auto& [name, shard] : wanted_) {
    for (const config::Volume& volume : shard.volumes) unknown.erase(volume.database);
    std::erase_if(shard.volumes, [&](const config::Volume& volume) {
      return !order_.databases.empty() && !order_.databases.contains(volume.database);
    });
  }
  std::erase_if(wanted_, [](const auto& entry) { return entry.second.volumes.empty(); });
  if (unknown.empty()) return {};
  return fail("the group has no database {}", config::quote(*unknown.begin()));
}

void SiteSnapshots::look() {
  list([this](history::SnapshotList listed) {
    // An older one may have been put to use as it is.
    std::erase_if(listed.snapshots, [&](const history::SnapshotStatus& one) {
      const bool is_interrupted =
          one.is_unfinished && !one.about.is_being_made() && one.about.name() == order_.name &&
          env_.clock.wall() - one.about.created_unix_ms() * 1ms < kTimeToRepeat;
      if (is_interrupted) listed.leftovers.push_back(one.about.id());
      return is_interrupted;
    });
    delete_ids(listed.leftovers, false, [this, listed](const auto&) {
      const Status begun = begin(listed);
      if (begun) return;
      if (const auto other = listed.find(order_.name);
          other && other->about.is_unconfirmed() && other->lacking_shards.empty()) {
        return confirm(*other, std::unexpected(begun.error()));
      }
      begun.error().code == EAGAIN ? retry(begun.error()) : finish(std::unexpected(begun.error()));
    });
  });
}

Status SiteSnapshots::begin(const history::SnapshotList& listed) {
  if (const auto other = listed.find(order_.name); other && !other->nodes_of.empty()) {
    if (other->is_unfinished && other->about.is_being_made()) {
      return std::unexpected(Error{"another command is making one of that name", EAGAIN});
    }
    return std::unexpected(
        Error{fmt::format("snapshot {} already exists, of {}: delete it, or take another name",
                          order_.name, format_moment(other->about.point().unix_ms() * 1ms)),
              EEXIST});
  }
  if (order_.needs_a_free_name && listed.names_in_doubt.contains(order_.name)) {
    return std::unexpected(
        Error{fmt::format("a copy that does not answer may still have an earlier snapshot {} ({}): "
                          "take another name, or start that node",
                          order_.name, listed.names_in_doubt.at(order_.name)),
              EEXIST});
  }
  about_.Clear();
  about_.set_name(order_.name);
  about_.set_id(env_.loop.random() | 1);
  if (!order_.backup_key.empty()) {
    about_.set_id(history::as_backup_id(about_.id(), order_.backup_key));
  }
  about_.set_lock_ms(order_.lock / 1ms);
  about_.set_keep_ms(order_.keep / 1ms);
  about_.set_is_expendable(order_.is_expendable);
  objections_.clear();
  std::ignore = those_that_agreed(lines_.all(), states_);
  const auto shards = std::views::keys(wanted_);
  needed_shards_ = {shards.begin(), shards.end()};
  return order_.at ? pin_the_past() : hold_the_present();
}

Status SiteSnapshots::pin_the_past() {
  config::Config part = config_;
  part.shards = wanted_;
  Timetable timetable;
  std::map<std::size_t, history::proto::State>
      states;  // With just the points that have all that is wanted.
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const auto shard = wanted_.find(lines_.all()[i]->shard());
    if (shard == wanted_.end()) continue;
    if (!states_[i]) {
      timetable.add_silent(states_[i].error());
      continue;
    }
    states[i] = only_for(states_[i]->reply.state(), shard->second);
    timetable.add(shard->first, states[i]);
  }
  const auto point = timetable.point_at(part, site_, *order_.at);
  TRY(point);
  if (const auto missing = timetable.missing_from(part, *point); !missing.empty()) {
    return fail("no copy of {} that answers has all its databases at cut {}: name the others",
                missing.front(), point->cut().number());
  }
  std::erase_if(needed_shards_, [&](const auto& shard) { return !has_shard(*point, shard); });
  history::Lines lines;
  for (const auto& [line, state] : states) {
    if (find_point(state, point->cut()) != nullptr) lines.push_back(lines_.all()[line]);
  }
  about_.mutable_point()->set_unix_ms(point->unix_ms());
  *about_.mutable_point()->mutable_removed() = point->removed();
  *about_.mutable_point()->mutable_former_shards() = point->former_shards();
  history::proto::Pin order;
  *order.mutable_back_to() = point->cut();
  pin(lines, order, point->cut());
  return {};
}

Status SiteSnapshots::hold_the_present() {
  order_.is_of_second_copies |= feeds_second_copies(states_);
  const history::Answers states = order_.is_of_second_copies ? of_second_copies(states_) : states_;
  std::map<std::string, const history::proto::State*> best_informed;
  history::Lines lines;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    history::Line* line = lines_.all()[i];
    if (!states_[i] || !wanted_.contains(line->shard())) continue;
    const history::proto::State& state = states[i]->reply.state();
    const history::proto::State*& best = best_informed[line->shard()];
    if (best == nullptr || state.newest().number() > best->newest().number()) best = &state;
    if (state.image_cut().number() != 0 && !state.is_outsider()) lines.push_back(line);
    objections_[line->shard()] = fmt::format(
        "{} on {} {}", line->shard(), line->node(),
        !state.is_standby()
            ? order_.is_of_second_copies ? "has no current second copy" : "is not a standby"
        : state.is_left_behind()
            ? "is left behind by the committed cut: add --partial, or name an earlier time"
            : "does not hold the committed cut yet");
  }
  for (const auto& [shard, state] : best_informed) {
    if (state->is_outsider() && (!state->is_left_behind() || order_.may_be_partial)) {
      needed_shards_.erase(shard);
    }
  }
  TRY(check_every_shard(lines));
  history::proto::Request hold;
  hold.set_hold(true);
  ask_all(lines, hold, kPatience, [this, lines](const history::Answers& held) {
    agree_on_cut(lines, order_.is_of_second_copies ? of_second_copies(held) : held);
  });
  return {};
}

// No copy has applied more than it knows to be committed, so all can still stop at the highest.
void SiteSnapshots::agree_on_cut(const history::Lines& lines, const history::Answers& held) {
  history::proto::Pin order;
  *order.mutable_not_before() =
      history::highest_commit(held, std::exchange(committed_in_etcd_, {}));
  history::Lines near;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (!held[i]) {
      objections_[lines[i]->shard()] = held[i].error().message;
      continue;
    }
    // A hold keeps its image back, however often this is tried.
    const history::proto::State& state = held[i]->reply.state();
    const wire::CutName& reached = state.is_in_step() ? state.newest() : state.image_cut();
    if (reached.number() + kMostCutsBehind >= order.not_before().number()) near.push_back(lines[i]);
  }
  const Status whole = check_every_shard(near);
  whole ? pin(near, order, order.not_before()) : retry(whole.error());
}

void SiteSnapshots::pin(const history::Lines& lines, const history::proto::Pin& pin,
                        const wire::CutName& cut) {
  history::proto::Request request;
  *request.mutable_pin() = pin;
  request.mutable_pin()->set_is_lasting(true);
  ask_enough(lines, request, kPatience, kDiskGrace, [this, lines, cut](history::Answers answers) {
    for (Result<history::Answer>& answer : answers) {
      if (answer && wire::cut_of(answer->reply.pinned().cut()) != wire::cut_of(cut) &&
          rule_holds("snapshot-at-one-cut")) {
        answer = fail("a shard had already passed cut {}", cut.number());
        if (attempts_ + 1 < kAttemptsForEveryCopy) return retry(answer.error());
      }
    }
    history::Lines pinned = those_that_agreed(lines, answers);
    if (const Status whole = check_every_shard(pinned); !whole) return retry(whole.error());
    if (const Status chosen = choose_databases(answers); !chosen) {
      return finish(std::unexpected(chosen.error()));
    }
    std::erase_if(
        pinned, [&](const history::Line* line) { return !needed_shards_.contains(line->shard()); });
    keep(pinned);
  });
}

// Part of a database is of no use.
Status SiteSnapshots::choose_databases(const history::Answers& pinned) {
  std::set<std::string> whole;
  for (const auto& answer : pinned) {
    if (!answer) continue;
    for (const history::proto::PastVolume& volume : answer->reply.volumes())
      whole.insert(volume.name());
  }
  std::set<std::string> lacking;
  for (const auto& [name, shard] : wanted_) {
    for (const config::Volume& volume : shard.volumes) {
      if (whole.contains(volume.name)) continue;
      if (!order_.databases.empty() && !order_.may_be_partial) {
        return fail("that cut lacks volume {}, which was not protected then", volume.name);
      }
      lacking.insert(volume.database);
    }
  }
  std::set<std::string> databases;
  needed_shards_.clear();
  for (const auto& [name, shard] : wanted_) {
    for (const config::Volume& volume : shard.volumes) {
      if (lacking.contains(volume.database)) continue;
      databases.insert(volume.database);
      needed_shards_.insert(name);
    }
  }
  if (databases.empty()) return fail("that cut has no whole database, or the nodes are too old");
  about_.mutable_databases()->Assign(databases.begin(), databases.end());
  about_.mutable_shards()->Assign(needed_shards_.begin(), needed_shards_.end());
  return {};
}

void SiteSnapshots::keep(const history::Lines& lines) {
  history::proto::Request request;
  *request.mutable_keep_snapshot() = about_;
  request.set_confirms_later(true);
  request.set_lists_snapshots(true);
  ask_enough(
      lines, request, kDiskPatience, kDiskGrace, [this, lines](const history::Answers& answers) {
        const Status whole = check_every_shard(those_that_agreed(lines, answers));
        if (!whole) {
          return delete_ids({about_.id()}, false, [this, whole](const auto&) {
            finish(fail("no snapshot was made: {}", whole.error().message));
          });
        }
        for (std::size_t i = 0; i < lines.size(); ++i) state_of(lines[i]) = answers[i];
        const history::SnapshotList listed = list_snapshots(lines_.all(), states_);
        const auto made =
            std::ranges::find(listed.snapshots, about_.id(),
                              [](const history::SnapshotStatus& one) { return one.about.id(); });
        if (made == listed.snapshots.end()) return finish(fail("it was deleted at once"));
        history::SnapshotStatus confirmed = *made;
        confirmed.about.clear_is_unconfirmed();
        confirm(*made, confirmed);
      });
}

// A copy that misses this learns it from the other.
void SiteSnapshots::confirm(const history::SnapshotStatus& whole,
                            Result<history::SnapshotStatus> outcome) {
  history::Lines lines = lines_.all();
  std::erase_if(lines, [&](const history::Line* line) {
    return !whole.nodes_of.contains(line->shard()) ||
           std::ranges::count(whole.nodes_of.at(line->shard()), line->node()) == 0;
  });
  if (lines.empty()) return finish(fail("it has ended at once"));
  const auto shards = std::views::keys(whole.nodes_of);
  needed_shards_ = {shards.begin(), shards.end()};
  history::proto::Request request;
  request.set_confirm_snapshot(whole.about.id());
  auto on_confirmed = [this, lines, outcome = std::move(outcome)](const history::Answers& answers) {
    const Status stored = check_every_shard(those_that_agreed(lines, answers));
    if (stored) return finish(outcome);
    finish(fail("snapshot {} is not confirmed ({}): run this again", order_.name,
                stored.error().message));
  };
  ask_enough(lines, request, kDiskPatience, kDiskGrace, std::move(on_confirmed));
}

history::Lines SiteSnapshots::those_that_agreed(const history::Lines& lines,
                                                const history::Answers& answers) {
  history::Lines agreed;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (answers[i]) {
      agreed.push_back(lines[i]);
    } else {
      objections_[lines[i]->shard()] = answers[i].error().message;
    }
  }
  return agreed;
}

Status SiteSnapshots::check_every_shard(const history::Lines& lines) const {
  for (const std::string& shard : needed_shards_) {
    if (std::ranges::count(lines, shard, &history::Line::shard) > 0) continue;
    return std::unexpected(Error{objections_.at(shard), EAGAIN});
  }
  if (!lines.empty()) return {};
  return std::unexpected(
      Error{fmt::format("site {} has no committed cut of those", site_), EAGAIN});
}

void SiteSnapshots::retry(const Error& error) {
  if (++attempts_ == kMostAttempts) return finish(fail("no snapshot was made: {}", error.message));
  retry_timer_->set(kRetryPause * (attempts_ - 1));
}

// Hanging up ends the views.
void SiteSnapshots::finish(Result<history::SnapshotStatus> outcome) {
  for (history::Line* line : lines_.all()) line->hang_up();
  std::exchange(on_created_, {})(std::move(outcome));
}

void SiteSnapshots::remove(const std::string& name, bool keeps_changes,
                           Callback<Result<history::SnapshotList>> done) {
  list([this, name, keeps_changes,
        done = std::move(done)](const history::SnapshotList& listed) mutable {
    std::vector<std::uint64_t> ids = keeps_changes ? decltype(ids){} : listed.leftovers;
    for (const history::SnapshotStatus& one : listed.snapshots) {
      if (one.about.name() != name) continue;
      if (one.about.is_locked()) {
        return done(fail("snapshot {} is locked until {}", name,
                         format_moment((one.about.created_unix_ms() + one.about.lock_ms()) * 1ms)));
      }
      if (one.about.is_pledged()) {
        return done(fail("a rollback is using snapshot {}, until it is finished or undone", name));
      }
      const auto& shards = one.about.shards();
      if (const auto silent = std::ranges::find_first_of(shards, listed.silent_shards);
          silent != shards.end() && ship::is_name_of_an_undo(name)) {
        return done(fail("no copy of {} answers, and a rollback there may be using snapshot {}",
                         *silent, name));
      }
      ids.push_back(one.about.id());
    }
    auto on_deleted = [name, before = listed,
                       done = std::move(done)](const Result<Problems>& left) mutable {
      const auto found = before.find(name);
      if (!found || !left) return done(std::unexpected(found ? left.error() : found.error()));
      std::ranges::copy(*left, std::back_inserter(before.problems));
      done(before);
    };
    delete_ids(ids, keeps_changes, std::move(on_deleted), kMostWaitsForRoom);
  });
}

Result<history::Answer>& SiteSnapshots::state_of(const history::Line* line) {
  return states_[std::ranges::find(lines_.all(), line) - lines_.all().begin()];
}

// Whether the shard's other copy has stored the deletion of all that this one kept.
bool SiteSnapshots::learns_later(const history::Line* line, const history::Lines& obeyed,
                                 const history::proto::DeleteSnapshots& order) {
  auto lists = [&](const history::Line* copy, std::uint64_t id, bool as_kept) {
    return std::ranges::any_of(state_of(copy)->reply.state().snapshots(), [&](const auto& one) {
      return one.id() == id && (!as_kept || one.ended_because().empty());
    });
  };
  const auto partner = std::ranges::find(obeyed, line->shard(), &history::Line::shard);
  return std::ranges::all_of(order.ids(), [&](std::uint64_t id) {
    return !lists(line, id, true) ||
           (partner != obeyed.end() && lists(*partner, id, order.keeps_changes()));
  });
}

void SiteSnapshots::delete_ids(const std::vector<std::uint64_t>& ids, bool keeps_changes,
                               Callback<Result<Problems>> done, int waits_for_room) {
  const history::Lines lines = those_that_agreed(lines_.all(), states_);
  if (ids.empty() || lines.empty()) return done({});
  history::proto::Request request;
  request.mutable_delete_snapshots()->mutable_ids()->Assign(ids.begin(), ids.end());
  request.mutable_delete_snapshots()->set_keeps_changes(keeps_changes);
  auto on_deleted = [=, this, done = std::move(done)](const history::Answers& answers) mutable {
    // A full disk has room to store the deletion only once that has freed some.
    if (waits_for_room > 0 && std::ranges::any_of(answers, has_no_room)) {
      room_timer_ = env_.loop.timer([=, this, done = std::move(done)]() mutable {
        delete_ids(ids, keeps_changes, std::move(done), waits_for_room - 1);
      });
      return room_timer_->set(kPauseForRoom);
    }
    const history::Lines obeyed = those_that_agreed(lines, answers);
    Problems problems;
    for (std::size_t i = 0; i < lines.size(); ++i) {
      if (answers[i]) continue;
      if (obeyed.empty() || !learns_later(lines[i], obeyed, request.delete_snapshots())) {
        return done(std::unexpected(answers[i].error()));
      }
      problems.push_back(answers[i].error().message);
    }
    // Where every copy has obeyed, the name is free at once, and not only when they next compare.
    history::Lines settled = obeyed;
    std::erase_if(settled, [&](const history::Line* line) {
      return std::ranges::count(obeyed, line->shard(), &history::Line::shard) <
             std::ranges::count(lines_.all(), line->shard(), &history::Line::shard);
    });
    if (keeps_changes || settled.empty()) return done(problems);
    request.mutable_delete_snapshots()->set_is_gone_from_partner(true);
    ask_all(
        settled, request, kPatience,
        [problems, done = std::move(done)](const history::Answers&) mutable { done(problems); });
  };
  ask_enough(lines, request, kDiskPatience, kDiskGrace, std::move(on_deleted));
}

}  // namespace tidemark::inspect
