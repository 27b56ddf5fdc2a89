#include "store/graft.h"

#include "store/lineage.h"
#include "store/superblock.h"

namespace tidemark::store {

Status graft(env::Env env, const std::string& folder, const Position& end, const Bytes& state) {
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
  superblock->clear_lineage();
  superblock->mutable_lineage()->add_incarnations(end.incarnation);
  superblock->mutable_lineage()->add_first_lsns(0);
  // No record that is still in the ring can pass as one of this incarnation's.
  TRY(begin_incarnation(*superblock, end.lsn, env.loop.random()));
  return slots.write(superblock->SerializeAsString());
}

}  // namespace tidemark::store
