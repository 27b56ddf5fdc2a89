// The standby's end: says where the bytes of each reference are, and puts the batch together again.
// It keeps the channel's newest data in memory. That spares most reads, and all reads of bytes that
// are not yet in the store, so the reads of several batches can be under way at once.
//
// Nothing here is trusted to be right: the caller checks the result against the records' checksums.
#pragma once

#include <deque>
#include <memory>

#include "dedup/reference.h"
#include "store/extent_map.h"

namespace tidemark::dedup {

class Assembly {
 public:
  // Read these from the store's newest content, before this batch is appended.
  const std::vector<Extent>& reads() const { return reads_; }
  void supply(std::size_t read, Result<Bytes> bytes);
  bool is_ready() const { return supplied_ == reads_.size(); }
  std::uint64_t sent_bytes() const { return sent_bytes_; }  // Of data, outside the references.
  // On any thread, once it is ready and each earlier assembly has run or failed.
  Result<Bytes> run(ByteView sent);

 private:
  friend class Window;
  struct Copy {
    std::uint64_t at = 0;
    std::uint64_t length = 0;
    std::shared_ptr<const Bytes> source;
    std::uint64_t source_at = 0;
  };

  void add_reads(std::vector<std::pair<Extent, std::size_t>> wanted_by_copies);

  std::shared_ptr<Bytes> data_ = std::make_shared<Bytes>();
  Status status_;
  std::uint64_t data_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::vector<Copy> copies_;  // In order.
  std::vector<Extent> reads_;
  std::vector<std::shared_ptr<Bytes>> read_bytes_;
  std::size_t supplied_ = 0;
};

class Window {
 public:
  // All but this many of the batches admitted must be in the store.
  static constexpr std::size_t kMostUnstored = 16;

  explicit Window(std::uint64_t bytes) : bytes_(bytes) {}
  // Call in order, for each batch that has a list of references. A bad list fails when it is run.
  Assembly admit(std::span<const Piece> pieces, const proto::References& list);

 private:
  // The pieces lie in a row, as if in a journal.
  struct Kept {
    store::Record record;
    std::shared_ptr<const Bytes> batch;
    std::uint64_t end_in_batch = 0;
  };

  Status plan(Assembly& assembly, std::span<const Piece> pieces, const proto::References& list);
  void keep(const Extent& extent, std::shared_ptr<const Bytes> batch, std::uint64_t end_in_batch);
  void let_old_batches_go();

  std::uint64_t bytes_;
  store::ExtentMap map_;
  std::deque<Kept> kept_;
  std::deque<Lsn> batch_ends_;
  Lsn end_{};
};

}  // namespace tidemark::dedup
