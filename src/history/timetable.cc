#include "history/timetable.h"

#include <algorithm>
#include <ranges>

#include "history/moment.h"
#include "history/window.h"
#include "wire/members.h"

namespace tidemark::history {
namespace {

std::uint64_t id_of(const std::string& shard) { return std::to_underlying(wire::shard_id(shard)); }

}  // namespace

bool has_shard(const proto::Point& point, const std::string& shard) {
  const auto& shards = point.members().shards();
  return shards.empty() || std::ranges::count(shards, id_of(shard)) > 0;
}

void Timetable::add(const std::string& shard, const proto::State& state) {
  if (state.newest().number() > committed_.number()) committed_ = state.newest();
  ++copies_;
  wire::Members members;
  for (const proto::Point& point : state.points()) {
    if (point.has_members()) members = point.members();
    Entry& entry = entries_[key_of(point.cut())];
    entry.cut = point.cut();
    entry.dates_ms.insert(point.unix_ms());
    entry.holders.insert(id_of(shard));
    entry.copies.insert(copies_);
    entry.needed.insert(members.shards().begin(), members.shards().end());
    entry.needs_all |= members.shards().empty();
  }
}

std::vector<proto::Point> Timetable::whole_points(const config::Config& config) const {
  std::vector<std::uint64_t> shards;
  for (const std::string& name : std::views::keys(config.shards)) shards.push_back(id_of(name));
  std::vector<proto::Point> points;
  for (const Entry& entry : std::views::values(entries_)) {
    auto is_missing = [&](std::uint64_t shard) {
      return !entry.holders.contains(shard) && (entry.needs_all || entry.needed.contains(shard));
    };
    if (std::ranges::any_of(shards, is_missing)) continue;
    const std::int64_t free_ms = points.empty() ? 0 : points.back().unix_ms() + 1;
    proto::Point& point = points.emplace_back();
    *point.mutable_cut() = entry.cut;
    point.set_unix_ms(std::max(*entry.dates_ms.rbegin(), free_ms));
    point.mutable_members()->mutable_shards()->Assign(entry.holders.begin(), entry.holders.end());
  }
  return points;
}

std::vector<proto::Point> Timetable::points(const config::Config& config) const {
  // A copy holds two of one turn only if the turns were shorter then.
  auto is_second = [&](const proto::Point& first, const proto::Point& point) {
    const std::set<int>& copies = entries_.at(key_of(first.cut())).copies;
    return is_same_turn(config.history, first.cut(), point.cut()) &&
           std::ranges::none_of(entries_.at(key_of(point.cut())).copies,
                                [&](int copy) { return copies.contains(copy); });
  };
  std::vector<proto::Point> listed;
  for (proto::Point& point : whole_points(config)) {
    if (listed.empty() || !is_second(listed.back(), point)) listed.push_back(std::move(point));
  }
  return listed;
}

Result<proto::Point> Timetable::point_at(const config::Config& config, const std::string& site,
                                         Nanos unix_time) const {
  const std::vector<proto::Point> listed = points(config);
  if (listed.empty()) {
    return fail("site {} has no point in time that every shard can go back to{}", site,
                config.history.window == 0ns ? ": history.window is not set"
                : silence_                   ? ": " + silence_->message
                                             : "");
  }
  const std::int64_t ms = unix_time / 1ms;
  const auto next = std::ranges::upper_bound(listed, ms, {}, &proto::Point::unix_ms);
  if (next != listed.begin() && std::prev(next)->unix_ms() == ms) return *std::prev(next);
  for (const proto::Point& point : whole_points(config)) {
    if (point.unix_ms() >= ms && entries_.at(key_of(point.cut())).dates_ms.contains(ms))
      return point;
  }
  if (next == listed.begin()) {
    return fail("the history of site {} begins later, at {}{}", site,
                format_moment(next->unix_ms() * 1ms),
                silence_ ? ", as far as its nodes answer: " + silence_->message : "");
  }
  const proto::Point& point = *std::prev(next);
  if (!may_hide_a_point(config.history, point, next == listed.end() ? nullptr : &*next,
                        unix_time)) {
    return point;
  }
  return fail(
      "the history has a gap at that time, and a copy that does not answer may fill it: {}. Start "
      "that node, or take the last point before the gap with --at {}",
      silence_->message, format_moment(point.unix_ms() * 1ms));
}

bool Timetable::may_hide_a_point(const config::History& settings, const proto::Point& point,
                                 const proto::Point* next, Nanos unix_time) const {
  if (!silence_) return false;
  if (gap_after(point, next, unix_time) > longest_gap(settings)) return true;
  // A short gap matters only to a time that may have been listed.
  return unix_time % 1ms == 0ns &&
         has_later_turn_before(settings, point.cut(), next != nullptr ? next->cut() : committed_);
}

// Up to the next point, or else the committed cut. Within a term the source's clock tells it best.
Nanos Timetable::gap_after(const proto::Point& point, const proto::Point* next,
                           Nanos unix_time) const {
  const wire::CutName& end = next != nullptr ? next->cut() : committed_;
  if (end.term() == point.cut().term()) return Nanos{end.time_ns() - point.cut().time_ns()};
  return (next != nullptr ? next->unix_ms() * 1ms : unix_time) - point.unix_ms() * 1ms;
}

}  // namespace tidemark::history
