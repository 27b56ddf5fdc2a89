#include "history/findings.h"

#include "history/drill_note.h"

namespace tidemark::history {
namespace {

undo::StoreFacts facts_of(const store::pb::Superblock& superblock) {
  // A checkpoint also passes what has only gone to staging.
  std::uint64_t in_volumes = superblock.checkpoint().lsn();
  if (const auto newest = superblock.staging().rbegin();
      newest != superblock.staging().rend() && !newest->is_draining()) {
    in_volumes = std::min(in_volumes, newest->before().lsn());
  }
  return {superblock.id(), superblock.grafted_at(), Lsn{superblock.durable()}, Lsn{in_volumes}};
}

}  // namespace

Result<Findings> read_folder(env::Disk& disk, const std::string& folder,
                             const store::pb::Superblock& superblock, const ship::KeptCuts& kept) {
  Findings found{.origins = {superblock.grafted_at()}};
  for (const store::pb::Volume& volume : superblock.volumes()) {
    found.origins.serials[volume_id(volume.name())] = volume.checksums().serial();
  }
  const undo::StoreFacts facts = facts_of(superblock);
  const undo::UndoFolder undo{disk, folder + kLogFolder};
  auto log = recover(undo, facts, [&](const proto::LayerHeader& header) {
    found.layers_of_format_1.insert(header.number());
  });
  TRY(log);
  found.log = std::move(*log);
  found.shelf = Shelf::read(undo, folder + kShelfFile);
  found.regained_points = read_regained_points(undo, folder + kRegainedPointsFile, facts.store_id);
  found.kept = KeptCuts::read(disk, folder + kKeptFolder, facts.store_id, facts.in_volumes, kept);
  if (disk.list(folder + kBorrowedFolder)) std::ignore = disk.remove(folder + kBorrowedFolder);
  found.has_drill_on_partner = DrillNote::read(disk, folder);
  found.free_bytes = disk.free_bytes(folder).value_or(UINT64_MAX);
  return found;
}

}  // namespace tidemark::history
