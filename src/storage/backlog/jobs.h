// Runs work on the chain, in order, on the applier's worker and with the image exactly at an lsn.
//
// No job queues behind a step that waits for disk space, since a job may be what frees it, and the
// whole group's image waits for this shard's shipping. Such a job runs at once, on the volumes with
// the journal's records laid over them. Loop thread only.
#pragma once

#include <atomic>
#include <deque>

#include "backlog/chain.h"
#include "backlog/patched_image.h"
#include "store/store.h"

namespace tidemark::backlog {

class Jobs {
 public:
  Jobs(store::Store& store, std::shared_ptr<Chain> chain)
      : store_(store), chain_(std::move(chain)) {}

  // As Store::run_at(). `lsn` is at least earliest().
  void run_at(Lsn lsn, Callback<store::Image&> work, Callback<> done);
  Lsn earliest() const { return std::max(store_.scheduled(), overtaken_to_); }
  bool has_overtaken() const { return overtaken_to_ > store_.applied(); }  // The chain is ahead.
  // Call when the store has made progress, or has begun to wait.
  void overtake_if_stuck();

 private:
  struct Job {
    Lsn lsn{};
    Callback<store::Image&> work;
    Callback<> done;
    std::atomic<bool> has_run = false;
    bool is_overtaking = false;

    void run_once(store::Image& image);
  };

  void overtake(const std::shared_ptr<Job>& job);
  void finish_oldest();

  store::Store& store_;
  std::shared_ptr<Chain> chain_;
  std::deque<std::shared_ptr<Job>> unfinished_;  // By lsn.
  Lsn overtaken_to_{};
  std::shared_ptr<Patch> patch_;  // While the applier waits for space.
  Lsn patched_from_{};
  Lsn patched_to_{};
  Lifetime lifetime_;
};

}  // namespace tidemark::backlog
