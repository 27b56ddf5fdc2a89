// A copy's undo log as the loop sees it: has the applier record it while anything is held, in
// every role, and has it tidied. Loop thread only.
#pragma once

#include "store/store.h"
#include "undo/recorder.h"
#include "undo/recovery.h"
#include "undo/tidier.h"

namespace tidemark::history {

class Past {
 public:
  // The store must have applied nothing yet. Take up the holds that are to last in the same turn.
  Past(env::Env env, store::Store& store, const undo::UndoFolder& folder, undo::Recovered found,
       std::uint64_t grafted_at);
  ~Past();

  const std::shared_ptr<undo::UndoLog>& log() const { return log_; }
  const std::shared_ptr<undo::Recorder>& recorder() const { return recorder_; }

  // The earliest moment that can still be held.
  Lsn earliest() const { return std::max(store_.imaged(), recorded_from_); }
  // False while the applier repeats earlier records, after a restart.
  bool has_reached(const undo::Hold& hold) const { return store_.scheduled() >= hold.lsn(); }
  // `lsn` is at least earliest(), and is never inside what spills to staging. Unless the hold is a
  // view's, `on_begun` runs once it is durable, or has failed to become so at the first try.
  undo::Held hold(Lsn lsn, undo::Hold::Terms terms, proto::LayerHeader label = {},
                  Callback<Status> on_begun = {});

  // Follows the release of holds now, and not only within a moment.
  void tend();
  // Call it often while no long save may hold up a change of role, or the jobs of a source.
  void limit_saves();
  // While the disk is short, that frees space first.
  void set_pressed(bool is_pressed) { is_pressed_ = is_pressed; }
  // Some space may be about to be freed.
  bool is_tidying() const {
    return (tidied_version_ < log_->last_release() && !has_failed_) ||
           (is_settling_ && tried_version_ < log_->last_release());
  }
  const std::string& damage() const { return damage_; }  // That tidying has met.

 private:
  void observe();
  void tidy();

  env::Env env_;
  store::Store& store_;
  std::shared_ptr<undo::UndoLog> log_;
  Lsn recorded_from_;  // Earlier records may be applied again, but their old content is saved.
  std::shared_ptr<undo::Recorder> recorder_;
  std::shared_ptr<undo::Tidier> tidier_;
  Lsn applied_{};
  Nanos applied_since_{};
  bool is_observing_ = false;
  bool is_settling_ = false;
  bool is_stepping_ = false;
  bool is_pressed_ = false;
  bool has_failed_ = false;
  std::uint64_t tried_version_ = 0;  // To settle.
  std::uint64_t settled_version_ = 0;
  std::uint64_t tidied_version_ = 0;
  std::string damage_;
  std::uint64_t damaged_before_ = 0;  // A layer.
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::history
