// Keeps two runs of a promotion from beginning one epoch in two ways, though etcd may be gone: the
// nodes durably promise, and then accept, as in Paxos, before anyone acts.
//
// Every quorum has a copy of each shard. One without etcd also has all the copies of some shard, so
// it shares a node with every other quorum. etcd itself decides between two that both use it,
// unless it may have lost writes since: a run then needs the larger quorum too.
#pragma once

#include <set>
#include <string>

#include "status/site_status.h"

namespace tidemark::status {

// Commits have gone past the cut at which `epoch` would begin.
bool has_passed(const wire::SiteRecord& record, const wire::Epoch& epoch);
// It would promote `site` at a cut that commits have passed since its sender last looked.
bool is_late(const admin::proto::Request& order, const wire::SiteRecord& record,
             const std::string& site);

// The nodes that the larger quorum would lack, if all that have answered voted.
std::set<std::string> lacking_voters(const config::Config& config, const std::string& site,
                                     Answers answers);

// The nodes' answers to one proposal.
class Ballot {
 public:
  // `excused`: nodes that the operator has told the promotion to do without.
  Ballot(const config::Config& config, const std::string& site,
         const std::set<std::string>& excused, const Answers& answers);

  // The highest number that a node has promised to another run, if one refused for that.
  std::optional<std::uint64_t> outbid_by() const;
  // `etcd_doubt`: why etcd cannot rule an earlier promotion out. Empty if it can.
  Status check_quorum(std::string_view etcd_doubt) const;

  struct Turnout {
    std::set<std::string> absent;
    std::vector<std::string> uncovered_shards;
    bool has_whole_shard = false;
  };
  Turnout turnout() const;
  // An earlier run's proposal that may be in force, and so must be made again. Fails if only an
  // absent node could tell or serve. `record` is the highest that etcd or a node has.
  Result<std::optional<admin::proto::Proposal>> binding_proposal(
      const wire::SiteRecord& record) const;

 private:
  bool has_granted(const std::string& node) const;
  bool is_excused(const std::string& node) const;
  bool has_granted_in_step(const std::string& node, const std::string& shard) const;
  std::string describe(const std::set<std::string>& nodes) const;

  const config::Config& config_;
  const std::string& site_;
  const std::set<std::string>& excused_;
  const Answers& answers_;
};

}  // namespace tidemark::status
