// Moves durable records into the volumes or into staging, one step at a time on its own worker,
// and runs the owner's jobs between steps. Loop thread only.
//
// There is at most one staging. While it fills, the volumes stand still at its beginning. Once
// the apply limit passes it, it is part of the image and drains, in turns with later records.
#pragma once

#include <map>
#include <optional>

#include "store/batch.h"
#include "store/journal.h"
#include "store/staging.h"

namespace tidemark::store {

class Applier {
 public:
  // All that must become durable before the journal may forget up to `point`.
  struct Snapshot {
    pb::Point point;
    std::vector<std::shared_ptr<env::File>> unsynced;
    std::shared_ptr<Staging> staging;
    pb::StagingManifest manifest;
    std::optional<Staging::Snapshot> staged;  // None if staging has drained, or does not exist.
  };

  Applier(env::Env env, Host& host, Journal& journal, std::string folder,
          std::shared_ptr<Volumes> volumes, std::shared_ptr<Staging> staging,
          const pb::Superblock& superblock);

  Lsn scheduled() const { return scheduled_; }
  Lsn imaged() const {
    return is_filling() && apply_limit_ < scheduled_ ? Lsn{manifest_.before().lsn()} : scheduled_;
  }
  Lsn applied() const { return Lsn{applied_.lsn()}; }
  std::uint64_t space_wanted() const { return space_wanted_; }
  // Staged zeroes take no space, but must not look as if they had drained.
  std::uint64_t staged_bytes() const {
    return is_staging_empty_ ? 0 : std::max<std::uint64_t>(staged_bytes_, 1);
  }
  const std::shared_ptr<Staging>& staging() const { return staging_; }
  bool is_running() const { return is_running_; }
  bool has_drained() const { return staging_ && manifest_.is_draining() && is_staging_empty_; }
  // Bytes drained from staging since the last snapshot, whose space a checkpoint would free.
  std::uint64_t drained_bytes() const { return drained_bytes_; }

  void set_apply_limit(Lsn limit) { apply_limit_ = std::max(apply_limit_, limit); }
  void set_spill_limit(Lsn limit) { offered_spill_ = std::max(offered_spill_, limit); }
  void add_observer(std::shared_ptr<ApplyObserver> observer, Lsn from);
  void remove_observer(const std::shared_ptr<ApplyObserver>& observer);
  void run_at(Lsn lsn, Callback<Image&> work, Callback<> done);

  // Starts the jobs and the step that are due.
  void pump();
  // Only while it is not running. If `done` gets an error, nothing was taken.
  void take_snapshot(Callback<Result<Snapshot>> done);

  // Where staging began, if all of it may still be dropped.
  std::optional<pb::Point> droppable_from() const;
  // Forgets the staging, whose files the caller removes, and goes back to where it began unless
  // it has drained.
  std::shared_ptr<Staging> take_staging();
  // Lowers whatever names a later lsn.
  void truncate(Lsn lsn);

 private:
  using Observers = std::vector<std::shared_ptr<ApplyObserver>>;
  struct Watch {
    std::shared_ptr<ApplyObserver> observer;
    Lsn from;
  };
  struct Job {
    Callback<Image&> work;
    Callback<> done;
  };
  // Made again, after a pause, while it meets a full disk or a failing observer.
  struct Step {
    std::move_only_function<Status()> work;
    Callback<> on_success;
    std::uint64_t space_needed = 0;  // `work` may change it.
    Observers observers;             // Those that have yet to see it.
    std::uint64_t staged_bytes = 0;
    bool is_staging_empty = true;
  };

  bool is_filling() const { return staging_ && !manifest_.is_draining(); }
  StagedImage image() const { return {volumes_, is_filling() ? nullptr : staging_}; }
  Observers observers_before(Lsn end) const;
  void adopt_spill_limit();
  bool should_spill() const;
  std::shared_ptr<Batch> schedule_batch(Lsn limit);

  void start_jobs();
  void start_commit();
  void start_apply(Lsn limit);
  void start_spill();
  void start_drain();
  void start(Step step);
  void run_step();
  void finish_step(const Status& status);

  env::Env env_;
  Host& host_;
  Journal& journal_;
  std::string folder_;
  std::shared_ptr<Volumes> volumes_;

  pb::Point applied_;
  Lsn scheduled_;
  Lsn apply_limit_{};
  // A spill limit counts only once it is durable: a crash must not end the journal short of it.
  Lsn offered_spill_{};
  Lsn awaited_spill_{};
  Lsn spill_limit_{};

  std::shared_ptr<Staging> staging_;
  pb::StagingManifest manifest_;
  std::uint64_t staged_bytes_ = 0;
  std::uint64_t drained_bytes_ = 0;
  bool is_staging_empty_ = true;
  bool is_drains_turn_ = false;

  std::vector<Watch> watches_;
  std::multimap<Lsn, Job> jobs_;
  std::unique_ptr<Step> step_;
  bool is_running_ = false;
  std::uint64_t space_wanted_ = 0;
  std::unique_ptr<env::Timer> retry_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::store
