#include "node/lookout.h"

#include <algorithm>

#include "base/rules.h"
#include "group/marks.h"
#include "group/placement.h"
#include "group/racks.h"
#include "group/rebuilds.h"

namespace tidemark::node {
namespace {

using admin::proto::ShardStatus;

constexpr group::Lines::Patience kPatience{.in_all = 1s};

}  // namespace

Lookout::Lookout(env::Env env, const config::Config& config, const config::Node& self,
                 const Node& node, const group::RosterBook& book)
    : env_(env), config_(config), self_(self), node_(node), book_(book) {}

// One that is missed stays among them, as the order of nodes may yet make it a third voter.
std::vector<std::string> Lookout::watched() const {
  std::set<std::string> nodes;
  for (const auto& [name, shard] : config_.shards) {
    if (!config_.has_copy_on(name, self_)) continue;
    for (const std::string& member : config_.copies_of(shard, self_.site)) nodes.insert(member);
    nodes.insert(group::third_voter_in(config_, node_.record().epoch(), shard, self_.site));
  }
  for (const auto& [node, since] : missed_since_) nodes.insert(node);
  std::erase_if(nodes,
                [&](auto& node) { return node == self_.name || !config_.nodes.contains(node); });
  return {nodes.begin(), nodes.end()};
}

void Lookout::look() {
  if (std::exchange(is_looking_, true)) return;
  const std::vector<std::string> nodes = watched();
  lines_.ask(nodes, book_.plain_request(), kPatience, [this, nodes](const group::Replies& replies) {
    is_looking_ = false;
    const auto before = std::exchange(missed_since_, {});
    for (const std::string& node : nodes) {
      if (replies.contains(node)) continue;
      missed_since_[node] = before.contains(node) ? before.at(node) : env_.clock.steady();
    }
  });
}

std::map<std::string, Nanos> Lookout::missed() const {
  std::map<std::string, Nanos> missed;
  for (const auto& [node, since] : missed_since_) missed[node] = env_.clock.steady() - since;
  return missed;
}

bool Lookout::has_given_up_on(const std::string& node) const {
  const std::optional<Nanos>& delay = config_.failover.rebuild_after;
  return delay && missed_since_.contains(node) &&
         env_.clock.steady() - missed_since_.at(node) >= *delay;
}

Result<Bytes> Lookout::sign(const group::Roster& draft) const {
  const wire::Epoch& epoch = node_.record().epoch();
  const std::string& successor = group::successor_in(draft);
  if (!config_.failover.rebuild_after) return fail("the config of {} forbids it", self_.name);
  if (!book_.allows_rebuilds()) {
    return fail("{} runs on its own file, not on the group's config: run `tidemark reload`",
                self_.name);
  }
  auto other_view = [&] {
    return fail("{} does not see the shard as the leader does", self_.name);
  };
  if (!config_.shards.contains(draft.shard()) || !config_.nodes.contains(successor) ||
      config_.nodes.at(successor).site != self_.site ||
      !group::keeps_two_copies(config_, node_.record(), self_.site)) {
    return other_view();
  }
  const config::Shard& shard = config_.shards.at(draft.shard());
  const std::string absent = draft.joiner().empty()
                                 ? group::third_voter_in(config_, epoch, shard, self_.site)
                                 : draft.leaver();
  const group::Roster own = group::draft_rebuild(config_, epoch, shard, absent, successor);
  if (absent.empty() || own.SerializeAsString() != draft.SerializeAsString() ||
      !config::seats_of(shard, self_.site).extra.empty() ||
      std::ranges::count(own.members(), successor) > 0 ||
      group::Placement(config_, epoch, shard).owner() == absent) {
    return other_view();
  }
  if (group::is_marked(book_.all(), successor, group::Mark::DRAINED)) {
    return fail("{} is drained", successor);
  }
  if (successor != self_.name) TRY(check_as_witness(draft, absent));
  return env_.network.sign(group::terms_of(draft));
}

Status Lookout::check_as_witness(const group::Roster& draft, const std::string& absent) const {
  const config::Shard& shard = config_.shards.at(draft.shard());
  const bool is_a_better_voter =
      draft.joiner().empty() && group::copies_beside(config_, shard, draft.third()) <
                                    group::copies_beside(config_, shard, absent);
  if (!is_a_better_voter && !has_given_up_on(absent) && rule_holds("rebuild-only-what-is-missed")) {
    return fail("{} has not missed it for long enough", self_.name);
  }
  if (group::is_marked(book_.all(), absent, group::Mark::STOPPED) &&
      rule_holds("a-planned-stop-heals-nothing")) {
    return fail("it was stopped on purpose");
  }
  const bool is_source = node_.record().epoch().source_site() == self_.site;
  const admin::proto::NodeStatus status = node_.status({});
  const auto copy = std::ranges::find_if(status.shards(), [&](const ShardStatus& one) {
    return one.name() == draft.shard() && !one.is_absent();
  });
  if (copy == status.shards().end() ||
      copy->phase() != (is_source ? ShardStatus::SERVING : ShardStatus::RECEIVING)) {
    return fail("the copy on {} is not at work", self_.name);
  }
  // One voter changes at a time.
  if (draft.joiner().empty() && !copy->local_copy().has_settled_voters()) {
    return fail("the voters have yet to decide for {}", self_.name);
  }
  return {};
}

}  // namespace tidemark::node
