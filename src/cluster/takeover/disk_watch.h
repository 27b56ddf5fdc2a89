// Tells whether a source shard's disk hangs: its journal's syncs, or the thread that works on its
// volumes and backlog. Times are running times, so a node that was paused blames no disk.
#pragma once

#include <optional>

#include "site/patience.h"
#include "store/store.h"

namespace tidemark::takeover {

class DiskWatch {
 public:
  DiskWatch(store::Store& store, env::Disk& disk, std::string folder)
      : store_(store), disk_(disk), folder_(std::move(folder)) {}

  // Call often. `is_awaited`: shipping waits for the disk. `is_aside`: the shard is sealed.
  void look(Nanos now, bool is_awaited, bool is_aside);

  // A long write may wait for room in a journal that is far from full.
  void set_long_write_waits(bool waits) { long_write_waits_ = waits; }

  bool hangs() const { return is_overdue(syncing_since_) || is_overdue(probed_at_); }
  bool holds_writes() const;
  // It does not hang, and its last sync did not either.
  bool has_recovered() const { return !hangs() && !was_sync_overdue_; }

 private:
  bool is_overdue(std::optional<Nanos> since) const {
    return since && now_ - *since >= site::kLongestStall;
  }
  bool is_journal_full() const;

  store::Store& store_;
  env::Disk& disk_;
  std::string folder_;  // The store's.
  Nanos now_{};
  Lsn durable_{};
  std::uint64_t work_done_ = 0;
  std::optional<Nanos> syncing_since_;
  std::optional<Nanos> awaited_since_;
  std::optional<Nanos> probed_at_;  // While a job waits for that thread.
  bool was_sync_overdue_ = false;
  bool long_write_waits_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
