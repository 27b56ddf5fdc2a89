// Answers the frames of one tail's lane: checks each run, appends it, and says how far the tail has
// come. It may run on any thread, and does no I/O. All else is the TailKeeper's, on the loop.
#pragma once

#include <atomic>

#include "env/lane.h"
#include "mirror/lane_format.h"
#include "mirror/long_tail.h"

namespace tidemark::mirror {

// For all tails together. A writer that passes it is told to find another neighbour.
inline constexpr std::uint64_t kMaxMemoryBytes = 96 * kMiB;
inline constexpr const char* kMemoryIsFull = "its memory for tails is full";

// What all the tails of a node share. Any thread.
struct Ledger {
  std::atomic<std::uint64_t> memory_bytes;
  std::atomic<std::uint64_t> ample_bytes;  // Past it, runs go to files,
  std::atomic<std::uint64_t> piece_bytes;  // this much at a time.
  // It then takes no more records: a tail that it saved would go when the right disk comes back.
  std::atomic<bool> is_on_wrong_disk;

  Status check_disk() const;
};

class Intake {
 public:
  Intake(LongTail& tail, const Ledger& ledger) : tail_(tail), ledger_(ledger) {}

  // Wants attention when memory is short, or it has failed. It then answers no further frame.
  env::LaneReply respond(ByteView head, ByteView body);
  Status failure() const;

 private:
  Result<LongTail::Reach> take(const RunHead& head, ByteView vouchers, ByteView records);

  LongTail& tail_;
  const Ledger& ledger_;
  Ack ack_;
  std::atomic<bool> has_failed_ = false;
  Error failure_;  // Set once, before that.
};

}  // namespace tidemark::mirror
