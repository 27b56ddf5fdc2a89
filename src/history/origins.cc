#include "history/origins.h"

#include "store/superblock.h"

namespace tidemark::history {

Result<Origins> read_origins(env::Disk& disk, const std::string& folder) {
  const std::string path = folder + "/superblock";
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  const auto superblock = store::SuperblockFile(*file, path).peek();
  TRY(superblock);
  Origins origins{superblock->grafted_at()};
  for (const store::pb::Volume& volume : superblock->volumes()) {
    origins.serials[volume_id(volume.name())] = volume.checksums().serial();
  }
  return origins;
}

}  // namespace tidemark::history
