// The start of a shard that a reload has added to databases which have volumes in others, its kin.
// Only their hellos keep the standby from committing those databases without it.
//
// Invariant: it gives no client a volume until every owner of the rest of that database runs on a
// config that has this shard, and etcd demands that config of any stand-in. So no write that
// depends on one of its own ships under an old hello.
#pragma once

#include "group/lines.h"
#include "node/role.h"

namespace tidemark::node {

class NewShardWait {
 public:
  explicit NewShardWait(Copy& copy);

  void cancel();
  std::string why_refused(const std::string& volume) const;  // Empty if it is not.
  void describe(admin::proto::ShardStatus& status) const;

 private:
  std::vector<std::string> awaited() const;
  const std::string& owner_of(const std::string& shard) const;
  void ask();
  void ask_owners();
  void demand_config(const std::string& shard);
  const group::proto::Version& own_config() const;

  Copy& copy_;
  std::set<std::string> informed_;  // Nodes.
  std::set<std::string> demanded_;  // Shards whose key in etcd has this config.
  std::optional<group::Lines> lines_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
