#include "backlog/folder.h"

namespace tidemark::backlog {

Result<Folder> open_folder(env::Disk& disk, const Wanted& wanted) {
  if (!wanted.ships) std::ignore = SpoolFiles::remove(disk, wanted.options.folder);
  auto chain = Chain::open(disk, wanted.options, wanted.applied);
  TRY(chain);
  if (!wanted.ships) return Folder{wanted, std::move(*chain)};
  const auto spool = SpoolFiles::open(disk, wanted.options.folder);
  TRY(spool);
  return Folder{wanted, std::move(*chain), *spool,
                (*spool)->load().value_or(std::deque<SpoolEntry>{})};
}

}  // namespace tidemark::backlog
