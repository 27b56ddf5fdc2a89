// The open cuts of one node, between its gates and its link to the leader. Loop thread only.
//
// All of a node's shards mark a cut in the same instant, so the node gives one verdict for all.
// Invariant: a cut that is marked stays marked, whatever the clock or later exchanges say.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cut/holds.h"
#include "cut/open_cut.h"

namespace tidemark::cut {

class ShardGate;

class Timeline {
 public:
  struct Events {
    Callback<> on_gates_changed;
    Callback<> on_check_due;  // needs_check() became true.
    Callback<Nanos /*time*/, bool /*vouches*/> on_verdict;
    Callback<> on_request;  // Once after each watch_requests().
  };

  Timeline(env::Env env, const ClockBound& bound, const Options& options, Events events);

  void retune(const Options& options);

  // For the gates. Of the gates' events, these call only head and on_marked.
  void add_gate(std::uint32_t shard, ShardGate& gate);
  void remove_gate(std::uint32_t shard, const ShardGate& gate);
  Ticket sequence();
  bool may_reply(Ticket ticket);
  void hold(const Gate& gate, Ticket ticket, Callback<> reply);
  void withdraw(Ticket cut);
  void raise_number(std::uint64_t number) { highest_number_ = std::max(highest_number_, number); }

  // For the link.
  void announce(CutId id, bool patient, Nanos check_delay = 0ns);
  // Marks the cut at once. False if it was declined.
  bool raise_barrier(CutId id, bool patient);
  void release_barrier(CutId id);
  // `marked` is what newest_marked() was when the exchange began.
  void check(const Exchange& exchange, Ticket marked);
  void decide(CutId id, std::uint64_t number);  // Zero: it failed.
  // Gives up every open cut, with no verdict. The gates hear of it from the loop.
  void abandon();
  void watch_requests() { watching_requests_ = true; }
  bool take_wrote();
  // True if a cut was declined for want of notice, since the last call.
  bool take_announced_late() { return std::exchange(announced_late_, false); }
  std::uint32_t take_requests() { return std::exchange(requests_, 0); }
  std::uint32_t take_slow_replies() { return holds_.take_slow_replies(); }
  bool needs_check() const;
  Ticket newest_marked() const { return newest_marked_; }
  std::uint64_t highest_number() const { return highest_number_; }
  std::vector<std::uint32_t> shards() const;
  void fill(Stats& stats) const;

 private:
  bool open(CutId id, bool patient, std::optional<Window> window);
  std::optional<Window> window_of(Nanos time, bool patient) const;
  bool is_guarded(Ticket ticket) const;
  // Marks the cuts whose windows have opened. A request is inside all the others.
  void mark_due(bool for_request);
  // When the ticket's reply may go. Spoils the cuts that it cannot wait for.
  Nanos release_time(Ticket ticket, Nanos now);
  void note_reply(Ticket ticket, Nanos now);
  void advance();
  void set_timer();
  void forget(Ticket cut);
  template <typename Visit>
  void for_each_gate(Visit visit);

  env::Env env_;
  const ClockBound& bound_;
  Events events_;
  Nanos decision_timeout_{};  // From the mark.
  std::map<std::uint32_t, ShardGate*> gates_;
  std::deque<OpenCut> cuts_;  // By ticket. When it is full, announcements are declined.
  Holds holds_;
  std::unique_ptr<env::Timer> timer_;
  bool gates_have_news_ = false;  // The timer must call report_decided().
  Ticket newest_announced_{};
  Ticket newest_marked_{};
  Nanos next_opening_ = Nanos::max();
  Nanos last_request_{};
  std::uint32_t requests_ = 0;
  bool announced_late_ = false;
  bool watching_requests_ = false;
  std::uint64_t highest_number_ = 0;
  std::uint64_t marked_ = 0;
  std::uint64_t completed_ = 0;
};

}  // namespace tidemark::cut
