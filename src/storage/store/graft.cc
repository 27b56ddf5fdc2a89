#include "store/graft.h"

#include "base/rules.h"
#include "store/lineage.h"
#include "store/run_ends.h"
#include "store/superblock.h"

namespace tidemark::store {
namespace {

void inherit_runs(pb::Superblock& superblock, const Position& end, std::vector<Position> ends) {
  if (!lead_up_to(ends, end) || !rule_holds("an-heir-knows-its-owners-runs")) ends = {end, end};
  superblock.set_unchecked_until(std::to_underlying(ends.back().lsn));
  pb::Lineage& lineage = *superblock.mutable_lineage();
  lineage.Clear();
  for (std::size_t run = ends.size() - 1; run-- > 0;) {
    lineage.add_first_lsns(lineage.incarnations().empty() ? 0
                                                          : std::to_underlying(ends[run + 1].lsn));
    lineage.add_incarnations(ends[run].incarnation);
  }
}

}  // namespace

Status graft(env::Env env, const std::string& folder, const Position& end, const Bytes& state,
             std::vector<Position> run_ends) {
  const std::string path = folder + "/superblock";
  const auto file = env.disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  SuperblockFile slots(*file, path);
  auto superblock = slots.load();
  TRY(superblock);

  const std::uint64_t lsn = std::to_underlying(end.lsn);
  superblock->set_grafted_at(lsn);
  superblock->set_state(state);
  superblock->clear_checkpoint();
  superblock->mutable_checkpoint()->set_lsn(lsn);
  superblock->mutable_checkpoint()->set_hash(env.loop.random() | 1U);
  for (auto& [id, birth] : *superblock->mutable_births()) birth.clear_void_until();
  inherit_runs(*superblock, end, std::move(run_ends));
  // No record that is still in the ring can pass as one of this incarnation's.
  TRY(begin_incarnation(*superblock, end.lsn, env.loop.random()));
  return slots.write(superblock->SerializeAsString());
}

}  // namespace tidemark::store
