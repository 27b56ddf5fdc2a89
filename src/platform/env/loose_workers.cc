#include "env/loose_workers.h"

#include <mutex>
#include <utility>

namespace tidemark::env {
namespace {

Callback<> pop(std::deque<Callback<>>& queue) {
  Callback<> first = std::move(queue.front());
  queue.pop_front();
  return first;
}

struct Jobs {
  std::mutex mutex;
  std::deque<Callback<>> waiting;
  bool is_running = false;

  void run_next() {
    std::unique_lock lock(mutex);
    if (waiting.empty()) return;
    Callback<> work = pop(waiting);
    is_running = true;
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
    is_running = false;
  }
};

}  // namespace

// It holds the jobs and their `done` itself, so that they go when it does.
class LooseWorkers::Member final : public Worker {
 public:
  Member(LooseWorkers& group, std::unique_ptr<Worker> worker)
      : group_(group), worker_(std::move(worker)) {}
  ~Member() override {
    std::deque<Callback<>> dropped;
    std::unique_lock lock(jobs_->mutex);
    dropped.swap(jobs_->waiting);
    const bool is_running = jobs_->is_running;
    lock.unlock();
    if (is_running) group_.outwait(std::move(worker_));
  }

  void run(Callback<> work, Callback<> done) override {
    {
      const std::scoped_lock lock(jobs_->mutex);
      jobs_->waiting.push_back(std::move(work));
    }
    if (done) dones_.push_back(std::exchange(done, lifetime_.guard([this] { pop(dones_)(); })));
    worker_->run([jobs = jobs_] { jobs->run_next(); }, std::move(done));
  }

 private:
  LooseWorkers& group_;
  std::shared_ptr<Jobs> jobs_ = std::make_shared<Jobs>();
  std::deque<Callback<>> dones_;
  std::unique_ptr<Worker> worker_;
  Lifetime lifetime_;
};

std::unique_ptr<Worker> LooseWorkers::worker(std::string_view name, Priority priority) {
  return std::make_unique<Member>(*this, loop_.worker(name, priority));
}

void LooseWorkers::outwait(std::unique_ptr<Worker> worker) {
  const auto place = stragglers_.insert(stragglers_.end(), std::move(worker));
  auto forget = [this, place] {
    stragglers_.erase(place);
    while (stragglers_.empty() && !waiting_.empty()) pop(waiting_)();
  };
  (*place)->run([] {}, forget);
}

void LooseWorkers::after_stragglers(Callback<> then) {
  stragglers_.empty() && waiting_.empty() ? then() : waiting_.push_back(std::move(then));
}

}  // namespace tidemark::env
