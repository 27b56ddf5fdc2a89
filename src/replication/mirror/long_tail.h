// A tail that may outgrow memory: its older runs go to files, a piece at a time. Any thread may
// call extend(). All else is for the loop.
//
// Pieces are written without a sync and off the loop, so they cost the writer's acks nothing. They
// count for nothing after a restart unless save() has synced them.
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
  void check_space();
  // Nobody may extend it during this call, or after. All is durable when `done` gets no error.
  void save(Callback<Status> done);
  // Removes its files. Nothing may be called afterwards.
  void discard();

  const std::string& shard() const { return newest_->shard(); }
  Reach reach() const;
  std::uint64_t memory_bytes() const { return counted_bytes_; }
  bool has_pieces() const { return !pieces_.empty(); }
  const Status& disk_problem() const { return disk_problem_; }  // It should then be given up.
  proto::Tail summary() const;
  // As Tail::part(). `done` may run before the call returns.
  void fetch(Lsn from, std::uint64_t max_bytes, Callback<Result<proto::Tail>> done);

 private:
  struct Piece {
    Lsn begin{};
    std::shared_ptr<const Tail> unwritten;
  };

  std::string path_of(Lsn begin) const;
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
  std::deque<Piece> pieces_;  // Each ends where the next, or newest(), begins.
  std::uint64_t unwritten_bytes_ = 0;

  std::shared_ptr<const Tail> last_read_;
  Status disk_problem_;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
