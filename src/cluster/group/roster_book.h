// The latest rosters and marks of both sites that a node has heard of, in its file "rosters". Loop
// thread only.
//
// Invariant: a node of the source site follows a roster that makes it a member only once its disk
// holds that. So an owner that restarts never goes back to voters that it has left.
#pragma once

#include "env/env.h"
#include "group/rosters.h"

namespace tidemark::group {

class RosterBook {
 public:
  struct Events {
    Callback<> on_change;
    std::function<bool()> is_source;
  };

  RosterBook(env::Env env, const config::Node& node, Events events);

  // These block. An absent file has no rosters, and a damaged one gives code EBADMSG.
  static Result<Rosters> read(env::Disk& disk, const std::string& data_dir);
  Status load();  // The other nodes make up for a damaged file.

  const Rosters& all() const { return followed_; }
  // Those that say more than the node's edition. Only they are passed on.
  const Rosters& news() const { return news_; }
  std::uint64_t checksum() const { return checksum_; }  // Of those.

  proto::Request plain_request() const;  // It asks for no edition, and only for other rosters.

  void set_edition(const Edition& edition, const config::Config& config);
  void learn(const Rosters& rosters);  // Those that are signed, later, and allowed by that config.
  bool allows_rebuilds() const { return allows_rebuilds_; }
  void store();  // Tries again, if the last try failed.

 private:
  void follow(Rosters rosters);
  bool allows(const Roster& roster) const;
  bool drop_marks_of_strangers(Rosters& rosters) const;  // True if it had any.
  Rosters of_others(const Rosters& rosters) const;       // Raises the followed ones by those.
  Rosters beyond_the_edition(const Rosters& rosters) const;

  env::Env env_;
  config::Node node_;
  Events events_;
  Rosters of_edition_;
  std::map<std::string, std::string> site_of_;  // By node, in that edition.
  bool allows_rebuilds_ = false;
  Rosters latest_;
  Rosters followed_;
  Rosters news_;
  std::uint64_t checksum_ = 0;
  bool is_stored_ = true;
  bool is_storing_ = false;
  bool has_failed_ = false;
  std::unique_ptr<env::Worker> worker_;  // Made when it is first needed.
};

}  // namespace tidemark::group
