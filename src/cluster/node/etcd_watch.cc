#include "node/etcd_watch.h"

#include <algorithm>

#include "wire/record.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;
constexpr Nanos kLongestGap = 5s;
constexpr Nanos kTimeToCommitWhatIsHeld = 2s;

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
  note_commits(now);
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

void EtcdWatch::note_commits(Nanos now) {
  const wire::SiteRecord& record = membership_.record();
  if (std::exchange(refills_, record.refills()) != record.refills()) {
    first_commit_at_.reset();
    do_commits_go_on_ = false;
  }
  const std::uint64_t committed = record.committed().number();
  if (std::exchange(committed_, committed) >= committed) return;
  if (!first_commit_at_) first_commit_at_ = now;
  do_commits_go_on_ |= now - *first_commit_at_ >= kTimeToCommitWhatIsHeld;
}

bool EtcdWatch::has_the_past(const wire::SiteRecord& in_etcd) const {
  if (in_etcd.refills() != 0) return in_etcd.refills() == refills_ && do_commits_go_on_;
  return in_etcd.committed().number() != 0 || in_etcd.epoch().number() > 1;
}

bool EtcdWatch::speaks_for_its_site(const wire::SiteRecord& in_etcd) {
  if (!may_be_promoted(in_etcd, site_) && !may_be_promoted(membership_.record(), site_))
    return true;
  look();
  auto is_spoken_for = [&](const std::string& node) {
    return node == node_ ||
           (seen_.contains(node) && holds_every_shard(node) && has_the_past(in_etcd));
  };
  return std::ranges::any_of(config_.shards, [&](const auto& shard) {
    return std::ranges::all_of(config_.copies_of(shard.second, site_), is_spoken_for);
  });
}

}  // namespace tidemark::node
