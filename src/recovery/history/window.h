// A standby shard's history: the points that it can go back to, each a hold on the undo log.
//
// Copies choose their points without talking to each other, yet choose the same ones: the first
// cut with a round number in each interval of the source's clock. A far or slow shard may lack that
// cut, so they also take each interval's first *stop*: a commit of every shard after which such
// commits paused.
//
// A point that a copy has missed or lost is *regained* from the site's other copy, as an overlay on
// a later moment. Loop thread only.
#pragma once

#include <deque>

#include "config/config.h"
#include "history/eviction.h"
#include "history/overdue.h"
#include "history/past.h"
#include "history/regained_points.h"
#include "status/admin.pb.h"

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
  struct Step {
    proto::Point point;
    undo::PastVolumes volumes;  // That were whole then.
    undo::Held hold;            // Of the volumes that can still go back to it.
    Overdue overdue;
    Nanos held_since{};  // In this run, by Clock::boot().
  };

  struct Copy {
    std::function<const config::Shard&()> shard;
    std::function<bool(const proto::PastVolume&)> still_has;
    std::function<bool(const proto::PastVolume&)> has_changed_unseen;
    // Whether a promotion has taken that volume, or else every volume, back past the point.
    std::function<bool(const proto::Point&, std::optional<VolumeId>)> is_undone;
    std::string regained_path;
    std::uint64_t store_id = 0;
  };

  // Takes up the points that the undo log has whole. It follows changes of `settings`.
  Window(env::Env env, Past& past, env::Worker& cleaner, const config::History& settings, Copy copy,
         const undo::Recovered& found, const std::vector<RegainedPoint>& regained);

  // The copy gets no cut of an earlier epoch from now on.
  void enter_epoch(std::uint64_t epoch);
  std::vector<proto::Point> points() const;
  const std::deque<Step>& steps() const { return steps_; }
  undo::PastVolumes volumes_left_of(const Step& step) const;  // That can go back to it.
  const Step* find(const wire::CutName& cut) const;           // Or null.
  proto::Point point_of(const Step& step) const;              // With what it has lost.
  std::uint64_t bytes() const;
  std::uint64_t bytes_of(VolumeId volume) const;  // Of content, from its oldest point on.
  // Why it has lost points that would still be inside the window. Empty if it has not.
  std::string loss() const;
  void describe(admin::proto::History& history) const;

  // The apply limit is about to pass this cut, which the applier has not passed.
  void on_cut(const proto::Point& point, Lsn lsn, bool is_stop,
              absl::FunctionRef<undo::PastVolumes()> volumes);
  // Drops what is too much, or too old by both the wall clock and the cuts' own times, unless it is
  // reserved. Call it often.
  void expire();
  void reserve(Nanos duration);
  // Until `duration` has passed, also after a restart, nothing is dropped and no point is added:
  // replication waits instead. It then lasts until a cut is applied or the history is in the way.
  void pledge(Nanos duration, Callback<Status> done);
  bool is_pledged() const { return pledged_until_ > env_.clock.steady(); }
  bool is_pledged_for(Nanos duration) const;
  void end_pledge();  // And any reservation.
  // These two do nothing while it is pledged.
  void give_up(std::uint64_t bytes, const std::set<std::string>& spared, const std::string& reason);
  void give_up_database_of(VolumeId volume, const std::string& reason);
  void end_undone();
  void when_stored(Callback<> then);  // The list of regained points, as end_undone() left it.

  // --- Keeping level with the site's other copy. `theirs` is as that lists it.
  bool takes_points() const;
  bool lacks(const proto::Point& theirs) const;  // And it is neither due to end nor undone.
  // The same for one that is later than all its own, which the applier may be about to make.
  bool has_yet_to_pass(const proto::Point& theirs) const;
  bool has_given_any_up() const { return given_up_until_.second != 0; }
  bool is_stored() const;  // A start would find all that it has regained.
  // The next later point that has all these volumes. Or null.
  const Step* next_after(const proto::Point& theirs, const undo::PastVolumes& volumes) const;
  void regain(Step step);  // It takes over the durable hold.
  // The same for a point that was mended. False if none has the `old` hold.
  bool replace(const undo::Held& old, const undo::Held& mended);

 private:
  undo::Hold::Terms all_volumes() const;
  bool has_ended(const proto::Point& theirs) const;
  void take_up(const RegainedPoint& regained);
  void insert(Step step);  // In place of any at its cut.
  void store_regained();
  undo::Spans overlays_only_of(std::size_t step) const;  // That the next does not rest on.
  void note_given_up(const Step& step);
  bool end_pledge_if_due();                   // False if one still stands.
  Nanos time_before(std::size_t step) const;  // Since the step before, by the source's clock.
  bool is_past_window(std::size_t step) const;
  void expire_earlier_epochs();
  std::size_t first_whole_step() const;
  void note_loss(const std::string& reason);
  std::vector<StepCost> costs() const;
  bool shrink_to(std::uint64_t bytes, const std::vector<StepCost>& costs,
                 const std::string& reason);
  // Drops a point that is left with no volume.
  void evict(absl::FunctionRef<bool(std::size_t step, const config::Volume&)> goes);
  void drop_oldest();

  env::Env env_;
  Past& past_;
  undo::UndoLog& log_ = *past_.log();
  env::Worker& cleaner_;
  const config::History& settings_;
  Copy copy_;
  std::deque<Step> steps_;
  std::vector<undo::Held> stored_;  // Those of the steps as the file has them, if any is regained.
  bool is_storing_ = false;
  std::pair<std::uint64_t, std::uint64_t> given_up_until_;  // As in undo::order_of().
  std::uint64_t epoch_ = 0;
  wire::CutName last_round_;
  wire::CutName last_stop_;
  proto::Loss loss_;
  Nanos reserved_until_ = Nanos::min();
  std::optional<Nanos> pledged_until_;
  Nanos paused_until_ = Nanos::min();
  Lifetime lifetime_;
};

}  // namespace tidemark::history
