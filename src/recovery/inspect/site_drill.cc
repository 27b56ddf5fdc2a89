#include "inspect/site_drill.h"

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <set>

#include "base/rules.h"
#include "history/endings.h"
#include "history/uncompared.h"
#include "status/coverage.h"
#include "status/site_status.h"
#include "undo/protocol.h"
#include "wire/members.h"
#include "wire/pack.h"

namespace tidemark::inspect {
namespace {

constexpr Nanos kPatience = 5s;
constexpr Nanos kWaitForPoint = 50ms;
constexpr int kMostWaitsForPoint = 20;
constexpr int kMostWaitsForHolder = 400;
constexpr Nanos kHistoryPatience = 1h;  // A silent copy closes the channel long before.
constexpr Nanos kWaitForDisk = 250ms;
constexpr Nanos kDiskPatience = 10s;
constexpr int kMaxAttempts = 4;

bool is_same(const wire::CutName& a, const wire::CutName& b) {
  return wire::cut_of(a) == wire::cut_of(b);
}

bool holds(const history::proto::State& state, const history::proto::Point& point) {
  if (state.has_whole() && is_same(state.whole().cut(), point.cut())) return true;
  return find_point(state, point.cut()) != nullptr;
}

int evicted_from(const history::proto::State& state, const history::proto::Point* past) {
  const history::proto::Point* held = past != nullptr ? find_point(state, past->cut()) : nullptr;
  return held != nullptr ? held->evicted_size() : 0;
}

std::pair<std::int64_t, std::int64_t> times_that_name(
    const history::proto::Point& point, const std::vector<history::proto::Point>& listed,
    const PointName& given) {
  const auto next =
      std::ranges::upper_bound(listed, point.unix_ms(), {}, &history::proto::Point::unix_ms);
  const Nanos* time = std::get_if<Nanos>(&given);
  const std::int64_t given_ms = time != nullptr ? *time / 1ms : point.unix_ms();
  return std::minmax(
      {point.unix_ms(), given_ms, next == listed.end() ? given_ms : next->unix_ms() - 1});
}

// Also on a copy that lacks the point, and so is not asked to keep it.
Status check_no_lock_after(const history::proto::Point& point, const history::Answers& lists) {
  for (const auto& answer : lists) {
    if (!answer || !rule_holds("one-refusal-for-a-lock-is-final")) continue;
    for (const auto& snapshot : answer->reply.state().snapshots()) {
      TRY(history::check_spares_lock(point, snapshot));
    }
  }
  return {};
}

}  // namespace

std::string DrillStatus::export_name(const std::string& shard, const std::string& volume) const {
  return undo::drill_export_name(point.cut().number(), id_of.at(shard), volume);
}

SiteDrill::SiteDrill(env::Env env, const config::Config& config, std::string site)
    : env_(env), config_(config), site_(std::move(site)), lines_(env, config, {site_}) {}

const history::proto::State* SiteDrill::state_of(std::size_t line) const {
  return states_[line] ? &states_[line]->reply.state() : nullptr;
}

bool SiteDrill::is_any_silent() const {
  return std::ranges::any_of(states_, [](const auto& answer) { return !answer; });
}

void SiteDrill::inspect(Callback<DrillStatus> done) {
  keyed_runners_ = {};
  describe([this, done = std::move(done)](DrillStatus status) mutable {
    if (!is_any_silent()) return done(std::move(status));
    key_.read([this, done = std::move(done)](Result<DrillKey::Nodes> runners) mutable {
      keyed_runners_ = std::move(runners);
      done(summarize());
    });
  });
}

void SiteDrill::describe(Callback<DrillStatus> done) {
  lines_.describe([this, done = std::move(done)](history::Answers states) mutable {
    states_ = std::move(states);
    done(summarize());
  });
}

Timetable SiteDrill::timetable() const {
  Timetable timetable;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    states_[i] ? timetable.add(lines_.all()[i]->shard(), *state_of(i))
               : timetable.add_silent(states_[i].error());
  }
  return timetable;
}

std::vector<std::string> SiteDrill::shards_of(const history::proto::Point* past) const {
  std::vector<std::string> shards;
  for (const std::string& shard : std::views::keys(config_.shards)) {
    if (past == nullptr || has_shard(*past, shard)) shards.push_back(shard);
  }
  return shards;
}

DrillStatus SiteDrill::summarize() const {
  const Timetable table = timetable();
  DrillStatus status{.points = table.points(config_),
                     .partial_points = table.partial_points(config_)};
  std::size_t drills = 0;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::Line& line = *lines_.all()[i];
    const history::proto::State* state = state_of(i);
    if (state == nullptr) {
      status.problems.push_back(states_[i].error().message);
      ++status.silent_copies;
      continue;
    }
    if (!state->drill_ended_because().empty()) {
      status.problems.push_back(fmt::format("{} on {}: its drill ended: {}", line.shard(),
                                            line.node(), state->drill_ended_because()));
    }
    status.history_bytes += state->history_bytes();
    if (!state->has_drill()) continue;
    ++drills;
    const history::proto::Drill& drill = state->drill();
    if (status.node_of.empty()) status.point = drill.point();
    if (is_same(drill.point().cut(), status.point.cut())) {
      status.node_of[line.shard()] = line.node();
      status.id_of[line.shard()] = drill.id();
      status.lacking_volumes.insert(drill.point().evicted().begin(), drill.point().evicted().end());
      status.later_volumes.insert(drill.later_volumes().begin(), drill.later_volumes().end());
    }
    status.written_bytes += drill.written_bytes();
    status.used_bytes += drill.used_bytes();
  }
  for (const auto* points : {&status.points, &status.partial_points}) {
    const auto listed = std::ranges::find_if(*points, [&](const history::proto::Point& point) {
      return is_same(point.cut(), status.point.cut());
    });
    if (listed == points->end()) continue;
    status.is_listed = true;
    status.point = *listed;
  }
  // The drill's own point says which shards it needs also once the history has moved on.
  auto has_it = [&](const std::string& shard) { return status.node_of.contains(shard); };
  status.is_whole =
      std::ranges::all_of(shards_of(&status.point), has_it) && drills == status.node_of.size();
  add_missing_parts(status);
  return status;
}

void SiteDrill::add_missing_parts(DrillStatus& status) const {
  std::set<std::string> missing;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const std::string& shard = lines_.all()[i]->shard();
    const bool was_started = (!status.node_of.empty() && has_shard(status.point, shard)) ||
                             (state_of(i) != nullptr && state_of(i)->has_noted_drill());
    if (was_started && !status.node_of.contains(shard)) missing.insert(shard);
  }
  std::set<std::string> unexplained = missing;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::Line& line = *lines_.all()[i];
    const history::proto::State* state = state_of(i);
    const bool is_keyed = keyed_runners_ && keyed_runners_->contains(line.node()) &&
                          rule_holds("etcd-knows-a-silent-nodes-drill");
    if (state == nullptr && (is_keyed || missing.contains(line.shard())))
      status.silent_runners.insert(line.node());
    if (state == nullptr || state->has_drill() || !state->drill_ended_because().empty()) {
      unexplained.erase(line.shard());
    }
  }
  for (const std::string& shard : unexplained) {
    status.problems.push_back(
        shard + ": its drill is gone, as after a restart of its node, or never began");
  }
}

bool SiteDrill::holds_past(std::size_t line, const history::proto::Point& past) const {
  if (!original_) return holds(*state_of(line), past);
  const auto nodes = original_->nodes_of.find(lines_.all()[line]->shard());
  return nodes != original_->nodes_of.end() &&
         std::ranges::count(nodes->second, lines_.all()[line]->node()) > 0;
}

// For each shard its home, unless another copy is sounder or has more. After a failure, the one
// with the latest news. Code EAGAIN if the best has a disk that hangs.
Result<history::Lines> SiteDrill::choose_copies(const history::proto::Point* past) const {
  std::map<std::string, std::size_t> chosen;
  std::map<std::string, std::string> objections;
  auto merit = [&](const history::proto::State& state) {
    return std::tuple(!state.disk_hangs(), -evicted_from(state, past),
                      !history::may_be_uncompared(state, past),
                      attempts_ > 0 ? state.newest().number() : 0);
  };
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::Line& line = *lines_.all()[i];
    const history::proto::State* state = state_of(i);
    if (state == nullptr) {
      objections.emplace(line.shard(), states_[i].error().message);
    } else if (past != nullptr ? !holds_past(i, *past) : !state->is_in_step()) {
      objections.emplace(
          line.shard(),
          fmt::format("{} on {} {}", line.shard(), line.node(),
                      state->is_standby() ? "does not hold that cut yet" : "is not a standby"));
    } else if (auto& best = chosen.emplace(line.shard(), i).first->second;
               merit(*state) > merit(*state_of(best))) {
      best = i;
    }
  }
  history::Lines lines;
  for (const std::string& shard : shards_of(past)) {
    if (!chosen.contains(shard)) {
      return fail("site {} cannot start a drill: {}", site_, objections.at(shard));
    }
    lines.push_back(lines_.all()[chosen.at(shard)]);
    if (!state_of(chosen.at(shard))->disk_hangs()) continue;
    return std::unexpected(Error{
        fmt::format("site {} cannot start a drill: only {} can give it {}, and its disk hangs",
                    site_, lines.back()->node(), shard),
        EAGAIN});
  }
  return lines;
}

void SiteDrill::start(std::optional<PointName> at, Callback<Result<DrillStatus>> done) {
  at_ = at;
  past_.reset();
  attempts_ = 0;
  patient_until_ = env_.clock.steady() + kDiskPatience;
  on_started_ = std::move(done);
  original_.reset();
  etcd_read_.emplace(env_, [this](const wire::CutName& committed) {
    committed_in_etcd_ = committed;
    inspect([this](const DrillStatus& status) {
      present_cut_ = newest_whole_cut();
      begin(status);
    });
  });
}

void SiteDrill::start_from(const history::SnapshotStatus& snapshot,
                           Callback<Result<DrillStatus>> done) {
  if (snapshot.about.keeps_only_changes() || snapshot.sizes.empty()) {
    const Status whole = snapshot.check_readable(config_);
    return done(whole ? fail("snapshot {} has no volume", snapshot.about.name())
                      : std::unexpected(whole.error()));
  }
  at_.reset();
  original_ = snapshot;
  past_ = snapshot.about.point();
  for (const std::string& shard : std::views::keys(snapshot.nodes_of)) {
    past_->mutable_members()->add_shards(std::to_underlying(wire::shard_id(shard)));
  }
  attempts_ = 0;
  patient_until_ = env_.clock.steady() + kDiskPatience;
  on_started_ = std::move(done);
  inspect([this](const DrillStatus& status) { begin(status); });
}

// It has every shard, at a cut that was the latest when start() began, or with no write since.
bool SiteDrill::shows_the_present(const DrillStatus& drill) const {
  std::map<std::string, std::uint64_t> drill_lsn;
  std::map<std::string, std::uint64_t> received_lsn;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::proto::State* state = state_of(i);
    if (state == nullptr) continue;
    const std::string& shard = lines_.all()[i]->shard();
    if (state->has_drill() && state->drill().point().epoch() != state->epoch()) return false;
    if (state->has_drill()) drill_lsn[shard] = state->drill().point().source_lsn();
    const auto received = state->received_lsns().find(state->epoch());
    if (!state->is_in_step() || received == state->received_lsns().end()) continue;
    received_lsn[shard] = std::max(received_lsn[shard], received->second);
  }
  return drill.node_of.size() == config_.shards.size() &&
         (drill.point.cut().number() >= present_cut_ || drill_lsn == received_lsn);
}

std::uint64_t SiteDrill::newest_whole_cut() const {
  std::uint64_t newest = committed_in_etcd_.number();
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::proto::State* state = state_of(i);
    if (state == nullptr) continue;
    if (state->has_whole()) return state->whole().cut().number();
    newest = std::max(newest, state->newest().number());
  }
  return newest;
}

void SiteDrill::begin(const DrillStatus& status) {
  if (at_ && !past_) {
    const auto point = timetable().point_at(config_, site_, *at_);
    if (!point) return finish(std::unexpected(point.error()));
    past_ = *point;
  }
  if (status.written_bytes != 0) {
    return finish(fail("{} drill is running at cut {}, and was written to: stop it first",
                       status.is_whole ? "another" : "part of a", status.point.cut().number()));
  }
  // A later attempt finds what an earlier one began.
  if (!status.silent_runners.empty() && attempts_ == 0) {
    return finish(
        fail("{} does not answer, and has a drill that may have been written to: wait for that "
             "node, or run `tidemark drill stop --yes` first",
             *status.silent_runners.begin()));
  }
  if (!keyed_runners_ && needs_etcd_ && attempts_ == 0) {
    return finish(std::unexpected(
        Error{fmt::format(
                  "a copy does not answer, and may have a drill, which etcd cannot rule out ({}). "
                  "Wait for it, or add --yes",
                  keyed_runners_.error().message),
              EOWNERDEAD}));
  }
  std::optional<history::proto::Point> past = past_;
  const bool fits = past ? is_same(past->cut(), status.point.cut()) : shows_the_present(status);
  // A clone of some databases is not all that its cut has.
  auto has_it = [&](const std::string& shard) { return status.node_of.contains(shard); };
  const bool has_all = status.lacking_volumes.empty() &&
                       std::ranges::all_of(shards_of(past ? &*past : nullptr), has_it);
  if (status.is_whole && fits && has_all && !original_) return tell_etcd(status);
  if (refusal_ && !status.node_of.empty() && attempts_ == 0) {
    return finish(std::unexpected(*refusal_));
  }
  // Of two images, only the whole one has every shard.
  for (std::size_t i = 0; i < states_.size() && !past; ++i) {
    if (state_of(i) != nullptr && state_of(i)->has_whole()) past = state_of(i)->whole();
  }
  const auto lines = choose_copies(past ? &*past : nullptr);
  // A slow checkpoint looks like a hang for a while.
  if (!lines && lines.error().code == EAGAIN && env_.clock.steady() < patient_until_) {
    wait_timer_ = env_.loop.timer([this] { inspect(std::bind_front(&SiteDrill::begin, this)); });
    return wait_timer_->set(kWaitForDisk);
  }
  if (!lines) return finish(std::unexpected(lines.error()));
  stop_on_copies(false, [this, lines = *lines, past](const Status& stopped) {
    if (!stopped) return finish(std::unexpected(stopped.error()));
    if (!past) return agree_on_cut(lines);
    history::proto::Pin order;
    *order.mutable_back_to() = past->cut();
    if (original_) order.set_snapshot(original_->about.id());
    pin(lines, order, past->cut());
  });
}

// No copy has applied more than it knows to be committed, so all can still stop at the highest.
void SiteDrill::agree_on_cut(const history::Lines& lines) {
  history::proto::Request hold;
  hold.set_hold(true);
  ask_all(lines, hold, kPatience, [this, lines](const history::Answers& answers) {
    if (const Status held = history::check_all(answers); !held) return retry(held.error());
    history::proto::Pin order;
    *order.mutable_not_before() = std::exchange(committed_in_etcd_, {});
    for (const auto& answer : answers) {
      const wire::CutName& committed = answer->reply.state().newest();
      if (committed.number() > order.not_before().number()) *order.mutable_not_before() = committed;
    }
    pin(lines, order, order.not_before());
  });
}

void SiteDrill::pin(const history::Lines& lines, const history::proto::Pin& pin,
                    const wire::CutName& cut) {
  history::proto::Request request;
  *request.mutable_pin() = pin;
  const Nanos patience = pin.has_back_to() ? kHistoryPatience : kPatience;
  ask_all(lines, request, patience, [this, lines, cut](const history::Answers& answers) {
    if (const Status pinned = history::check_all(answers); !pinned) return retry(pinned.error());
    for (const auto& answer : answers) {
      if (!is_same(answer->reply.pinned().cut(), cut) && rule_holds("drill-at-one-cut")) {
        return retry({fmt::format("a shard had already passed cut {}", cut.number())});
      }
    }
    export_views(lines);
  });
}

void SiteDrill::export_views(const history::Lines& lines) {
  history::proto::Request request;
  request.set_start_drill(true);
  ask_all(lines, request, kPatience, [this, lines](const history::Answers& answers) {
    if (const Status started = history::check_all(answers); !started) return retry(started.error());
    DrillStatus status{.point = answers.front()->reply.state().drill().point(), .is_whole = true};
    status.is_listed = past_ && !original_;
    status.partial_points = timetable().partial_points(config_);
    if (past_) status.point = *past_;
    for (std::size_t i = 0; i < lines.size(); ++i) {
      status.node_of[lines[i]->shard()] = lines[i]->node();
      const history::proto::Drill& drill = answers[i]->reply.state().drill();
      status.id_of[lines[i]->shard()] = drill.id();
      status.lacking_volumes.insert(drill.point().evicted().begin(), drill.point().evicted().end());
      status.later_volumes.insert(drill.later_volumes().begin(), drill.later_volumes().end());
    }
    tell_the_other_copies(status);
  });
}

void SiteDrill::tell_the_other_copies(const DrillStatus& status) {
  const history::Lines heard = lines_where([](const history::proto::State&) { return true; });
  history::Lines others = heard;
  std::erase_if(others, [&](const history::Line* line) {
    const auto node = status.node_of.find(line->shard());
    // The copy that runs it passes the news on to a silent one.
    const bool are_all_heard =
        std::ranges::count(heard, line->shard(), &history::Line::shard) ==
        std::ranges::count(lines_.all(), line->shard(), &history::Line::shard);
    return node == status.node_of.end() || (node->second == line->node() && are_all_heard);
  });
  if (others.empty()) return tell_etcd(status);
  history::proto::Request note;
  note.set_note_drill(true);
  ask_all(others, note, kPatience, [this, status](const history::Answers&) { tell_etcd(status); });
}

// Nobody writes to the drill before it has its names.
void SiteDrill::tell_etcd(const DrillStatus& status) {
  const auto nodes = std::views::values(status.node_of);
  const auto runners =
      is_any_silent() ? DrillKey::Nodes(nodes.begin(), nodes.end()) : DrillKey::Nodes{};
  key_.write(runners, [this, status](const Status& written) {
    if (written || !is_any_silent() || !needs_etcd_) return finish(status);
    finish(std::unexpected(
        Error{fmt::format(
                  "a copy does not answer, and etcd has not noted the drill for it ({}). Run this "
                  "again, or add --yes",
                  written.error().message),
              EOWNERDEAD}));
  });
}

void SiteDrill::retry(const Error& error) {
  if (++attempts_ == kMaxAttempts) return finish(fail("no drill was started: {}", error.message));
  inspect([this](const DrillStatus& status) { begin(status); });
}

void SiteDrill::finish(Result<DrillStatus> outcome) {
  std::exchange(on_started_, {})(std::move(outcome));
}

history::Lines SiteDrill::lines_where(
    absl::FunctionRef<bool(const history::proto::State&)> is_concerned) const {
  history::Lines lines;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    if (state_of(i) != nullptr && is_concerned(*state_of(i))) lines.push_back(lines_.all()[i]);
  }
  return lines;
}

// A key that stays costs at most another stop.
void SiteDrill::stop(bool may_discard, Callback<Status> done) {
  const bool ends_all = may_discard || (keyed_runners_ && summarize().silent_runners.empty());
  stop_on_copies(may_discard,
                 [this, ends_all, done = std::move(done)](const Status& stopped) mutable {
                   if (!stopped || !ends_all) return done(stopped);
                   key_.write({}, [done = std::move(done)](const Status&) mutable { done({}); });
                 });
}

void SiteDrill::stop_on_copies(bool may_discard, Callback<Status> done) {
  history::proto::Request order;
  order.set_stop_drill(may_discard ? UINT64_MAX : 0);
  const history::Lines lines = lines_where([](const history::proto::State& state) {
    return state.has_drill() || state.has_noted_drill() || !state.drill_ended_because().empty();
  });
  if (lines.empty()) return done({});
  ask_all(lines, order, kPatience,
          [done = std::move(done)](const history::Answers& answers) mutable {
            done(history::check_all(answers));
          });
}

bool SiteDrill::is_still_to_come(const history::proto::Point& point) const {
  return std::ranges::any_of(states_, [&](const auto& answer) {
    if (!answer || !answer->reply.state().is_in_step()) return false;
    const auto& held = answer->reply.state().points();
    return held.empty() || (held.rbegin()->epoch() <= point.epoch() &&
                            held.rbegin()->cut().number() < point.cut().number());
  });
}

void SiteDrill::reserve(PointName at, bool is_pledge, Callback<Result<Reservation>> done) {
  describe([this, at, is_pledge, done = std::move(done)](const DrillStatus& status) mutable {
    const Timetable table = timetable();
    const auto point = table.point_at(config_, site_, at);
    if (!point) return done(std::unexpected(point.error()));
    if (const auto missing = table.missing_from(config_, *point); !missing.empty()) {
      return done(fail("no copy of {} that answers holds cut {}, so only a drill can go back to it",
                       status::name_a_few(missing), point->cut().number()));
    }
    reservation_ = {.point = *point,
                    .named_by_unix_ms = times_that_name(*point, status.points, at),
                    .partial_points = status.partial_points};
    for (const std::string& shard : std::views::keys(config_.shards)) {
      if (has_shard(*point, shard)) continue;
      reservation_.lacking_shards.insert(shard);
      reservation_.lacking_volumes.merge(status::volumes_of(config_, {shard}));
    }
    attempts_ = 0;
    held_in_step_.clear();
    auto on_kept = [this, done = std::move(done)](const Status& kept) mutable {
      kept ? done(reservation_) : done(std::unexpected(kept.error()));
    };
    history::proto::Request list;
    list.set_lists_snapshots(true);
    lines_.describe(
        [this, is_pledge, on_kept = std::move(on_kept)](const history::Answers& lists) mutable {
          const Status free = check_no_lock_after(reservation_.point, lists);
          free ? await_holders(is_pledge, std::move(on_kept)) : on_kept(free);
        },
        list);
  });
}

void SiteDrill::end_pledge(Callback<> done) {
  const history::Lines lines = lines_where([](const history::proto::State&) { return true; });
  if (lines.empty()) return done();
  history::proto::Request order;
  order.set_end_pledge(true);
  ask_all(lines, order, kPatience,
          [done = std::move(done)](const history::Answers&) mutable { done(); });
}

// Only a copy that has the committed cut can be promoted. Code EAGAIN if one may yet catch up.
Status SiteDrill::check_holders() {
  const history::proto::Point& point = reservation_.point;
  std::map<std::string, std::string> holder_of;
  for (std::size_t i = 0; i < states_.size(); ++i) {
    const history::proto::State* state = state_of(i);
    if (state == nullptr || !holds(*state, point)) continue;
    const history::Line& line = *lines_.all()[i];
    holder_of[line.shard()] = line.node();
    if (state->is_in_step() || state->has_whole() || state->is_outsider()) {
      held_in_step_.insert(line.shard());
    }
  }
  for (const std::string& shard : shards_of(&point)) {
    if (!holder_of.contains(shard)) {
      return fail("no copy of {} that answers holds cut {} any more", shard, point.cut().number());
    }
    if (held_in_step_.contains(shard)) continue;
    return std::unexpected(
        Error{fmt::format("{} on {} holds cut {}, but has yet to catch up with the committed cut: "
                          "run this again once it has",
                          shard, holder_of.at(shard), point.cut().number()),
              EAGAIN});
  }
  return {};
}

void SiteDrill::await_holders(bool is_pledge, Callback<Status> done) {
  const history::proto::Point& point = reservation_.point;
  const Status held = check_holders();
  // One copy is enough to list a point, and the other's applier may be a moment behind.
  const bool waits = held ? is_still_to_come(point) && attempts_ < kMostWaitsForPoint
                          : held.error().code == EAGAIN && attempts_ < kMostWaitsForHolder;
  if (waits) {
    ++attempts_;
    wait_timer_ = env_.loop.timer([this, is_pledge, done = std::move(done)]() mutable {
      describe([this, is_pledge, done = std::move(done)](const DrillStatus&) mutable {
        await_holders(is_pledge, std::move(done));
      });
    });
    return wait_timer_->set(kWaitForPoint);
  }
  if (!held) return done(held);
  history::proto::Request order;
  *order.mutable_reserve() = point.cut();
  order.set_is_pledge(is_pledge);
  // A promotion takes any copy that is pledged.
  auto is_compared = [&](const history::proto::State& state) {
    return holds(state, point) && state.is_in_step() && !state.disk_hangs() &&
           !history::may_be_uncompared(state, &point);
  };
  const history::Lines compared = lines_where(is_compared);
  const history::Lines doubted = lines_where([&](const history::proto::State& state) {
    return history::may_be_uncompared(state, &point);
  });
  history::Lines holders =
      lines_where([&](const history::proto::State& state) { return holds(state, point); });
  const std::size_t passed_over = std::erase_if(holders, [&](const history::Line* line) {
    return std::ranges::count(doubted, line) > 0 &&
           std::ranges::count(compared, line->shard(), &history::Line::shard) > 0;
  });
  reserve_on(holders, order, [passed_over, done = std::move(done)](const Status& kept) mutable {
    if (kept || passed_over == 0) return done(kept);
    Error why = kept.error();
    why.message +=
        ". A copy that `trust-volume` may have left different at that point was passed over. To "
        "take it, stop the node that has failed, and run this again";
    done(std::unexpected(why));
  });
}

// A copy that was away or behind at the point can never have it, and is not needed. One whose
// history has a mark for a bad block is taken only if the other cannot do better.
void SiteDrill::reserve_on(const history::Lines& lines, history::proto::Request order,
                           Callback<Status> done) {
  auto count = [=, this, done = std::move(done)](const history::Answers& answers) mutable {
    std::set<std::string> kept;
    for (std::size_t i = 0; i < lines.size(); ++i) {
      if (!answers[i] && history::is_refusal_for_a_lock(answers[i].error()) &&
          rule_holds("one-refusal-for-a-lock-is-final")) {
        return done(std::unexpected(answers[i].error()));
      }
      if (!answers[i]) continue;
      kept.insert(lines[i]->shard());
      const auto& lacking = answers[i]->reply.lacking();
      reservation_.lacking_volumes.insert(lacking.begin(), lacking.end());
    }
    history::Lines left;
    for (std::size_t i = 0; i < lines.size(); ++i) {
      if (kept.contains(lines[i]->shard())) continue;
      if (order.marks_lost_blocks()) return done(std::unexpected(answers[i].error()));
      left.push_back(lines[i]);
    }
    order.set_marks_lost_blocks(true);
    left.empty() ? done({}) : reserve_on(left, order, std::move(done));
  };
  ask_enough(lines, order, kHistoryPatience, kHistoryPatience, std::move(count));
}

}  // namespace tidemark::inspect
