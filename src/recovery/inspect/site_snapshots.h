// What commands do with a whole site's named snapshots. One call at a time; destroying the object
// interrupts it. A creation that is interrupted in its last steps may leave all or part of a
// snapshot unconfirmed. Repeating it confirms the former, and replaces the latter.
#pragma once

#include "history/snapshot_list.h"
#include "inspect/committed_cut.h"
#include "inspect/moment.h"

namespace tidemark::inspect {

struct SnapshotOrder {
  std::string name;
  std::set<std::string> databases;  // None: all that the standby protects.
  std::optional<PointName> at;      // Or else at the committed cut.
  Nanos keep{};                     // Zero: until it is deleted.
  // It will be asked for by name. So refuse one that a silent copy may have for a deleted snapshot.
  bool needs_a_free_name = false;
  bool is_of_second_copies = false;  // The site is a promoted source, which commits among those.
  bool may_be_partial = false;       // It leaves out any database that its cut lacks.
  bool is_expendable = false;        // It ends sooner than let replication wait for disk space.
  Nanos lock{};                      // For so long, no order ends it.
  std::string backup_key;            // Its maker's name, if that has only this role.
};

// What a promoted source's second copies say as standbys. The owners then say nothing.
history::Answers of_second_copies(history::Answers answers);

class SiteSnapshots {
 public:
  SiteSnapshots(env::Env env, const config::Config& config, std::string site);

  void list(Callback<history::SnapshotList> done);
  // On every copy that has the cut, and at least one of each shard. Code EEXIST if the name is
  // taken.
  void create(SnapshotOrder order, Callback<Result<history::SnapshotStatus>> done);
  // Gives the list from before. A copy that is silent, or cannot store the deletion, is among its
  // problems, and hears of it later from the other.
  // Code ENOENT if there is none.
  void remove(const std::string& name, bool keeps_changes,
              Callback<Result<history::SnapshotList>> done);

 private:
  Status choose_volumes();
  void look();
  Status begin(const history::SnapshotList& listed);
  Status pin_the_past();
  Status hold_the_present();
  void agree_on_cut(const history::Lines& lines, const history::Answers& held);
  void pin(const history::Lines& lines, const history::proto::Pin& pin, const wire::CutName& cut);
  Status choose_databases(const history::Answers& pinned);
  void keep(const history::Lines& lines);
  void confirm(const history::SnapshotStatus& whole, Result<history::SnapshotStatus> outcome);
  // Of a shard that it needs and that is not among `lines`: why.
  Status check_every_shard(const history::Lines& lines) const;
  history::Lines those_that_agreed(const history::Lines& lines, const history::Answers& answers);
  using Problems = std::vector<std::string>;
  void delete_ids(const std::vector<std::uint64_t>& ids, bool keeps_changes,
                  Callback<Result<Problems>> done, int waits_for_room = 0);
  bool learns_later(const history::Line* line, const history::Lines& obeyed,
                    const history::proto::DeleteSnapshots& order);
  Result<history::Answer>& state_of(const history::Line* line);
  void retry(const Error& error);
  void finish(Result<history::SnapshotStatus> outcome);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  history::SiteLines lines_;
  history::Answers states_;

  // Of a creation.
  SnapshotOrder order_;
  std::map<std::string, config::Shard> wanted_;    // With just the volumes of its databases.
  std::map<std::string, std::string> objections_;  // By shard.
  std::set<std::string> needed_shards_;
  history::proto::NamedSnapshot about_;
  wire::CutName committed_in_etcd_;
  int attempts_ = 0;
  std::optional<CommittedCut> etcd_read_;
  std::unique_ptr<env::Timer> retry_timer_;
  std::unique_ptr<env::Timer> room_timer_;
  Callback<Result<history::SnapshotStatus>> on_created_;
};

}  // namespace tidemark::inspect
