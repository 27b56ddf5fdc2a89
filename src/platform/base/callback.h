// Callbacks, and a guard for those that may outlive their owner. Loop thread only.
#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace tidemark {

template <typename... Args>
using Callback = std::move_only_function<void(Args...)>;

// Hold one as a member: a guarded callback does nothing once it is destroyed or renewed.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename F>
  auto guard(F callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }
  void renew() { alive_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidemark
