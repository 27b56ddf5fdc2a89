// What the command line does with a whole site's drill and history. One call at a time; destroying
// the object interrupts it, and a start that is interrupted before its last step leaves nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "history/snapshot_list.h"
#include "inspect/committed_cut.h"
#include "inspect/drill_key.h"
#include "inspect/timetable.h"

namespace tidemark::inspect {

struct DrillStatus {
  history::proto::Point point;                 // Of the drill, unless node_of is empty.
  std::map<std::string, std::string> node_of;  // By shard: where it runs at that point.
  std::map<std::string, std::string> id_of;    // By shard, as proto::Drill has it.
  std::set<std::string> lacking_volumes;  // Of those shards, though they were whole at that cut.
  std::set<std::string> later_volumes;    // Of those shards too, which were not.
  bool is_whole = false;                  // Every shard of its cut has it, and no copy has another.
  bool is_listed = false;                 // Its cut is one of `points`, and has that date.
  std::uint64_t written_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::size_t silent_copies = 0;
  std::set<std::string> silent_runners;       // The nodes of those that have started a part of it.
  std::vector<std::string> problems;          // Copies that are silent, or whose drill has ended.
  std::vector<history::proto::Point> points;  // As Timetable lists them.
  std::vector<history::proto::Point> partial_points;
  std::uint64_t history_bytes = 0;

  std::string export_name(const std::string& shard, const std::string& volume) const;
};

// A point that has been checked for a promotion, and what it lacks of today's group.
struct Reservation {
  history::proto::Point point;
  std::set<std::string> lacking_shards;
  std::set<std::string> lacking_volumes;                   // Those of `lacking_shards` too.
  std::pair<std::int64_t, std::int64_t> named_by_unix_ms;  // The first and last time that name it.
  std::vector<history::proto::Point> partial_points;
};

class SiteDrill {
 public:
  SiteDrill(env::Env env, const config::Config& config, std::string site);

  void inspect(Callback<DrillStatus> done);
  // At the committed cut, or at a point of the history. A whole drill of just that is left as it
  // is, and any other is replaced. Fails if something was written to either, or a silent
  // node has a part. Fails with code EOWNERDEAD if etcd cannot rule that out.
  void start(std::optional<PointName> at, Callback<Result<DrillStatus>> done);
  // The same for a writable clone of a snapshot, which always replaces another drill.
  void start_from(const history::SnapshotStatus& snapshot, Callback<Result<DrillStatus>> done);
  // From now on start() fails with this, rather than replace a drill.
  void forbid_replacing(Error refusal) { refusal_ = std::move(refusal); }
  void do_without_etcd() { needs_etcd_ = false; }  // From now on start() ignores that doubt.
  // On every copy that answered inspect(). Without `may_discard`, not where something was written.
  void stop(bool may_discard, Callback<Status> done);
  // Finds the point, which must not be partial, has its layers checked and keeps them for some
  // minutes, for a promotion. One copy of each shard is enough, once it is in step.
  // A promotion needs `is_pledge`; see Window::pledge().
  void reserve(PointName at, bool is_pledge, Callback<Result<Reservation>> done);
  // After a promotion that has put nothing to the vote. A copy that is silent keeps its pledge.
  void end_pledge(Callback<> done);

 private:
  const history::proto::State* state_of(std::size_t line) const;
  void describe(Callback<DrillStatus> done);  // As inspect(), by the copies alone.
  DrillStatus summarize() const;
  void stop_on_copies(bool may_discard, Callback<Status> done);
  bool is_any_silent() const;
  void tell_etcd(const DrillStatus& status);
  Result<history::Lines> choose_copies(const history::proto::Point* past) const;
  Timetable timetable() const;
  std::vector<std::string> shards_of(const history::proto::Point* past) const;
  bool is_still_to_come(const history::proto::Point& point) const;  // On some copy that is in step.
  bool shows_the_present(const DrillStatus& drill) const;
  std::uint64_t newest_whole_cut() const;
  bool holds_past(std::size_t line, const history::proto::Point& past) const;
  void begin(const DrillStatus& status);
  void agree_on_cut(const history::Lines& lines);
  void pin(const history::Lines& lines, const history::proto::Pin& pin, const wire::CutName& cut);
  void export_views(const history::Lines& lines);
  void tell_the_other_copies(const DrillStatus& status);
  void add_missing_parts(DrillStatus& status) const;
  Status check_holders();
  void await_holders(bool is_pledge, Callback<Status> done);
  history::Lines lines_where(
      absl::FunctionRef<bool(const history::proto::State&)> is_concerned) const;
  void reserve_on(const history::Lines& lines, history::proto::Request order,
                  Callback<Status> done);
  void retry(const Error& error);
  void finish(Result<DrillStatus> outcome);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  history::SiteLines lines_;
  history::Answers states_;
  std::optional<history::SnapshotStatus> original_;
  std::optional<PointName> at_;
  std::optional<history::proto::Point> past_;  // That `at_` names.
  std::uint64_t present_cut_ = 0;              // Of every shard, when start() began.
  Reservation reservation_;
  std::set<std::string> held_in_step_;  // The shards that were seen so since reserve().
  std::optional<Error> refusal_;
  DrillKey key_{env_};
  Result<DrillKey::Nodes> keyed_runners_;  // As of the last inspect(), if a copy was silent.
  bool needs_etcd_ = true;
  int attempts_ = 0;
  Nanos patient_until_{};  // With a disk that hangs.
  wire::CutName committed_in_etcd_;
  std::optional<CommittedCut> etcd_read_;
  std::unique_ptr<env::Timer> wait_timer_;
  Callback<Result<DrillStatus>> on_started_;
};

}  // namespace tidemark::inspect
