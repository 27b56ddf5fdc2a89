// Moves durable records into the volumes or into staging, one step at a time on its own worker,
// and runs the owner's jobs between steps. While it is behind, it schedules batches ahead; see
// store/pipeline.h. Loop thread only.
//
// Staging lies in layers over the volumes. The newest may be *filling*, with records beyond the
// apply limit, and the image then stands still at its beginning. The others are part of the image,
// and drain oldest first, in turns with later records. A store that may spill also stages what it
// may apply, while that comes faster than its volumes take it: staging is written in sequence.
// Even then, draining has a share of the time.
// Any store stages a large trim, and what keeps it from being grafted.
#pragma once

#include <map>
#include <optional>

#include "env/hurried_worker.h"
#include "store/journal.h"
#include "store/node_share.h"
#include "store/pipeline.h"
#include "store/staging.h"
#include "store/staging_growth.h"

namespace tidemark::store {

class Applier {
 public:
  // All that must become durable before the journal may forget up to `point`.
  struct Snapshot {
    struct Layer {
      std::shared_ptr<Staging> staging;
      pb::StagingManifest manifest;
      Staging::Snapshot taken;
    };
    pb::Point point;
    Volumes::Snapshot volumes;
    std::vector<Layer> layers;
    Stagings drained;  // Those that it no longer names.
  };

  Applier(env::Env env, Host& host, Journal& journal, std::string folder,
          std::shared_ptr<Volumes> volumes, const Stagings& staging,
          const pb::Superblock& superblock);

  Lsn scheduled() const { return scheduled_; }
  Lsn imaged() const {
    return is_filling() && apply_limit_ < scheduled_ ? filling_from() : scheduled_;
  }
  Lsn applied() const { return Lsn{applied_.lsn()}; }
  std::uint64_t space_wanted() const { return space_wanted_; }
  // Staged zeroes take no space, but must not look as if they had drained.
  std::uint64_t staged_bytes() const;
  std::uint64_t unshown_bytes() const;
  std::optional<Lsn> damaged_staging() const {
    return load_failed_at_ && is_index_damaged_ ? std::optional(filling_from()) : std::nullopt;
  }
  bool is_staging_growing() const { return growth_.has_lasted(env_.clock.steady()); }
  bool has_staging() const { return !layers_.empty(); }
  // All up to applied(), whether it is part of the image or not.
  const std::shared_ptr<Image>& newest() const { return newest_; }
  const Volumes& volumes() const { return *volumes_; }
  bool is_running() const { return is_running_; }
  bool has_drained() const;  // A layer has.
  // Bytes drained from staging since the last snapshot, whose space a checkpoint would free.
  std::uint64_t drained_bytes() const { return drained_bytes_; }
  // The journal is filling up with records that may leave it.
  bool is_pressed() const;
  // The volumes should get all that the disk can do, though clients' writes then wait behind them.
  bool needs_whole_disk() const;
  // It has lately applied long runs, as a copy of whole volumes writes them.
  bool is_copying() const { return copying_->is_set(); }
  Lsn wanted_in_memory_from() const;
  // As in Store. It stands still while a step keeps failing.
  std::uint64_t work_done() const;

  void set_apply_limit(Lsn limit) { apply_limit_ = std::max(apply_limit_, limit); }
  void set_spill_limit(Lsn limit) {
    offered_spill_ = std::max(offered_spill_, limit);
    may_divert_ = true;
  }
  bool keeps_ready() const { return keeps_ready_; }
  void keep_ready_for_graft() { keeps_ready_ = true; }
  // Stages all that the volumes do not take within moments.
  void hurry_to_graft();
  void add_observer(std::shared_ptr<ApplyObserver> observer, Lsn from);
  void remove_observer(const std::shared_ptr<ApplyObserver>& observer);
  void run_at(Lsn lsn, Callback<Image&> work, Callback<> done);

  void run_between_steps(Callback<Image&> work, Callback<> done);

  // Starts the jobs and the step that are due.
  void pump();
  // Only while it is not running. If `done` gets an error, nothing was taken.
  void take_snapshot(const pb::IntentPlace& durable, Callback<Result<Snapshot>> done);

  // The superblock no longer names these. The caller removes their files.
  void forget_drained(const Stagings& drained);

  // Where the filling layer began, if there is one, and its id.
  std::optional<pb::Point> droppable_from() const;
  std::uint64_t top_id() const { return layers_.back().manifest.id(); }
  // Goes back to where it began. The caller removes its files.
  std::shared_ptr<Staging> drop_filling();
  // Lowers whatever names a later lsn. Nothing more is diverted until a spill limit is set.
  void truncate(Lsn lsn);

 private:
  struct Watch {
    std::shared_ptr<ApplyObserver> observer;
    Lsn from;
  };
  struct Job {
    Callback<Image&> work;
    Callback<> done;
  };
  struct Content {
    std::uint64_t bytes = 0;
    bool is_empty = true;
  };
  struct Layer {
    std::shared_ptr<Staging> staging;
    pb::StagingManifest manifest;
    Content content;  // As of the last step.

    // Nothing is ever staged in it again.
    bool has_drained() const { return manifest.is_draining() && content.is_empty; }
  };
  // Made again, after a pause, while it meets a full disk or a failing observer.
  struct Step {
    // Each try is given the layers and the image anew: one that it kept would keep its space.
    std::move_only_function<Status(const Stagings& layers, Image& image)> work;
    Callback<> on_success;
    std::uint64_t space_needed = 0;  // `work` may change it.
    Observers observers;             // Those that have yet to see it.
    std::map<const Staging*, Content> contents;
    std::optional<std::uint64_t> work_at_failure;
  };

  bool is_filling() const { return has_staging() && !layers_.back().manifest.is_draining(); }
  Lsn filling_from() const { return Lsn{layers_.back().manifest.before().lsn()}; }
  std::uint64_t leaving_bytes() const;
  Stagings stagings() const;
  std::shared_ptr<Staging> next_to_drain() const;
  void add_layer(bool is_draining);
  void stack_images();
  Observers observers_before(Lsn end) const;
  void adopt_spill_limit();
  bool should_spill() const;
  bool has_layer_to_divert_to() const;
  bool zeroes_too_much(Lsn from, Lsn to) const;
  bool should_divert(Lsn limit);
  bool is_drain_due(Lsn limit) const;
  bool is_disk_behind() const;
  // Of the journal: the next records, if most of them and at least `least` write runs. Else zero.
  std::uint64_t long_run_bytes(Lsn limit, std::uint64_t least) const;
  std::shared_ptr<Batch> schedule_batch(Lsn limit, std::uint64_t bytes, std::ptrdiff_t records);
  std::uint64_t batch_bytes(std::uint64_t backlog) const;
  bool is_image_awaited() const;
  void fill_pipeline(Lsn limit, std::ptrdiff_t records);
  Route choose_route(const Pipeline::Entry& entry) const;

  void start_jobs();
  void start_load(bool is_needed);
  void start_commit();
  void start_apply(Lsn limit, bool diverts);
  void size_batches_after(const Pipeline::Entry& written);
  void note_write_time(Nanos took, std::uint64_t bytes);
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
  const std::uint64_t step_bytes_;  // A small journal must get its room back in small parts.
  NodeShare memory_;                // For batches, while it is behind.

  pb::Point applied_;
  Lsn scheduled_;
  Lsn apply_limit_{};
  // A spill limit counts only once it is durable: a crash must not end the journal short of it.
  Lsn offered_spill_{};
  Lsn awaited_spill_{};
  Lsn spill_limit_{};
  bool may_divert_ = false;  // Records that may be applied, to staging.
  bool keeps_ready_ = false;
  bool hurries_to_graft_ = false;
  std::ptrdiff_t batch_records_;  // At most, for the volumes.

  std::vector<Layer> layers_;  // Oldest first.
  std::shared_ptr<Image> image_;
  std::shared_ptr<Image> newest_;
  StagingGrowth growth_;
  std::uint64_t drained_bytes_ = 0;
  std::atomic<std::uint64_t> shown_bytes_ = 0;  // Of the filling layer.
  std::uint64_t drain_bytes_ = step_bytes_;     // In one step.
  bool is_drains_turn_ = false;
  Nanos drains_share_at_ = Nanos::min();  // It then has a turn, however many records wait.
  double write_seconds_ = 0;              // For each byte that has lately gone to the volumes.
  std::optional<Lsn> load_failed_at_;     // The journal's head then.
  bool is_index_damaged_ = false;         // Rather than unreadable, which may pass.

  std::vector<Watch> watches_;
  std::multimap<Lsn, Job> jobs_;
  Pipeline pipeline_{env_.clock, journal_.ring(), *volumes_};
  std::unique_ptr<Step> step_;
  bool is_running_ = false;
  std::uint64_t space_wanted_ = 0;
  std::unique_ptr<env::Timer> retry_;
  std::unique_ptr<env::Timer> rush_;   // While it is set, records are staged.
  Nanos diverts_from_ = Nanos::min();  // The disk lately had no room for that.
  Nanos past_cache_until_ = Nanos::min();
  std::unique_ptr<env::Timer> copying_ = env_.loop.timer([this] { host_.wake(); });
  std::unique_ptr<env::Timer> keeps_rooms_ = env_.loop.timer([this] { host_.wake(); });
  std::unique_ptr<env::Timer> before_graft_ = env_.loop.timer([this] { host_.wake(); });
  env::HurriedWorker worker_;
};

}  // namespace tidemark::store
