#include "cli/salvage_folder.h"

#include <algorithm>
#include <cerrno>

#include "config/load.h"
#include "config/quantity.h"
#include "env/whole_file.h"

namespace tidemark::cli {

Result<os::FolderLock> claim_salvage_folder(env::Disk& disk, const std::string& root,
                                            const std::string& group, const wire::Epoch& epoch) {
  auto lock = os::lock_folder(root);
  if (!lock && lock.error().code == EWOULDBLOCK) {
    return fail("another salvage is writing to {}: let it finish, or end it", root);
  }
  TRY(lock);
  const std::string path = root + "/promotion";
  const std::string ours =
      fmt::format("group {}, epoch {}, ballot {}\n", group, epoch.number(), epoch.ballot());
  const auto found = env::read_file(disk, path, config::kMaxConfigBytes);
  if (!found && found.error().code == ENOENT) {
    TRY(env::replace_file(disk, path, ours));
    return lock;
  }
  TRY(found);
  if (*found == ours) return lock;
  return fail("{} holds the salvage of another group or promotion: choose another --out", root);
}

ShardFolder::ShardFolder(env::Disk& disk, std::string root, const config::Shard& shard,
                         const rejoin::DeposedDisk& from)
    : disk_(disk),
      root_(std::move(root)),
      shard_(shard),
      name_(shard.name + (from.is_lost ? ".lost-disk" : "") +
            (from.is_other_copy ? ".local-copy" : "")),
      origin_(fmt::format("journal {:016x} {} {:016x}\n", from.end.incarnation(), from.end.lsn(),
                          from.end.hash())) {
  for (const config::Volume& volume : shard.volumes) {
    origin_ += fmt::format("volume {} {}\n", volume.name, volume.size);
  }
}

bool ShardFolder::holds(bool has_lost) const {
  const auto names = disk_.list(path());
  const bool has_every_file = names && names->size() > 2 * shard_.volumes.size();
  return has_every_file &&
         env::read_file(disk_, path() + "/origin", config::kMaxConfigBytes) == origin(has_lost);
}

Status ShardFolder::publish_draft(bool has_lost) const {
  TRY(env::replace_file(disk_, draft() + "/origin", origin(has_lost)));
  const auto names = disk_.list(root_);
  TRY(names);
  if (std::ranges::binary_search(*names, name_)) {
    auto name_of = [&](int number) { return fmt::format("{}.earlier-{}", name_, number); };
    int number = 1;
    while (std::ranges::binary_search(*names, name_of(number))) ++number;
    TRY(disk_.rename(path(), root_ + "/" + name_of(number)));
    fmt::print("{}: what an earlier run left is not that of this disk, and is now in {}\n",
               shard_.name, name_of(number));
  }
  TRY(disk_.rename(draft(), path()));
  return disk_.sync_folder(root_);
}

Result<ShardOutput> ShardOutput::create(const ShardFolder& folder) {
  ShardOutput output(folder);
  TRY(folder.disk_.remove(folder.draft()));
  for (const config::Volume& volume : folder.shard_.volumes) {
    auto files = rejoin::ChangeFiles::open(folder.disk_, folder.draft(), volume.name, volume.size);
    TRY(files);
    output.volumes_.emplace(volume_id(volume.name), std::move(*files));
  }
  return output;
}

Status ShardOutput::add(const backlog::Piece& piece, ByteView data) {
  bytes_ += data.size();
  return volumes_.at(piece.extent.volume).add(piece, data);
}

Status ShardOutput::finish() {
  std::uint64_t lost = 0;
  for (auto& [id, volume] : std::exchange(volumes_, {})) {
    TRY(volume.sync());
    lost += volume.lost_bytes();
  }
  TRY(folder_.publish_draft(lost != 0));
  fmt::print("{}: {}{}\n", folder_.name_, config::format_size(bytes_),
             lost == 0 ? "" : ", of which bad blocks have lost " + config::format_size(lost));
  std::fflush(stdout);
  return {};
}

}  // namespace tidemark::cli
