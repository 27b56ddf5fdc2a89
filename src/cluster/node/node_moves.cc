// The order to hand shards over. A node takes it for those that it serves, and the leader for those
// whose nodes are away.
#include "group/companions.h"
#include "node/node.h"

namespace tidemark::node {
namespace {

std::string flaw_in(const admin::proto::Moves& order, const config::Config& config,
                    const wire::Epoch& epoch, const config::Shard& shard) {
  const std::string heir = group::Placement(config, epoch, shard).lasting_copy();
  if (heir.empty()) return "it has no local copy: set replication.source_copies to 2";
  if (order.to().at(shard.name).node() != heir) return "its local copy is on " + heir;
  for (const std::string& other : group::companions_of(config, epoch, shard)) {
    if (!order.to().contains(other)) return "it shares a database with " + other + ": name both";
  }
  return "";
}

}  // namespace

Status Node::hand_over(const admin::proto::Moves& order, const std::string& from) {
  if (!source_) return fail("site {} is not the source", self_.site);
  const wire::Epoch& epoch = record().epoch();
  takeover::TakeoverLeader* takeover_leader = source_->station().takeover_leader();
  auto serves = [this](const std::string& name) {
    return shards_.contains(name) && shards_.at(name)->is_present();
  };
  std::vector<std::string> taken;
  for (const auto& [name, shard] : config_.shards) {
    const auto to = order.to().find(name);
    if (to == order.to().end() || to->second.number() != wire::owner_number(epoch, name) + 1) {
      continue;
    }
    auto prospect = takeover_leader != nullptr ? takeover_leader->prospect_of(name) : std::nullopt;
    if (serves(name)) prospect = {shards_.at(name)->obstacle_to_handover()};
    if (!prospect || prospect->is_handing_over) continue;
    std::string why = flaw_in(order, config_, epoch, shard);
    if (why.empty()) why = prospect->obstacle;
    if (why.empty() && !membership_->problem().empty()) why = "this node " + membership_->problem();
    if (why.empty() && keeper_.expects_a_removal()) why = "a reload that removes is under way";
    if (!why.empty()) return fail("shard {} cannot be handed over, as {}", name, why);
    taken.push_back(name);
  }
  for (const std::string& name : taken) {
    env_.log.info("{} orders {} to be handed over to {}", from, name, order.to().at(name).node());
    serves(name) ? shards_.at(name)->hand_over() : takeover_leader->order_handover(name);
  }
  return {};
}

}  // namespace tidemark::node
