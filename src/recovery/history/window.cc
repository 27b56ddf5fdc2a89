#include "history/window.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/rules.h"
#include "config/quantity.h"
#include "undo/protocol.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

constexpr std::int64_t kMaxPoints = 500;  // A view of the past keeps a file open for each.
constexpr Nanos kLongestCutPeriod = 250ms;
constexpr std::uint64_t kMaxStride = 32;  // A source that is behind keeps such cuts longest.
constexpr std::size_t kMaxSteps = 2 * kMaxPoints + 8;  // A round cut and a stop in each turn.
constexpr Nanos kLongestWaitForStop = 20s;
constexpr Nanos kPauseAfterDrop = 10s;
constexpr std::size_t kMostReasonBytes = 400;

Nanos interval_of(const config::History& settings) {
  return std::max(settings.interval, settings.window / kMaxPoints);
}

std::uint64_t stride_of(Nanos interval) {
  const auto cuts = static_cast<std::uint64_t>(interval / kLongestCutPeriod);
  return std::clamp<std::uint64_t>(std::bit_floor(cuts), 1, kMaxStride);
}

}  // namespace

Nanos longest_gap(const config::History& settings) {
  const Nanos interval = interval_of(settings);
  return interval + kLongestCutPeriod * static_cast<std::int64_t>(stride_of(interval));
}

bool is_same_turn(const config::History& settings, const wire::CutName& a, const wire::CutName& b) {
  const Nanos interval = interval_of(settings);
  return a.term() == b.term() && Nanos{a.time_ns()} / interval == Nanos{b.time_ns()} / interval;
}

bool has_later_turn_before(const config::History& settings, const wire::CutName& point,
                           const wire::CutName& end) {
  if (end.number() <= point.number()) return false;
  const std::uint64_t stride = stride_of(interval_of(settings));
  const std::uint64_t number = (end.number() - 1) / stride * stride;
  if (number <= point.number()) return false;
  const auto period =
      (end.time_ns() - point.time_ns()) / static_cast<std::int64_t>(end.number() - point.number());
  wire::CutName last = end;
  last.set_time_ns(end.time_ns() - period * static_cast<std::int64_t>(end.number() - number));
  return !is_same_turn(settings, point, last);
}

Window::Window(env::Env env, Past& past, env::Worker& cleaner, const config::History& settings,
               Copy copy, const undo::Recovered& found, const std::vector<RegainedPoint>& regained)
    : env_(env), past_(past), cleaner_(cleaner), settings_(settings), copy_(std::move(copy)) {
  if (settings_.window == 0ns) return;
  std::set<std::uint64_t> ended;
  for (const RegainedPoint& one : regained) {
    if (one.about.has_base_ended()) ended.insert(one.about.base_layer());
  }
  for (const auto& span : found.spans) {
    const proto::LayerHeader& header = span->header();
    loss_ = header.loss();
    if (!header.has_point() || ended.contains(span->first())) continue;
    undo::Hold::Terms terms = all_volumes();
    for (const proto::PastVolume& volume : header.volumes()) {
      if (copy_.has_changed_unseen(volume)) terms.volumes.erase(volume_id(volume.name()));
    }
    if (undo::Held hold = log_.hold_again(span->first(), std::move(terms))) {
      steps_.push_back({header.point(), header.volumes(), std::move(hold), {}, env.clock.boot()});
    }
  }
  for (const RegainedPoint& one : regained) take_up(one);
  if (!found.loss.empty()) note_loss(found.loss);
  if (!found.is_pledged) return;
  pledged_until_ = env.clock.steady() + kReserveTime;
  past_.recorder()->set_pledged(true);
}

undo::Hold::Terms Window::all_volumes() const {
  undo::Hold::Terms terms{.kind = undo::Hold::Kind::kPoint};
  for (const config::Volume& volume : copy_.shard().volumes)
    terms.volumes.insert(volume_id(volume.name));
  return terms;
}

void Window::enter_epoch(std::uint64_t epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  last_round_.Clear();
  last_stop_.Clear();
  if (!steps_.empty() && steps_.back().point.epoch() == epoch)
    last_round_ = steps_.back().point.cut();
}

proto::Point Window::point_of(const Step& step) const {
  proto::Point point = step.point;
  for (const proto::PastVolume& volume : step.volumes) {
    if (!copy_.still_has(volume)) {
      point.add_removed(volume.name());
    } else if (!step.hold->has(volume_id(volume.name()))) {
      point.add_evicted(volume.name());
    }
  }
  return point;
}

undo::PastVolumes Window::volumes_left_of(const Step& step) const {
  undo::PastVolumes left;
  for (const proto::PastVolume& volume : step.volumes) {
    if (copy_.still_has(volume) && step.hold->has(volume_id(volume.name()))) *left.Add() = volume;
  }
  return left;
}

std::vector<proto::Point> Window::points() const {
  std::vector<proto::Point> points;
  for (const Step& step : steps_) {
    if (step.hold->health()) points.push_back(point_of(step));
  }
  return points;
}

const Window::Step* Window::find(const wire::CutName& cut) const {
  for (const Step& step : steps_) {
    if (wire::cut_of(step.point.cut()) == wire::cut_of(cut) && step.hold->health()) return &step;
  }
  return nullptr;
}

std::size_t Window::first_whole_step() const {
  auto lacks_some = [&](const Step& step) { return !point_of(step).evicted().empty(); };
  return std::ranges::partition_point(steps_, lacks_some) - steps_.begin();
}

std::string Window::loss() const {
  const bool is_recent = loss_.unix_ms() * 1ms + settings_.window > env_.clock.wall();
  return is_recent && !is_past_window(first_whole_step()) ? loss_.reason() : "";
}

void Window::describe(admin::proto::History& history) const {
  const std::size_t first = first_whole_step();
  if (first == steps_.size()) return;
  const Nanos reach = std::max(0ns, env_.clock.wall() - steps_[first].point.unix_ms() * 1ms);
  history.set_reach_ns(reach.count());
  // A history's first point may be in mid-turn, and so no other shard's.
  Nanos left = longest_gap(settings_) + kLongestWaitForStop;
  if (reach < left) return;
  for (std::size_t step = steps_.size(); step-- > 0 && left >= 0ns;) {
    if (steps_[step].point.epoch() != epoch_) return history.clear_recent_cuts();
    history.add_recent_cuts(steps_[step].point.cut().number());
    // Another copy may have yet to make the newest.
    if (step > 0 && step + 1 < steps_.size()) left -= time_before(step);
  }
}

// Two terms have two clocks. Only the dates tell then, so they are believed for one turn at most.
Nanos Window::time_before(std::size_t step) const {
  const proto::Point& before = steps_[step - 1].point;
  const proto::Point& point = steps_[step].point;
  if (before.cut().term() == point.cut().term()) {
    return Nanos{point.cut().time_ns() - before.cut().time_ns()};
  }
  return std::clamp<Nanos>((point.unix_ms() - before.unix_ms()) * 1ms, 0ns, longest_gap(settings_));
}

bool Window::is_past_window(std::size_t step) const {
  Nanos by_cuts{};
  Nanos by_wall = Nanos::min();
  const Nanos now = env_.clock.wall();
  for (std::size_t later = step; later < steps_.size(); ++later) {
    if (later > step) by_cuts += time_before(later);
    // A later point counts too, in case this one was dated by a clock that was ahead.
    by_wall = std::max<Nanos>(by_wall, now - steps_[later].point.unix_ms() * 1ms);
  }
  return by_wall >= settings_.window && by_cuts >= settings_.window;
}

std::uint64_t Window::bytes() const {
  std::uint64_t first = undo::Hold::kNotBegun;
  std::uint64_t in_overlays = 0;
  for (std::size_t step = 0; step < steps_.size(); ++step) {
    first = std::min(first, steps_[step].hold->layer());
    for (const auto& overlay : overlays_only_of(step)) in_overlays += overlay->disk_bytes();
  }
  return log_.disk_bytes(first) + in_overlays;
}

std::uint64_t Window::bytes_of(VolumeId volume) const {
  for (const Step& step : steps_) {
    if (step.hold->has(volume)) return log_.content_bytes(*step.hold, volume);
  }
  return 0;
}

void Window::on_cut(const proto::Point& point, Lsn lsn, bool is_stop,
                    absl::FunctionRef<undo::PastVolumes()> volumes) {
  if (settings_.window == 0ns || env_.clock.steady() < paused_until_) return;
  if (!end_pledge_if_due()) return;
  const wire::CutName& cut = point.cut();
  const std::uint64_t newest = std::max(last_round_.number(), last_stop_.number());
  if (cut.number() < newest) return;
  if (cut.number() % stride_of(interval_of(settings_)) == 0 &&
      !is_same_turn(settings_, cut, last_round_)) {
    last_round_ = cut;
  }
  if (is_stop && !is_same_turn(settings_, cut, last_stop_)) last_stop_ = cut;
  if (std::max(last_round_.number(), last_stop_.number()) == newest) return;
  proto::LayerHeader label;
  *label.mutable_point() = point;
  *label.mutable_volumes() = volumes();
  if (!loss().empty()) *label.mutable_loss() = loss_;
  const auto step = std::make_shared<Step>(Step{point, label.volumes()});
  auto on_begun = [this, step](const Status& begun) {
    if (begun) return insert(std::move(*step));
    log_.release(step->hold);
    note_loss(begun.error().message);
  };
  step->hold = past_.hold(lsn, all_volumes(), std::move(label), lifetime_.guard(on_begun));
}

void Window::reserve(Nanos duration) {
  reserved_until_ = std::max(reserved_until_, env_.clock.steady() + duration);
}

void Window::pledge(Nanos duration, Callback<Status> done) {
  if (!rule_holds("pledge-the-history")) return done({});
  if (steps_.empty()) return done(fail("it keeps no history"));
  pledged_until_ = env_.clock.steady() + duration;
  past_.recorder()->set_pledged(true);
  cleaner_.compute(
      [folder = log_.folder()]() -> Status {
        TRY(folder.disk.open(folder.pledge(), env::OpenMode::kCreate));
        return folder.disk.sync_folder(folder.path);
      },
      lifetime_.guard(std::move(done)));
}

bool Window::is_pledged_for(Nanos duration) const {
  return pledged_until_ > env_.clock.steady() + duration || !rule_holds("pledge-the-history");
}

bool Window::end_pledge_if_due() {
  if (is_pledged()) return false;
  if (pledged_until_) end_pledge();
  return true;
}

void Window::end_pledge() {
  reserved_until_ = Nanos::min();
  if (!std::exchange(pledged_until_, std::nullopt)) return;
  past_.recorder()->set_pledged(false);
  // If this fails or is lost, the next start only keeps the history for as long again.
  cleaner_.run([folder = log_.folder()] { std::ignore = folder.disk.remove(folder.pledge()); }, {});
}

void Window::note_loss(const std::string& reason) {
  if (loss_.reason() != reason)
    env_.log.warn("{}: history is lost: {}", copy_.shard().name, reason);
  loss_.set_reason(reason.substr(0, kMostReasonBytes));
  loss_.set_unix_ms(env_.clock.wall() / 1ms);
}

void Window::expire() {
  store_regained();
  while (!steps_.empty() && !steps_[0].hold->health()) {
    note_loss(steps_[0].hold->health().error().message);
    paused_until_ = env_.clock.steady() + kPauseAfterDrop;
    drop_oldest();
  }
  if (settings_.window == 0ns && end_pledge_if_due()) {
    while (!steps_.empty()) drop_oldest();
    loss_.Clear();
  }
  if (pledged_until_ || env_.clock.steady() < reserved_until_) return;
  while (steps_.size() > 1 && is_past_window(1)) drop_oldest();
  expire_earlier_epochs();
  while (steps_.size() > kMaxSteps) {
    note_loss("it has too many points");
    drop_oldest();
  }
  // It grows until the next check, and until the space has been freed.
  const std::uint64_t limit = settings_.size - settings_.size / 32;
  if (bytes() <= limit) return;
  shrink_to(limit, costs(),
            fmt::format("more was overwritten than history.size ({}) holds",
                        config::format_size(settings_.size)));
}

// No later cut may come to tell their age, and a wall clock can be wrong for good. So the time must
// also have been seen to pass.
void Window::expire_earlier_epochs() {
  if (steps_.empty() || steps_[0].point.epoch() >= epoch_) return;
  std::vector<Nanos> least_ages(steps_.size());
  for (std::size_t at = steps_.size(); at-- > 0;) {
    const Nanos by_next = at + 1 < steps_.size() ? least_ages[at + 1] + time_before(at + 1) : 0ns;
    least_ages[at] = std::max(by_next, env_.clock.boot() - steps_[at].held_since);
  }
  for (std::size_t at = 0; at < steps_.size() && steps_[at].point.epoch() < epoch_; ++at) {
    Step& step = steps_[at];
    if (step.overdue.check(env_.clock, step.point.unix_ms(),
                           settings_.window + longest_gap(settings_)) &&
        least_ages[at] >= settings_.window) {
      note_given_up(step);
      log_.release(std::exchange(step.hold, nullptr));
    }
  }
  std::erase_if(steps_, [](const Step& step) { return !step.hold; });
}

void Window::drop_oldest() {
  if (steps_[0].hold->health()) note_given_up(steps_[0]);
  log_.release(steps_[0].hold);
  steps_.pop_front();
}

std::vector<StepCost> Window::costs() const {
  std::vector<StepCost> costs(steps_.size());
  std::uint64_t until = undo::Hold::kNotBegun;
  for (std::size_t step = steps_.size(); step-- > 0;) {
    const undo::Hold& hold = *steps_[step].hold;
    undo::Spans spans = log_.spans(hold.layer(), until);
    until = std::min(until, hold.layer());
    std::ranges::copy(overlays_only_of(step), std::back_inserter(spans));
    for (const auto& span : spans) {
      if (span->patches() == 0) {
        costs[step].common += span->disk_bytes();
        continue;
      }
      for (const config::Volume& volume : copy_.shard().volumes) {
        const VolumeId id = volume_id(volume.name);
        if (!hold.has(id)) continue;
        costs[step].by_database[volume.database] += span->disk_bytes(id);
      }
    }
  }
  return costs;
}

bool Window::shrink_to(std::uint64_t bytes, const std::vector<StepCost>& costs,
                       const std::string& reason) {
  const Eviction eviction = evict_to(bytes, costs);
  if (eviction.of_all == 0 && eviction.by_database.empty()) return false;
  evict([&](std::size_t step, const config::Volume& volume) {
    const auto own = eviction.by_database.find(volume.database);
    const bool goes = step < (own == eviction.by_database.end() ? eviction.of_all : own->second);
    if (goes) note_given_up(steps_[step]);
    return goes;
  });
  note_loss(eviction.of_all != 0
                ? reason
                : fmt::format("{}, so points of {} have ended", reason,
                              fmt::join(std::views::keys(eviction.by_database), ", ")));
  return true;
}

void Window::give_up(std::uint64_t bytes, const std::set<std::string>& spared,
                     const std::string& reason) {
  if (steps_.empty() || !end_pledge_if_due()) return;
  std::uint64_t total = 0;
  const bool spares = std::ranges::any_of(copy_.shard().volumes, [&](const config::Volume& one) {
    return spared.contains(one.database);
  });
  std::vector<StepCost> payable = costs();
  for (StepCost& cost : payable) {
    std::erase_if(cost.by_database, [&](const auto& one) { return spared.contains(one.first); });
    if (spares) cost.common = 0;
    total += cost.common;
    for (const auto& [database, own] : cost.by_database) total += own;
  }
  if (spares) {
    shrink_to(total - std::min(total, bytes), payable, reason);
  } else if (total <= bytes || !shrink_to(total - bytes, payable, reason)) {
    while (!steps_.empty()) drop_oldest();
    note_loss(reason);
  }
  if (steps_.empty()) paused_until_ = env_.clock.steady() + kPauseAfterDrop;
}

void Window::give_up_database_of(VolumeId volume, const std::string& reason) {
  if (steps_.empty() || !steps_.back().hold->has(volume) || !end_pledge_if_due()) return;
  for (const config::Volume& slow : copy_.shard().volumes) {
    if (volume_id(slow.name) != volume) continue;
    note_given_up(steps_.back());
    evict([&](std::size_t, const config::Volume& one) { return one.database == slow.database; });
    note_loss(fmt::format("{}, so the points of {} have ended", reason, slow.database));
  }
}

void Window::end_undone() {
  evict([&](std::size_t step, const config::Volume& volume) {
    return copy_.is_undone(steps_[step].point, volume_id(volume.name));
  });
  is_storing_ = false;  // What is under way is out of date.
  store_regained();
}

void Window::when_stored(Callback<> then) {
  is_storing_ ? cleaner_.run([] {}, lifetime_.guard(std::move(then))) : then();
}

void Window::evict(absl::FunctionRef<bool(std::size_t step, const config::Volume&)> goes) {
  for (std::size_t step = 0; step < steps_.size(); ++step) {
    undo::Held& hold = steps_[step].hold;
    undo::Hold::Terms left{.kind = undo::Hold::Kind::kPoint};
    for (const config::Volume& volume : copy_.shard().volumes) {
      const VolumeId id = volume_id(volume.name);
      if (hold->has(id) && !goes(step, volume)) left.volumes.insert(id);
    }
    if (left.volumes == hold->terms().volumes) continue;
    log_.release(std::exchange(hold, left.volumes.empty() ? nullptr : log_.hold_like(*hold, left)));
  }
  std::erase_if(steps_, [](const Step& step) { return !step.hold; });
}

}  // namespace tidemark::history
