// What a node does on XFS so that a full disk stops neither its start nor its journals. There even
// a socket needs room, so it holds some in any role. So does a write to a block that `cp` has
// shared with a copy, so it parts the files that a write needs from their copies. On other file
// systems it does nothing. Loop thread only.
#pragma once

#include <atomic>

#include "env/disk.h"
#include "env/poller.h"
#include "os/descriptor.h"

namespace tidemark::setup {

class XfsRoom {
 public:
  // On a full disk it frees a share of what it holds. Blocks.
  XfsRoom(env::Poller& loop, env::Disk& disk, std::string data_dir);
  ~XfsRoom() { is_ending_ = true; }

  void look();  // For copies, and new stores. It does so every second unasked.

 private:
  void await_readers();
  // These block.
  void hold() const;
  void free_until(std::uint64_t available, std::uint64_t least_held) const;
  bool part_from_copies() const;  // False if some blocks stay shared.

  env::Disk& disk_;
  std::string folder_;
  os::Descriptor readers_{-1};  // Tells when one has closed a file.
  std::unique_ptr<env::Watch> watch_;
  std::unique_ptr<env::Timer> timer_;
  int looks_ = 0;  // Under way.
  std::atomic<bool> is_ending_ = false;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::setup
