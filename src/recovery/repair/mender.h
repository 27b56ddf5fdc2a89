// Keeps one copy of a shard free of bad blocks, from the other copies, and helps those in turn. It
// works through the store's list in the background, and at once for a reader. Loop thread only.
#pragma once

#include <list>

#include "repair/attempt.h"
#include "repair/donor.h"
#include "repair/first_comparison.h"
#include "status/admin.pb.h"

namespace tidemark::repair {

class Mender {
 public:
  explicit Mender(Copy copy);
  ~Mender();

  void describe(admin::proto::BlockHealth& health) const;
  // Why the local copy may read otherwise than this one. Empty if there is no reason.
  std::string doubt_of_local_copy() const { return comparison_.doubt_of_local_copy(); }
  bool follows_a_trust() const { return comparison_.follows_a_trust(); }
  void describe(history::proto::State& state) const;

 private:
  struct Errand {
    Extent left;
    Callback<> done;
  };

  void mend(const Extent& extent, Callback<> done);
  void run_errands();
  void attempt(const Extent& range, Callback<bool> done);
  void on_bad();
  void begin_pass();
  void continue_pass();
  void end_pass();

  Copy copy_;
  Peers peers_{copy_};
  Donor donor_{copy_, [this](Callback<Status> done) { comparison_.begin_anew(std::move(done)); }};
  FirstComparison comparison_{copy_, peers_};
  std::list<std::optional<Attempt>> attempts_;
  std::deque<Errand> errands_;  // That wait for their turn.
  std::size_t running_errands_ = 0;
  std::uint64_t errand_bytes_ = 0;

  bool is_in_pass_ = false;
  std::optional<Extent> passed_;  // The last range that the pass began. None: it begins no more.
  std::size_t lanes_ = 0;
  store::BlockCounts before_pass_;
  std::uint64_t logged_mends_ = 0;
  Nanos pause_{};
  std::unique_ptr<env::Timer> pass_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::repair
