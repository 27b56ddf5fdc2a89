// Turns the extents that another copy is owed into batches, in offset order, with as many reads in
// flight as the disk needs. The caller's window sets the pace. Destroying it cancels it.
//
// Invariant: all of a batch, its holes too, is no older than the original was when it was asked
// for. So a caller that forwards later changes after it leaves every byte right.
#pragma once

#include <deque>

#include "backlog/extent_set.h"
#include "ship/original.h"
#include "ship/protocol.h"

namespace tidemark::ship {

struct Content {
  std::vector<backlog::Piece> pieces;
  Bytes data;
};

class Mover {
 public:
  static constexpr std::size_t kMostOpenBatches = 48;

  Mover(env::Loop& loop, Original original, backlog::ExtentSet owed = {})
      : loop_(loop), original_(std::move(original)), owed_(std::move(owed)) {}

  void owe(const Extent& extent) { owed_.add(extent); }
  std::uint64_t owed_bytes() const { return owed_.bytes(); }  // That no batch has taken yet.
  bool is_done() const { return owed_.empty() && batches_.empty(); }
  // If something is owed and this is false, a batch is open: ask again when it has come.
  bool has_content() const;
  // Needs has_content(). Each `done` runs later, in the order of these calls, and may destroy this.
  // None runs after one that got an error.
  void read(Callback<Result<Content>> done);

 private:
  struct Read {
    std::vector<Extent> parts;  // Less than a block apart.
    bool is_hole = false;
    Result<Bytes> data;

    Extent span() const;
  };
  struct Batch {
    Callback<Result<Content>> done;
    std::deque<Read> reads;
    std::size_t parts = 0;
    std::uint64_t bytes = 0;
    std::size_t started = 0;  // These two count `reads`.
    std::size_t finished = 0;
    bool is_starting = false;
    bool has_waited = false;
  };

  void plan();
  void survey(const Extent& extent);
  void take(const Extent& part, bool is_hole);
  void start_reads(Batch& batch);
  void deliver();

  env::Loop& loop_;
  Original original_;
  backlog::ExtentSet owed_;
  Extent likely_data_{};  // Is read without looking for holes first.
  std::deque<Batch> batches_;
  bool is_planning_ = false;  // The last batch still takes parts.
  std::size_t depth_ = 2;     // In batches. It grows only while reads have to wait.
  std::size_t unfinished_reads_ = 0;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
