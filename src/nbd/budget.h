// Bounds the memory of requests, from their header until their reply is sent.
//
// A connection that is refused stops reading. Room is handed out first come, first served, so a
// large request cannot starve; and each connection has a small allowance of its own, so that a log
// write never waits behind another client's bulk copy.
#pragma once

#include <cstddef>
#include <deque>

#include "base/callback.h"
#include "base/units.h"

namespace tidemark::nbd {

// A request costs its payload and this, which also bounds their number.
inline constexpr std::size_t kRequestOverheadBytes = 2 * kKiB;
inline constexpr std::size_t kAllowanceBytes = 64 * kKiB;
inline constexpr std::size_t kConnectionBytes = 8 * kMiB;  // Or one larger request, alone.
inline constexpr std::size_t kServerBytes = 72 * kMiB;

class Account;

class Budget {
 public:
  std::size_t used() const { return used_; }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  friend class Account;
  std::size_t used_ = 0;
  std::deque<Account*> waiters_;
};

// One connection's part of the budget.
class Account {
 public:
  // `on_room` says that a refused request is worth trying again. It must not do so inside the call.
  Account(Budget& budget, Callback<> on_room) : budget_(budget), on_room_(std::move(on_room)) {}
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;
  ~Account();

  // Whether `cost` more may be held. If the server is full, joins the queue for room.
  bool admits(std::size_t cost);
  void hold(std::size_t total);
  void stop_waiting();

 private:
  void wake_first();

  Budget& budget_;
  Callback<> on_room_;
  std::size_t held_ = 0;
  bool waiting_ = false;
};

}  // namespace tidemark::nbd
