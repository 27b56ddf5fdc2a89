// A standby shard's history: the points that it can go back to, each with a layer on disk.
//
// Copies choose their points without talking to each other, yet choose the same ones: the first
// cut with a round number in each interval of the source's clock. A far or slow shard may lack that
// cut, so they also take each interval's first *stop*: a commit of every shard after which such
// commits paused. Loop thread only.
#pragma once

#include <deque>

#include "admin/admin.pb.h"
#include "config/config.h"
#include "history/recorder.h"
#include "history/rewind.h"
#include "store/store.h"

namespace tidemark::history {

inline constexpr Nanos kReserveTime = 10min;

// Between two points of a copy that gets every cut.
Nanos longest_gap(const config::History& settings);
// The source's time is divided into turns. In each, a copy makes a point of the first that it gets
// of the cuts whose numbers are multiples of a stride.
bool is_same_turn(const config::History& settings, const wire::CutName& a, const wire::CutName& b);
// Whether such a cut of a later turn than `point` lies before `end`, if the cuts between came
// evenly.
bool has_later_turn_before(const config::History& settings, const wire::CutName& point,
                           const wire::CutName& end);

class Window {
 public:
  // Loads what the folder holds of `epoch`, or drops it unless it is whole. Blocks. The store must
  // have applied nothing unseen. An error means that a history could be neither kept nor dropped.
  static Result<std::unique_ptr<Window>> open(env::Env env, store::Store& store,
                                              env::Worker& cleaner, const config::History& settings,
                                              std::string folder, std::uint64_t epoch);
  Window(env::Env env, store::Store& store, env::Worker& cleaner, const config::History& settings,
         std::string folder, std::uint64_t epoch);
  ~Window();

  std::uint64_t epoch() const { return epoch_; }
  std::vector<proto::Point> points() const;
  std::optional<proto::Point> point_at(const wire::CutName& cut) const;
  std::uint64_t bytes() const;
  // Why it has lost points that would still be inside the window. Empty if it has not.
  std::string loss() const;
  void describe(admin::proto::History& history) const;

  // The apply limit is about to pass this cut, which the applier has not passed.
  void on_cut(const proto::Point& point, Lsn lsn, bool is_stop);
  // Drops what is too much, or too old by both the wall clock and the cuts' own times, unless it is
  // reserved. Call it often.
  void expire();
  void reserve(Nanos duration);
  // Until `duration` has passed, also after a restart, nothing is dropped and no point is added:
  // replication waits instead. It then lasts until a cut is applied or the history is in the way.
  void pledge(Nanos duration, Callback<Status> done);
  bool is_pledged_for(Nanos duration) const;
  void give_up_oldest(const std::string& reason);  // Does nothing while it is pledged.
  // Drops all, and frees the applier from the old content that it is saving.
  void discard(const std::string& reason);

  // The layers from `cut` on, complete up to the applier's position when it reaches `lsn` or later.
  void find(const wire::CutName& cut, Lsn lsn, Callback<Result<LayerFiles>> done);

 private:
  struct Step {
    proto::Point point;
    std::uint64_t bytes = 0;  // Not known here for the newest.
  };

  Result<Layer> load();
  bool end_pledge_if_due();                   // False if one still stands.
  Nanos time_before(std::size_t step) const;  // Since the step before, by the source's clock.
  bool is_past_window(std::size_t step) const;
  void note_loss(const std::string& reason);
  void lose_all(const std::string& reason);
  void drop_oldest();
  void record(std::optional<Layer> newest);
  std::string path_of(const Step& step) const;

  env::Env env_;
  store::Store& store_;
  env::Worker& cleaner_;
  config::History settings_;
  std::string folder_;
  std::uint64_t epoch_;
  std::deque<Step> steps_;
  wire::CutName last_round_;
  wire::CutName last_stop_;
  proto::Loss loss_;
  std::shared_ptr<Recorder> recorder_;  // Null while nothing is recorded.
  bool is_dropping_ = false;
  Nanos reserved_until_ = Nanos::min();
  std::optional<Nanos> pledged_until_;
  Nanos paused_until_ = Nanos::min();
  Lifetime lifetime_;
};

}  // namespace tidemark::history
