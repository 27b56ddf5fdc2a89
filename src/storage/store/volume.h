// One raw volume file, with the checksums that every read of it is checked against.
// Any thread may call. Calls block unless they say otherwise.
//
// Invariant: a block and its checksum change together under `changing_`. Reads take no lock, and
// look again under it before they call a block bad.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>

#include "store/blocks.h"
#include "store/cut_short.h"
#include "store/intent_log.h"
#include "store/kept_file.h"
#include "store/strangers.h"
#include "store/sum_table.h"
#include "store/unplaced.h"

namespace tidemark::store {

// What the volumes of one store count together, so that the loop need not ask each.
struct BlockTally {
  std::atomic<std::uint64_t> found = 0;
  std::atomic<std::uint64_t> mended = 0;
  std::atomic<std::uint64_t> dirty_bytes = 0;
  std::atomic<std::uint64_t> work_done = 0;  // As in Store.
  std::atomic<bool> has_news = false;        // For a checkpoint to store.
  std::atomic<bool> is_in_use = false;       // The store has taken a change since it was opened.
};

// Whole blocks, or a part of one. Empty `data` stands for zeroes.
struct BlockWrite {
  env::Range range;
  ByteView data;
  std::optional<Sum> sum;    // Of the block, if it was put together with what it held.
  bool is_unplaced = false;  // Volume::keep_out_of_place() has taken it.
};

// The cache spares later reads. But a device that is behind takes scattered pages far faster past
// it.
enum class Route : std::uint8_t { kByCache, kPastCache };

class Volume {
 public:
  struct Parts {
    VolumeId id{};
    std::string name;
    std::uint64_t size = 0;
    std::shared_ptr<KeptFile> file;
    std::shared_ptr<KeptFile> sums_file;
    std::shared_ptr<KeptFile> spare_sums_file;  // May be null.
    pb::Checksums record;
    std::shared_ptr<SumPageCache> cache;
    std::shared_ptr<BlockTally> tally;
    std::shared_ptr<Strangers> strangers;
    CutShort cut_short;
    Unplaced unplaced;
    std::uint64_t store_id = 0;
    SumRuns logged;
  };
  // How a read takes a block that cannot be read. Below a page of checksums that is in doubt it
  // fails, since a mark would outlast the doubt, except with kIsToBeMended.
  enum class Unreadable : std::uint8_t { kIsBad, kFails, kIsToBeMended };

  Volume(const env::Clock& clock, Parts parts);
  ~Volume() { tally_->dirty_bytes -= dirty_bytes_; }

  // --- These never block.
  VolumeId id() const { return id_; }
  const std::string& name() const { return name_; }
  std::uint64_t serial() const { return serial_; }
  std::uint64_t size() const { return size_; }
  void grow(std::uint64_t size) { size_ = size; }
  // It is open only for its last records. Its file may be put to other use, so nothing mends it.
  bool has_left() const { return has_left_; }
  void set_has_left(bool has_left) { has_left_ = has_left; }
  bool is_adopted() const { return file_->owner() == KeptFile::Owner::kOperator; }
  Strangers& strangers() { return *strangers_; }
  KeptFile& file() { return *file_; }
  KeptFile& sums_file() { return *sums_file_; }
  KeptFile* spare_sums_file() { return spare_sums_file_.get(); }
  SumTable& sums() { return sums_; }
  // As far as is known. A damaged leaf then need not be worked out from its blocks.
  bool has_whole_spare() const;
  void note_gap_in_spare();
  std::vector<SumRun> bad_runs(std::uint64_t from_block, std::size_t max_runs) const;
  std::uint64_t bad_blocks() const { return bad_blocks_; }
  // Whether damage has come to light, or been left off a full list, since the last call.
  bool take_suspicion() { return is_suspect_.exchange(false); }
  // Has a checkpoint sync both files, which stops the store if a sync of one has failed.
  void doubt_files();
  bool is_in_use() const { return tally_->is_in_use; }
  void suspect();
  // The file may differ from its checksums in places that are not listed as bad. Suspicion begins
  // that, and the scrub calls end_doubt() once it has read all of the file since.
  bool is_in_doubt() const;
  void end_doubt();
  bool is_list_full() const;
  pb::Checksums record() const;
  // The next checkpoint stores the change. With `is_news`, that makes one due.
  void edit_record(absl::FunctionRef<void(pb::Checksums&)> edit, bool is_news = true);
  std::uint64_t dirty_bytes() const { return dirty_bytes_; }
  void note_work() { ++tally_->work_done; }
  // False if it would have to wait, or if anything is amiss.
  bool read_cached(std::uint64_t offset, std::span<char> out);

  // --- Reading
  Status read(std::uint64_t offset, std::span<char> out, OnBad on_bad);
  // `out` is whole blocks. It gets a mark in place of bytes that are bad or lost.
  Result<std::vector<BlockFacts>> read_blocks(std::uint64_t first, std::span<char> out,
                                              Unreadable unreadable = Unreadable::kIsBad);
  // Whether `data` is the mark that this very file gave for a block that could not be read, and
  // that has had no write since.
  Result<bool> is_own_unread_mark(std::uint64_t block, ByteView data);
  // Fails if two of three blocks that lie far apart cannot be read.
  Status check_readable();
  // Starts reading these sorted runs of blocks, and their checksums.
  void prefetch(std::span<const SumRun> runs);
  void evict(env::Range range);  // As in Image.
  // Comes from the checksums where there are any, so that lost data does not pass for a hole.
  Result<std::optional<env::Range>> next_data(env::Range range);

  // --- Writing, on the applier's worker, once the intent is durable.
  // But these two come first. A damaged leaf can be worked out only from the blocks that it covers.
  Status heal_leaves_under(env::Range range);
  // For a whole block that holds a mark. If writing it could destroy what the
  // mark stands for, it is durably kept elsewhere, and the result is true.
  Result<bool> keep_out_of_place(std::uint64_t block, ByteView data);
  // A write that is not `replayed` after a crash names its checksums, or rot would pass for it.
  void encode_intents(const BlockWrite& write, bool is_replayed, Bytes& out) const;
  Status carry_out(std::span<const BlockWrite> writes, Route route);  // No two share a block.
  // As the store opens, with all that the checkpoint lacks. It replaces no data of an adopted file,
  // which may be newer than the intents: reads see those pieces, and write_pieces() writes them.
  Status redo(std::span<const Intent> intents);
  bool has_pieces() const { return has_pieces_; }
  Status write_pieces();  // Before any other write.
  // The kernel lets only a sync keep a deep queue at the device, so in a hurry this is one.
  void write_back(bool is_hurried);

  // --- Mending
  // False if that is not the content that is expected.
  Result<bool> put_back(std::uint64_t block, ByteView data);
  // Gives checksums to those of the blocks that have none.
  Status adopt(std::uint64_t first, std::uint64_t end, bool also_unsettled);
  // From now on a long read that takes marks, as a first copy's does, adopts what it has read.
  void adopt_while_copied() { adopts_while_copied_ = true; }
  // More checksums would take too much memory, until a checkpoint.
  bool has_adopted_too_much();
  // Checks or adopts the blocks from `first` on that lie in a hole, or lists those whose checksums
  // are lost. Gives their end.
  Result<std::uint64_t> pass_without_reading(std::uint64_t first, std::uint64_t end);
  // Past its end a file reads as zeroes, and so does a device that has died. A file that was cut
  // short gets its length back, and what it held counts as lost. For a device this fails.
  Status check_length();
  // The same for one that is known to be short.
  Status restore_length(std::uint64_t length, std::uint64_t wanted);
  // The file no longer has what it held from `offset` on.
  void note_lost_from(std::uint64_t offset);

  // --- For a checkpoint, on the applier's worker. None if there is nothing to store.
  struct Frozen {
    pb::Checksums record;
    bool is_file_unsynced = false;
    bool are_files_doubted = false;
  };
  std::optional<Frozen> freeze();

 private:
  Status read_raw(std::uint64_t first, std::span<char> out);
  // These two give kSumLost for blocks that were lost before they had a checksum.
  Result<SumRun> expected_run(std::uint64_t first, std::uint64_t end);
  Status get_expected(std::uint64_t first, std::span<Sum> out,
                      SumTree::Wait wait = SumTree::Wait::kYes);
  BlockFacts judge(std::uint64_t block, Sum expected, ByteView content) const;
  Result<BlockFacts> look_again(std::uint64_t block, std::span<char> out, Unreadable unreadable);
  void name_what_was_unread(std::uint64_t block, ByteView found, Bytes& content) const;
  Status write_raw(env::Range range, ByteView data);
  Status keep_strangers(env::Range range, ByteView data);
  Status carry_out_one(const BlockWrite& write);
  Status carry_out_pages(std::span<const env::Write> pages);
  void note_written(const BlockWrite& write);
  env::Range range_of(std::uint64_t block) const;
  void list_as_bad(std::uint64_t first, std::uint64_t end, bool is_damage);
  bool is_listed(std::uint64_t block) const;
  void note_news();
  void unlist(std::uint64_t first, std::uint64_t end);

  const VolumeId id_;
  const std::string name_;
  const std::uint64_t serial_;
  std::atomic<std::uint64_t> size_;
  const std::shared_ptr<KeptFile> file_;
  const std::shared_ptr<KeptFile> sums_file_;
  const std::shared_ptr<KeptFile> spare_sums_file_;
  SumTable sums_;
  const std::shared_ptr<BlockTally> tally_;
  const std::shared_ptr<Strangers> strangers_;
  const CutShort cut_short_;
  // What a mark names for an unreadable block with no checksum. No other file has the same.
  const BlockSum unread_;

  std::mutex changing_;
  SumRuns unread_blocks_;  // Under `changing_`. Those gave that mark, and may gain a checksum.
  Unplaced unplaced_;      // Under `changing_`.
  std::mutex measuring_;   // Nobody sees the length restored before the loss is noted.
  std::atomic<bool> is_unsynced_ = false;
  std::atomic<bool> are_files_doubted_ = false;
  std::atomic<std::uint64_t> dirty_bytes_ = 0;  // Since writeback was last started.
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> is_suspect_ = false;
  std::atomic<bool> is_doubted_ = false;
  std::atomic<bool> has_left_ = false;
  std::atomic<bool> adopts_while_copied_ = false;

  mutable std::mutex mutex_;  // For the rest. Never held while blocking.
  pb::Checksums record_;
  std::multimap<std::uint64_t, std::pair<std::uint64_t, Bytes>> pieces_;  // By block, with offsets.
  std::atomic<bool> has_pieces_ = false;
  SumRuns bad_;
  std::atomic<std::uint64_t> bad_blocks_ = 0;
};

}  // namespace tidemark::store
