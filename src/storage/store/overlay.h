// Serves reads: records that are not yet applied, over staging, over the volumes.
// Loop thread only. It only plans a read and pins its records, and calls on no file.
//
// Invariant: the map covers exactly the records from retired() to `mapped_`, and the journal's
// tail does not pass retired(). The newest records are mapped only when a read comes, so most of a
// standby's never are.
#pragma once

#include "store/digest.h"
#include "store/extent_map.h"
#include "store/journal.h"
#include "store/readers.h"
#include "store/volumes.h"

namespace tidemark::store {

class Overlay {
 public:
  Overlay(env::Loop& loop, Host& host, Journal& journal, std::shared_ptr<Volumes> volumes);

  // Call after each write or zeroing that the journal takes.
  void on_append();
  // Forgets records up to `applied`, a bounded number in each turn.
  void retire(Lsn applied);
  Lsn retired() const { return retired_; }
  std::optional<Cover::Part> first_change(const Extent& extent);
  // Forgets the records after `lsn`, and shows again what they hid. Until `done`, the journal's
  // records must not change, and retire() must not be called.
  void truncate(Lsn lsn, Callback<> done);

  // `below` is all that has left the journal: the volumes, perhaps under staging.
  void read(const Extent& extent, std::shared_ptr<Image> below, OnBad on_bad,
            Callback<Result<Bytes>> done);
  void data_runs(const Extent& extent, std::size_t max_runs, std::shared_ptr<Image> below,
                 Callback<Result<std::vector<Extent>>> done);

 private:
  void map_records(std::ptrdiff_t most);

  Host& host_;
  Journal& journal_;
  std::shared_ptr<Volumes> volumes_;
  ExtentMap map_;
  Lsn retired_;
  Lsn mapped_;
  std::ptrdiff_t unmapped_ = 0;  // About how many records follow `mapped_`.
  Readers readers_;
};

}  // namespace tidemark::store
