#include "restore/unmarked_rollback.h"

#include <algorithm>
#include <ranges>

#include "history/site_snapshots.h"
#include "ship/half_rollback.h"

namespace tidemark::restore {

Status check_no_unmarked_rollback(admin::Desk& desk, const std::string& site,
                                  const std::vector<std::string>& databases) {
  admin::SiteStatus status = desk.look(site);
  std::set<std::string> volumes;
  for (const std::string& volume : status.coverage.withheld_volumes) {
    // A later release's promotion gives a longer life, and so does any rollback or restore.
    const std::string& life = status.coverage.lives[volume];
    if (!life.empty() && !life.contains('.')) volumes.insert(volume);
  }
  if (volumes.empty() || status.role != wire::Role::kSource) return {};
  history::SiteSnapshots snapshots(desk.env(), desk.config(), site);
  const auto list =
      desk.await<history::SnapshotList>([&](const auto& done) { snapshots.list(done); });
  for (const std::string& database : admin::databases_with(desk.config(), volumes)) {
    if (!databases.empty() && std::ranges::count(databases, database) == 0) continue;
    for (const history::SnapshotStatus& one : std::views::reverse(list.snapshots)) {
      const std::string& name = one.about.name();
      if (!name.starts_with(ship::kRollbackPrefix) || !name.ends_with(ship::kUndoSuffix) ||
          std::ranges::count(one.about.databases(), database) == 0) {
        continue;
      }
      return fail(
          "nothing was changed: database {0} may be half rolled back, which the release that "
          "promoted it did not note. Run that rollback again, or `tidemark rollback {0} --to {1}`. "
          "If it had ended, add --even-if-mixed",
          database, name);
    }
  }
  return {};
}

}  // namespace tidemark::restore
