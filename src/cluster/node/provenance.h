// Finds out whether shards that lack this folder's stamp are this group's. A trial's can have
// all the same names, but not the random ids of its runs and cuts, nor its promotions. The node
// must not act on such a folder before this ends: its epoch, its commit and its notes would spread.
//
// It asks the site's etcd and other nodes, round after round. The first row that fits decides.
//
//   the evidence                                                               | the folder
//   ---------------------------------------------------------------------------|-----------
//   the operator vouches for it                                                | is taken
//   its disk cannot be read                                                    | waits
//   someone knows its promotion, its committed cut or one of its runs          | is taken
//   it is a stranger                                                           | waits
//   the operator signed its epoch, and it is no older shard                    | is taken
//   the group is in a later epoch, in which it can only be an old disk         | is taken
//   someone is in an earlier epoch, or knows other runs or only earlier cuts   | waits
//   it missed the group's upgrade                                              | waits
//   it holds a promotion or a committed cut, and has never had a stamp         | waits
//   nobody answers, and it would serve or fence                                | waits
//   anything else                                                              | is taken
//
// A folder whose stamps all fit is in doubt only because etcd's list of folders is lost or silent.
// Unless someone knows it, it waits if it could be promoted, or if it holds a promotion.
#pragma once

#include "group/lines.h"
#include "node/stored_shards.h"
#include "notes/notes.pb.h"
#include "status/survey.h"

namespace tidemark::node {

// A file in the data folder. Whoever stamps the folder removes it.
inline constexpr const char* kTrustedFolder = "trust-this-folder";

class Provenance {
 public:
  enum class Doubt : std::uint8_t {
    kNeverStamped,  // As 0.1.0 left it.
    kLostItsStamp,  // A release that stamps folders has run on it.
    kOlder,         // One shard, from before stores had stamps. It may have been copied in.
    kStranger,      // It came from elsewhere, perhaps from a trial under the same authority.
    kUnlisted,      // Its stamps fit, but so would that trial's, and etcd cannot tell.
  };
  struct Question {
    Doubt doubt{};
    std::string shard;      // Empty: all, of which any one vouches for the others.
    std::string folder_id;  // With kUnlisted.
  };

  // `config` must outlive it. Reads the disk, which blocks. `done` runs from the loop, once the
  // folder may be taken.
  Provenance(env::Env env, const config::Config& config, const config::Node& self,
             Question question, Callback<> done);

 private:
  struct Findings {
    bool is_vouched_for = false;
    bool is_outdated = false;
    bool has_answer = false;
    bool is_group_upgraded = false;
    std::string objection;
  };

  Status read_shards();
  void ask();
  void ask_etcd(Callback<> done);
  void ask_notebook(const std::string& node, const std::string& shard, Callback<> done);
  void weigh_record(const std::string& who, const wire::SiteRecord& theirs, bool is_of_this_site);
  void weigh_note(const std::string& who, const std::string& shard, std::uint64_t epoch,
                  const wire::Position& position);
  void vouch();
  void conclude();
  std::string reason_to_wait() const;
  std::string reason_to_hold_unlisted() const;

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  Question question_;
  Callback<> done_;
  StoredShards shards_;
  wire::SiteRecord record_;  // The highest of theirs.
  Findings findings_;
  std::string logged_;
  std::optional<status::Survey> survey_;
  group::Lines lines_{env_};
  std::vector<std::unique_ptr<env::Channel>> channels_;
  std::unique_ptr<env::Timer> ask_timer_;
  std::unique_ptr<env::Timer> end_timer_;
  Lifetime round_;
};

}  // namespace tidemark::node
