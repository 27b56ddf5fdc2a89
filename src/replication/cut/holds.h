// The replies that a node is holding, and how long it has held them. Loop thread only.
// There is one entry for each request in flight at most, which the front end bounds.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "cut/cuts.h"

namespace tidemark::cut {

inline Ticket ticket_of(Nanos came) { return Ticket{static_cast<std::uint64_t>(came.count())}; }
inline Nanos time_of(Ticket ticket) { return Nanos{static_cast<std::int64_t>(ticket)}; }

class Holds {
 public:
  // `on_release` runs right before each reply.
  Holds(env::Env env, Nanos limit, Budget& budget, Callback<Ticket> on_release);

  void set_limit(Nanos limit) { limit_ = limit; }
  // The longest hold that still ends within the limit if the timer is as late as it has been.
  Nanos longest_allowed(bool patient, Nanos round_trip) const;  // To the leader.
  void note_lateness(Nanos lateness);                           // Of a timer.
  // A reply is ready, this long after its request came.
  void note_ready(Nanos took);
  // A tenth of the requests take longer than this anyway, so a hold that ends sooner moves no p99.
  Nanos harmless_length() const { return harmless_length_; }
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
    bool is_harmless;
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
  Nanos peak_lateness_{};  // It fades.
  Nanos harmless_length_{};
  std::vector<std::uint64_t> histogram_;
  Nanos longest_{};
  std::uint64_t long_holds_ = 0;
  Nanos last_long_hold_ = Nanos::min();
};

}  // namespace tidemark::cut
