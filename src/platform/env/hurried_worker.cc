#include "env/hurried_worker.h"

namespace tidemark::env {

void HurriedWorker::run(Callback<> work, Callback<> done) {
  waiting_.push_back({std::move(work), std::move(done)});
  hand_out();
}

void HurriedWorker::hand_out() {
  if (handed_out_ == 0) is_hurried_ = wants_hurry_;
  for (; !waiting_.empty() && is_hurried_ == wants_hurry_; waiting_.pop_front()) {
    ++handed_out_;
    Worker& worker = is_hurried_ ? *hurried_ : *usual_;
    worker.run(std::move(waiting_.front().work),
               [this, done = std::move(waiting_.front().done)]() mutable {
                 --handed_out_;
                 hand_out();
                 if (done) done();
               });
  }
}

}  // namespace tidemark::env
