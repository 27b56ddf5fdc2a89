// Moves copies, and hands shards to their local copies, by an operator's order; see
// journal/decisions/move.md.
//
// The nodes carry a handover through, or call it off, by themselves. So an interrupted run leaves
// every shard served, on one node or the other.
#pragma once

#include "admin/copy_move.h"

namespace tidemark::admin {

struct MoveWish {
  std::vector<std::string> names;  // Of shards, nodes or databases.
  std::string to;
  bool is_homeward = false;
  std::string from;  // The node whose copy is to go. At a source, only a local copy then moves.
  bool cancels = false;
};

struct Move {
  std::string shard;
  std::string from;
  std::string to;            // The same, if it is there already.
  std::uint64_t number = 0;  // Of the owner that it is to have.
  std::set<std::string> databases;
  bool is_done = false;  // It takes writes there.
};

struct MovePlan {
  std::string site;
  std::uint64_t epoch = 0;
  std::vector<Move> moves;
  std::vector<CopyMove> copies;        // These go before those,
  std::vector<CopyMove> later_copies;  // and these after.
  bool cancels = false;                // The first.
};

struct MoveEvents {
  OnStep on_step;
  // Stops the engines of these databases on these nodes, until `on_handovers_end`.
  std::function<Status(const std::set<std::string>& databases, const std::set<std::string>& nodes)>
      stop_engines;
  // Copies may move for hours after this, and a shard may be handed back meanwhile.
  std::function<void()> on_handovers_end = [] {};
};

std::set<std::string> databases_of(const config::Shard& shard);
Status check_site_can_move(const config::Config& config, const status::SiteStatus& status);

Result<MovePlan> plan_move(Desk& desk, const std::string& site, const MoveWish& wish);
// Leaves those nodes no shard and no copy.
Result<MovePlan> plan_drain(Desk& desk, const std::string& site,
                            const std::set<std::string>& nodes);
// Returns once every move is done, or else says which are not. Until a move can be quick, the
// shards serve on. The desk's etcd must be the site's.
Status carry_out(Desk& desk, MovePlan& plan, const MoveEvents& events);

}  // namespace tidemark::admin
