#include "node/source_site.h"

#include <xxhash.h>

#include <ranges>

namespace tidemark::node {
namespace {

std::vector<std::string> shard_names(const config::Config& config) {
  const auto names = std::views::keys(config.shards);
  return {names.begin(), names.end()};
}

}  // namespace

ship::Terms terms_of(const config::Config& config, const config::Shard& shard,
                     const wire::Epoch& epoch) {
  ship::Terms terms{.shard = shard.name, .epoch = epoch};
  for (const config::Volume& volume : shard.volumes) {
    terms.volumes[volume_id(volume.name)] = volume.size;
  }
  for (const auto& [name, member] : config.shards) {
    terms.members = XXH64(name.data(), name.size(), terms.members);
  }
  return terms;
}

SourceSite::SourceSite(env::Env env, const config::Config& config, const config::Node& node,
                       wire::Epoch epoch)
    : env_(env),
      config_(config),
      node_(node),
      epoch_(std::move(epoch)),
      cuts_(cut::Cuts::start(env, {.node = node.name,
                                   .epoch = epoch_.number(),
                                   .site_nodes = config.nodes_of(node.site),
                                   .shards = shard_names(config),
                                   .period = config.cut_period})),
      pacing_(env, config.shards.size(), config.bandwidth_cap.value_or(0)) {}

void SourceSite::set_leader(const std::string& leader) {
  pacer_.reset();
  if (leader == node_.name) {
    const auto nodes = config_.nodes_of(node_.site);
    const auto shards = shard_names(config_);
    pacer_ = std::make_unique<pace::Pacer>(env_, std::set(nodes.begin(), nodes.end()),
                                           std::set(shards.begin(), shards.end()),
                                           config_.bandwidth_cap.value_or(0));
  }
  cuts_->set_leader(leader);
  pacing_.set_leader(leader);
}

void SourceSite::describe(admin::proto::NodeStatus& status) const {
  status.set_bandwidth_cap(pacing_.cap());
  const cut::Stats stats = cuts_->stats();
  admin::proto::CutStatus& cuts = *status.mutable_cuts();
  if (stats.bound_width) cuts.set_bound_width_ns(stats.bound_width->count());
  cuts.set_marked(stats.marked);
  cuts.set_completed(stats.completed);
  cuts.mutable_holds()->Assign(stats.holds.begin(), stats.holds.end());
  cuts.set_longest_hold_ns(stats.longest_hold.count());
  cuts.set_long_holds(stats.long_holds);
  for (const std::string& shard : stats.blocking_shards) cuts.add_blocking_shards(shard);
}

}  // namespace tidemark::node
