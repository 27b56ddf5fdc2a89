#include "nbd/budget.h"

#include <utility>

namespace tidemark::nbd {

Account::~Account() {
  stop_waiting();
  hold(0);
}

bool Account::admits(std::size_t cost) {
  if (held_ > 0 && held_ + cost > kConnectionBytes) {
    stop_waiting();
    return false;
  }
  const bool is_next = budget_.waiters_.empty() || budget_.waiters_.front() == this;
  if (held_ + cost <= kAllowanceBytes || (is_next && budget_.used_ + cost <= kServerBytes)) {
    stop_waiting();
    return true;
  }
  if (!std::exchange(waiting_, true)) budget_.waiters_.push_back(this);
  return false;
}

void Account::hold(std::size_t total) {
  budget_.used_ = budget_.used_ - held_ + total;
  if (std::exchange(held_, total) > total) wake_first();
}

void Account::stop_waiting() {
  if (!std::exchange(waiting_, false)) return;
  std::erase(budget_.waiters_, this);
  wake_first();
}

void Account::wake_first() {
  if (budget_.has_waiters()) budget_.waiters_.front()->on_room_();
}

}  // namespace tidemark::nbd
