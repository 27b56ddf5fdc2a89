#include "backlog/jobs.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::backlog {

void Jobs::Job::run_once(store::Image& image) {
  if (has_run) return;
  std::exchange(work, nullptr)(image);
  has_run = true;
}

void Jobs::run_at(Lsn lsn, Callback<store::Image&> work, Callback<> done) {
  const auto job = std::make_shared<Job>(lsn, std::move(work), std::move(done));
  unfinished_.insert(std::ranges::upper_bound(unfinished_, lsn, {}, &Job::lsn), job);
  overtake_if_stuck();
  if (job->is_overtaking) return;
  store_.run_at(
      lsn, [job](store::Image& image) { job->run_once(image); },
      lifetime_.guard([this] { finish_oldest(); }));
}

void Jobs::overtake_if_stuck() {
  if (store_.space_wanted() == 0 || !rule_holds("overtake-a-step-that-waits-for-space")) {
    return patch_.reset();
  }
  if (patched_from_ < store_.applied()) patch_.reset();  // It would keep the journal from emptying.
  for (const auto& job : unfinished_) {
    // The chain must not list records that a power cut could take: their lsns would be used again.
    if (job->lsn > store_.durable()) return;
    if (job->lsn >= store_.scheduled() && !std::exchange(job->is_overtaking, true)) overtake(job);
  }
}

void Jobs::overtake(const std::shared_ptr<Job>& job) {
  if (!patch_) {
    patch_ = std::make_shared<Patch>();
    patched_from_ = patched_to_ = store_.applied();
  }
  overtaken_to_ = job->lsn;
  const Lsn from = std::exchange(patched_to_, job->lsn);
  store_.run_between_steps(
      [job, chain = chain_, patch = patch_,
       journal = from < job->lsn ? store_.read_journal(from, job->lsn)
                                 : nullptr](store::Image& volumes) mutable {
        auto track = [&](std::span<const store::Record> some) { chain->track_unapplied(some); };
        if (journal) patch->add(std::move(journal), track);
        if (!patch->is_whole()) return;  // The journal is damaged, and the store stops.
        PatchedImage image(volumes, *patch);
        job->run_once(image);
      },
      lifetime_.guard([this] { finish_oldest(); }));
}

// A `done` may destroy this object, so each report finishes one job.
void Jobs::finish_oldest() {
  if (unfinished_.empty() || !unfinished_.front()->has_run) return;
  Callback<> done = std::move(unfinished_.front()->done);
  unfinished_.pop_front();
  if (done) done();
}

}  // namespace tidemark::backlog
