// A store's volumes. Any thread may read; only the applier's worker changes what they should hold.
//
// Invariant: an intent is durable before the bytes that it names are overwritten.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "store/image.h"
#include "store/rounds.h"
#include "store/store.h"
#include "store/sum_keeper.h"
#include "store/write_plan.h"

namespace tidemark::store {

// A failure that is worth another try has the code ENOSPC or EAGAIN. A failed sync never is,
// though after a shortage of descriptors the store may be opened again.
Status as_passing(Status status);
Status as_final(Status status);
// How a step that has failed this often takes a block that cannot be read. It fails while the
// disk fails everywhere, which says nothing against that block.
Result<Volume::Unreadable> unreadable_after(int failed_tries, Volume& volume);

class Volumes final : public Image {
 public:
  Volumes(env::Env env, std::string folder)
      : clock_(env.clock), disk_(env.disk), folder_(std::move(folder)) {}

  // Jobs, checkpoints and a handover wait for a step, and the journal's room waits for those.
  static constexpr Nanos kStepTime = 300ms;

  using Table = std::map<VolumeId, std::shared_ptr<Volume>>;
  // Files that are open and durable, but not yet in use.
  struct Opened {
    struct Entry {
      std::shared_ptr<Volume> volume;
      pb::Volume listing;
      bool awaits_sync = false;  // Until all are open.
    };
    std::vector<Entry> entries;
  };
  // What one checkpoint takes over.
  struct Snapshot {
    std::shared_ptr<SumKeeper> keeper;
    std::vector<SumKeeper::Part> changed;
    pb::IntentPlace intents;
    pb::SumLogPlace sum_log;
  };

  // Opens, creates or grows each file, durably, settles what a crash left, and replaces the
  // superblock's list. Refuses a file that belongs to something else.
  static Result<std::shared_ptr<Volumes>> open(env::Env env, const Options& options,
                                               pb::Superblock& superblock,
                                               IntentLog::Unreadable unreadable);
  // The same while these are in use. Those that `known` lists stay open.
  Result<Opened> open_more(env::Env env, const Options& options, const pb::Superblock& known,
                           std::span<const Intent> intents = {});
  // On the loop. Replaces the volumes, and the superblock's list.
  void become(const Opened& opened, pb::Superblock& superblock);

  // The others have left.
  void note_present(std::span<const VolumeSpec> present);

  // On the loop. As Store::doubt_adopted_files().
  void doubt_adopted(pb::Superblock& superblock);

  Table table() const;
  Table present() const;
  const BlockTally& tally() const { return *tally_; }
  void note_use() { tally_->is_in_use.store(true, std::memory_order_relaxed); }
  void note_work() { ++tally_->work_done; }
  std::optional<std::uint64_t> size(VolumeId volume) const;
  // What a volume has of it. The rest is of one that has left, whose last records come to nothing.
  Extent held_part(const Extent& extent) const;
  Status check_holds(const Extent& extent) const;
  Result<std::shared_ptr<Volume>> holder_of(const Extent& extent) const;

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  Status read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  bool read_cached(VolumeId volume, std::uint64_t offset, std::span<char> out);
  void prefetch(std::span<const Extent> extents) override;
  void evict(std::span<const Extent> extents) override;
  Result<std::optional<Extent>> next_data(const Extent& extent) override;
  Status fill_digests(std::vector<DigestPage>& pages) override;
  Status mend(const Extent& extent, ByteView data) override;
  Status sync() override;

  // `changes` are sorted and disjoint. Each call costs a sync. After ENOSPC or EAGAIN, call again.
  // A crash may leave any of their bytes old, so they must be applied again after it.
  // It stops early if the volumes are slow, or the disk has room for only some of the intents.
  Result<Stops> apply(std::span<const Change> changes, Route route);
  void expect(std::span<const Change> changes) const;  // Starts the reads that it will need.

  // --- Checkpoints
  // On the applier's worker, before a snapshot: what a crash left of its intents must be written.
  Status write_pieces();
  bool has_news() const { return tally_->has_news; }
  const SumKeeper& keeper() const { return *keeper_; }
  // How near the checksums that wait in memory are to their bound. At 1, apply nothing more.
  double fullness() const { return fullness_; }
  // On the applier's worker.
  Snapshot take_snapshot(const pb::IntentPlace& durable);
  // On another. After ENOSPC or EAGAIN, take a new snapshot.
  static Status make_durable(Snapshot& snapshot, const std::atomic<bool>& is_hurried);
  static void describe(const Snapshot& snapshot, pb::Superblock& superblock);

 private:
  Result<Opened::Entry> open_one(env::Env env, const Options& options, const VolumeSpec& spec,
                                 const class RollCall& roll_call);
  Status recover(std::span<const Intent> intents);
  // What is not replayed after a crash is written whole.
  Result<Stops> write(std::span<const Change> changes, bool are_replayed, Route route);
  Status apply_mends();
  void measure_fullness();

  const env::Clock& clock_;
  env::Disk& disk_;
  const std::string folder_;
  std::shared_ptr<SumPageCache> cache_ = std::make_shared<SumPageCache>();
  std::shared_ptr<BlockTally> tally_ = std::make_shared<BlockTally>();
  std::shared_ptr<SumKeeper> keeper_;
  std::map<std::uint64_t, SumRuns> logged_;  // By serial, while the store opens.
  std::uint64_t store_id_ = 0;
  std::atomic<std::uint64_t> last_serial_ = 0;
  std::atomic<double> fullness_ = 0;

  // The applier's worker's.
  IntentLog intents_;
  bool has_pieces_ = true;
  std::uint64_t intent_bytes_ = 0;  // Since the last snapshot.
  int failed_plans_ = 0;            // In a row.
  std::map<Extent, Bytes> mends_;   // Disjoint. They wait to share a sync.
  std::uint64_t mend_bytes_ = 0;

  mutable std::mutex mutex_;  // For the table alone.
  Table volumes_;
};

}  // namespace tidemark::store
