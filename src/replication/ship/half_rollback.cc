#include "ship/half_rollback.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/rules.h"

namespace tidemark::ship {

const Rollback* rollback_of(const proto::Volume& volume, Lsn lsn) {
  const Rollback* left = volume.has_mixed_by() ? &volume.mixed_by() : nullptr;
  for (const proto::Volume::Restore& restore : std::views::reverse(volume.restores())) {
    if (restore.has_until() && Lsn{restore.until()} <= lsn) break;
    left = nullptr;
    if (Lsn{restore.from()} > lsn) continue;
    // A carry-back marks its mix in the volume's life.
    return restore.is_withheld() && !restore.has_rollback() ? nullptr : &restore.rollback();
  }
  return left;
}

bool may_undo(const Rollback& rollback, const std::string& name, std::uint64_t id) {
  if (!is_of_an_older_release(rollback)) return rollback.undo_id() == id;
  return is_name_of_an_undo(name);
}

bool needs_snapshot(const proto::Layout& layout, std::uint64_t id, const std::string& name) {
  auto needs_it = [&](const proto::Volume& volume) {
    const Rollback* rollback = rollback_of(volume);
    if (rollback == nullptr) return false;
    return may_undo(*rollback, name, id) ||
           (is_of_an_older_release(*rollback) ? rollback->to() == name : rollback->to_id() == id);
  };
  return std::ranges::any_of(layout.volumes(), needs_it) &&
         rule_holds("keep-the-snapshots-of-half-a-rollback");
}

std::string how_to_end(const Rollback& rollback, const std::string& database) {
  if (!rollback.backup().empty()) {
    return fmt::format("`tidemark restore-backup '{}' --database {}` finishes it",
                       rollback.backup(), database);
  }
  if (rollback.is_presumed()) {
    return fmt::format(
        "it may be, as an earlier release withheld it and need not have kept a note. If no "
        "rollback of it was ever interrupted, run `tidemark attach {0} --even-if-mixed`. Otherwise "
        "`tidemark rollback {0} --to SNAPSHOT` makes it whole",
        database);
  }
  if (rollback.to().empty() && !rollback.undo().empty()) {
    return fmt::format(
        "so it seems, but the release that promoted it kept no note. Run that rollback again, or "
        "`tidemark rollback {0} --to {1}`. If it had ended, run `tidemark attach {0} "
        "--even-if-mixed`",
        database, rollback.undo());
  }
  if (rollback.to().empty()) {
    return fmt::format(
        "a restore took only part of it back, and `tidemark rollback {} --to SNAPSHOT` makes it "
        "whole",
        database);
  }
  return fmt::format(
      "`tidemark rollback {} --to {}` finishes it{}", database, rollback.to(),
      rollback.undo().empty() ? "" : fmt::format(", and `--to {}` undoes it", rollback.undo()));
}

}  // namespace tidemark::ship
