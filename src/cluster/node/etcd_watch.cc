#include "node/etcd_watch.h"

#include <algorithm>

#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;
constexpr Nanos kLongestGap = 5s;

bool may_be_promoted(const wire::SiteRecord& record, const std::string& site) {
  return wire::role_of(record, site) == wire::Role::kStandby &&
         (record.committed().number() != 0 || record.epoch().number() > 1);
}

}  // namespace

EtcdWatch::EtcdWatch(env::Env env, const config::Config& config, std::string node,
                     const site::Membership& membership)
    : env_(env),
      config_(config),
      node_(std::move(node)),
      site_(config.nodes.at(node_).site),
      membership_(membership),
      timer_(env.loop.timer([this] { look(); })) {
  timer_->set(kInterval);
}

void EtcdWatch::look() {
  timer_->set(kInterval);
  const Nanos now = env_.clock.boot();
  const bool was_frozen = now - std::exchange(looked_at_, now) > kLongestGap;
  if (was_frozen || membership_.lacks_etcd()) return seen_.clear();
  for (const auto& [name, node] : config_.nodes) {
    if (membership_.knows_to_be_running(name)) seen_.insert(name);
  }
}

bool EtcdWatch::holds_every_shard(const std::string& node) const {
  return std::ranges::all_of(config_.shards, [&](const auto& shard) {
    return config_.has_copy_on(shard.first, config_.nodes.at(node));
  });
}

bool EtcdWatch::speaks_for_its_site(const wire::SiteRecord& in_etcd, bool has_etcd_the_past) {
  const wire::SiteRecord& own = membership_.record();
  // A deposed site may have rejoined and been promoted without this node, as only etcd would show.
  const bool may_be_behind = own.epoch().number() > 1 && !has_etcd_the_past;
  if (!may_be_promoted(in_etcd, site_) && !may_be_promoted(own, site_) && !may_be_behind)
    return true;
  look();
  auto is_spoken_for = [&](const std::string& node) {
    return node == node_ || (seen_.contains(node) && holds_every_shard(node) && has_etcd_the_past);
  };
  return std::ranges::any_of(config_.shards, [&](const auto& shard) {
    return std::ranges::all_of(config_.copies_of(shard.second, site_), is_spoken_for);
  });
}

}  // namespace tidemark::node
