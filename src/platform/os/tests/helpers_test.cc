#include "os/helpers.h"

#include <numeric>
#include <semaphore>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

class BriefJobs : public LoopTest {
 protected:
  BriefJobs() {
    for (auto& worker : workers_) worker = helpers_.worker();
  }

  bool is_on_helper() const { return std::this_thread::get_id() != loop_thread_; }

  // Keeps two workers busy for as long as the loop runs.
  void load(const std::function<void()>& work) {
    for (const int worker : {0, 1}) repeat(*workers_[worker], work);
  }
  void repeat(env::Worker& worker, const std::function<void()>& work) {
    worker.run(
        [work] {
          std::this_thread::sleep_for(100us);
          work();
        },
        [this, &worker, work] { repeat(worker, work); });
  }

  const std::thread::id loop_thread_ = std::this_thread::get_id();
  std::atomic<bool> has_helped_ = false;
  std::binary_semaphore release_{0};
  Helpers helpers_{*reactor_, *clock_, 1};
  std::array<std::unique_ptr<env::Worker>, 3> workers_;
};

TEST_F(BriefJobs, OneAtATimeWakesNobody) {
  for (int job = 0; job < 20; ++job) {
    bool is_done = false;
    workers_[0]->run(
        [&] {
          std::this_thread::sleep_for(1ms);
          EXPECT_FALSE(is_on_helper());
        },
        [&] { is_done = true; });
    EXPECT_FALSE(is_done);
    ASSERT_TRUE(run_until([&] { return is_done; }));
  }
}

TEST_F(BriefJobs, AHelperThatIsStuckHoldsUpNoOtherWorker) {
  load([this] {
    if (is_on_helper() && !has_helped_.exchange(true)) release_.acquire();
  });
  EXPECT_TRUE(run_until([&] { return has_helped_.load(); }));
  int done = 0;
  for (int job = 0; job < 10; ++job) workers_[2]->run([] {}, [&] { ++done; });
  EXPECT_TRUE(run_until([&] { return done == 10; }));
  release_.release();
}

TEST_F(BriefJobs, EachWorkerKeepsItsOrderWhoeverRunsIt) {
  constexpr int kJobs = 3000;
  struct Strand {
    std::vector<int> worked;
    std::vector<int> done;
    std::unique_ptr<env::Worker> worker;
  };
  Helpers several(*reactor_, *clock_, 3);
  std::array<Strand, 6> strands;
  for (Strand& strand : strands) {
    strand.worker = several.worker();
    for (int job = 0; job < kJobs; ++job) {
      strand.worker->run(
          [&strand, job] {
            if (job % 100 == 0) std::this_thread::sleep_for(300us);
            strand.worked.push_back(job);
          },
          [&strand, job] { strand.done.push_back(job); });
    }
  }
  std::vector<int> in_order(kJobs);
  std::iota(in_order.begin(), in_order.end(), 0);
  for (Strand& strand : strands) {
    ASSERT_TRUE(run_until([&] { return strand.done.size() == kJobs; }));
    EXPECT_EQ(strand.worked, in_order);
    EXPECT_EQ(strand.done, in_order);
  }
}

TEST_F(BriefJobs, DestroyingAWorkerDropsWhatItHasOffered) {
  workers_[0]->run([] { ADD_FAILURE(); }, [] { ADD_FAILURE(); });
  workers_[0].reset();
  bool is_done = false;
  workers_[1]->run([] {}, [&] { is_done = true; });
  EXPECT_TRUE(run_until([&] { return is_done; }));
}

}  // namespace
}  // namespace tidemark::os
