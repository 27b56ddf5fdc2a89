// The replies that a node is holding, and how long it has held them. Loop thread only.
// There is one entry for each request in flight at most, which the front end bounds.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "cut/cuts.h"

namespace tidemark::cut {

class Holds {
 public:
  // `on_release` runs right before each reply.
  Holds(env::Env env, Nanos limit, Budget& budget, Callback<Ticket> on_release);

  void set_limit(Nanos limit) { limit_ = limit; }
  // The longest hold that still ends within the limit if the timer is as late as it has been.
  Nanos longest_allowed(bool patient, Nanos round_trip) const;  // The least to the leader.
  // Calls `reply` when the timer for `until` fires, even if the clock has stalled short of it.
  void add(const Gate& owner, Ticket ticket, Nanos now, Nanos until, Callback<> reply);
  void release_all_of(const Gate& owner);
  void release_early(const std::function<bool(Ticket)>& is_free);
  void fill(Stats& stats) const;

 private:
  struct Held {
    const Gate* owner;
    Ticket ticket;
    Nanos since;
    Nanos until;
    Callback<> reply;
  };

  void set_timer(Nanos until, Nanos now);
  void on_timer();
  template <typename Predicate>
  void release_if(Predicate is_due);

  env::Env env_;
  Nanos limit_;
  Budget& budget_;
  Callback<Ticket> on_release_;
  std::deque<Held> held_;
  std::unique_ptr<env::Timer> timer_;
  Nanos timer_due_{};
  Nanos mean_lateness_{};
  std::vector<std::uint64_t> histogram_;
  Nanos longest_{};
  std::uint64_t long_holds_ = 0;
  Nanos last_long_hold_ = Nanos::min();
};

}  // namespace tidemark::cut
