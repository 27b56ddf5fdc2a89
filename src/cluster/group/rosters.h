// Which nodes hold a shard, once the order of nodes no longer says. Does no I/O.
//
// A roster replaces one member by a joiner, in stages. Rosters only rise, so all who hear of the
// same ones agree. See journal/decisions/rosters.md.
#pragma once

#include "group/lines.h"
#include "group/rosters.pb.h"
#include "wire/common.pb.h"

namespace tidemark::group {

using proto::Roster;
using proto::Rosters;

inline constexpr const char* kRostersKey = "rosters";
inline constexpr std::uint32_t kRostersFormat = 1;

std::uint64_t version_of(const Roster& roster);             // As in config::Seats.
std::vector<std::string> members_of(const Roster& roster);  // At its stage.
bool outranks(const Roster& a, const Roster& b);
const Roster* find_roster(const Rosters& rosters, const std::string& site,
                          const std::string& shard);  // Or null.
bool raise(Rosters& rosters, const Roster& roster);   // True if that was news.
std::uint64_t checksum_of(const Rosters& rosters);    // Zero if there are none.

Bytes terms_of(Roster roster);  // What is signed.
Status add_warrant(env::Network& network, Roster& roster);
// Fails unless an operator has signed it, or the two nodes that group/rebuilds.h names.
Status check_warrant(env::Network& network, const Roster& roster);
// Raises `rosters` by the rosters and marks of `news` that are rightly signed.
bool raise_by_signed(env::Network& network, Rosters& rosters, const Rosters& news);
// For a command. What two nodes agree on needs no signature, as the authority may have been
// replaced.
void raise_by_replies(env::Network& network, Rosters& rosters, const Replies& replies);
Rosters unpack_rosters(const Bytes& bytes);  // None if they cannot be parsed.

// Gives the shards the seats that later rosters call for. Nodes that the config lacks are replaced.
void seat(config::Config& config, const Rosters& rosters);
// The same from the beginning, with the packed rosters of the config's edition first.
void reseat(config::Config& config, const Bytes& of_edition, const Rosters& rosters);
// The move that these seats show, without what only its order has. None unless one is under way.
std::optional<Roster> move_under_way(const config::Shard& shard, const std::string& site);
// The beginning of the shard's next order: its serial, members and third voter.
Roster next_roster(const config::Config& config, const config::Shard& shard,
                   const std::string& site);

// What the edition of `next` must say, so that no copy leaves a node which stays, and no second
// copy comes to a drained one. `running` has been seated by `known`.
Rosters keep_copies(const config::Config& running, const Rosters& known, const wire::Epoch& epoch,
                    const config::Config& next);

// Whether the shard has come to the roster's leaver since the order, by a handover or a promotion.
bool is_overtaken(const config::Config& config, const wire::Epoch& epoch, const Roster& roster);

}  // namespace tidemark::group
