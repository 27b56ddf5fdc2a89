// The folder that `salvage` fills. It is for one promotion of one group, and for one run at a time.
//
//   promotion        names them
//   SHARD/           gets this name only when it is whole
//   SHARD/origin     names the disk that it came from
//   SHARD.lost-disk  in place of SHARD, for a disk that was judged old or empty
//   SHARD.earlier-N  what another disk of the shard gave. Only a draft is ever deleted
#pragma once

#include <map>

#include "config/config.h"
#include "os/folder_lock.h"
#include "rejoin/change_files.h"
#include "rejoin/salvage_reader.h"
#include "wire/record.h"

namespace tidemark::cli {

Result<os::FolderLock> claim_salvage_folder(env::Disk& disk, const std::string& root,
                                            const std::string& group, const wire::Epoch& epoch);

// For the writes of one disk of a shard.
class ShardFolder {
 public:
  ShardFolder(env::Disk& disk, std::string root, const config::Shard& shard,
              const rejoin::DeposedDisk& from);

  bool is_done() const { return holds(false) || holds(true); }
  bool has_lost_writes() const { return holds(true); }

 private:
  friend class ShardOutput;

  std::string path() const { return root_ + "/" + name_; }
  std::string draft() const { return path() + ".partial"; }
  std::string origin(bool has_lost) const { return origin_ + (has_lost ? "has bad blocks\n" : ""); }
  bool holds(bool has_lost) const;
  Status publish_draft(bool has_lost) const;

  env::Disk& disk_;
  std::string root_;
  const config::Shard& shard_;
  std::string name_;
  std::string origin_;
};

class ShardOutput {
 public:
  static Result<ShardOutput> create(const ShardFolder& folder);  // Which must outlive it.

  Status add(const backlog::Piece& piece, ByteView data);
  std::uint64_t bytes() const { return bytes_; }
  Status finish();  // Durable when it returns.

 private:
  explicit ShardOutput(const ShardFolder& folder) : folder_(folder) {}

  const ShardFolder& folder_;
  std::map<VolumeId, rejoin::ChangeFiles> volumes_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tidemark::cli
