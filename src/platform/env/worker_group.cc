#include "env/worker_group.h"

#include <utility>

namespace tidemark::env {

class WorkerGroup::Member final : public Worker {
 public:
  Member(WorkerGroup& group, std::unique_ptr<Worker> worker)
      : group_(group), worker_(std::move(worker)) {
    group_.members_.push_back(this);
  }
  ~Member() override {
    worker_.reset();
    std::erase(group_.members_, this);
    group_.note_idle(this);
  }

  void run(Callback<> work, Callback<> done) override {
    if (group_.is_halted_) return;
    has_had_job_ = true;
    worker_->run(unless_halted(std::move(work)), done ? unless_halted(std::move(done)) : nullptr);
  }

  void drain() {
    if (!has_had_job_) return;
    group_.busy_.insert(this);
    worker_->run([] {}, [this] { group_.note_idle(this); });
  }

 private:
  Callback<> unless_halted(Callback<> step) const {
    return [&is_halted = group_.is_halted_, step = std::move(step)]() mutable {
      if (!is_halted) step();
    };
  }

  WorkerGroup& group_;
  std::unique_ptr<Worker> worker_;
  bool has_had_job_ = false;
};

std::unique_ptr<Worker> WorkerGroup::worker(std::string_view name, Priority priority) {
  return std::make_unique<Member>(*this, loop_.worker(name, priority));
}

void WorkerGroup::halt(Callback<> done) {
  is_halted_ = true;
  on_idle_ = std::move(done);
  for (Member* member : members_) member->drain();
  note_idle(nullptr);
}

void WorkerGroup::note_idle(Member* member) {
  busy_.erase(member);
  if (busy_.empty() && on_idle_) loop_.post(lifetime_.guard(std::exchange(on_idle_, {})));
}

}  // namespace tidemark::env
