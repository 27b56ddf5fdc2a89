// Lends an object to jobs that may outlive it; see env/loose_workers.h. Destroying the loan waits
// for a use that has begun, so none may block.
#pragma once

#include <memory>
#include <mutex>

#include "base/result.h"

namespace tidemark::env {

template <typename T>
class Loan {
 public:
  // Any thread.
  class Access {
   public:
    // Fails once the loan has ended.
    Status use(auto act) {
      const std::scoped_lock lock(mutex_);
      if (object_ == nullptr) return fail("its owner has gone");
      return act(*object_);
    }

   private:
    friend Loan;
    std::mutex mutex_;
    T* object_ = nullptr;
  };

  explicit Loan(T& object) { access_->object_ = &object; }
  Loan(const Loan&) = delete;
  ~Loan() {
    const std::scoped_lock lock(access_->mutex_);
    access_->object_ = nullptr;
  }

  const std::shared_ptr<Access>& access() const { return access_; }

 private:
  std::shared_ptr<Access> access_ = std::make_shared<Access>();
};

}  // namespace tidemark::env
