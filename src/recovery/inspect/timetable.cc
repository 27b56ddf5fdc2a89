#include "inspect/timetable.h"

#include <algorithm>
#include <ranges>

#include "history/window.h"
#include "wire/members.h"
#include "wire/pack.h"

namespace tidemark::inspect {
namespace {

constexpr Nanos kLeastClockStep = 5s;

std::uint64_t id_of(const std::string& shard) { return std::to_underlying(wire::shard_id(shard)); }

}  // namespace

bool has_shard(const history::proto::Point& point, const std::string& shard) {
  const auto& shards = point.members().shards();
  return shards.empty() || std::ranges::count(shards, id_of(shard)) > 0;
}

const history::proto::Point* find_point(const history::proto::State& state,
                                        const wire::CutName& cut) {
  const auto found = std::ranges::find(state.points(), wire::cut_of(cut),
                                       [](const auto& held) { return wire::cut_of(held.cut()); });
  return found == state.points().end() ? nullptr : &*found;
}

history::proto::State only_for(history::proto::State state, const config::Shard& shard) {
  wire::Members members;
  for (history::proto::Point& point : std::exchange(*state.mutable_points(), {})) {
    if (point.has_members()) members = point.members();
    auto is_evicted = [&](const config::Volume& volume) {
      return std::ranges::count(point.evicted(), volume.name) > 0;
    };
    if (std::ranges::any_of(shard.volumes, is_evicted)) continue;
    point.clear_evicted();
    *point.mutable_members() = members;
    *state.add_points() = std::move(point);
  }
  return state;
}

std::string mention_partial_point(const std::vector<history::proto::Point>& partial,
                                  const history::proto::Point& taken, Nanos unix_time) {
  const auto next =
      std::ranges::upper_bound(partial, unix_time / 1ms, {}, &history::proto::Point::unix_ms);
  if (next == partial.begin() || std::prev(next)->unix_ms() < taken.unix_ms()) return "";
  return fmt::format("Some shards can go back to {}: `tidemark drill start --at {}` shows those.",
                     format_moment(std::prev(next)->unix_ms() * 1ms),
                     std::prev(next)->cut().number());
}

void Timetable::add(const std::string& shard, const history::proto::State& state) {
  if (state.newest().number() > committed_.number()) committed_ = state.newest();
  ++copies_;
  wire::Members members;
  for (history::proto::Point point : state.points()) {
    if (point.has_members()) members = point.members();
    if (point.epoch() == 0) point.set_epoch(state.epoch());
    Entry& entry = entries_[key_of(point)];
    entry.cut = point.cut();
    entry.dates_ms.insert(point.unix_ms());
    entry.holders.insert(id_of(shard));
    if (point.evicted().empty()) entry.whole_holders.insert(id_of(shard));
    entry.evicted.insert(point.evicted().begin(), point.evicted().end());
    entry.removed.insert(point.removed().begin(), point.removed().end());
    // What a copy has regained was the other's choice, and may share a turn with one of its own.
    entry.copies.insert(point.is_regained() ? -copies_ : copies_);
    entry.needed.insert(members.shards().begin(), members.shards().end());
    entry.needs_all |= members.shards().empty();
  }
}

// Within a term, dates keep their distance from the cuts' own times. Where they leave it and then
// come back, a wall clock was wrong for a while, and the cuts' times stand in.
std::map<Timetable::Key, std::int64_t> Timetable::dates_ms() const {
  struct Dated {
    Key key;
    Nanos time;
    Nanos offset;
  };
  std::vector<Dated> all;
  all.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) {
    const Nanos time{entry.cut.time_ns()};
    all.push_back({key, time, *entry.dates_ms.rbegin() * 1ms - time});
  }
  std::map<Key, std::int64_t> dates;
  for (auto one = all.begin(); one != all.end(); ++one) {
    dates[one->key] = (one->time + one->offset) / 1ms;
    const auto back = std::find_if(one + 1, all.end(), [&](const Dated& later) {
      return later.key.term != one->key.term || abs(later.offset - one->offset) < kLeastClockStep;
    });
    if (back == all.end() || back->key.term != one->key.term) continue;
    for (Dated& between : std::ranges::subrange(one + 1, back)) {
      between.offset = std::max(one->offset, back->offset);
    }
  }
  return dates;
}

std::vector<std::string> Timetable::missing_from(const config::Config& config,
                                                 const history::proto::Point& point) const {
  return missing_from(config, entries_.at(key_of(point)));
}

std::vector<std::string> Timetable::missing_from(const config::Config& config, const Entry& entry) {
  std::vector<std::string> missing;
  for (const std::string& name : std::views::keys(config.shards)) {
    const std::uint64_t shard = id_of(name);
    if (!entry.whole_holders.contains(shard) && (entry.needs_all || entry.needed.contains(shard))) {
      missing.push_back(name);
    }
  }
  return missing;
}

std::vector<history::proto::Point> Timetable::points_where(const config::Config& config,
                                                           bool is_whole) const {
  std::vector<history::proto::Point> points;
  for (const auto& [key, date_ms] : dates_ms()) {
    const Entry& entry = entries_.at(key);
    if (missing_from(config, entry).empty() != is_whole) continue;
    const std::int64_t free_ms = points.empty() ? 0 : points.back().unix_ms() + 1;
    history::proto::Point& point = points.emplace_back();
    *point.mutable_cut() = entry.cut;
    point.set_epoch(key.epoch);
    if (!is_whole) point.mutable_evicted()->Assign(entry.evicted.begin(), entry.evicted.end());
    point.mutable_removed()->Assign(entry.removed.begin(), entry.removed.end());
    std::set<std::uint64_t> former = entry.needed;
    for (const std::string& name : std::views::keys(config.shards)) former.erase(id_of(name));
    point.mutable_former_shards()->Assign(former.begin(), former.end());
    point.set_unix_ms(std::max(date_ms, free_ms));
    point.mutable_members()->mutable_shards()->Assign(entry.holders.begin(), entry.holders.end());
  }
  return points;
}

std::vector<history::proto::Point> Timetable::partial_points(const config::Config& config) const {
  const std::vector<history::proto::Point> whole = points_where(config, true);
  const std::int64_t turn_ms = history::longest_gap(config.history) / 1ms;
  std::vector<history::proto::Point> partial = points_where(config, false);
  std::erase_if(partial, [&](const history::proto::Point& point) {
    const auto near = std::ranges::lower_bound(whole, point.unix_ms() - turn_ms, {},
                                               &history::proto::Point::unix_ms);
    return near != whole.end() && near->unix_ms() <= point.unix_ms() + turn_ms;
  });
  return partial;
}

std::vector<history::proto::Point> Timetable::points(const config::Config& config) const {
  // A copy holds two of one turn only if the turns were shorter then.
  auto is_second = [&](const history::proto::Point& first, const history::proto::Point& point) {
    const std::set<int>& copies = entries_.at(key_of(first)).copies;
    return history::is_same_turn(config.history, first.cut(), point.cut()) &&
           std::ranges::none_of(entries_.at(key_of(point)).copies,
                                [&](int copy) { return copies.contains(copy); });
  };
  std::vector<history::proto::Point> listed;
  for (history::proto::Point& point : points_where(config, true)) {
    if (listed.empty() || !is_second(listed.back(), point)) listed.push_back(std::move(point));
  }
  return listed;
}

Result<history::proto::Point> Timetable::point_at(const config::Config& config,
                                                  const std::string& site,
                                                  const PointName& name) const {
  const Nanos* time = std::get_if<Nanos>(&name);
  if (time == nullptr) return point_of(config, site, std::get<CutNumber>(name));
  auto point = last_until(config, site, *time);
  if (point || silence_) return point;
  const std::string more = mention_partial_point(partial_points(config), {}, *time);
  return fail("{}{}{}", point.error().message, more.empty() ? "" : ". ", more);
}

Result<history::proto::Point> Timetable::point_of(const config::Config& config,
                                                  const std::string& site, CutNumber number) const {
  std::vector<history::proto::Point> named;
  for (const bool is_whole : {true, false}) {
    for (history::proto::Point& point : points_where(config, is_whole)) {
      if (CutNumber{point.cut().number()} == number) named.push_back(std::move(point));
    }
  }
  if (named.size() == 1) return named[0];
  if (named.size() > 1) {
    return fail("epochs {} and {} each have a point at {}: give its time instead, {} or {}",
                named[0].epoch(), named[1].epoch(), format_point_name(number),
                format_moment(named[0].unix_ms() * 1ms), format_moment(named[1].unix_ms() * 1ms));
  }
  return fail("the history of site {} has no point at {}{}", site, format_point_name(number),
              silence_ ? ", as far as its nodes answer: " + silence_->message
                       : ": `tidemark drill status` lists its points");
}

Result<history::proto::Point> Timetable::last_until(const config::Config& config,
                                                    const std::string& site,
                                                    Nanos unix_time) const {
  const std::vector<history::proto::Point> listed = points(config);
  if (listed.empty()) {
    return fail("site {} has no point in time that every shard can go back to{}", site,
                config.history.window == 0ns ? ": history.window is not set"
                : silence_                   ? ": " + silence_->message
                                             : "");
  }
  const std::int64_t ms = unix_time / 1ms;
  const auto next = std::ranges::upper_bound(listed, ms, {}, &history::proto::Point::unix_ms);
  if (next != listed.begin() && std::prev(next)->unix_ms() == ms) return *std::prev(next);
  for (const history::proto::Point& point : points_where(config, true)) {
    if (point.unix_ms() >= ms && entries_.at(key_of(point)).dates_ms.contains(ms)) return point;
  }
  if (next == listed.begin()) {
    return fail("the history of site {} begins later, at {}{}", site,
                format_moment(next->unix_ms() * 1ms),
                silence_ ? ", as far as its nodes answer: " + silence_->message : "");
  }
  const history::proto::Point& point = *std::prev(next);
  if (!may_hide_a_point(config.history, point, next == listed.end() ? nullptr : &*next,
                        unix_time)) {
    return point;
  }
  return fail(
      "the history has a gap at that time, and a copy that does not answer may fill it: {}. Start "
      "that node, or take the last point before the gap with --at {}",
      silence_->message, format_moment(point.unix_ms() * 1ms));
}

bool Timetable::may_hide_a_point(const config::History& settings,
                                 const history::proto::Point& point,
                                 const history::proto::Point* next, Nanos unix_time) const {
  if (!silence_) return false;
  if (gap_after(point, next, unix_time) > history::longest_gap(settings)) return true;
  // A short gap matters only to a time that may have been listed.
  return unix_time % 1ms == 0ns &&
         history::has_later_turn_before(settings, point.cut(),
                                        next != nullptr ? next->cut() : committed_);
}

// Up to the next point, or else the committed cut. Within a term the source's clock tells it best.
Nanos Timetable::gap_after(const history::proto::Point& point, const history::proto::Point* next,
                           Nanos unix_time) const {
  const wire::CutName& end = next != nullptr ? next->cut() : committed_;
  if (end.term() == point.cut().term()) return Nanos{end.time_ns() - point.cut().time_ns()};
  return (next != nullptr ? next->unix_ms() * 1ms : unix_time) - point.unix_ms() * 1ms;
}

}  // namespace tidemark::inspect
