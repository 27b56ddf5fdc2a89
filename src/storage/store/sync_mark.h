// Says how far the journal has been synced, in a file of its own. Each word is written after the
// syncs that it speaks of, so it tells damage to them, however wide, from a torn write.
// Every call blocks. One thread at a time.
//
// The file has two places, which take turns. Each holds its word twice, a sector apart.
#pragma once

#include <array>

#include "base/ids.h"
#include "env/disk.h"

namespace tidemark::store {

class SyncMark {
 public:
  // Makes the file if it is absent or short.
  static Result<SyncMark> open(env::Disk& disk, const std::string& path);

  // `key` is the incarnation's, so that no other's word counts. Durable when it returns.
  Status vouch_for(std::uint64_t key, Lsn durable);

  struct Testimony {
    Lsn durable{};                              // Zero if there is no word with the key.
    int gaps = 0;                               // Places with no word left.
    std::array<std::uint64_t, 2> sound_copy{};  // Of each place, if it has one.
  };
  Result<Testimony> read(std::uint64_t key) const;
  // Writes all of the file again. A crash meanwhile loses nothing that was `found`.
  Status renew(std::uint64_t key, const Testimony& found);

  const std::string& path() const { return path_; }

 private:
  SyncMark(std::shared_ptr<env::File> file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  std::shared_ptr<env::File> file_;
  std::string path_;
  std::uint64_t next_place_ = 0;
};

}  // namespace tidemark::store
