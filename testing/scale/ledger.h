// Every write of a run and every cut that crossed the link, in true time, and the checks of P1 and
// P3 against them. It knows a cut's writes by counting those that the shard shipped before it.
#pragma once

#include <map>
#include <vector>

#include "base/units.h"
#include "ship/ship.pb.h"

namespace tidemark::scale {

// A shard's writes go round this many places, so that a stream which skips or repeats one shows.
inline constexpr std::uint64_t kPlaces = 256;
inline constexpr std::uint64_t kPlaceBytes = 2 * kKiB;

class Ledger {
 public:
  struct Write {
    Nanos submitted;
    Nanos answered = Nanos::max();
  };
  struct Verdict {
    int cuts = 0;     // That any shard shipped.
    int whole = 0;    // That all did.
    int checked = 0;  // Of those, with every shard's writes counted.
    int out_of_order = 0;
    int understated = 0;  // Readings of the lag.
  };

  explicit Ledger(int shards) : shards_(shards) {}

  std::vector<Write>& writes(int shard) { return shards_[shard].writes; }
  void note_batch(int shard, const ship::proto::Batch& batch, Nanos now);
  void note_commit(const wire::CutName& cut) { committed_ = cut.time_ns(); }
  void note_lag(Nanos now, Nanos lag) { readings_.push_back({now - lag, committed_}); }
  // Counts the cuts that were first shipped between the two times, and checks all.
  Verdict judge(Nanos from, Nanos to) const;

 private:
  struct Shard {
    std::vector<Write> writes;
    std::size_t shipped = 0;
    bool is_counted = true;  // False once its stream has repeated or folded a write.
  };
  struct ShippedCut {
    Nanos first_shipped{};
    std::size_t shards = 0;
    std::map<int, std::size_t> inside;
  };
  struct Reading {
    Nanos safe_until;  // Writes answered before this are said to be in the committed cut.
    std::int64_t committed;
  };

  std::vector<Shard> shards_;
  std::map<std::int64_t, ShippedCut> cuts_;  // By the leader's time.
  std::int64_t committed_ = 0;
  std::vector<Reading> readings_;
};

}  // namespace tidemark::scale
