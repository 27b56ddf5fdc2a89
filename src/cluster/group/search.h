// Finds the config to start on for a node that has stored none: one that is new, has lost its disk,
// or was left by 0.1.0. A node that misses a file, or was removed, looks for a later one. It tries
// until it has one, and says in the log what it waits for.
//
// An accepted config comes first. Failing that, a host's file will do only if it changes nothing
// that this node's disks or the site record hold.
#pragma once

#include "group/follower.h"
#include "group/lines.h"

namespace tidemark::group {

// A file in the data folder: the operator's word that the group has never had replication on.
inline constexpr const char* kNeverReplicated = "never-replicated";
inline constexpr const char* kHasBeenReplicated =
    "its site has been replicated, so it cannot serve with replication.enabled = false: turn that "
    "on again, and restart this node";

// Its disks hold exactly what its file gives it, so it need not keep its clients waiting.
bool may_start_on_its_file(env::Disk& disk, const Seat& seat, Follower& follower);

class Search {
 public:
  struct Stored {
    Edition edition;                // It counts as found.
    std::set<std::string> missing;  // Volumes whose files it wants in the data folder.
  };

  // The seat's file is valid, unless an edition is stored. `done` gets an accepted edition or a
  // draft, and may destroy this.
  Search(env::Env env, const Seat& seat, Follower& follower, Callback<Edition> done,
         std::optional<Stored> stored = {}, bool has_damaged_one = false);

  const Edition* stored() const { return stored_ ? &stored_->edition : nullptr; }

  const std::string& obstacle() const { return logged_; }  // Empty at first.

 private:
  struct Findings {
    std::vector<Edition> here;   // From the node's own site.
    std::vector<Edition> there;  // A deposed site may hold one that the source never had.
    std::optional<wire::SiteRecord> record;  // None if etcd is silent.
    Follower::Epochs served;                 // Read only if its file has a shard that is no member.
  };

  void ask();
  Result<Edition> choose_for_damaged_one(const Edition& latest) const;
  void ask_etcd(Callback<> done);
  void ask_about_outsiders(Callback<> done);
  std::vector<std::string> choose_peers();
  void learn_nodes(const Edition& edition);
  Result<Edition> choose();
  Result<Edition> choose_for_missing_files(const Edition& latest) const;
  std::vector<std::string> unheard_sources(const config::Config& config) const;
  Status check_never_replicated() const;
  bool gives_a_missing_file_a_path(const config::Config& config) const;
  Status check_accepted(const Edition& edition) const;
  bool is_run_by_all_others(const Edition& draft) const;
  Status check_draft(const Edition& draft) const;

  env::Env env_;
  const Seat& seat_;
  Follower& follower_;
  Callback<Edition> done_;
  std::optional<Stored> stored_;
  bool has_damaged_one_;
  Findings findings_;                         // Of this round.
  std::set<std::string> heard_;               // Nodes that have sent their config, in any round.
  std::set<std::string> answering_;           // In the last round.
  std::map<std::string, std::string> added_;  // The sites of nodes that the host's file lacks.
  Nanos peers_due_at_ = Nanos::min();
  Nanos time_with_peers_ = 1s;
  std::map<std::string, std::uint64_t> fingerprint_of_;  // By node: of what it last ran on.
  std::string logged_;
  Lines lines_{env_};
  std::unique_ptr<env::Timer> timer_;
  Lifetime round_;
};

}  // namespace tidemark::group
