#include "store/readers.h"

#include "base/unfilled.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

// A read takes about as long as this many more bytes would.
constexpr std::uint64_t kReadOverheadBytes = 16 * kKiB;
constexpr std::uint64_t kBatchBytes = 96 * kKiB;
constexpr std::uint64_t kMostBriefBytes = 512 * kKiB;
constexpr std::size_t kBriefJobsAtOnce = 8;
constexpr std::size_t kBlockingReaders = 32;  // As many reads as a device needs to be busy.

}  // namespace

Readers::Readers(env::Loop& loop, const Ring& ring, Volumes& volumes,
                 Callback<const Error&> on_error)
    : loop_(loop),
      ring_(ring),
      volumes_(volumes),
      on_error_(std::move(on_error)),
      brief_(loop, "cache-read", env::Priority::kBrief, kBriefJobsAtOnce),
      blocking_(loop, "store-read", env::Priority::kUrgent, kBlockingReaders) {}

void Readers::read(ReadPlan plan, Callback<Result<Bytes>> done) {
  const std::uint64_t bytes = kReadOverheadBytes + plan.bytes_to_handle();
  // Asking staging what it covers may block.
  const bool goes_alone = plan.below.get() != &volumes_ || bytes > kMostBriefBytes;
  if (gathered_ && (goes_alone || gathered_->volume != plan.extent.volume ||
                    gathered_bytes_ + bytes > kBatchBytes)) {
    hand_over_batch();
  }
  if (!gathered_) {
    gathered_ = std::make_unique<Batch>(Batch{plan.extent.volume});
    gathered_->reads.reserve(kBatchBytes / bytes);
    gathered_bytes_ = 0;
    loop_.post(lifetime_.guard([this] { hand_over_batch(); }));
  }
  gathered_bytes_ += bytes;
  Read& read = gathered_->reads.emplace_back(Read{std::move(plan), std::move(done)});
  resize_unfilled(read.data, read.plan.extent.length);
  if (goes_alone) start(std::move(gathered_), true);
}

void Readers::hand_over_batch() {
  if (!gathered_) return;
  const bool is_cold = cold_.contains(gathered_->volume);
  start(std::move(gathered_), is_cold);
}

void Readers::start(std::unique_ptr<Batch> batch, bool may_block) {
  auto work = [this, &batch = *batch, may_block] {
    if (!batch.has_missed) try_cache(batch);
    if (may_block) wait_for_device(batch);
  };
  (may_block ? blocking_ : brief_).run(work, [this, batch = std::move(batch)]() mutable {
    finish(std::move(batch));
  });
}

void Readers::try_cache(Batch& batch) const {
  for (Read& read : batch.reads) {
    if (read.plan.below.get() == &volumes_ && read.plan.read_cached(ring_, volumes_, read.data)) {
      read.outcome.emplace();
      read.plan.pin.reset();
    } else {
      batch.has_missed = true;
    }
  }
}

void Readers::wait_for_device(Batch& batch) const {
  std::vector<Extent> missed;
  for (const Read& read : batch.reads) {
    if (!read.outcome) missed.push_back(read.plan.extent);
  }
  // Not every file system starts the read of a try that misses, and none that of its checksums.
  if (missed.size() > 1) volumes_.prefetch(missed);
  for (Read& read : batch.reads) {
    if (read.outcome) continue;
    // The last user of a layer of staging closes its files, which may block too.
    read.outcome = std::exchange(read.plan, {}).read_blocking(ring_, read.data);
  }
}

void Readers::finish(std::unique_ptr<Batch> batch) {
  if (batch->has_missed) {
    cold_.insert(batch->volume);
  } else {
    cold_.erase(batch->volume);
  }
  std::vector<Read> reads = std::exchange(batch->reads, {});
  for (Read& read : reads) {
    if (!read.outcome) batch->reads.push_back(std::move(read));
  }
  if (!batch->reads.empty()) start(std::move(batch), true);
  std::ranges::for_each(reads, lifetime_.guard([this](Read& read) {
    if (!read.outcome) return;
    if (*read.outcome) return read.done(std::move(read.data));
    on_error_(read.outcome->error());
    read.done(std::unexpected(read.outcome->error()));
  }));
}

void Readers::after_earlier_reads(Callback<> done) {
  hand_over_batch();
  brief_.after_earlier_jobs(
      [this, done = std::move(done)]() mutable { blocking_.after_earlier_jobs(std::move(done)); });
}

}  // namespace tidemark::store
