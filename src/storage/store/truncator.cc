#include "store/truncator.h"

#include "store/lineage.h"

namespace tidemark::store {

void Truncator::pump() {
  if (has_started_) return;
  Journal& journal = parts_.journal;
  // The new incarnation must not follow records that a power cut could still take, and gives up
  // the log of syncs.
  if (!journal.settle()) return;

  const Lsn lsn = std::min(requests_.front().lsn, journal.head());
  const std::optional<pb::Point> staged_from = parts_.applier.droppable_from();
  if (staged_from && Lsn{staged_from->lsn()} == lsn) {
    if (parts_.applier.is_running() || parts_.checkpointer.is_busy()) return;
    return start({lsn, staged_from->hash()}, staged_from);
  }
  const std::optional<Boundary> head = journal.boundary_at(lsn);
  if (!head || lsn < parts_.applier.scheduled()) {
    return parts_.host.halt(
        fail("cannot truncate journal {} at {}: it is applied or staged up to {}, or no record "
             "ends there",
             journal.ring().path(), std::to_underlying(lsn),
             std::to_underlying(parts_.applier.scheduled()))
            .error());
  }
  start(*head, std::nullopt);
}

void Truncator::start(Boundary head, const std::optional<pb::Point>& dropped_from) {
  has_started_ = true;
  parts_.journal.begin_truncation(head.lsn);
  pb::Superblock& contents = parts_.superblock.contents();
  if (dropped_from && !contents.staging().empty() &&
      contents.staging().rbegin()->id() == parts_.applier.top_id()) {
    // The checkpoint that first named the layer also synced the image up to its beginning.
    *contents.mutable_checkpoint() = *dropped_from;
    contents.mutable_staging()->RemoveLast();
  }
  const Status begun = begin_incarnation(contents, head.lsn, requests_.front().next_incarnation);
  if (!begun) return parts_.host.halt(begun.error());
  parts_.superblock.save([this, head, drops_staging = dropped_from.has_value()] {
    parts_.overlay.truncate(head.lsn, [this, head, drops_staging] { finish(head, drops_staging); });
  });
}

void Truncator::finish(Boundary head, bool drops_staging) {
  if (parts_.host.is_halted()) return;
  parts_.journal.finish_truncation(head, parts_.superblock.contents());
  if (drops_staging) parts_.checkpointer.discard(parts_.applier.drop_filling(), head.lsn);
  parts_.applier.truncate(head.lsn);
  has_started_ = false;
  Callback<> done = std::move(requests_.front().done);
  requests_.pop_front();
  done();
  parts_.host.wake();
}

}  // namespace tidemark::store
