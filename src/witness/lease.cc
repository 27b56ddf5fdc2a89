#include "witness/lease.h"

#include "witness/tenure.h"

namespace tidemark::witness {
namespace {
constexpr Nanos kTimeToAsk = 2s;
}

bool Lease::is_used() const { return !std::ranges::all_of(users_, &std::weak_ptr<User>::expired); }

bool Lease::is_wanted() const {
  return std::ranges::any_of(users_, [](const std::weak_ptr<User>& user) {
    return !user.expired() && user.lock()->takes_writes();
  });
}

bool Lease::is_awaited() const { return !allows_answers() && is_used(); }

bool Lease::is_overdue() const { return is_awaited() && clock_.boot() - used_since_ > kTimeToAsk; }

std::shared_ptr<Lease::User> Lease::use(User user) {
  std::erase_if(users_, [](const std::weak_ptr<User>& one) { return one.expired(); });
  if (users_.empty()) used_since_ = clock_.boot();
  auto kept = std::make_shared<User>(std::move(user));
  users_.push_back(kept);
  if (on_use_) on_use_();
  return kept;
}

void Lease::set_needed(bool is_needed) {
  // No write waits for the first grant. The node says only after this that it is bound.
  if (is_needed && !is_needed_ && is_used()) until_ = clock_.boot() + kLease;
  const bool was_awaited = is_awaited();
  is_needed_ = is_needed;
  if (was_awaited && allows_answers()) tell_users();
}

void Lease::grant(Nanos asked_at) {
  // Whether it had run out is judged last, in case it does so just now.
  const Nanos before = std::exchange(until_, std::max(until_, asked_at + kLease));
  if (is_needed_ && clock_.boot() >= before) tell_users();
}

void Lease::tell_users() {
  for (const std::weak_ptr<User>& user : std::vector(users_)) {
    if (const auto kept = user.lock()) kept->on_held();
  }
}

}  // namespace tidemark::witness
