#include "os/helpers.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "os/cores.h"

namespace tidemark::os {
namespace {

constexpr int kMostHelpers = 4;           // One loop cannot feed more.
constexpr int kLoopsShare = 3;            // It may spend one part in so many on jobs,
constexpr Nanos kLongestDebt = 500us;     // and be this far ahead of that.
constexpr Nanos kLongestStretch = 150us;  // Of jobs on the loop, before it looks for events.
constexpr Nanos kPatience = 30us;         // With an offer that no helper takes.
constexpr Nanos kLinger = 100us;          // Two or three wake-ups take as long.
constexpr int kTriesForTheLock = 200;     // It is held for far less time than a sleep takes.

}  // namespace

class Helpers::Worker final : public env::Worker {
 public:
  explicit Worker(Helpers& helpers) : helpers_(helpers) {}
  ~Worker() override { jobs_->close(); }

  void run(Callback<> work, Callback<> done) override {
    if (jobs_->add(std::move(work), std::move(done))) helpers_.offer(jobs_);
    helpers_.tend_soon();
  }

 private:
  Helpers& helpers_;
  Jobs jobs_ = std::make_shared<JobQueue>(helpers_.loop_, "", env::Priority::kBrief);
};

std::size_t Helpers::cores_to_spare() {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0)
    return kMostHelpers;  // Too many for the set.
  return std::min(CPU_COUNT(&cores) - 1, kMostHelpers);
}

Helpers::Helpers(env::Poller& loop, const env::Clock& clock, std::size_t most)
    : loop_(loop), clock_(clock), most_(most), always_ready_(eventfd(1, EFD_CLOEXEC)) {
  CHECK(always_ready_.is_open());
}

Helpers::~Helpers() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  called_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

std::unique_ptr<env::Worker> Helpers::worker() { return std::make_unique<Worker>(*this); }

void Helpers::tend_soon() {
  if (std::exchange(is_posted_, true)) return;
  loop_.post(lifetime_.guard([this] {
    is_posted_ = false;
    offered_at_ = clock_.steady();
    tend();
  }));
}

void Helpers::tend() {
  Nanos now = clock_.steady();
  for (const Nanos end = now + kLongestStretch; now < end;) {
    const bool is_left = awake_ == 0 || (oldest_.load() < now - kPatience && !wake_one());
    if (!is_left || !run_oldest()) break;
    const Nanos began = std::exchange(now, clock_.steady());
    charge(began, now);
  }
  if (oldest_.load() == kNone && (out_ == 0 || now - offered_at_ > kLinger)) return;
  if (!next_turn_) next_turn_ = loop_.watch(always_ready_.get());
  next_turn_->when_readable([this] { tend(); });
}

void Helpers::charge(Nanos began, Nanos ended) {
  const Nanos until = std::max(in_debt_until_, began) + kLoopsShare * (ended - began);
  in_debt_until_ = std::min(until, ended + kLongestDebt);
  // A lone job would only end later on a helper.
  if (until > in_debt_until_ && oldest_.load() != kNone) wake_one();
}

bool Helpers::wake_one() {
  {
    const std::scoped_lock lock(mutex_);
    if (is_one_called_ || awake_ == most_) return false;
    is_one_called_ = true;
    if (awake_ == threads_.size()) threads_.emplace_back([this] { help(); });
  }
  called_.notify_one();
  return true;
}

void Helpers::offer(Jobs jobs) {
  ++out_;
  Offer offer{std::move(jobs), clock_.steady()};
  std::unique_lock lock(mutex_, std::defer_lock);
  for (int tries = 0; tries < kTriesForTheLock && !lock.try_lock(); ++tries) {
  }
  if (!lock) lock.lock();
  offers_.push_back(std::move(offer));
  oldest_ = offers_.front().made_at;
}

// Whoever finds the lock taken would sleep for it, so it tries again later.
bool Helpers::run_oldest() {
  if (oldest_.load() == kNone) return false;
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || offers_.empty()) return false;
  Jobs jobs = std::move(offers_.front().jobs);
  offers_.pop_front();
  oldest_ = offers_.empty() ? kNone : offers_.front().made_at;
  lock.unlock();
  Callback<> report = jobs->run_one();
  if (jobs->has_more()) offer(std::move(jobs));
  if (report) loop_.post(std::move(report));
  --out_;
  return true;
}

void Helpers::help() {
  pthread_setname_np(pthread_self(), "helper");
  for (std::unique_lock lock(mutex_);; --awake_) {
    called_.wait(lock, [this] { return is_one_called_ || is_stopping_; });
    if (is_stopping_) return;
    is_one_called_ = false;
    ++awake_;
    do {  // The loop may not know of an offer that a helper has made.
      lock.unlock();
      run_until_idle();
      lock.lock();
    } while (!offers_.empty());
  }
}

void Helpers::run_until_idle() {
  keep_to_cores_of(env::Priority::kBrief);
  for (Nanos idle_since = clock_.steady(); clock_.steady() - idle_since < kLinger;) {
    if (run_oldest()) {
      idle_since = clock_.steady();
    } else {
      sched_yield();
    }
  }
}

}  // namespace tidemark::os
