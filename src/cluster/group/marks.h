// What the group remembers of single nodes: that one is drained, or was stopped on purpose. Marks
// travel with the rosters, and only rise. Does no I/O.
#pragma once

#include <set>

#include "group/rosters.h"

namespace tidemark::group {

using proto::Mark;

const Mark* find_mark(const Rosters& rosters, const std::string& node,
                      Mark::Kind kind);  // Or null.
bool is_marked(const Rosters& rosters, const std::string& node, Mark::Kind kind);
std::set<std::string> drained_nodes(const Rosters& rosters);
bool is_news(const Rosters& rosters, const Mark& mark);
bool raise(Rosters& rosters, const Mark& mark);  // True if that was news.

// The one after that which `known` has, signed by this process.
Result<Mark> next_mark(env::Network& network, const Rosters& known, const std::string& node,
                       Mark::Kind kind, bool is_set);
Status check_warrant(env::Network& network, const Mark& mark);

// Fails if `next` gives a drained node a copy that it lacks in `running`. Both have been seated.
Status check_spares_the_drained(const config::Config& running, const config::Config& next,
                                const Rosters& known);

}  // namespace tidemark::group
