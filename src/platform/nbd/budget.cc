#include "nbd/budget.h"

#include <algorithm>
#include <utility>

namespace tidemark::nbd {

Account::~Account() {
  stop_waiting();
  hold(0);
  use(nullptr);
}

bool Account::admits(std::size_t cost, Lane& lane) {
  if (held_ > 0 && held_ + cost > kConnectionBytes) {
    stop_waiting();
    return false;
  }
  const bool is_next = budget_.waiters_.empty() || budget_.waiters_.front() == this;
  const bool is_small = held_ + cost <= kAllowanceBytes;
  if (is_small || (is_next && budget_.used_ + cost <= kServerBytes) ||
      has_way_through(cost, lane)) {
    if (!is_small) use(&lane);
    stop_waiting();
    return true;
  }
  if (std::exchange(waiting_for_, &lane) == nullptr) budget_.waiters_.push_back(this);
  return false;
}

bool Account::has_way_through(std::size_t cost, const Lane& lane) const {
  if (held_ != 0) return false;
  if (cost <= kSharesLaneBytes) return lane.users < kRequestsInLane;
  const auto first = std::ranges::find(budget_.waiters_, &lane, &Account::waiting_for_);
  return lane.users == 0 && (first == budget_.waiters_.end() || *first == this);
}

void Account::use(Lane* lane) {
  Lane* const left = std::exchange(lane_, lane);
  if (left == lane) return;
  if (lane != nullptr) ++lane->users;
  if (left == nullptr || --left->users >= kRequestsInLane) return;
  for (Account* waiter : budget_.waiters_) {
    if (waiter->waiting_for_ == left) waiter->on_room_();
  }
}

void Account::hold(std::size_t total) {
  budget_.used_ = budget_.used_ - held_ + total;
  if (std::exchange(held_, total) <= total) return;
  if (total <= kAllowanceBytes) use(nullptr);
  wake_first();
}

void Account::stop_waiting() {
  if (std::exchange(waiting_for_, nullptr) == nullptr) return;
  std::erase(budget_.waiters_, this);
  wake_first();
}

void Account::wake_first() {
  if (budget_.has_waiters()) budget_.waiters_.front()->on_room_();
}

}  // namespace tidemark::nbd
