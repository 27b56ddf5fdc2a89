// Finds where two copies differ. It walks their digests from the top, many pages to a round trip,
// and descends only where they differ or are unknown. Loop thread only. Destroying it cancels it.
//
// Both copies may change meanwhile. It finds every block with a byte that differs and that neither
// changed since the walk began, so the caller must add all changes since then.
#pragma once

#include <array>

#include "backlog/extent_set.h"
#include "compare/answerer.h"

namespace tidemark::compare {

inline constexpr std::size_t kPagesInQuestion = 512;

// Takes a question to a copy's Answerer. Calls back later, at most once.
using Ask = Callback<proto::Question, Callback<Result<proto::Answer>>>;
// For a copy on this node.
Ask ask_of(env::Loop& loop, Copy copy, VolumeSizes volumes);

// Sorted whole blocks, though one may end with its volume.
struct Differences {
  std::vector<Extent> extents;
  std::vector<Extent> contested;  // Those of them at which their copy may hold data.
};

class Comparer {
 public:
  struct Options {
    backlog::Place from;
    // What differs will be read anyway. So where their copy has only zeroes, blocks of ours that
    // have no checksum count as different, unread.
    bool sends_ours = false;
  };

  Comparer(env::Loop& loop, VolumeSizes volumes, Ask ours, Ask theirs, Options options);

  // The next differences in order, perhaps none, after at most one round trip. One call at a time,
  // and none after an error. `done` runs later, and may destroy this.
  void next(Callback<Result<Differences>> done);
  // All that differs before it has been given. None once that is everything.
  std::optional<backlog::Place> place() const { return given_until_; }
  std::uint64_t passed_bytes() const;
  // About so much may each copy read for one call of next(). Zero for no limit.
  void set_most_read_bytes(std::uint64_t bytes) { most_read_bytes_ = bytes; }

 private:
  enum Side : std::uint8_t { kOurs, kTheirs };
  struct Node {
    VolumeId volume{};
    std::uint64_t first = 0;
    std::array<store::Sum, 2> digests{store::kNoDigest, store::kNoDigest};  // By side.
  };
  struct Level {
    std::deque<Node> nodes;  // Those that may differ, in order.
    // By side: the children's digests of the first nodes. The last one stands for the rest.
    std::array<std::deque<std::vector<store::Sum>>, 2> pages;
  };

  int lowest_level() const;
  std::optional<backlog::Place> next_place() const;
  bool ask(Side side, int level);
  Status take(Side side, int level, const proto::Answer& answer, int asked);
  void fill_in_uniform(Side side, int level);
  Differences descend(int level);
  void finish(Result<Differences> found);

  env::Loop& loop_;
  VolumeSizes volumes_;
  std::array<Ask, 2> ask_;
  Options options_;
  std::uint64_t most_read_bytes_ = 0;
  // Every node of one level comes before all those of the levels above it.
  std::array<Level, store::kSumTreeLevels + 1> levels_;
  std::optional<backlog::Place> given_until_;
  int open_questions_ = 0;
  Callback<Result<Differences>> done_;
  Lifetime lifetime_;
};

}  // namespace tidemark::compare
