#include "restore/rollback_snapshots.h"

#include <absl/strings/ascii.h>

#include <ranges>

#include "admin/removed_since.h"
#include "history/window.h"
#include "restore/split_rollback.h"

namespace tidemark::restore {
namespace {

using history::SnapshotList;
using history::SnapshotStatus;
using history::proto::Point;
using Lists = std::map<std::string, SnapshotList>;  // By site.

constexpr Nanos kPatience = 5s;
constexpr std::string_view kTargetSuffix = "-to";

std::string name_for(const admin::Desk& desk, std::string_view suffix) {
  std::string stamp = inspect::format_moment(desk.env().clock.wall());
  std::erase_if(stamp, [](char c) { return c == '-' || c == ':' || c == '.'; });
  return fmt::format("{}{}{}", ship::kRollbackPrefix, stamp, suffix);
}

// Another snapshot may have that name, in the other site or on a copy that was away.
Status take_begun(const config::Config& config, const RollbackOrder& order, const Lists& lists,
                  const std::string& name, std::uint64_t id, RollbackPlan& plan) {
  for (const auto& [site, list] : lists) {
    for (const SnapshotStatus& snapshot : list.snapshots) {
      if (snapshot.about.id() != id) continue;
      plan.target_site = site;
      plan.target = snapshot;
      // A shard that has finished no longer keeps it from expiring.
      for (const RollbackPart& part : plan.parts) {
        auto is_there = [&](const auto& volume) { return finished_at(plan, part, volume) == id; };
        if (std::ranges::all_of(part.volumes, is_there))
          plan.target.lacking_shards.erase(part.shard);
      }
      return plan.target.check_readable(config, order.databases);
    }
  }
  return fail("no copy that answers has the snapshot {} that the rollback began with", name);
}

// The source has those of the time when it was the standby.
Status take_named(const config::Config& config, const RollbackOrder& order, const Lists& lists,
                  const std::string& name, RollbackPlan& plan) {
  for (const ship::Rollback& begun : std::views::values(plan.interrupted)) {
    const std::uint64_t id = begun.to() == name     ? begun.to_id()
                             : begun.undo() == name ? begun.undo_id()
                                                    : 0;
    if (id != 0) return take_begun(config, order, lists, name, id, plan);
  }
  const std::string& standby = config.other_site(order.site);
  const bool is_in_source = lists.at(order.site).find(name).has_value();
  if (is_in_source && lists.at(standby).find(name)) {
    return fail("both sites have a snapshot {}: delete the one that you do not mean", name);
  }
  plan.target_site = is_in_source ? order.site : standby;
  const auto found = lists.at(plan.target_site).find(name);
  TRY(found);
  plan.target = *found;
  return found->check_readable(config, order.databases);
}

bool names(const config::Config& config, const inspect::PointName& at, const Point& point) {
  if (const auto* cut = std::get_if<inspect::CutNumber>(&at)) {
    return std::to_underlying(*cut) == point.cut().number();
  }
  const Nanos after = std::get<Nanos>(at) - point.unix_ms() * 1ms;
  return after >= 0ns && after <= history::longest_gap(config.history);
}

// What a site's copies of the plan's shards say of a cut's number.
struct Sighting {
  std::optional<Point> point;
  std::string silence;
};

// A source's second copy makes no store until it is fed, so its node runs without that service.
bool was_never_made(admin::Desk& desk, const std::string& site, const history::Line& copy) {
  const status::Answers answers = desk.ask(site);
  const auto node = answers.nodes.find(copy.node());
  if (node == answers.nodes.end()) return false;
  const admin::proto::NodeStatus& status = node->second;
  auto lists = [&](const auto& shards) {
    return std::ranges::count(shards, copy.shard(), &admin::proto::ShardStatus::name) > 0;
  };
  return status.record().epoch().source_site() == site && !lists(status.shards()) &&
         !lists(status.second_copies()) && status.stopped_second_copies().empty();
}

Sighting look_for(admin::Desk& desk, const RollbackPlan& plan, const std::string& site,
                  inspect::CutNumber cut) {
  config::Config part = desk.config();
  std::erase_if(part.shards, [&](const auto& shard) {
    return std::ranges::count(plan.parts, shard.first, &RollbackPart::shard) == 0;
  });
  const history::SiteLines lines(desk.env(), part, {site});
  Sighting seen;
  const auto answers =
      desk.await<history::Answers>([&](const auto& done) { lines.describe(done); });
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const auto& answer = answers[i];
    if (!answer) {
      if (!was_never_made(desk, site, *lines.all()[i])) seen.silence = answer.error().message;
      continue;
    }
    for (const Point& point : answer->reply.state().points()) {
      if (names(part, cut, point)) seen.point = point;
    }
  }
  return seen;
}

// Each epoch numbers its cuts anew, so either site may have shown a point of that number.
Result<std::string> site_with(admin::Desk& desk, const RollbackOrder& order,
                              const RollbackPlan& plan, inspect::CutNumber cut) {
  const std::string& standby = desk.config().other_site(order.site);
  const Sighting here = look_for(desk, plan, order.site, cut);
  const Sighting there = look_for(desk, plan, standby, cut);
  auto time_of = [](const Point& point) { return inspect::format_moment(point.unix_ms() * 1ms); };
  if (here.point && there.point) {
    return fail("sites {} and {} each have a point at {}: give its time instead, {} or {}",
                order.site, standby, inspect::format_point_name(cut), time_of(*here.point),
                time_of(*there.point));
  }
  const std::optional<Point>& found = here.point ? here.point : there.point;
  if (const std::string& silence = (here.point ? there : here).silence; found && !silence.empty()) {
    return fail(
        "a silent copy may have another point at {}: give its time instead, {}, or start "
        "that node: {}",
        inspect::format_point_name(cut), time_of(*found), silence);
  }
  return here.point ? order.site : standby;
}

// Each site has the points of the times when it was the standby.
Status make_target(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan) {
  const auto& at = std::get<inspect::PointName>(order.to);
  const std::string name = name_for(desk, kTargetSuffix);
  const auto edition = admin::latest_edition(desk, order.site);
  TRY(edition);
  const auto arrivals = group::arrivals_in(*edition);
  auto make_of = [&](const config::Config& config, const std::string& site) {
    inspect::SiteSnapshots snapshots(desk.env(), config, site);
    return desk.await<Result<SnapshotStatus>>([&](const auto& done) {
      snapshots.create({name, order.databases, at, kRollbackSnapshotLife}, done);
    });
  };
  // The point may be older than some volumes. The plan checks that for each that is left out.
  auto make_in = [&](const std::string& site) {
    config::Config then = desk.config();
    auto made = make_of(then, site);
    for (auto added = arrivals.rbegin(); !made && added != arrivals.rend(); ++added) {
      std::size_t left_out = 0;
      for (config::Shard& shard : std::views::values(then.shards)) {
        left_out += std::erase_if(shard.volumes, [&](const config::Volume& volume) {
          return order.databases.contains(volume.database) && added->second.contains(volume.name);
        });
      }
      if (left_out == 0) continue;
      if (auto earlier = make_of(then, site)) made = std::move(earlier);
    }
    return made;
  };
  plan.target_site = desk.config().other_site(order.site);
  const auto* cut = std::get_if<inspect::CutNumber>(&at);
  if (cut != nullptr && plan.epoch > 1) {
    const auto site = site_with(desk, order, plan, *cut);
    TRY(site);
    plan.target_site = *site;
  }
  auto made = make_in(plan.target_site);
  const std::uint64_t epoch = made ? made->about.point().epoch() : 0;
  if (cut == nullptr && plan.epoch > 1 && epoch != plan.epoch) {
    const auto own = make_in(order.site);
    // Its last point may be long before, where the standby has lost those that followed.
    const bool is_closer = own && own->about.point().epoch() > epoch &&
                           (made || names(desk.config(), at, own->about.point()));
    if (own) try_to_delete(desk, is_closer ? plan.target_site : order.site, name);
    if (is_closer) std::tie(made, plan.target_site) = std::pair(own, order.site);
  }
  TRY(made);
  plan.target = *made;
  plan.has_made_target = true;
  return {};
}

// A run that died before it changed a volume has left only its target, which does not know the age.
Status check_no_target_is_left(const RollbackOrder& order, const Lists& lists) {
  for (const auto& [site, list] : lists) {
    for (const SnapshotStatus& left : list.snapshots) {
      if (!is_made_for_a_point(left.about.name()) ||
          !std::ranges::equal(left.about.databases(), order.databases)) {
        continue;
      }
      return fail(
          "an earlier rollback chose the point of {0}, and an age now names a later one. Give "
          "`--to {1}` to go there. Or give a time, or run `tidemark snapshot delete {1} --site "
          "{2}`",
          inspect::format_moment(left.about.point().unix_ms() * 1ms), left.about.name(), site);
    }
  }
  return {};
}

// The line that began a rollback must finish it, though an age now names a later moment, and its
// own writes may have pushed its point out of the history.
Status take_point(admin::Desk& desk, const RollbackOrder& order, const Lists& lists,
                  RollbackPlan& plan) {
  const auto& at = std::get<inspect::PointName>(order.to);
  auto takes_begun_point = [&] {
    return std::ranges::any_of(std::views::values(plan.interrupted), [&](const auto& begun) {
      return take_named(desk.config(), order, lists, begun.to(), plan) &&
             names(desk.config(), at, plan.target.about.point());
    });
  };
  if (order.age && !plan.interrupted.empty()) {
    const std::string& to = plan.interrupted.begin()->second.to();
    for (const auto& [database, begun] : plan.interrupted) {
      if (begun.has_age_ns() && Nanos{begun.age_ns()} == order.age && begun.to() == to) continue;
      return fail("a rollback of {} has not ended: {}. For another point, give its time or its cut",
                  database, ship::how_to_end(begun, database));
    }
    return take_named(desk.config(), order, lists, to, plan);
  }
  if (order.age) TRY(check_no_target_is_left(order, lists));
  if (std::holds_alternative<inspect::CutNumber>(at) && takes_begun_point()) return {};
  const Status made = make_target(desk, order, plan);
  return made || takes_begun_point() ? Status{} : made;
}

// For a rollback that did not note its undo: an earlier one's is from before that one's end.
bool follows_earlier_restores(admin::Desk& desk, const RollbackPlan& plan,
                              const SnapshotStatus& undo, const std::string& database) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      const ship::proto::Volume& seen = part.seen.at(volume.name);
      if (volume.database != database || ship::rollback_of(seen) == nullptr) continue;
      // A promotion or a restore has since begun the volume's past anew.
      if (seen.has_mixed_by()) continue;
      const auto point = point_in_shard(desk, undo, part.shard);
      if (!point || point->epoch() != plan.epoch || seen.is_withheld()) return false;
      for (const auto& restore : seen.restores()) {
        if (restore.until() > point->source_lsn()) return false;
      }
    }
  }
  return true;
}

Undoing find_undoing(admin::Desk& desk, const Lists& lists, RollbackPlan& plan) {
  Undoing undoing;
  for (auto& [database, begun] : plan.interrupted) {
    const SnapshotStatus* undo = nullptr;
    for (const SnapshotList& list : std::views::values(lists)) {
      for (const SnapshotStatus& one : list.snapshots) {
        if (ship::may_undo(begun, one.about.name(), one.about.id()) &&
            std::ranges::count(one.about.databases(), database) > 0 &&
            (undo == nullptr || one.about.name() > undo->about.name())) {
          undo = &one;
        }
      }
    }
    if (undo == nullptr) continue;
    if (ship::is_of_an_older_release(begun)) {
      if (!follows_earlier_restores(desk, plan, *undo, database)) continue;
      begun.set_undo(undo->about.name());
      begun.set_undo_id(undo->about.id());
    }
    if (undo->check_readable(desk.config(), {database})) undoing[database] = *undo;
  }
  return undoing;
}

void add_earlier_ends(const Lists& lists, RollbackPlan& plan) {
  std::set<std::uint64_t> ids;
  for (const ship::Rollback& begun : std::views::values(plan.interrupted)) {
    ids.insert({begun.to_id(), begun.undo_id()});
  }
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) ids.insert(finished_at(plan, part, volume));
  }
  ids.erase(plan.target.about.id());
  for (const SnapshotList& list : std::views::values(lists)) {
    std::ranges::copy_if(list.snapshots, std::back_inserter(plan.earlier_ends),
                         [&](const SnapshotStatus& one) { return ids.contains(one.about.id()); });
  }
}

}  // namespace

Result<Undoing> find_snapshots(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan) {
  Lists lists;
  for (const std::string& site : std::views::keys(desk.config().sites)) {
    inspect::SiteSnapshots snapshots(desk.env(), desk.config(), site);
    lists[site] = desk.await<SnapshotList>([&](const auto& done) { snapshots.list(done); });
  }
  const auto* name = std::get_if<std::string>(&order.to);
  TRY(name != nullptr ? take_named(desk.config(), order, lists, *name, plan)
                      : take_point(desk, order, lists, plan));
  Undoing undoing = find_undoing(desk, lists, plan);
  add_earlier_ends(lists, plan);
  for (const auto& [database, undo] : undoing) plan.undo[database] = undo.about.name();
  const std::string fresh = name_for(desk, ship::kUndoSuffix);
  for (const std::string& database : plan.whole) plan.undo[database] = fresh;
  return undoing;
}

Result<Point> point_in_shard(admin::Desk& desk, const SnapshotStatus& snapshot,
                             const std::string& shard) {
  history::proto::Request request;
  request.mutable_pin()->set_snapshot(snapshot.about.id());
  if (const auto nodes = snapshot.nodes_of.find(shard); nodes != snapshot.nodes_of.end()) {
    for (const std::string& node : nodes->second) {
      history::Line line(desk.env(), shard, node);
      const auto answer = desk.await<Result<history::Answer>>(
          [&](const auto& done) { line.ask(request, {}, kPatience, done); });
      if (answer) return answer->reply.pinned();
    }
  }
  return fail("no copy of {} that answers has snapshot {}", shard, snapshot.about.name());
}

bool is_made_for_a_point(const std::string& snapshot) {
  std::string shape = snapshot;
  std::ranges::replace_if(shape, absl::ascii_isdigit, '0');
  return shape == fmt::format("{}00000000T000000000Z{}", ship::kRollbackPrefix, kTargetSuffix);
}

void try_to_delete(admin::Desk& desk, const std::string& site, const std::string& snapshot) {
  inspect::SiteSnapshots snapshots(desk.env(), desk.config(), site);
  std::ignore = desk.await<Result<SnapshotList>>(
      [&](const auto& done) { snapshots.remove(snapshot, false, done); });
}

}  // namespace tidemark::restore
