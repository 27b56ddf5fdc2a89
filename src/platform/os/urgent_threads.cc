#include "os/urgent_threads.h"

#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include "os/scheduling.h"

namespace tidemark::os {

// The C++ library's semaphore spins and yields first, and a condition takes a second system call.
struct UrgentThreads::Member {
  Member() { sem_init(&called, 0, 0); }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member() { sem_destroy(&called); }

  sem_t called{};
  Jobs jobs;  // None: it is called to end.
  std::thread thread;
};

UrgentThreads::UrgentThreads(std::function<void(Jobs)> serve) : serve_(std::move(serve)) {}

UrgentThreads::~UrgentThreads() {
  for (Member& member : members_) sem_post(&member.called);
  for (Member& member : members_) member.thread.join();
}

void UrgentThreads::put_in_charge_of(Jobs jobs) {
  std::unique_lock lock(mutex_);
  Member* member = idle_.empty() ? nullptr : idle_.back();
  if (member != nullptr) idle_.pop_back();
  lock.unlock();
  if (member == nullptr) {
    member = &members_.emplace_back();
    member->thread = std::thread([this, member] { take_part(*member); });
  }
  member->jobs = std::move(jobs);
  sem_post(&member->called);
}

void UrgentThreads::take_part(Member& member) {
  pthread_setname_np(pthread_self(), "urgent");
  schedule_as(env::Priority::kUrgent);
  while (TEMP_FAILURE_RETRY(sem_wait(&member.called)) == 0 && member.jobs) {
    serve_(std::exchange(member.jobs, nullptr));
    const std::scoped_lock lock(mutex_);
    idle_.push_back(&member);
  }
}

}  // namespace tidemark::os
