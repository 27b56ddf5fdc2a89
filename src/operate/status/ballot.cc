#include "status/ballot.h"

#include <algorithm>

#include "base/rules.h"
#include "group/placement.h"
#include "wire/members.h"
#include "wire/pack.h"

namespace tidemark::status {

bool has_passed(const wire::SiteRecord& record, const wire::Epoch& epoch) {
  // A detach gives up the whole image with no commit.
  if (epoch.has_newest_cut() && !record.members().has_whole()) return true;
  const wire::CutName& cut = epoch.has_newest_cut() ? epoch.newest_cut() : epoch.parent_cut();
  return wire::cut_of(record.committed()) != wire::cut_of(cut) &&
         wire::lowest_live_number(record) > cut.number();
}

bool is_late(const admin::proto::Request& order, const wire::SiteRecord& record,
             const std::string& site) {
  const std::uint64_t now = record.epoch().number();
  return order.enter().source_site() == site && order.enter().number() > now &&
         order.known().epoch().number() == now &&
         wire::lowest_live_number(record) > wire::lowest_live_number(order.known()) &&
         has_passed(record, order.enter());
}

std::set<std::string> lacking_voters(const config::Config& config, const std::string& site,
                                     Answers answers) {
  for (auto& [node, answer] : answers.nodes) answer.mutable_vote()->set_is_granted(true);
  const Ballot::Turnout turnout = Ballot(config, site, {}, answers).turnout();
  return turnout.has_whole_shard ? std::set<std::string>{} : turnout.absent;
}

Ballot::Ballot(const config::Config& config, const std::string& site,
               const std::set<std::string>& excused, const Answers& answers)
    : config_(config), site_(site), excused_(excused), answers_(answers) {}

bool Ballot::has_granted(const std::string& node) const {
  return answers_.nodes.contains(node) && answers_.nodes.at(node).vote().is_granted();
}

bool Ballot::is_excused(const std::string& node) const {
  return excused_.contains(node) && !has_granted(node);
}

// A copy that lacks the cut may be on an old or empty disk, which has forgotten its votes.
bool Ballot::has_granted_in_step(const std::string& node, const std::string& shard) const {
  return has_granted(node) && std::ranges::any_of(answers_.nodes.at(node).shards(),
                                                  [&](const admin::proto::ShardStatus& copy) {
                                                    return copy.name() == shard &&
                                                           copy.is_in_step();
                                                  });
}

std::string Ballot::describe(const std::set<std::string>& nodes) const {
  std::string text;
  for (const std::string& node : nodes) {
    const auto answer = answers_.nodes.find(node);
    text += fmt::format("\n  {}: {}", node,
                        answer == answers_.nodes.end() ? answers_.silent.at(node)
                                                       : answer->second.vote().problem());
  }
  return text;
}

std::optional<std::uint64_t> Ballot::outbid_by() const {
  std::optional<std::uint64_t> highest;
  for (const auto& [node, answer] : answers_.nodes) {
    if (answer.vote().is_granted() || !answer.vote().problem().empty()) continue;
    highest = std::max(highest.value_or(0), answer.vote().memory().promised());
  }
  return highest;
}

Ballot::Turnout Ballot::turnout() const {
  Turnout turnout;
  auto& [absent, uncovered, has_whole_shard] = turnout;
  for (const auto& [name, shard] : config_.shards) {
    if (!wire::is_member(answers_.highest, name)) continue;
    bool is_covered = false;
    bool is_whole = true;
    for (const std::string& node : config_.copies_of(shard, site_)) {
      if (is_excused(node)) continue;
      if (!has_granted(node)) absent.insert(node);
      const bool counts = has_granted_in_step(node, name);
      is_covered |= counts;
      is_whole &= counts;
    }
    // While a copy moves, the one that leaves may be the last to hold the cut.
    if (const config::Seats& seats = config::seats_of(shard, site_);
        !seats.former.empty() && !is_excused(seats.extra)) {
      if (!has_granted(seats.extra)) absent.insert(seats.extra);
      is_covered |= has_granted_in_step(seats.extra, name);
      is_whole &= has_granted(seats.extra);
    }
    if (!is_covered) uncovered.push_back(name);
    has_whole_shard |= is_whole;
  }
  return turnout;
}

Status Ballot::check_quorum(std::string_view etcd_doubt) const {
  const auto [absent, uncovered, has_whole_shard] = turnout();
  if (!uncovered.empty() && rule_holds("promote-only-with-every-shard")) {
    return fail("no node that holds the cut of {} has stored the promotion: run this again{}",
                name_a_few(uncovered), describe(absent));
  }
  if (etcd_doubt.empty() || has_whole_shard || absent.empty() ||
      !rule_holds("promotions-share-a-node")) {
    return {};
  }
  return fail(
      "{}, only the nodes below can tell whether an earlier promotion took effect. Start "
      "them and run this again. If there was none, or a node is gone for good, add --without-node "
      "NAME{}",
      etcd_doubt, describe(absent));
}

Result<std::optional<admin::proto::Proposal>> Ballot::binding_proposal(
    const wire::SiteRecord& record) const {
  admin::proto::Proposal latest;
  for (const auto& [node, answer] : answers_.nodes) {
    const admin::proto::Proposal& accepted = answer.vote().memory().accepted();
    if (accepted.epoch().number() > record.epoch().number() &&
        accepted.ballot() > latest.ballot()) {
      latest = accepted;
    }
  }
  if (!latest.has_epoch() || !rule_holds("repeat-an-accepted-promotion")) return std::nullopt;
  const bool is_passed = has_passed(record, latest.epoch());
  // The later commit in etcd shows that the proposal's swap failed.
  if (is_passed && !latest.is_without_etcd()) return std::nullopt;

  std::set<std::string> absent;
  bool lacks_an_owner = false;
  for (const auto& [name, shard] : config_.shards) {
    if (!wire::began_with(latest.epoch(), name)) continue;
    const std::string& owner = group::Placement(config_, latest.epoch(), shard).owner();
    if (answers_.nodes.contains(owner) && !is_excused(owner)) continue;
    lacks_an_owner = true;
    if (answers_.silent.contains(owner) && !is_excused(owner)) absent.insert(owner);
  }
  if (!absent.empty()) {
    return fail(
        "an earlier promotion chose the nodes below, and they may have taken writes since. Start "
        "them and run this again. If one is gone for good, add --without-node NAME{}",
        describe(absent));
  }
  if (is_passed || lacks_an_owner) return std::nullopt;
  return latest;
}

}  // namespace tidemark::status
