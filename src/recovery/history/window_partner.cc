// The window's part in keeping level with the site's other copy.
#include <algorithm>

#include "history/window.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

auto order_of(const Window::Step& step) { return undo::order_of(step.point); }

bool is_regained(const Window::Step& step) { return !step.hold->overlays().empty(); }

}  // namespace

bool Window::takes_points() const {
  return settings_.window != 0ns && !pledged_until_ && env_.clock.steady() >= paused_until_;
}

// It keeps one point from before the window, so an older one would go as soon as it came.
bool Window::has_ended(const proto::Point& theirs) const {
  const auto order = undo::order_of(theirs);
  return settings_.window == 0ns || order <= given_up_until_ || copy_.is_undone(theirs, {}) ||
         (!steps_.empty() && order < order_of(steps_.front()) && is_past_window(0));
}

bool Window::has_yet_to_pass(const proto::Point& theirs) const {
  return (steps_.empty() || order_of(steps_.back()) < undo::order_of(theirs)) && !has_ended(theirs);
}

bool Window::is_stored() const {
  return std::ranges::all_of(steps_, [this](const Step& step) {
    return !is_regained(step) || std::ranges::count(stored_, step.hold) > 0;
  });
}

bool Window::lacks(const proto::Point& theirs) const {
  const auto order = undo::order_of(theirs);
  if (has_ended(theirs)) return false;
  const auto own = std::ranges::lower_bound(steps_, order, {}, order_of);
  // The applier may be about to make it.
  if (own == steps_.end()) return theirs.epoch() < epoch_;
  return order_of(*own) != order || !own->hold->health() ||
         point_of(*own).evicted_size() > theirs.evicted_size();
}

const Window::Step* Window::next_after(const proto::Point& theirs,
                                       const undo::PastVolumes& volumes) const {
  for (auto step = std::ranges::upper_bound(steps_, undo::order_of(theirs), {}, order_of);
       step != steps_.end(); ++step) {
    auto has = [&](const proto::PastVolume& volume) {
      const auto own = std::ranges::find(step->volumes, volume.name(), &proto::PastVolume::name);
      return own != step->volumes.end() && copy_.still_has(*own) &&
             step->hold->has(volume_id(volume.name()));
    };
    if (step->hold->health() && past_.has_reached(*step->hold) && std::ranges::all_of(volumes, has))
      return &*step;
  }
  return nullptr;
}

// It may have come from another copy meanwhile, or have ended.
void Window::regain(Step step) {
  const Step* own = find(step.point.cut());
  if (has_ended(step.point) ||
      (own != nullptr && own->hold->terms().volumes.size() >= step.hold->terms().volumes.size())) {
    return log_.release(step.hold);
  }
  const bool is_partly_undone = std::ranges::any_of(
      step.hold->terms().volumes, [&](VolumeId id) { return copy_.is_undone(step.point, id); });
  step.point.set_is_regained(true);
  insert(std::move(step));
  is_partly_undone ? end_undone() : store_regained();
}

bool Window::replace(const undo::Held& old, const undo::Held& mended) {
  const auto step = std::ranges::find(steps_, old, &Step::hold);
  if (step == steps_.end()) return false;
  step->point.set_is_regained(true);
  log_.release(std::exchange(step->hold, mended));
  store_regained();
  return true;
}

void Window::take_up(const RegainedPoint& regained) {
  const proto::RegainedPoints::One& about = regained.about;
  const undo::Spans base = log_.spans(about.base_layer(), about.base_layer() + 1);
  if (base.empty() || base.front()->header().lsn() != about.lsn()) return;
  undo::Hold::Terms terms{.kind = undo::Hold::Kind::kPoint};
  for (const proto::PastVolume& volume : about.volumes()) {
    if (!copy_.has_changed_unseen(volume)) terms.volumes.insert(volume_id(volume.name()));
  }
  if (undo::Held hold = log_.hold_again(about.base_layer(), std::move(terms), regained.overlays)) {
    insert({about.point(), about.volumes(), std::move(hold)});
  }
}

void Window::insert(Step step) {
  step.held_since = env_.clock.boot();
  const auto place = std::ranges::lower_bound(steps_, order_of(step), {}, order_of);
  if (place == steps_.end() || order_of(*place) != order_of(step)) {
    steps_.insert(place, std::move(step));
  } else {
    log_.release(std::exchange(*place, std::move(step)).hold);
  }
}

// A file that is out of date names overlays or layers that have gone, or else points that are
// right.
void Window::store_regained() {
  std::vector<undo::Held> holds;
  if (std::ranges::any_of(steps_, is_regained)) {
    std::ranges::transform(steps_, std::back_inserter(holds), &Step::hold);
  }
  if (holds == stored_ || std::exchange(is_storing_, true)) return;
  std::set<std::uint64_t> own_layers;
  for (const Step& step : steps_) {
    if (!is_regained(step)) own_layers.insert(step.hold->layer());
  }
  proto::RegainedPoints points;
  points.set_store_id(copy_.store_id);
  for (const Step& step : steps_) {
    const std::uint64_t layer = step.hold->layer();
    const undo::Spans base = log_.spans(layer, layer + 1);
    if (!is_regained(step) || !step.hold->health() || base.empty()) continue;
    proto::RegainedPoints::One& one = *points.add_all();
    *one.mutable_point() = step.point;
    for (const proto::PastVolume& volume : step.volumes) {
      if (step.hold->has(volume_id(volume.name()))) {
        *one.add_volumes() = volume;
      } else {
        one.mutable_point()->add_evicted(volume.name());
      }
    }
    for (const auto& overlay : step.hold->overlays()) one.add_overlays(overlay->first());
    one.set_base_layer(layer);
    one.set_lsn(base.front()->header().lsn());
    one.set_has_base_ended(!own_layers.contains(layer));
  }
  cleaner_.compute(
      [&disk = env_.disk, path = copy_.regained_path, points = std::move(points)] {
        return store_regained_points(disk, path, points);
      },
      lifetime_.guard([this, holds = std::move(holds)](const Status& stored) {
        is_storing_ = false;
        if (stored) stored_ = holds;
      }));
}

undo::Spans Window::overlays_only_of(std::size_t step) const {
  const undo::Spans& own = steps_[step].hold->overlays();
  if (own.empty() || step + 1 == steps_.size()) return own;
  const undo::Spans& next = steps_[step + 1].hold->overlays();
  const bool rests_on_next =
      !next.empty() && next.size() < own.size() && own[next.size() - 1] == next.back();
  return {own.begin() + (rests_on_next ? std::ssize(next) : 0), own.end()};
}

void Window::note_given_up(const Step& step) {
  given_up_until_ = std::max(given_up_until_, order_of(step));
}

}  // namespace tidemark::history
