// Keeps a copy's named snapshots level with those of the shard's other copy in the site: it takes
// over the deletions that it missed, and regains the snapshots that it lacks, one at a time.
//
// A copy asks the other every few seconds while it has anything to tell or to get. One that has
// nothing is silent until the other's question shows that they differ. Loop thread only.
#pragma once

#include "history/regaining.h"
#include "history/shelf.h"

namespace tidemark::history {

class ShelfLeveller {
 public:
  struct Copy {
    std::string shard;
    std::function<std::string()> partner;  // Empty if there is none.
    // The other copy's volume as this one has it, if it does.
    std::function<std::optional<proto::PastVolume>(proto::PastVolume)> as_own;
    // Where a view of the volumes as they are can begin. None while the copy changes its role, or
    // is far behind the other, whose state is given.
    std::function<std::optional<Lsn>(const proto::State&)> present;
    std::function<std::shared_ptr<Snapshot>(const undo::Held&, proto::Point)> make_view;
    std::function<bool()> has_room;
    std::uint64_t spare_bytes = 0;  // It leaves so much of the disk free.
    // It is moving here, so the other copy does not ask it.
    std::function<bool()> is_joining = [] { return false; };
    std::function<bool(const proto::State& partner)> may_regain_points_from;
    std::function<bool(const wire::CutName&)> doubts;  // This copy's own point.
    bool is_offered = false;  // `partner` is no member that stays: see offers.h.
  };

  ShelfLeveller(env::Env env, Past& past, Shelf& shelf, env::Worker& worker, Copy copy);

  void look_soon();  // Call it when either shelf may have changed.
  bool is_regaining() const { return regaining_.has_value(); }
  std::string obstacle_to(std::uint64_t id) const;  // To regaining that one, if any is known.
  Status check_no_lock_after(const proto::Point& point) const;  // Of those that it lacks.
  // These end the regaining that is under way: of any snapshot, or of one of these.
  void interrupt() { regaining_.reset(); }
  bool give_up(const Error& reason);  // It waits before the next try. False if there was none.
  void forget(const proto::DeleteSnapshots& order);
  // Whether the other copy has said since then that it keeps that snapshot, and has room for it.
  // If it has said nothing since, it is asked now.
  bool is_safe_on_partner(const std::string& name, Nanos since);
  void describe(admin::proto::ShardStatus& status) const;  // What it lacks.
  // Names the other copy on each snapshot of `status` that it is not known to have.
  void mark_unshared(admin::proto::ShardStatus& status) const;

 private:
  struct Wanted {
    proto::NamedSnapshot about;  // As the other copy has it.
    std::string obstacle;
    Nanos rest{};
    Nanos next_try_at = Nanos::min();
  };

  void look();
  void take_in(const proto::Reply& reply);
  void regain_next(const proto::State& partner);
  void on_regained(const Result<undo::Held>& hold);

  env::Env env_;
  Past& past_;
  Shelf& shelf_;
  env::Worker& worker_;
  Copy copy_;
  std::optional<Line> line_;
  bool is_asking_ = false;
  bool is_idle_ = false;  // It asks again only in case the other copy forgets the endings.
  int failures_ = 0;      // To ask it, in a row.
  std::set<std::string> safe_on_partner_;
  Nanos safe_at_ = Nanos::min();
  std::map<std::uint64_t, Wanted> wanted_;  // By id.
  std::optional<Regaining> regaining_;      // One of those.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::history
