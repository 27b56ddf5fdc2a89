// Reading a backlog's folder, so that whoever takes it up on the loop needs no disk.
#pragma once

#include "backlog/chain.h"
#include "backlog/spool_files.h"

namespace tidemark::backlog {

struct Wanted {
  Options options;
  Lsn applied{};      // As in Chain::open().
  bool ships = true;  // Otherwise the spool is removed.
};

struct Folder {
  Wanted wanted;
  std::shared_ptr<Chain> chain;
  std::shared_ptr<SpoolFiles> spool;  // If it ships.
  std::deque<SpoolEntry> spooled;

  bool suits(const Wanted& other) const {
    return other.options.folder == wanted.options.folder && other.applied == wanted.applied &&
           other.ships == wanted.ships;
  }
};

// Blocks. Any thread.
Result<Folder> open_folder(env::Disk& disk, const Wanted& wanted);

}  // namespace tidemark::backlog
