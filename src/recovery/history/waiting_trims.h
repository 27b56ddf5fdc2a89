// How much data lies under the trims that a standby's copy has received and not yet applied. A trim
// takes no room while it waits, but a kept cut must save all that it replaces. Loop thread only.
#pragma once

#include <deque>

#include "store/store.h"

namespace tidemark::history {

class WaitingTrims {
 public:
  explicit WaitingTrims(store::Store& store) : store_(store) {}

  void add(const Extent& trim);  // It is the journal's last record.
  // Takes every hole in the newest content of these volumes for a trim from before the start.
  void find_earlier(std::vector<Extent> volumes);
  // Of the trims up to `lsn`, and perhaps a few more. What is not measured yet counts in full.
  std::uint64_t bytes_until(Lsn lsn) const;

 private:
  struct Batch {
    Lsn first{};
    Lsn last{};
    std::uint64_t bytes = 0;
    std::vector<Extent> extents;  // Until they are measured.
  };

  Lsn passed() const { return std::min(store_.applied(), store_.imaged()); }
  void add_at(Lsn lsn, const Extent& trim);
  void measure(const std::shared_ptr<Batch>& batch);
  void walk();

  store::Store& store_;
  std::deque<std::shared_ptr<Batch>> batches_;
  std::vector<Extent> unwalked_;
  Lsn found_at_{};
  Lifetime lifetime_;
};

}  // namespace tidemark::history
