// Chooses the nodes that get new copies, for a drain or a rebuild. Does no I/O.
#pragma once

#include <set>

#include "group/rosters.h"

namespace tidemark::admin {

// Shards that go everywhere together: they share a database, and are on the same nodes.
struct Party {
  std::set<std::string> shards;
  std::vector<std::string> members;  // At a source, the owner is the first.
  std::uint64_t bytes = 0;           // The size of their volumes.
  std::uint64_t room = 0;            // That a new copy of them needs.
  std::optional<group::Roster> under_way;
};

class Placer {
 public:
  // Of two nodes that are otherwise alike, the lower goes first.
  using Rank = std::function<std::int64_t(const std::string& node)>;

  // A node whose stock is not among `stocks` is taken to have room. `config` outlives it.
  Placer(const config::Config& config, const std::string& site, const wire::Epoch& epoch,
         const group::Replies& stocks);

  const std::vector<Party>& parties() const { return parties_; }  // The largest first.
  std::uint64_t served_by(const std::string& node) const;

  // One of `nodes` that has room, and is no member. Another rack than that of `stayer` comes first,
  // then `rank`, and then the least load. `stayer` may be empty.
  Result<std::string> choose(const Party& party, const std::set<std::string>& nodes,
                             const std::string& stayer, const Rank& rank) const;
  // Later choices count with these.
  void note_copy(const Party& party, const std::string& from, const std::string& to);
  void note_handover(const Party& party, const std::string& to) { served_[to] += party.bytes; }

 private:
  const config::Config& config_;
  std::vector<Party> parties_;
  std::map<std::string, std::uint64_t> held_;  // Bytes, by node.
  std::map<std::string, std::uint64_t> served_;
  std::map<std::string, std::uint64_t> free_;
};

}  // namespace tidemark::admin
