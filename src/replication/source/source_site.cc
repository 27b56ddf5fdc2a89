#include "source/source_site.h"

#include <algorithm>
#include <ranges>

#include "bandwidth/pacer.h"
#include "base/rules.h"
#include "config/address.h"
#include "group/companions.h"
#include "group/config_keeper.h"
#include "group/placement.h"
#include "source/far_cuts.h"
#include "status/problem_code.h"
#include "wire/members.h"
#include "wire/record.h"

namespace tidemark::source {
namespace {

std::vector<std::string> shard_names(const config::Config& config) {
  const auto names = std::views::keys(config.shards);
  return {names.begin(), names.end()};
}

// A machine's id is not to leave it, so this has a checksum.
std::string host_of(const group::Seat& seat) {
  const auto sum = std::to_underlying(store::checksum_of("tidemark " + seat.machine_id));
  return fmt::format("{} (machine {:08x})", config::format_address(seat.self().address),
                     sum & UINT32_MAX);
}

// Until the other site calls nothing crosses the link, and a second copy that lags delays its
// handover.
std::uint64_t cap_of(const config::Config& config, const rejoin::Interim& interim) {
  return interim.awaits_rejoin() ? 0 : config.bandwidth_cap.value_or(0);
}

takeover::Group group_of(const config::Config& config, const std::string& site,
                         const wire::Epoch& epoch, const rejoin::Interim& interim,
                         const group::ConfigKeeper& keeper) {
  const auto nodes = config.nodes_of(site);
  takeover::Group group{epoch.number(), {nodes.begin(), nodes.end()}};
  group.journal_bytes = config.journal_size;
  group.config = keeper.edition().version();
  group.move_after = config.failover.move_after;
  for (const auto& [name, shard] : config.shards) {
    const group::Placement placement(config, epoch, shard);
    group.shards[name] = {terms_of(shard, epoch), interim.standby_of(shard), placement.peers(),
                          placement.lasting_copy(), placement.owner()};
    if (config.source_copies > 1) group.shards[name].third_voter = placement.third_voter();
    const std::string& extra = config::seats_of(shard, site).extra;
    if (!interim.feeds_second_copies() && extra != placement.owner())
      group.shards[name].extra_copy = extra;
    group.shards[name].terms.kin = group::shared_volumes_of(config, shard);
    if (config.source_copies > 1 && rule_holds("companions-move-together")) {
      group.shards[name].companions = group::companions_of(config, epoch, shard);
    }
  }
  return group;
}

void describe_absent(const takeover::AbsentShard& shard, admin::proto::ShardStatus& status) {
  status.set_name(shard.name);
  status.set_is_absent(true);
  status.set_is_stand_in(shard.shipping.has_value());
  status.set_is_in_step(true);
  if (shard.shipping) describe_shipping(*shard.shipping, status);
  status.set_phase(shard.obstacle.empty() ? admin::proto::ShardStatus::RECEIVING
                                          : admin::proto::ShardStatus::STOPPED);
  if (shard.obstacle.empty()) return;
  status::set_problem(
      status,
      {shard.awaits_confirm ? status::Code::kNeedsConfirm : status::Code::kHostAway,
       fmt::format(
           "its node is away and cannot be stood in for, as {}. The whole image stalls until you "
           "start that node again, rebuild it with `tidemark restore`, or give that image up with "
           "`tidemark detach`",
           shard.obstacle)});
}

void describe_handover(const takeover::Prospect& prospect, admin::proto::LocalCopy& status) {
  status.set_obstacle(prospect.obstacle);
  status.set_is_handing_over(prospect.is_handing_over);
  status.set_why_not_unasked(prospect.why_not_unasked);
  if (prospect.due_in) status.set_due_in_ns(prospect.due_in->count());
}

}  // namespace

void describe_shipping(const ship::SenderStatus& shipping, admin::proto::ShardStatus& status) {
  if (const auto& thin = shipping.thin_way) {
    status::set_problem(
        status,
        {status::Code::kDetour,
         fmt::format(
             "{}the route from {} to {} is thin",
             shipping.carrier.empty() ? "" : "ships by way of " + shipping.carrier + ", as ",
             thin->carrier.empty() ? "its own node" : thin->carrier, thin->node)});
  } else if (!shipping.carrier.empty()) {
    status::set_problem(
        status, {status::Code::kDetour,
                 fmt::format("ships by way of {}, as its own node has no route to the other site",
                             shipping.carrier)});
  }
  if (shipping.is_hurried) {
    status::set_problem(status, {status::Code::kMachineSick,
                                 "ships slower than it writes at its usual priority, so shipping "
                                 "now competes with its requests for the processor"});
  }
  if (shipping.is_falling_behind) {
    status::set_problem(
        status, {status::Code::kMachineSick,
                 "ships slower than it writes, as its node's processor or disk is too slow"});
  }
  if (!shipping.problem.empty()) {
    status::set_problem(status,
                        {status::Code::kNotShipping, "is not shipping: " + shipping.problem});
  }
  status.set_is_connected(shipping.is_connected);
  status.set_is_in_step(!shipping.standby_lacks_image);
  status.set_is_outsider(shipping.is_outsider);
  status.mutable_standby_members()->Assign(shipping.standby_members.begin(),
                                           shipping.standby_members.end());
  status.set_unacknowledged_ns(shipping.unacknowledged_for.count());
  status.set_committed_cut(shipping.committed_cut);
  status.set_committed_lsn(shipping.committed_lsn);
  if (shipping.lag) status.set_lag_ns(shipping.lag->count());
  status.set_next_cut(shipping.oldest_waiting_cut);
  status.set_backlog_bytes(shipping.backlog_bytes);
  status.set_is_by_reference(shipping.is_by_reference);
  status.set_is_standby_full(shipping.is_standby_full);
  if (shipping.compared) status.set_compared(*shipping.compared);
  status.set_shipped_bytes(shipping.shipped_bytes);
  status.set_wire_bytes(shipping.wire_bytes);
  if (!shipping.newest) return;
  const auto& [whole, cut, lag] = *shipping.newest;
  const std::uint64_t id = std::to_underlying(wire::shard_id(status.name()));
  *status.mutable_left_behind() = whole.left_behind();
  status.set_is_outsider(
      std::ranges::binary_search(whole.newcomers(), id) ||
      (shipping.is_outsider && !std::ranges::binary_search(whole.left_behind(), id)));
  status.mutable_newest()->set_is_in_step(cut != 0);
  status.mutable_newest()->set_committed_cut(cut);
  if (lag) status.mutable_newest()->set_lag_ns(lag->count());
}

ship::Terms terms_of(const config::Shard& shard, const wire::Epoch& epoch) {
  ship::Terms terms{.shard = shard.name, .epoch = epoch};
  for (const config::Volume& volume : shard.volumes) {
    terms.volumes[volume_id(volume.name)] = volume.size;
  }
  return terms;
}

SourceSite::SourceSite(env::Env env, const config::Config& config, const config::Node& node,
                       const group::ConfigKeeper& keeper, const wire::SiteRecord& record,
                       const std::function<void(const wire::SiteRecord&)>& on_news)
    : env_(env),
      config_(config),
      node_(node),
      keeper_(keeper),
      host_(host_of(keeper.seat())),
      epoch_(record.epoch()),
      confirmation_(env, config, keeper, epoch_.number(),
                    [on_news, site = node.site](const wire::Epoch& higher) {
                      on_news(wire::record_entering(higher, site));
                    }),
      interim_(env, config, node, record, on_news),
      cuts_(start_far_cuts(env, cut_options(),
                           [this] { return config_.nodes_of(config_.other_site(node_.site)); })),
      pacing_(env, config.shards.size(), cap_of(config, interim_)),
      station_(env, *cuts_, pacing_, node.name, node.data_dir,
               group_of(config, node.site, epoch_, interim_, keeper),
               [on_news, site = node.site](const wire::Epoch& moved) {
                 on_news(wire::record_entering(moved, site));
               }) {}

cut::Options SourceSite::cut_options() const {
  return {.node = node_.name,
          .epoch = epoch_.number(),
          .site_nodes = config_.nodes_of(node_.site),
          .shards = shard_names(config_),
          .period = config_.cut_period,
          .hold_limit = config_.cut_hold_limit,
          // Second copies have one image, and rely on cuts stopping when a shard's owner is lost.
          .passes_laggards = !interim_.feeds_second_copies()};
}

SourceSite::~SourceSite() = default;

void SourceSite::follow(const wire::SiteRecord& record) {
  const bool has_moved = wire::add_moves_of(epoch_, record.epoch());
  const std::uint64_t cap = cap_of(config_, interim_);
  const bool has_rejoin_ended = interim_.follow(record);
  if (cap != cap_of(config_, interim_)) {
    pacing_.set_group(config_.shards.size(), cap_of(config_, interim_));
    if (pacer_) start_pacer();
  }
  if (has_rejoin_ended) cuts_->retune(cut_options());
  if (has_rejoin_ended || has_moved) {
    station_.set_group(group_of(config_, node_.site, epoch_, interim_, keeper()));
  }
}

void SourceSite::follow_config() {
  confirmation_.follow_config();
  interim_.follow_config();
  cuts_->retune(cut_options());
  pacing_.set_group(config_.shards.size(), cap_of(config_, interim_));
  if (pacer_) start_pacer();
  station_.set_group(group_of(config_, node_.site, epoch_, interim_, keeper()));
}

void SourceSite::follow_rosters() {
  confirmation_.follow_config();
  interim_.follow_config();
  station_.set_group(group_of(config_, node_.site, epoch_, interim_, keeper()));
}

void SourceSite::start_pacer() {
  pacer_.reset();
  const auto nodes = config_.nodes_of(node_.site);
  const auto shards = shard_names(config_);
  pacer_ = std::make_unique<bandwidth::Pacer>(env_, std::set(nodes.begin(), nodes.end()),
                                              std::set(shards.begin(), shards.end()),
                                              cap_of(config_, interim_));
}

void SourceSite::set_leader(const std::string& leader) {
  leader == node_.name ? start_pacer() : pacer_.reset();
  cuts_->set_leader(leader);
  pacing_.set_leader(leader);
  station_.set_leader(leader);
}

void SourceSite::describe(admin::proto::NodeStatus& status) const {
  for (const auto& shard : station_.absent_shards()) {
    admin::proto::ShardStatus& absent = *status.add_shards();
    describe_absent(shard, absent);
    interim_.correct(absent);
    interim_.describe_local_copy(shard.name, shard.why_local_copy_is_not_current, absent);
    if (absent.has_local_copy()) describe_handover(shard.handover, *absent.mutable_local_copy());
  }
  status.set_bandwidth_cap(pacing_.cap());
  const cut::Stats stats = cuts_->stats();
  admin::proto::CutStatus& cuts = *status.mutable_cuts();
  if (stats.bound_width) cuts.set_bound_width_ns(stats.bound_width->count());
  cuts.set_marked(stats.marked);
  cuts.set_completed(stats.completed);
  cuts.set_highest_number(stats.highest_number);
  cuts.mutable_holds()->Assign(stats.holds.begin(), stats.holds.end());
  cuts.set_longest_hold_ns(stats.longest_hold.count());
  cuts.set_long_holds(stats.long_holds);
  cuts.set_has_held_long_lately(stats.has_held_long_lately);
  for (const std::string& shard : stats.blocking_shards) cuts.add_blocking_shards(shard);
}

}  // namespace tidemark::source
