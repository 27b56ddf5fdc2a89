// Has one copy of a shard make some volumes of its source equal to a view of it. The data goes from
// node to node; see ship/transfer_sender.h.
#pragma once

#include <deque>

#include "history/line.h"
#include "restore/source_line.h"

namespace tidemark::restore {

struct Progress {
  std::uint64_t total_bytes = 0;   // Of the volumes, holes included.
  std::uint64_t passed_bytes = 0;  // Of those.
  std::uint64_t moved_bytes = 0;
};

// What all pulls of one restore share.
struct Meter {
  std::uint64_t rate = 0;  // Bytes a second that the standby compares or sends. Zero: no limit.
  std::uint64_t running = 0;
  Progress progress;
};

class Pull {
 public:
  // `spare`, unless it is empty, is a node with the same image, for blocks that `copy` has lost.
  Pull(env::Env env, const SourceLine& source, const std::string& copy,
       const std::vector<config::Volume>& volumes, Meter& meter, const std::string& spare = "");

  // Most blocks then need not cross the link. What that copy has is at no cut, so `copy` corrects
  // it. It alone gives the `further` volumes, and with any the pull cannot do without it.
  void start_from_local_copy(const std::string& node, const std::vector<config::Volume>& further);
  bool is_at_local_copy() const { return local_.has_value(); }

  history::Lines lines();                       // Each needs a view before run().
  void announce_in(proto::Begin& begin) const;  // The source takes no data that it was not told of.
  // `done` may not destroy this.
  // With `marks_lost_blocks`, a block that no copy can mend comes as a mark. Else it is an error,
  // with the code store::kBadBlock.
  void run(Callback<Status> done, bool marks_lost_blocks = false);

 private:
  history::Line& sender() { return local_ ? *local_ : copies_[sending_]; }
  void ask();
  Nanos patience() const;
  void on_news(const history::proto::Sent& sent);
  void finish(Status outcome);

  env::Env env_;
  std::string shard_;
  Meter& meter_;
  std::vector<config::Volume> further_;
  Nanos advanced_at_{};                 // When the local copy last got further.
  std::optional<history::Line> local_;  // Until it has sent what it has.
  std::deque<history::Line> copies_;
  std::size_t sending_ = 0;  // Of those.
  history::proto::Request request_;
  history::proto::Sent counted_;
  Callback<Status> done_;
};

}  // namespace tidemark::restore
