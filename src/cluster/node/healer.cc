#include "node/healer.h"

#include <algorithm>

#include "group/racks.h"
#include "group/rebuilds.h"

namespace tidemark::node {
namespace {

using group::Roster;

constexpr group::Lines::Patience kPatience{.in_all = 1s};

Result<Bytes> signature_of(const std::string& node, const Roster& draft,
                           const group::Replies& replies) {
  if (!replies.contains(node)) return fail("{} does not answer", node);
  const group::proto::Reply& reply = replies.at(node);
  if (reply.signatures().contains(draft.shard())) return reply.signatures().at(draft.shard());
  if (!reply.objections().contains(draft.shard())) return fail("{} is not ready", node);
  return fail("{}", reply.objections().at(draft.shard()));
}

Status add_signatures(env::Network& network, admin::Rebuild& rebuild,
                      const group::Replies& replies) {
  for (Roster& draft : rebuild.drafts) {
    const auto warrant = signature_of(rebuild.witness, draft, replies);
    TRY(warrant);
    const auto consent = signature_of(group::successor_in(draft), draft, replies);
    TRY(consent);
    draft.set_warrant(*warrant);
    draft.set_consent(*consent);
    TRY(group::check_warrant(network, draft));
  }
  return {};
}

}  // namespace

Healer::Healer(env::Env env, const config::Config& config, std::string site, const Node& node,
               group::RosterBook& book, std::function<void(const Roster&)> on_order)
    : env_(env),
      config_(config),
      site_(std::move(site)),
      node_(node),
      book_(book),
      on_order_(std::move(on_order)) {}

std::set<std::string> Healer::unheard_nodes() const {
  std::set<std::string> nodes;
  for (const std::string& node : config_.nodes_of(site_)) {
    if (!node_.membership()->knows_to_be_running(node)) nodes.insert(node);
  }
  return nodes;
}

void Healer::look() {
  if (std::exchange(is_looking_, true)) return;
  auto is_missed = [this](const std::string& node) {
    return group::is_counted_on(config_, node_.record().epoch(), node);
  };
  auto needs_a_voter = [this](const auto& shard) {
    return group::has_misplaced_voter(config_, node_.record().epoch(), shard.second, site_);
  };
  if (!group::keeps_two_copies(config_, node_.record(), site_) ||
      (std::ranges::none_of(unheard_nodes(), is_missed) &&
       std::ranges::none_of(config_.shards, needs_a_voter))) {
    outage_since_.reset();
    return end_look({});
  }
  group::proto::Request request = book_.plain_request();
  request.set_wants_stock(true);
  to_all_.ask(config_.nodes_of(site_), request, kPatience,
              std::bind_front(&Healer::on_stocks, this));
}

void Healer::on_stocks(group::Replies stocks) {
  const std::optional<Nanos>& delay = config_.failover.rebuild_after;
  if (!delay) return end_look({});
  std::erase_if(stocks, [this](const auto& one) { return !config_.nodes.contains(one.first); });
  std::set<std::string> away = unheard_nodes();
  for (const auto& [node, reply] : stocks) {
    away.erase(node);
    if (!reply.rosters().empty()) book_.learn(group::unpack_rosters(reply.rosters()));
  }
  have_signed(
      admin::plan_rebuilds(config_, {site_, node_.record(), book_.all(), away, std::move(stocks),
                                     hold_for(away, *delay), failed_joiners(away)}));
}

// The last hosts of a rack that comes back get as long again as it was away.
std::string Healer::hold_for(const std::set<std::string>& away, Nanos longest) {
  const Nanos now = env_.clock.steady();
  std::string why = admin::why_too_many_are_away(config_, site_, away);
  if (why.empty()) {
    outage_since_.reset();
    return now < held_until_ ? "a quarter of the site was away a short while ago" : "";
  }
  outage_since_ = outage_since_.value_or(now);
  held_until_ = now + std::min(now - *outage_since_, longest);
  return why;
}

std::map<std::string, Nanos> Healer::failed_joiners(const std::set<std::string>& away) {
  const Nanos now = env_.clock.steady();
  for (const Roster& roster : book_.all().all()) {
    if (roster.stage() == Roster::UNDONE && roster.is_unasked() && away.contains(roster.leaver()) &&
        std::exchange(undone_[roster.shard()], roster.warrant()) != roster.warrant()) {
      failed_at_[roster.joiner()] = now;
    }
  }
  std::map<std::string, Nanos> ages;
  for (const auto& [node, at] : failed_at_) ages[node] = now - at;
  return ages;
}

void Healer::have_signed(Rebuilds rebuilds) {
  group::Rosters drafts;
  std::set<std::string> signers;
  for (const admin::Rebuild& rebuild : rebuilds) {
    for (const Roster& draft : rebuild.drafts) {
      *drafts.add_all() = draft;
      signers.insert({rebuild.witness, group::successor_in(draft)});
    }
  }
  if (signers.empty()) return end_look(rebuilds);
  group::proto::Request request = book_.plain_request();
  request.set_drafts(drafts.SerializeAsString());
  to_signers_.ask({signers.begin(), signers.end()}, request, kPatience,
                  [this, rebuilds = std::move(rebuilds)](const group::Replies& replies) mutable {
                    for (admin::Rebuild& rebuild : rebuilds) {
                      const Status is_signed = add_signatures(env_.network, rebuild, replies);
                      if (is_signed) continue;
                      rebuild.absence.set_obstacle(is_signed.error().message);
                      rebuild.drafts.clear();
                    }
                    order(std::move(rebuilds));
                  });
}

// etcd may hold an order that no node has, from a leader that died just after its swap.
void Healer::order(Rebuilds rebuilds) {
  if (std::ranges::all_of(rebuilds, [](const auto& one) { return one.drafts.empty(); })) {
    return end_look(rebuilds);
  }
  auto edit = [rebuilds](group::Rosters stored) -> Result<std::optional<group::Rosters>> {
    auto has_a_rival = [&](const Roster& next) {
      const Roster* present = group::find_roster(stored, next.site(), next.shard());
      return present != nullptr && present->serial() >= next.serial();
    };
    bool has_changed = false;
    for (const admin::Rebuild& rebuild : rebuilds) {
      if (std::ranges::any_of(rebuild.drafts, has_a_rival)) continue;
      for (const Roster& next : rebuild.drafts) has_changed |= group::raise(stored, next);
    }
    return has_changed ? std::optional(std::move(stored)) : std::nullopt;
  };
  key_.change(std::move(edit), [this, rebuilds](const Status& changed) mutable {
    for (admin::Rebuild& rebuild : rebuilds) {
      for (const Roster& draft : rebuild.drafts) {
        const Roster* stored = group::find_roster(key_.value(), draft.site(), draft.shard());
        if (changed && stored != nullptr && stored->warrant() == draft.warrant()) {
          on_order_(draft);
        } else {
          rebuild.absence.set_obstacle(changed ? "another order came first"
                                               : "etcd failed: " + changed.error().message);
        }
      }
    }
    if (changed) book_.learn(key_.value());
    end_look(rebuilds);
  });
}

void Healer::end_look(const Rebuilds& rebuilds) {
  is_looking_ = false;
  absences_.clear();
  for (const admin::Rebuild& rebuild : rebuilds) {
    const admin::proto::Absence& next = rebuild.absence;
    if (next.obstacle().empty() && !next.has_due_in_ns()) continue;
    const auto alike = std::ranges::find_if(absences_, [&](const admin::proto::Absence& one) {
      return one.node() == next.node() && one.is_only_a_voter() == next.is_only_a_voter() &&
             one.obstacle() == next.obstacle();
    });
    alike == absences_.end() ? absences_.push_back(next) : alike->MergeFrom(next);
  }
}

void Healer::describe(admin::proto::NodeStatus& status) const {
  for (const admin::proto::Absence& absence : absences_) {
    if (!node_.membership()->knows_to_be_running(absence.node())) *status.add_absences() = absence;
  }
}

}  // namespace tidemark::node
