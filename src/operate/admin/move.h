// Hands shards to their local copies, by an operator's order; see journal/decisions/move.md.
//
// The nodes carry a handover through, or call it off, by themselves. So an interrupted run leaves
// every shard served, on one node or the other.
#pragma once

#include "admin/desk.h"

namespace tidemark::admin {

struct MoveWish {
  std::vector<std::string> names;  // Of shards, nodes or databases.
  std::string to;
  bool is_homeward = false;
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
};

struct MoveEvents {
  std::function<void(const std::string&)> on_step;  // For people.
  // Stops the engines of these databases on these nodes, until the move has ended.
  std::function<Status(const std::set<std::string>& databases, const std::set<std::string>& nodes)>
      stop_engines;
};

Result<MovePlan> plan_move(Desk& desk, const std::string& site, const MoveWish& wish);
// Returns once every move is done, or else says which are not. Until a move can be quick, the
// shards serve on.
Status carry_out(Desk& desk, MovePlan& plan, const MoveEvents& events);

}  // namespace tidemark::admin
