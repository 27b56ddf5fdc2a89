// Bounds the memory of requests, from their header until their reply is sent.
//
// A connection that is refused stops reading. Room is handed out first come, first served, so a
// large request cannot starve; and each connection has a small allowance of its own, so that a log
// write never waits behind another client's bulk copy. Clients that are stuck may keep the server
// full for ever, so each volume also has a lane for writes and one for reads, which need no room.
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
// A lane takes one request of any size, or this many of up to that size. Each is its connection's
// only one.
inline constexpr std::size_t kRequestsInLane = 8;
inline constexpr std::size_t kSharesLaneBytes = 512 * kKiB + kRequestOverheadBytes;

class Account;

struct Lane {
  std::size_t users = 0;  // Connections that hold more than their allowance.
};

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
  bool admits(std::size_t cost, Lane& lane);
  void hold(std::size_t total);
  void stop_waiting();

 private:
  bool has_way_through(std::size_t cost, const Lane& lane) const;
  void use(Lane* lane);
  void wake_first();

  Budget& budget_;
  Callback<> on_room_;
  std::size_t held_ = 0;
  Lane* lane_ = nullptr;         // That it counts in.
  Lane* waiting_for_ = nullptr;  // Null unless it is in the queue.
};

}  // namespace tidemark::nbd
