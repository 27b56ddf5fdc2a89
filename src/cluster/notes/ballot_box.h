// One node's votes on who owns shards, and the service that takes them; see poll.h.
//
// Invariant: a promise or an acceptance is durable before it is answered, and no ballot below a
// promise is taken. A lost or damaged file leaves the node blank, which its answers show.
#pragma once

#include <map>

#include "notes/votes.pb.h"
#include "wire/callers.h"

namespace tidemark::notes {

inline constexpr const char* kVotesService = "votes";
inline constexpr std::uint32_t kVotesVersion = 1;

inline bool is_below(const proto::Ballot& a, const proto::Ballot& b) {
  return std::pair(a.number(), a.proposer()) < std::pair(b.number(), b.proposer());
}

class BallotBox {
 public:
  struct Events {
    std::function<const wire::Epoch&()> epoch;
    std::function<std::string(const std::string& node)> site_of;  // Empty if it is no node.
    std::function<bool(const std::string& shard)> has_shard;
  };

  // Loads or makes the file at `path`, which blocks. If there is none, the node casts a first vote
  // for the owner of each shard in `inherited`: its disk is from a release that took no votes.
  BallotBox(env::Env env, std::string path, const std::vector<std::string>& inherited,
            Events events);

 private:
  void load(const std::vector<std::string>& inherited);
  void on_request(wire::CallerId caller, const proto::ToVoter& request);
  bool is_ready_for(const proto::ToVoter& request) const;
  Bytes content() const;
  void save();

  using Answers = std::map<wire::CallerId, proto::FromVoter>;

  env::Env env_;
  std::string path_;
  Events events_;
  proto::Votes votes_;
  Answers owed_;  // Until the next save has ended. A caller waits only for its last one.
  bool is_changed_ = false;
  bool is_saving_ = false;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
  wire::Callers<proto::ToVoter> callers_;
};

}  // namespace tidemark::notes
