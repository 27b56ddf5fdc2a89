// A shard's folder on one node: its store, the state that the shard keeps in it, and its history.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "backlog/folder.h"
#include "config/config.h"
#include "env/loose_workers.h"
#include "env/worker_group.h"
#include "history/history_service.h"
#include "node/state.pb.h"
#include "rejoin/set_aside.h"
#include "repair/mender.h"
#include "store/store.h"

namespace tidemark::node {

class ShardDisk {
 public:
  // `on_failure` runs in a turn of its own, so it may close the store.
  ShardDisk(env::Env env, const config::Config& config, const config::Node& node,
            const config::Shard& shard, Callback<> on_progress, Callback<Error> on_failure,
            std::function<repair::Standing()> standing, history::HistoryServices& keepers);

  static std::string folder_of(const config::Node& node, const std::string& shard) {
    return node.data_dir + "/shards/" + shard;
  }
  bool exists() const;
  bool is_open() const { return store_ != nullptr && !is_opening_; }
  bool is_opening() const { return is_opening_; }
  // Makes the store if there is none. Blocks, so it is only for a node that serves nothing yet.
  Status open_now();
  // The same off the loop, however long the disk takes. An open store is closed first, as if by a
  // kill, which frees it of an earlier role's limits and observers. `meanwhile`, if any, runs on a
  // worker between the two. One call at a time.
  using Job = std::function<Status()>;
  void open(Job meanwhile, Callback<Status> done);
  // Gives the store to a role. False if one has had it since it was opened.
  bool take() { return !std::exchange(has_had_role_, true); }
  bool is_taken() const { return has_had_role_; }
  // For the parts of a role that use the disk. The role ends at once, and what they leave running
  // ends before the folder is next touched.
  env::Env loose_env() { return loose_.within(env_); }
  // Reads a backlog off the loop, and keeps it for take_backlog() while this store is open.
  void read_backlog(backlog::Wanted wanted, Callback<Status> done);
  std::optional<backlog::Folder> take_backlog(const backlog::Wanted& wanted);
  // Whether the node had a sign of replication when the store was opened. Only with that off.
  Result<bool> was_replicated() const { return was_replicated_; }
  // Its state was last stored by a release up to 0.2.1, when it was opened.
  bool is_of_an_earlier_release() const { return is_of_an_earlier_release_; }
  // The store gets the config's present volumes when it is next opened, as it is for a new role.
  void follow_config(const config::Node& node);
  const std::vector<store::VolumeSpec>& volumes() const { return options_.volumes; }

  // The adopted ones that held data when the store was opened; see node/found_data.h.
  const std::set<std::string>& occupied() const { return occupied_; }

  // As a copy that receives, it has been seen to lack no commit. So this is no old folder, and its
  // journal and checksums may be applied to adopted files.
  void note_in_step();
  bool has_been_in_step() const { return has_been_in_step_; }

  store::Store& store() const { return *store_; }
  history::HistoryService& history() const { return *history_; }
  const repair::Mender& mender() const { return *mender_; }
  proto::ShardState& state() { return state_; }
  const proto::ShardState& state() const { return state_; }
  void save_state(Callback<> done);

  const std::string& folder() const { return folder_; }
  std::string backlog_folder(std::uint64_t epoch) const;
  Job backlog_removal() const;
  // Off the loop, and in order. Opening the store again waits for the job, or drops it.
  void run(Job job, Callback<Status> done);
  // Null unless a rejoin has something to set aside. It watches the store in every role.
  const std::shared_ptr<rejoin::SetAside>& set_aside() const { return set_aside_; }
  // Whether a later birth has replaced the file that held this volume.
  bool has_other_file(const ship::proto::Volume& volume) const;
  // A promotion may lose such a birth, and go on with the earlier volume. No journal tells what the
  // new file lacks of that, so it must be compared in full, and is then that volume's file again.
  void begin_refill();  // As it enters an epoch with no cut.
  bool needs_refill(const ship::proto::Volume& volume) const;
  void end_refill();  // With each cut that it stores.
  // Notes in the state that the copy's image is now at `lsn`, if it had been setting aside.
  void end_fork(Lsn lsn);
  // Sets aside what the records from `lsn` on overwrite of its image of `epoch`, until end_fork().
  void keep_unpromoted(std::uint64_t epoch, Lsn lsn);
  // The same for a local copy that may hold writes which a restore has given up.
  void keep_writes_of_lost_disk();
  // These note a restore in the state. From the next opening, what it overwrites is set aside.
  void begin_rebuild();
  void abandon_rebuild();
  bool is_half_rebuilt() const;
  // Sets extents of withheld volumes aside, durably, while this store is open. What was set aside
  // of a place earlier in the epoch stays.
  using Keep = Callback<std::vector<Extent>, Callback<Status>>;
  Keep keep_for_carry_back();

 private:
  struct Opened;

  static Result<Opened> open_files(env::Env env, const store::Options& options, bool replicates);
  env::Env store_env();
  void recover(Job meanwhile, Callback<Status> done);
  Status adopt(Result<Opened> opened);
  void keep_in(const std::string& folder, Lsn lsn);
  std::string lost_disk_folder() const;
  void watch_fork();
  void watch_rebuilds();
  std::shared_ptr<rejoin::SetAside> watch(const proto::Rebuild& rebuild);

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  std::string shard_;
  store::Options options_;
  const std::string& folder_ = options_.folder;
  Callback<> on_progress_;
  Callback<Error> on_failure_;
  std::function<repair::Standing()> standing_;
  history::HistoryServices& keepers_;
  std::optional<env::WorkerGroup> workers_;  // Of the store, the mender and the history.
  std::unique_ptr<env::Worker> errands_;     // One of those, made when it is first needed.
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<repair::Mender> mender_;
  std::unique_ptr<history::HistoryService> history_;  // While there is a store.
  history::HistoryService::DrillNotes drill_notes_;   // While there is none.
  std::shared_ptr<rejoin::SetAside> set_aside_;
  std::shared_ptr<rejoin::SetAside> unpromoted_;
  std::set<std::string> occupied_;
  Result<bool> was_replicated_;
  std::optional<backlog::Folder> backlog_;
  env::LooseWorkers loose_{env_.loop};
  bool is_of_an_earlier_release_ = false;
  bool has_had_role_ = false;
  bool has_been_in_step_ = false;
  proto::ShardState state_;
  bool is_opening_ = false;
  std::unique_ptr<env::Worker> opener_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
