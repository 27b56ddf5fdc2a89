// Whether a standby node and its etcd are enough to say that their site has not been promoted.
// Loop thread only.
//
// A promotion without etcd takes a copy of each shard, so it takes all the copies of one to rule it
// out. But the source should not wait for one node that holds every shard. So this node speaks for
// such a one, if it has had etcd ever since it saw that one run, and etcd knows the past.
#pragma once

#include <set>

#include "config/config.h"
#include "site/membership.h"

namespace tidemark::node {

class EtcdWatch {
 public:
  // `config` and `membership` must outlive it.
  EtcdWatch(env::Env env, const config::Config& config, std::string node,
            const site::Membership& membership);

  // `has_etcd_the_past` is as in node/witness.h.
  bool speaks_for_its_site(const wire::SiteRecord& in_etcd, bool has_etcd_the_past);

 private:
  void look();
  bool holds_every_shard(const std::string& node) const;

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  std::string site_;
  const site::Membership& membership_;
  std::set<std::string> seen_;  // Since it last lacked etcd, or did not run.
  Nanos looked_at_{};
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
