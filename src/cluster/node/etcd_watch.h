// Whether a standby node and its etcd are enough to say that their site has not been promoted.
// Loop thread only.
//
// A promotion without etcd takes a copy of each shard, so it takes all the copies of one to rule it
// out. But the source should not wait for one node that holds every shard. So this node speaks for
// such a one, if it has had etcd ever since it saw that one run.
//
// An etcd that was emptied or refilled may lack a promotion that only an emptied disk knew. It
// counts again once commits go on, which shows that the source has been heard since.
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

  bool speaks_for_its_site(const wire::SiteRecord& in_etcd);
  // It would have any promotion that went through it, whatever has become of the disks.
  bool has_the_past(const wire::SiteRecord& in_etcd) const;
  // They have, since etcd was last refilled, for longer than the copies could without the source.
  bool do_commits_go_on() const { return do_commits_go_on_; }

 private:
  void look();
  void note_commits(Nanos now);
  bool holds_every_shard(const std::string& node) const;

  env::Env env_;
  const config::Config& config_;
  std::string node_;
  std::string site_;
  const site::Membership& membership_;
  std::set<std::string> seen_;  // Since it last lacked etcd, or did not run.
  Nanos looked_at_{};
  std::uint64_t refills_ = 0;
  std::uint64_t committed_ = 0;
  std::optional<Nanos> first_commit_at_;  // Since the last refill, as is the next.
  bool do_commits_go_on_ = false;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::node
