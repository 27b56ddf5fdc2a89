// A tail that may outgrow memory: its older runs go to files, a piece at a time. Any thread may
// call extend(). All else is for the loop.
//
// Pieces are written off the loop, so they cost the writer's acks nothing. They count for nothing
// after a restart unless save() has ended. sync_pieces() leaves that little to do, however many
// there are.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "env/env.h"
#include "mirror/tail.h"

namespace tidemark::mirror {

class LongTail {
 public:
  struct Place {
    std::string file;               // Of the newest runs, once saved.
    std::string pieces;             // A folder.
    std::uint64_t spare_bytes = 0;  // Pieces leave this much of the disk free.
  };

  struct Reach {
    Lsn received{};
    Lsn end{};
    std::uint64_t newest_bytes = 0;  // In memory, and not on their way to a file.
  };

  // `worker` outlives this.
  LongTail(env::Disk& disk, env::Worker& worker, Place place, Tail newest);
  ~LongTail();
  // One that was saved. Blocks.
  static Result<std::unique_ptr<LongTail>> load(env::Disk& disk, env::Worker& worker, Place place);

  // Keeps its memory_bytes() added to `total`, which outlives this.
  void count_in(std::atomic<std::uint64_t>& total);

  // Appends `run`, if there is one. What precedes `trim` goes, but from files only by tidy().
  Result<Reach> extend(const Run* run, Lsn trim, Lsn durable);
  void tidy();
  void shed();  // Drops all that the shard's own disk has.
  // Starts to move about `bytes` to a file, if it has that many.
  void put_away(std::uint64_t bytes);
  void fence_under(const proto::ShardKey& key) { newest_->fence_under(key); }  // Before save().
  // Not during save(). Those that come after it are only in memory.
  void note_cuts(const proto::ToKeeper& ping) { keep_cuts(ping, newest_->cuts()); }
  void check_space();
  // Starts to sync the pieces that have been written. `syncer` outlives this, and is not the worker
  // that writes them: a slow sync would keep the next pieces in memory.
  void sync_pieces(env::Worker& syncer);
  // Nobody may extend it during this call, or after. All is durable when `done` gets no error.
  void save(Callback<Status> done);
  // Removes its files. Nothing may be called afterwards.
  void discard();

  const std::string& shard() const { return newest_->shard(); }
  Reach reach() const;
  std::uint64_t memory_bytes() const { return counted_bytes_; }
  bool has_pieces() const { return !pieces_.empty(); }
  bool awaits_disk() const { return has_pieces() && pieces_.back().unwritten; }
  const Status& disk_problem() const { return disk_problem_; }  // It should then be given up.
  proto::Tail summary() const;
  proto::Tail summary_with_cuts() const;
  // As Tail::part(). `done` may run before the call returns.
  void fetch(Lsn from, std::uint64_t max_bytes, Callback<Result<proto::Tail>> done);

 private:
  struct Piece {
    Lsn begin{};
    std::shared_ptr<const Tail> unwritten;
  };

  std::string path_of(Lsn begin) const;
  proto::Tail part_of(const Tail& piece, Lsn from, std::uint64_t max_bytes) const;
  void recount();  // Under the lock.

  env::Disk& disk_;
  env::Worker& worker_;
  Place place_;
  std::atomic<std::uint64_t>* total_ = nullptr;
  std::atomic<std::uint64_t> counted_bytes_ = 0;
  // Guards this group. Only the loop changes the last two, and so it may read them without.
  mutable std::mutex mutex_;
  std::shared_ptr<Tail> newest_;
  Lsn trim_{};
  Lsn durable_{};
  std::deque<Piece> pieces_;  // Each ends where the next, or newest(), begins: perhaps in a write.
  std::uint64_t unwritten_bytes_ = 0;

  std::shared_ptr<const Tail> last_read_;
  Lsn unsynced_from_{};  // The pieces before this are durable.
  bool is_syncing_ = false;
  Status sync_failure_;        // It stays: a later sync would not show what this one has lost.
  Callback<Status> on_saved_;  // Of a save() that waits for those syncs.
  Status disk_problem_;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
