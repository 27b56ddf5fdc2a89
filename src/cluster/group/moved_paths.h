// A node cannot give up an adopted path while it runs, and a copied file leaves no sign that it has
// moved. So a node that adopts any asks for a later config before it opens one.
#pragma once

#include "group/follower.h"

namespace tidemark::group {

// None if it adopts nothing in `stored`.
std::vector<std::string> peers_to_ask_for_paths(const Seat& seat, const config::Config& stored);
// Blocks. Whether `later` has one of its adopted volumes in another file, which exists.
bool moves_an_adopted_volume(env::Disk& disk, const Seat& seat, const config::Config& stored,
                             const Edition& later);

}  // namespace tidemark::group
