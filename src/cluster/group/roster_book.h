// The latest rosters of both sites that a node has heard of, in its file "rosters". Loop thread
// only.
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

  void set_edition(const Bytes& its_rosters);
  void learn(const Rosters& rosters);  // Those that are signed, and later.
  void store();                        // Tries again, if the last try failed.

 private:
  void follow(Rosters rosters);
  Rosters of_others(const Rosters& rosters) const;  // Raises the followed ones by those.
  Rosters beyond_the_edition(const Rosters& rosters) const;

  env::Env env_;
  config::Node node_;
  Events events_;
  Rosters of_edition_;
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
