#include "node/old_copy.h"

#include <cerrno>

#include "history/findings.h"

namespace tidemark::node {

Result<bool> OldCopy::has_a_past(env::Disk& disk, const std::string& folder) {
  const undo::UndoFolder log{disk, folder + history::kLogFolder};
  const auto shelf = history::Shelf::read(log, folder + history::kShelfFile).stored;
  TRY(shelf);
  const auto mark = disk.open(log.mark(), env::OpenMode::kExisting);
  if (!mark && mark.error().code != ENOENT) TRY(mark);
  return mark || !shelf->all().empty() || !shelf->endings().snapshots().empty() ||
         !shelf->endings().undone().empty();
}

Status OldCopy::check_files(env::Disk& disk, const config::Node& self, const config::Shard& shard) {
  const std::string folder = ShardDisk::folder_of(self, shard.name);
  TRY(disk.open(folder + "/superblock", env::OpenMode::kExisting));
  for (const config::Volume& volume : shard.volumes) {
    if (!volume.paths.contains(self.name)) continue;
    TRY(disk.open(volume.paths.at(self.name), env::OpenMode::kExisting));
  }
  for (const std::string& name : disk.list(folder + "/volumes").value_or(std::vector<Bytes>{})) {
    if (std::ranges::count(shard.volumes, name, &config::Volume::name) > 0) continue;
    return fail("{}/volumes/{} is no volume of the shard's", folder, name);
  }
  return {};
}

OldCopy::OldCopy(env::Env env, const config::Config& config, const config::Node& self,
                 const config::Shard& shard)
    : env_(env),
      disk_(
          env, config, self, shard, [] {},
          [this](const Error& error) { health_ = std::unexpected(error); },
          [] { return repair::Standing{.may_be_old_folder = true}; }, no_neighbours_) {}

void OldCopy::offer_past(const std::vector<std::string>& members,
                         Callback<Result<std::string>> done) {
  if (health_ && !disk_.is_open()) {
    return disk_.open({}, [this, members, done = std::move(done)](const Status& opened) mutable {
      health_ = opened;
      offer_past(members, std::move(done));
    });
  }
  auto finish = [this, done = std::move(done)](const Result<std::string>& why) mutable {
    env_.loop.post(lifetime_.guard([why, done = std::move(done)]() mutable { done(why); }));
  };
  if (!health_) return finish(std::unexpected(health_.error()));
  disk_.history().offer_past(members, std::move(finish));
}

}  // namespace tidemark::node
