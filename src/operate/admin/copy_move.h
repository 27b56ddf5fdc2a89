// Orders copies to move to other nodes of their site, and watches; see group/rosters.h.
//
// The site's leader carries an order through. So an interrupted run leaves each move going on, and
// the same command takes the watch up again.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

struct CopyMove {
  std::string shard;
  std::string from;
  std::string to;
  bool is_done = false;
};
using OnStep = std::function<void(const std::string&)>;  // For people.

// `shard`, and those on the same nodes of the site that share a database with it or with another
// of these.
std::set<std::string> neighbouring_kin(const config::Config& config, const config::Shard& shard,
                                       const std::string& site);
// Fails if no copy of the site could move now.
Status check_copies_can_move(const config::Config& config, const std::string& site,
                             const status::Answers& answers);

// These use the etcd of the desk, which must be the site's. The seats of `config` follow.
// A node is filled from one place at a time. It watches for as long as copies are being made.
Status move_copies(Desk& desk, config::Config& config, const std::string& site,
                   std::vector<CopyMove>& moves, const OnStep& on_step);
// Fails for a move whose joiner has become a member.
Status cancel_copy_moves(Desk& desk, config::Config& config, const std::string& site,
                         std::vector<CopyMove>& moves);

}  // namespace tidemark::admin
