// The open cuts of one node, between its gates and its link to the leader. Loop thread only.
//
// All of a node's shards place a cut at the same reading, so the node gives one verdict for all.
// The next cut of the grid is always open, so a request finds it however long the node was paused.
// Invariant: a cut never lies before its mark, and from the mark on it sees every request and
// reply.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cut/crowding.h"
#include "cut/grid.h"
#include "cut/holds.h"
#include "cut/open_cut.h"

namespace tidemark::cut {

class ShardGate;

class Timeline {
 public:
  struct Verdicts {
    std::vector<Nanos> vouched;
    std::vector<Nanos> declined;
  };
  struct Events {
    Callback<> on_gates_changed;
    Callback<> on_check_due;  // needs_check() became true.
    Callback<> on_verdicts;   // The leader waits for what take_verdicts() gives.
    Callback<> on_request;    // Once after each watch_requests().
  };

  Timeline(env::Env env, const Options& options, Events events);

  void retune(const Options& options) { holds_.set_limit(options.hold_limit); }

  // For the gates. Of the gates' events, these call only head.
  void add_gate(std::uint32_t shard, ShardGate& gate);
  void remove_gate(std::uint32_t shard, const ShardGate& gate);
  Nanos sequence();  // Gives the time of the request.
  bool may_reply(Ticket ticket);
  void hold(const Gate& gate, Ticket ticket, Callback<> reply);
  void withdraw(Nanos cut);
  void raise_number(std::uint64_t number);

  // For the link.
  void follow(Term term, const Grid& grid, bool voids_earlier);
  // These take the leader's news, and complete() then tells the gates.
  void decide(Nanos time, std::uint64_t number);  // Zero: it has none, and never will.
  void add_exchange(const Exchange& exchange);
  void complete();
  Verdicts take_verdicts();
  // Forgets the term: its clock, its grid and its open cuts. The gates hear of it from the loop.
  void abandon();
  void watch_requests() { watching_requests_ = true; }
  bool take_wrote();
  Budget& budget() { return budget_; }
  bool needs_check() const;
  Nanos lateness() const { return lateness_.median(); }
  const ClockBound& bound() const { return bound_; }
  std::uint64_t highest_number() const { return highest_number_; }
  std::vector<std::uint32_t> shards() const;
  void fill(Stats& stats) const;

 private:
  OpenCut* cut_ahead();
  Nanos longest_hold(bool patient) const;  // There is an exchange.
  std::optional<Forecast> forecast_of(Nanos time, bool patient) const;
  void open_next();
  void renew_forecast();
  bool is_guarded(Ticket ticket) const;
  // Marks the cuts that may lie before the time that it gives.
  Nanos mark_due();
  Nanos release_time(Ticket ticket, Nanos now);  // When the ticket's reply may go.
  void note_reply(Ticket ticket, Nanos now);
  void note_verdict(const OpenCut& cut);
  // Drops these cuts, with no verdict.
  void drop_if(const std::function<bool(const OpenCut&)>& has_failed);
  void thin_out_late_cuts();
  void advance();
  void set_timer();
  template <typename Visit>
  void for_each_gate(Visit visit);

  env::Env env_;
  Events events_;
  ClockBound bound_;
  Term term_{};
  Grid grid_;
  Nanos newest_time_ = Nanos::min();  // Of the cuts that were opened or passed over in this term.
  std::map<std::uint32_t, ShardGate*> gates_;
  std::deque<OpenCut> cuts_;  // By time. Only the last may be unmarked.
  Verdicts verdicts_;         // Each probe takes them.
  bool is_awaited_ = false;   // They should not wait for one.
  Budget budget_;
  Holds holds_;
  std::unique_ptr<env::Timer> timer_;
  Nanos timer_due_{};
  Nanos timer_set_at_{};
  Lateness lateness_;
  bool gates_have_news_ = false;  // The timer must call report_decided().
  Nanos last_request_{};
  bool watching_requests_ = false;
  std::uint64_t highest_number_ = 0;
  std::uint64_t marked_ = 0;
  std::uint64_t completed_ = 0;
};

}  // namespace tidemark::cut
