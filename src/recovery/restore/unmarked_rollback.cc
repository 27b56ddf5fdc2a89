#include "restore/unmarked_rollback.h"

#include <algorithm>
#include <ranges>

#include "inspect/site_snapshots.h"
#include "ship/half_rollback.h"

namespace tidemark::restore {
namespace {

Status check_site(admin::Desk& desk, const std::string& site,
                  const std::set<std::string>& volumes) {
  config::Config part = desk.config();
  std::erase_if(part.shards, [&](const auto& shard) {
    return std::ranges::none_of(shard.second.volumes,
                                [&](const auto& one) { return volumes.contains(one.name); });
  });
  inspect::SiteSnapshots snapshots(desk.env(), part, site);
  const auto list =
      desk.await<history::SnapshotList>([&](const auto& done) { snapshots.list(done); });
  const std::vector<std::string> databases = status::databases_with(part, volumes);
  for (const history::SnapshotStatus& one : std::views::reverse(list.snapshots)) {
    const auto database = std::ranges::find_first_of(databases, one.about.databases());
    if (database == databases.end() || !ship::is_name_of_an_undo(one.about.name())) continue;
    ship::Rollback rollback;
    rollback.set_undo(one.about.name());
    return fail("nothing was changed: database {} is half rolled back: {}", *database,
                ship::how_to_end(rollback, *database));
  }
  if (list.problems.empty()) return {};
  return fail(
      "nothing was changed: the release that promoted {} did not note half a rollback, and a copy "
      "that could tell of one is silent ({}). Start its node. If no rollback was under way, add "
      "--even-if-mixed",
      status::name_a_few(databases), list.problems.front());
}

}  // namespace

Status check_no_unmarked_rollback(admin::Desk& desk, const std::string& site,
                                  const std::vector<std::string>& databases) {
  status::SiteStatus status = desk.look(site);
  std::set<std::string> volumes;
  for (const std::string& volume : status.coverage.withheld_volumes) {
    if (!ship::is_life_of_an_older_promotion(status.coverage.lives[volume]) ||
        status.coverage.half_rolled_back.contains(volume)) {
      continue;
    }
    for (const std::string& database : status::databases_with(desk.config(), {volume})) {
      if (databases.empty() || std::ranges::count(databases, database) > 0) volumes.insert(volume);
    }
  }
  if (volumes.empty() || status.role != wire::Role::kSource) return {};
  TRY(check_site(desk, site, volumes));
  // A switchover has left the snapshots with the site that was promoted.
  return status.epoch.is_planned() ? check_site(desk, desk.config().other_site(site), volumes)
                                   : Status{};
}

}  // namespace tidemark::restore
