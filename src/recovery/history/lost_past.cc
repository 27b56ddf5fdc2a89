#include "history/lost_past.h"

#include <algorithm>
#include <deque>

#include "history/snapshot_list.h"
#include "history/window.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

constexpr Nanos kPatience = 5s;
constexpr std::uint64_t kCutsToMakeAPoint = 40;

struct Copies {  // Of one shard in one site: what those that answer say.
  std::vector<proto::State> leaving;
  std::vector<proto::State> staying;
};

struct Survey {
  std::map<std::pair<std::string, std::string>, Copies> copies;  // By site and shard.
  std::set<std::string> unheard;  // Shards with a copy that leaves, and does not answer.
};

Survey ask_copies(admin::Desk& desk, const admin::ShardsAndNodes& given_up,
                  const std::vector<std::string>& running_nodes) {
  const config::Config& next = desk.config();
  auto runs = [&](const std::string& node) { return std::ranges::count(running_nodes, node) > 0; };
  Survey found;
  admin::ShardsAndNodes asked;
  for (const auto& [shard, node] : given_up) {
    if (!runs(node) || !next.shards.contains(shard)) {
      found.unheard.insert(shard);
      continue;
    }
    asked.emplace(shard, node);
    for (const std::string& other :
         next.copies_of(next.shards.at(shard), next.nodes.at(node).site)) {
      if (runs(other)) asked.emplace(shard, other);
    }
  }
  if (asked.empty()) return found;
  std::deque<Line> owned;
  Lines lines;
  for (const auto& [shard, node] : asked)
    lines.push_back(&owned.emplace_back(desk.env(), shard, node));
  proto::Request request;
  request.set_lists_snapshots(true);
  const auto answers =
      desk.await<Answers>([&](auto done) { ask_all(lines, request, kPatience, std::move(done)); });
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const Line* line = lines[i];
    const Result<Answer>& answer = answers[i];
    const bool leaves = given_up.contains({line->shard(), line->node()});
    Copies& copies = found.copies[{next.nodes.at(line->node()).site, line->shard()}];
    if (answer) (leaves ? copies.leaving : copies.staying).push_back(answer->reply.state());
    if (!answer && leaves) found.unheard.insert(line->shard());
  }
  return found;
}

bool has_snapshot(const proto::State& state, const proto::NamedSnapshot& wanted) {
  return std::ranges::any_of(state.snapshots(), [&](const proto::NamedSnapshot& own) {
    return own.id() == wanted.id() &&
           (own.is_deleted() || own.volumes_size() >= wanted.volumes_size());
  });
}

// Two sound copies may differ in the first point of a turn, and make the newest at different times.
bool has_point(const config::History& settings, const proto::State& state,
               const proto::Point& wanted) {
  auto serves = [&](const proto::Point& own) {
    auto is_lacked_anyway = [&](const std::string& volume) {
      return std::ranges::count(wanted.evicted(), volume) > 0;
    };
    return own.epoch() == wanted.epoch() && is_same_turn(settings, own.cut(), wanted.cut()) &&
           std::ranges::all_of(own.evicted(), is_lacked_anyway);
  };
  const bool is_to_come = state.is_standby() && state.epoch() == wanted.epoch() &&
                          !state.points().empty() &&
                          undo::order_of(*state.points().rbegin()) < undo::order_of(wanted) &&
                          state.image_cut().number() < wanted.cut().number() + kCutsToMakeAPoint;
  return is_to_come || std::ranges::any_of(state.points(), serves);
}

// A copy keeps one point from before the window, and each drops that at its own time.
bool is_about_to_expire(const config::History& settings, const proto::State& state, int point) {
  const wire::CutName& first = state.points(0).cut();
  const wire::CutName& last = state.points().rbegin()->cut();
  return point == 0 && first.term() == last.term() &&
         Nanos{last.time_ns() - first.time_ns()} >= settings.window;
}

bool loses_points(const config::History& settings, const Copies& copies) {
  for (const proto::State& state : copies.leaving) {
    for (int point = 0; point < state.points_size(); ++point) {
      auto has_it = [&](const proto::State& other) {
        return has_point(settings, other, state.points(point));
      };
      if (!is_about_to_expire(settings, state, point) &&
          std::ranges::none_of(copies.staying, has_it)) {
        return true;
      }
    }
  }
  return false;
}

std::set<std::string> lost_snapshots(const Copies& copies) {
  std::set<std::string> names;
  for (const proto::State& state : copies.leaving) {
    for (const proto::NamedSnapshot& about : state.snapshots()) {
      auto has_it = [&](const proto::State& other) { return has_snapshot(other, about); };
      if (about.volumes().empty() || about.keeps_only_changes()) continue;
      if (std::ranges::none_of(copies.staying, has_it)) names.insert(about.name());
    }
  }
  return names;
}

}  // namespace

std::set<std::string> past_lost_with_copies(admin::Desk& desk,
                                            const admin::ShardsAndNodes& given_up,
                                            const std::vector<std::string>& running_nodes) {
  const config::History& settings = desk.config().history;
  const Survey found = ask_copies(desk, given_up, running_nodes);
  std::map<std::string, std::vector<std::string>> shards_of;  // By what they lose.
  for (const auto& [place, copies] : found.copies) {
    const auto& [site, shard] = place;
    for (const std::string& name : lost_snapshots(copies)) {
      shards_of[fmt::format("what snapshot {} of site {} has", name, site)].push_back(shard);
    }
    if (settings.window != 0ns && loses_points(settings, copies)) {
      shards_of[fmt::format("part of the history that site {} has", site)].push_back(shard);
    }
  }
  std::set<std::string> lines;
  for (const auto& [what, shards] : shards_of) {
    lines.insert(fmt::format("end {} of {}, as no copy that stays has it yet", what,
                             status::name_a_few(shards)));
  }
  if (!found.unheard.empty()) {
    lines.insert(fmt::format(
        "end any snapshot or point of the history of {} that is only on a copy which is given up, "
        "and cannot be asked",
        status::name_a_few({found.unheard.begin(), found.unheard.end()})));
  }
  return lines;
}

}  // namespace tidemark::history
