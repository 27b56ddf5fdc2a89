// Carries out reads, with their copies and checksums, as jobs. Loop thread only.
//
// A few reads of one volume make one job. It is a brief one, which asks only the page cache, unless
// the volume's last job missed that. The rest go to workers that may wait for the device.
#pragma once

#include <set>

#include "env/crew.h"
#include "store/read_plan.h"

namespace tidemark::store {

class Readers {
 public:
  // `on_error` hears of a failed read before its `done` does.
  Readers(env::Loop& loop, const Ring& ring, Volumes& volumes, Callback<const Error&> on_error);

  // `done` runs later, and may destroy this.
  void read(ReadPlan plan, Callback<Result<Bytes>> done);
  void after_earlier_reads(Callback<> done);

  // As env::Worker has it, for any other job that may block.
  void compute(auto work, auto done) { blocking_.compute(std::move(work), std::move(done)); }

 private:
  struct Read {
    ReadPlan plan;
    Callback<Result<Bytes>> done;
    Bytes data;
    std::optional<Status> outcome;
  };
  struct Batch {
    VolumeId volume{};
    std::vector<Read> reads;
    bool has_missed = false;
  };

  void hand_over_batch();
  void start(std::unique_ptr<Batch> batch, bool may_block);
  void finish(std::unique_ptr<Batch> batch);
  // These two are the jobs.
  void try_cache(Batch& batch) const;
  void wait_for_device(Batch& batch) const;

  env::Loop& loop_;
  const Ring& ring_;
  Volumes& volumes_;
  Callback<const Error&> on_error_;
  std::unique_ptr<Batch> gathered_;
  std::uint64_t gathered_bytes_ = 0;
  std::set<VolumeId> cold_;
  env::Crew brief_;
  env::Crew blocking_;
  Lifetime lifetime_;
};

}  // namespace tidemark::store
