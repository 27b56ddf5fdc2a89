#include "admin/confirm.h"

#include <algorithm>
#include <ranges>

#include "admin/consent.h"
#include "status/orders.h"

namespace tidemark::admin {
namespace {

constexpr Nanos kPatience = 20s;  // A shard gives a silent standby 5 s to speak of its disk.
constexpr Nanos kPollInterval = 100ms;

bool is_starting(const proto::NodeStatus& node) {
  return std::ranges::any_of(node.shards(), [](const proto::ShardStatus& shard) {
    return shard.phase() == proto::ShardStatus::STARTING;
  });
}

Status check_is_source(Desk& desk, const status::SiteStatus& status, const status::Answers& other) {
  if (status.state == status::State::kUnreachable) {
    return fail("no node of site {} answers{}", status.site, causes_of(status));
  }
  if (status.role != wire::Role::kSource) {
    return fail("nothing was changed: site {} is not the source", status.site);
  }
  const wire::Epoch& theirs = other.highest.epoch();
  if (theirs.number() <= status.epoch.number() || theirs.source_site() == status.site) return {};
  if (status::is_deposed_unheard(desk.env().network, status.site, status.epoch, theirs)) {
    proto::Request order;
    *order.mutable_enter() = theirs;
    TRY(desk.order(status.site, order));
  }
  return fail("site {} must not serve, as site {} was promoted to epoch {}. See `tidemark rejoin`",
              status.site, theirs.source_site(), theirs.number());
}

}  // namespace

Status confirm(Desk& desk, const std::string& site, bool is_meant, bool trusts_etcd) {
  const std::string& other = desk.config().other_site(site);
  const status::Answers theirs = desk.ask(other);
  const status::Answers ours = desk.ask(site);
  const status::SiteStatus status = summarize(desk.config(), site, ours);
  TRY(check_is_source(desk, status, theirs));
  desk.say(fmt::format(
      "You vouch that site {1} has not been promoted in place of {0}. If it has, both will take "
      "writes, and those of {0} will be set aside.",
      site, other));
  if (trusts_etcd) {
    desk.say(
        fmt::format("You also vouch that the etcd of {} has not been put back from a backup, or "
                    "that no host that is away has answered since that was made. If one has, cuts "
                    "may pass its last writes, and its shards may be served without them.",
                    site));
  } else if (!ours.silent.empty()) {
    desk.say("The whole image may wait for a host that is away, unless you add --trust-etcd.");
  }
  if (!status.local_copies.empty() && !ours.silent.empty()) {
    const auto silent = std::views::keys(ours.silent);
    desk.say(fmt::format("A handover that waits for the vote of {} goes ahead without it.",
                         status::name_a_few({silent.begin(), silent.end()})));
  }
  if (wire::awaits_rejoin(ours.highest, site)) {
    desk.say(
        fmt::format("If the etcd of {} has been emptied, you also vouch that no disk there has "
                    "been put back from a backup.",
                    site));
  }
  if (!is_meant) return needs_yes("nothing was changed: add --yes to confirm");

  proto::Request order;
  order.set_confirm(status.epoch.number());
  order.set_trusts_etcd(trusts_etcd);
  // It is repeated for nodes that are only just starting.
  for (const Nanos deadline = desk.now() + kPatience;; desk.sleep(kPollInterval)) {
    const auto answers = desk.order(site, order);
    TRY(answers);
    const status::SiteStatus after = summarize(desk.config(), site, *answers);
    TRY(check_is_source(desk, after, theirs));
    if (std::ranges::none_of(std::views::values(answers->nodes), is_starting)) {
      desk.say(after.serves_every_shard
                   ? fmt::format("Site {} is confirmed, and takes writes.", site)
                   : fmt::format("Site {} is confirmed, but not every shard takes writes:{}", site,
                                 causes_of(after)));
      return {};
    }
    if (desk.now() > deadline) {
      return fail("site {} is confirmed, but has not started yet:{}", site, causes_of(after));
    }
  }
}

}  // namespace tidemark::admin
