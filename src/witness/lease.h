// A source node's right to answer, where the standby may promote itself. Loop thread only.
#pragma once

#include <vector>

#include "env/loop.h"

namespace tidemark::witness {

class Lease {
 public:
  // A shard that serves. It is one for as long as it keeps this.
  struct User {
    std::function<bool()> takes_writes;  // But for the lease.
    std::function<void()> on_held;       // After a time without.
  };

  explicit Lease(const env::Clock& clock) : clock_(clock) {}

  bool allows_answers() const { return !is_needed_ || is_held(); }
  bool is_held() const { return clock_.boot() < until_; }
  bool is_needed() const { return is_needed_; }
  // A site that can answer no write must not look alive.
  bool is_wanted() const;
  bool is_awaited() const;
  bool is_overdue() const;  // It has been awaited for longer than asking takes.

  std::shared_ptr<User> use(User user);
  void on_use(std::function<void()> hook) { on_use_ = std::move(hook); }
  void set_needed(bool is_needed);
  void grant(Nanos asked_at);

 private:
  bool is_used() const;
  void tell_users();

  const env::Clock& clock_;
  bool is_needed_ = false;
  Nanos until_ = Nanos::min();
  Nanos used_since_{};
  std::vector<std::weak_ptr<User>> users_;
  std::function<void()> on_use_;
};

}  // namespace tidemark::witness
